//! What parents and children do, and what each side records of it.

use std::time::Duration;

use forklog_core::Result;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::Case;
use super::tasks::Task;
use crate::crew::steps::Step;
use crate::system::check;

pub const FORKS: u32 = 16;
pub const STEPS: [&str; 5] = ["status", "search", "load", "test", "edit"];

/// A parent and its children. Both sides get the same.
pub struct Family<'a> {
    pub task: &'a Task,
    /// The parent's own edit, which no child repeats.
    edit: u32,
    pub children: Vec<Episode>,
}

pub struct Episode {
    pub steps: [Step; STEPS.len()],
    pub pauses: [Duration; STEPS.len()],
    pub has_terminal: bool,
}

impl Episode {
    pub fn words(&self, step: Step) -> Vec<String> {
        if self.has_terminal { step.typed() } else { step.words() }
    }
}

impl<'a> Family<'a> {
    pub fn plan(task: &'a Task, children: u32, case: Case, rng: &mut SmallRng) -> Self {
        // This is how long an agent waits for its model before a step, in seconds.
        let thinking = match case {
            Case::Waiting => 1.0..=5.0,
            Case::Dense => 10.0..=30.0,
            _ => 0.0..=0.0,
        };
        let first = rng.random_range(0..80);
        let children = (first + 1..=first + children).map(|number| Episode {
            steps: [
                Step::Status,
                Step::Search(rng.random_range(0..60)),
                Step::Load,
                Step::Test(rng.random_range(0..60)),
                Step::Edit(number),
            ],
            pauses: std::array::from_fn(|step| {
                let seconds = if step > 0 { rng.random_range(thinking.clone()) } else { 0.0 };
                Duration::from_secs_f64(seconds)
            }),
            has_terminal: case == Case::Shell,
        });
        Self { task, edit: first, children: children.collect() }
    }

    /// What the parent has done by its checkpoint. It leaves the caches that a real one would.
    pub fn parent_steps(&self) -> Vec<Step> {
        match Case::Install.runs_on(&self.task.name) {
            // Installing is left to the children.
            true => vec![Step::Status, Step::Edit(self.edit)],
            false => vec![Step::Status, Step::Load, Step::Test(self.edit), Step::Edit(self.edit)],
        }
    }

    /// The children that are merged back.
    pub fn winners(&self) -> impl Iterator<Item = usize> + use<> {
        // Two that have each changed one database, or dpkg's, truly conflict.
        let conflict = [Case::Install, Case::Database].iter().any(|it| it.runs_on(&self.task.name));
        0..self.children.len().min(if conflict { 1 } else { 2 })
    }
}

/// One child's episode on one side.
#[derive(Default)]
pub struct Played {
    /// Where it began.
    pub host: usize,
    /// These two count from the start of the clock.
    pub ready: Duration,
    pub done: Duration,
    /// On forklog each has its save in it.
    pub commands: [Duration; STEPS.len()],
    pub outputs: Vec<String>,
    pub longest_call: Duration,
    /// When it heard that its host was lost and when it was mounted again, by the same clock.
    pub recoveries: Vec<[Duration; 2]>,
}

/// What the project looks like in the rival, which is the model for forklog's saved states.
pub struct Model {
    pub parent: String,
    pub children: Vec<String>,
    pub merged: String,
}

pub fn same(ours: &str, theirs: &str, what: impl std::fmt::Display) -> Result<()> {
    let odd = ours.lines().zip(theirs.lines()).find(|(ours, theirs)| ours != theirs);
    let sizes = (ours.len(), theirs.len());
    check(ours == theirs, format_args!("{what}: {sizes:?} bytes, first unlike in {odd:?}"))
}
