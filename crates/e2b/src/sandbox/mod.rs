//! A sandbox's life, as its session and its leases tell it.

mod entering;
mod life;
mod record;
mod settings;
mod stalls;
mod sweeping;

pub use entering::{Entered, Live};
pub use life::{State, while_starting};
pub use record::{AutoPause, END, End, INFO, Info, KIND, MORE, Record, SEED, SandboxId};
pub use settings::Settings;
pub use stalls::DISTURBED;
pub use sweeping::{Schedule, sweep};
