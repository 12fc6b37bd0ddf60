//! A lease's latest commands, for `show`. It has their words, and not their variables or streams.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use forklog_protocol::api::CommandInfo;

use super::running::Command;

/// Those that are running are kept besides.
const ENDED_MAX: usize = 32;
const CHARACTERS_MAX: usize = 200;

/// Oldest first.
#[derive(Default)]
pub struct History(VecDeque<Entry>);

struct Entry {
    words: String,
    started: (SystemTime, Instant),
    took: Option<Duration>,
    command: Arc<Command>,
}

impl History {
    pub fn note_start(&mut self, words: &[String], command: Arc<Command>) {
        let spaced = words.iter().flat_map(|word| [' '].into_iter().chain(word.chars()));
        let words = spaced.skip(1).take(CHARACTERS_MAX).collect();
        let started = (SystemTime::now(), Instant::now());
        self.0.push_back(Entry { words, started, took: None, command });
    }

    pub fn note_end(&mut self, command: &Command) {
        if let Some(entry) = self.0.iter_mut().find(|it| std::ptr::eq(&*it.command, command)) {
            entry.took = Some(entry.started.1.elapsed());
        }
        let has_ended = |entry: &Entry| entry.took.is_some();
        if self.0.iter().filter(|it| has_ended(it)).count() > ENDED_MAX
            && let Some(oldest) = self.0.iter().position(has_ended)
        {
            self.0.remove(oldest);
        }
    }

    pub fn list(&self) -> Vec<CommandInfo> {
        let describe = |Entry { words, started: (date, instant), took, command }: &Entry| {
            let ending = command.state.borrow().outcome.clone().transpose();
            CommandInfo {
                command: words.clone(),
                started: date
                    .duration_since(SystemTime::UNIX_EPOCH)
                    .map_or(0, |it| it.as_secs() as i64),
                seconds: took.unwrap_or_else(|| instant.elapsed()).as_millis() as f64 / 1e3,
                error: ending.as_ref().err().map(ToString::to_string),
                outcome: ending.ok().flatten(),
            }
        };
        self.0.iter().map(describe).collect()
    }
}
