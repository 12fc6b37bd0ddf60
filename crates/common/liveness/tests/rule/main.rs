//! The failure detector and the hosts' schedule, under a virtual clock.

mod examples;
mod laws;
mod rig;
