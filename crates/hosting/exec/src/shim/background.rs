//! Commands that may outlive their callers, and that another caller can find by their process ids.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use forklog_protocol::api::{BackgroundCommand, Exec};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::running::{Command, State};
use super::streams::Output;

/// A caller that is still there gets past a failed server sooner than this.
const ATTENTION_SPAN: Duration = Duration::from_secs(30);
/// A reader that takes over from one that has died must not wait as long.
const LAGGARDS_SPAN: Duration = Duration::from_secs(5);
const READERS_MAX: usize = 64;
/// Each keeps its request, so this bounds their memory. The limit on running commands bounds the rest.
const ENDED_MAX: usize = 64;

/// What callers have made of a command.
pub struct Attention {
    asked: Mutex<Instant>,
    readers: Mutex<BTreeMap<u32, Reader>>,
    /// The latest readers to leave. A question of theirs may still be waiting, or on its way.
    gone: Mutex<VecDeque<u32>>,
    /// Whether one has been sent its outcome, or all have said that they do not want it.
    pub is_answered: AtomicBool,
    /// Whether its readers have promised to keep asking.
    expects_questions: bool,
    /// Since when each stream has been full, if it is.
    full_since: Mutex<[Option<Instant>; 2]>,
}

struct Reader {
    taken: [u64; 2],
    heard: Instant,
}

impl Default for Attention {
    fn default() -> Self {
        let starter = Reader { taken: [0; 2], heard: Instant::now() };
        Self {
            asked: Instant::now().into(),
            readers: Mutex::new([(0, starter)].into()),
            gone: Mutex::default(),
            is_answered: false.into(),
            expects_questions: false,
            full_since: Mutex::default(),
        }
    }
}

impl Attention {
    /// For a question that names no reader, which counts for one that is alone.
    fn renew(&self) {
        *self.asked.lock() = Instant::now();
        let readers = &mut *self.readers.lock();
        if let (1, Some(starter)) = (readers.len(), readers.get_mut(&0)) {
            starter.heard = Instant::now();
        }
    }

    /// Gives the offsets before which every reader has all.
    pub fn note(&self, id: u32, offsets: [u64; 2]) -> [u64; 2] {
        let (heard, readers) = (Instant::now(), &mut *self.readers.lock());
        if self.gone.lock().contains(&id) {
            return [0; 2];
        } else if readers.is_empty() {
            self.is_answered.store(false, Ordering::Relaxed);
        }
        let reader = readers.entry(id).or_insert(Reader { taken: offsets, heard });
        *reader = Reader { taken: [0, 1].map(|it| reader.taken[it].max(offsets[it])), heard };
        if readers.len() > READERS_MAX {
            let oldest = readers.iter().min_by_key(|(_, it)| it.heard).map(|(id, _)| *id);
            readers.retain(|id, _| Some(*id) != oldest);
        }
        *self.asked.lock() = heard;
        [0, 1].map(|stream| readers.values().map(|it| it.taken[stream]).min().unwrap_or_default())
    }

    pub fn forget(&self, id: u32) {
        let readers = &mut *self.readers.lock();
        readers.remove(&id);
        let gone = &mut *self.gone.lock();
        gone.truncate(READERS_MAX - 1);
        gone.push_front(id);
        self.is_answered.fetch_or(readers.is_empty(), Ordering::Relaxed);
    }

    /// The offset before which no reader that is still there wants a stream.
    pub fn unwanted_before(&self, stream: usize) -> u64 {
        let readers = &mut *self.readers.lock();
        let furthest = readers.values().map(|it| it.taken[stream]).max().unwrap_or_default();
        readers.retain(|_, it| {
            it.heard.elapsed()
                < if it.taken[stream] < furthest { LAGGARDS_SPAN } else { ATTENTION_SPAN }
        });
        readers.values().map(|it| it.taken[stream]).min().unwrap_or(u64::MAX)
    }

    pub fn note_room(&self, stream: usize, has_room: bool) {
        let since = &mut self.full_since.lock()[stream];
        *since = (!has_room).then(|| since.unwrap_or_else(Instant::now));
    }

    /// For how long a full stream has waited for nothing but readers that have stopped asking.
    pub fn deserted_for(&self) -> Duration {
        let (full_since, readers) = (*self.full_since.lock(), self.readers.lock());
        let of_stream = |(stream, since): (usize, Option<Instant>)| {
            let slowest = readers.values().map(|it| it.taken[stream]).min()?;
            let awaited = readers.values().filter(|it| it.taken[stream] == slowest);
            Some(awaited.map(|it| it.heard).max()?.max(since?).elapsed())
        };
        let longest = full_since.into_iter().enumerate().filter_map(of_stream).max();
        longest.filter(|_| self.expects_questions).unwrap_or_default()
    }

    /// Returns once nobody has asked for a while.
    pub async fn lapse(&self) {
        while !self.has_lapsed() {
            let end = *self.asked.lock() + ATTENTION_SPAN;
            sleep_until(end).await;
        }
    }

    fn has_lapsed(&self) -> bool {
        self.asked.lock().elapsed() >= ATTENTION_SPAN
    }
}

/// Oldest first.
#[derive(Default)]
pub struct Background(Vec<(Exec, Arc<Command>)>);

impl Background {
    pub fn add(&mut self, call: &Exec, command: Arc<Command>) {
        let expects_questions = call.keeps_asking;
        command.attention.get_or_init(|| Attention { expects_questions, ..Attention::default() });
        self.0.push((Exec { stdin_base64: None, ..call.clone() }, command));
        self.prune();
    }

    pub fn list(&mut self, only: Option<u32>) -> Vec<BackgroundCommand> {
        self.prune();
        let describe = |(exec, command): &(Exec, Arc<Command>)| {
            let pid = command.pid().filter(|pid| only.is_none_or(|it| it == *pid))?;
            if let Some(attention) = command.attention.get().filter(|_| only.is_some()) {
                attention.renew();
            }
            let State { outputs, outcome, .. } = &*command.state.borrow();
            Some(BackgroundCommand {
                exec: exec.clone(),
                pid,
                ended: outcome.is_some(),
                answered: command.attention.get()?.is_answered.load(Ordering::Relaxed),
                input_closed: command.input.borrow().is_closed,
                taken: outputs.each_ref().map(Output::taken),
                written: outputs.each_ref().map(Output::end),
            })
        };
        self.0.iter().filter_map(describe).collect()
    }

    pub fn has_unread_outcome(&mut self) -> bool {
        self.prune();
        let is_unread = |it: &Attention| !it.is_answered.load(Ordering::Relaxed);
        let mut wanted = self.0.iter().filter(|(_, command)| !command.killed.is_cancelled());
        wanted.any(|(_, command)| command.attention.get().is_some_and(is_unread))
    }

    /// Forgets the ended commands that nobody is waiting for.
    fn prune(&mut self) {
        let has_ended = |command: &Command| command.state.borrow().outcome.is_some();
        let ended = self.0.iter().filter(|(_, command)| has_ended(command)).count();
        let mut surplus = ended.saturating_sub(ENDED_MAX);
        self.0.retain(|(_, command)| {
            let is_unwanted =
                surplus > 0 || command.attention.get().is_some_and(Attention::has_lapsed);
            let is_dropped = is_unwanted && has_ended(command);
            surplus = surplus.saturating_sub(is_dropped.into());
            !is_dropped
        });
    }
}
