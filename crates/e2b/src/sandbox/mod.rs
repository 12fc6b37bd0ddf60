//! A sandbox's life, as its session and its leases tell it.

mod clock;
mod entering;
mod life;
mod machine;
mod reading;
mod record;
mod settings;
mod stalls;
mod sweeping;

pub use clock::Clock;
pub use entering::{Entered, Live, Waits};
pub use life::Preparations;
pub use machine::{AutoPause, End, Phase, Request, State};
pub use reading::Sandbox;
pub use record::{END, INFO, Info, KIND, MORE, Record, SEED, SandboxId};
pub use settings::Settings;
pub use stalls::DISTURBED;
pub use sweeping::{RESPITE_MAX, Schedule, sweep};
