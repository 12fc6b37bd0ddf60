//! The list of what a check has found. It names all that is harmed, or says that it is cut.

use std::collections::HashSet;

use forklog_core::Position;
use forklog_protocol::api::{Point, Problem};

use super::sharers::Sharer;

/// Past this many, only the first problem of each shard, base and session is listed.
pub const DETAILS_MAX: usize = 100;
/// The check stops once it has found more.
pub const PROBLEMS_MAX: usize = 2000;

#[derive(Default)]
pub struct Problems {
    list: Vec<Problem>,
    /// The shards, bases and sessions in the list.
    named: HashSet<String>,
    lacks_details: bool,
    lacks_names: bool,
}

impl Problems {
    pub fn add(&mut self, problem: Problem) {
        let name = problem.at.split_once('@').map_or(&*problem.at, |(session, _)| session);
        if self.list.len() >= DETAILS_MAX && self.named.contains(name) {
            self.lacks_details = true;
        } else if self.list.len() >= PROBLEMS_MAX {
            self.lacks_names = true;
        } else {
            self.named.insert(name.to_owned());
            self.list.push(problem);
        }
    }

    /// Names the ends of every run before the positions between, so that a cut list still has its extent.
    pub fn add_runs(&mut self, runs: &[Sharer], of_first: impl Fn(&Sharer) -> Problem) {
        let later = |run: &Sharer, position| {
            let (Sharer { first, last, .. }, problem) = (run, of_first(run));
            let message = format!("positions {} to {last}: {}", first.position, problem.message);
            Problem { at: Point { position, ..*first }.to_string(), message, ..problem }
        };
        let ends = runs.iter().flat_map(|run| [of_first(run), later(run, run.last)]);
        let between = runs.iter().flat_map(|run| {
            (run.first.position.0 + 1..run.last.0).map(move |it| later(run, Position(it)))
        });
        for problem in ends.chain(between.take(DETAILS_MAX + 1)) {
            if self.list.iter().all(|it| it.at != problem.at) {
                self.add(problem);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn has_overflowed(&self) -> bool {
        self.lacks_names
    }

    pub fn into_list(mut self) -> Vec<Problem> {
        let message = match (self.lacks_names, self.lacks_details) {
            (true, _) => "this list is cut: more bases or sessions are harmed than it can name",
            (_, true) => {
                "this list is cut: it names all that is harmed, but not every file and position"
            }
            _ => return self.list,
        };
        self.list.push(Problem { at: "more".into(), file: None, message: message.into() });
        self.list
    }
}
