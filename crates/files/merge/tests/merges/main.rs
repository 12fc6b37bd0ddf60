//! Merges of real trees, made by editing a plain file system in memory.

mod borrowed;
mod causality;
mod conflicts;
mod cost;
mod earlier_states;
mod fs;
mod histories;
mod ignored;
mod laws;
mod lines;
mod links;
mod policies;
mod random;
mod reference;
mod reference_links;
mod scratch;
mod shapes;
mod stored;
mod stores;
mod stories;
mod times;
mod work_trees;
mod world;
