//! The list of what a check has found. It names all that is harmed, or says that it is cut.

use std::collections::HashSet;

use forklog_core::Position;
use forklog_protocol::api::{Point, Problem};

use super::sharers::Sharer;

/// So many problems are listed besides the first of each shard, base and session, and the ends of runs.
pub const DETAILS_MAX: usize = 100;
/// The check stops once it has more to name. As many runs of positions are listed.
pub const PROBLEMS_MAX: usize = 2000;

#[derive(Default)]
pub struct Problems {
    list: Vec<Problem>,
    /// The shards, bases and sessions in the list.
    named: HashSet<String>,
    runs: usize,
    lacks_details: bool,
    lacks_runs: bool,
    lacks_names: bool,
}

impl Problems {
    pub fn add(&mut self, problem: Problem) {
        self.add_if(self.list.len() < DETAILS_MAX, problem);
    }

    /// The first problem of anything is listed even if there is no room for details.
    fn add_if(&mut self, has_room: bool, problem: Problem) {
        let name = problem.at.split_once('@').map_or(&*problem.at, |(session, _)| session);
        let is_named = self.named.contains(name);
        if is_named && !has_room {
            self.lacks_details = true;
        } else if !is_named && self.named.len() >= PROBLEMS_MAX {
            self.lacks_names = true;
        } else {
            self.named.insert(name.to_owned());
            self.list.push(problem);
        }
    }

    /// The ends of a run have room of their own, so that no number of damaged files hides its extent.
    pub fn add_runs(&mut self, runs: &[Sharer], of_first: impl Fn(&Sharer) -> Problem) {
        let later = |run: &Sharer, position| {
            let (Sharer { first, last, .. }, problem) = (run, of_first(run));
            let message = format!("positions {} to {last}: {}", first.position, problem.message);
            Problem { at: Point { position, ..*first }.to_string(), message, ..problem }
        };
        let mut listed = HashSet::<String>::from_iter(self.list.iter().map(|it| it.at.clone()));
        for run in runs {
            let has_room = self.runs < PROBLEMS_MAX;
            for problem in [of_first(run), later(run, run.last)] {
                if listed.insert(problem.at.clone()) {
                    self.lacks_runs |= !has_room;
                    self.add_if(has_room, problem);
                }
            }
            self.runs += 1;
        }
        let between = runs.iter().flat_map(|run| {
            (run.first.position.0 + 1..run.last.0).map(move |it| later(run, Position(it)))
        });
        for problem in between.take(DETAILS_MAX + 1).filter(|it| !listed.contains(&it.at)) {
            self.add(problem);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn has_overflowed(&self) -> bool {
        self.lacks_names
    }

    pub fn into_list(mut self) -> Vec<Problem> {
        let message = match (self.lacks_names, self.lacks_runs, self.lacks_details) {
            (true, ..) => "this list is cut: more bases or sessions are harmed than it can name",
            (_, true, _) => {
                "this list is cut: it names all that is harmed, but not every file and position"
            }
            (.., true) => {
                "this list is cut: it has the ends of each range of harmed positions, but not every file"
            }
            _ => return self.list,
        };
        self.list.push(Problem { at: "more".into(), file: None, message: message.into() });
        self.list
    }
}
