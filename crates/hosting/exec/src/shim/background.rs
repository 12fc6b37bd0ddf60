//! Commands that may outlive their callers, and that another caller can find by their process ids.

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
/// Each keeps its request, so this bounds their memory. The limit on running commands bounds the rest.
const ENDED_MAX: usize = 64;

/// What callers have made of a command.
pub struct Attention {
    asked: Mutex<Instant>,
    /// Whether one has been sent its outcome.
    pub is_answered: AtomicBool,
}

impl Attention {
    pub fn renew(&self) {
        *self.asked.lock() = Instant::now();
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
        let _ = command
            .attention
            .set(Attention { asked: Instant::now().into(), is_answered: false.into() });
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
