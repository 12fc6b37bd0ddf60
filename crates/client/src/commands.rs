//! Starts a command in a lease's container, and follows its output to its outcome.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use forklog_core::{Error, ErrorKind, LeaseId, Result, STALL_MIN};
use forklog_protocol::api::{
    EarlierInput, Exec, ExecOutcome, ExecProgress, PIECE_BYTES_MAX, Piece, ReadOutput, ReaderNotice,
};
use tokio::time::Instant;

use crate::Client;
use crate::command_streams::{FLOW_BYTES, OutputStream};

/// A command that has started. Dropping it leaves the command running.
pub struct RemoteCommand<'a> {
    client: &'a Client,
    /// Its offsets are those of the output that has been handed out.
    read: ReadOutput,
    /// The answer to `exec`, until it has been handed out.
    first: Option<ExecProgress>,
    pid: Option<u32>,
    stream: OutputStream,
    /// Whether the last answer had so much output that a stream should take over.
    is_flowing: bool,
    earlier_input: Option<EarlierInput>,
    /// The client's count of [`Client::silences`] before this command.
    silences: u64,
    /// How much of each stream it had read before the first of its own silences.
    read_before_silence: Option<[u64; 2]>,
    /// The client's [`Client::time_lost`] before this command.
    lost_before: [Duration; 2],
    began: Instant,
}

/// For a call about a command that may have started. `denied` would tell its caller that it has not.
pub(crate) fn after_start(error: Error) -> Error {
    match error.kind {
        ErrorKind::Denied => {
            Error::unavailable(format!("the command may be running, but {}", error.message))
        }
        _ => error,
    }
}

/// What a command has done since the last look.
pub struct Output {
    pub stdout: NewBytes,
    pub stderr: NewBytes,
    /// It comes with the last of the output.
    pub outcome: Option<ExecOutcome>,
    /// It comes with the outcome after an `exact` write.
    pub earlier_input: Option<EarlierInput>,
}

#[derive(Default)]
pub struct NewBytes {
    /// How many bytes before these the host no longer keeps.
    pub dropped: u64,
    pub bytes: Vec<u8>,
}

impl Client {
    /// Returns once the command has started, which may take as long as fetching its image does.
    pub async fn start(&self, call: &Exec) -> Result<RemoteCommand<'_>> {
        let command = self.follow(call.lease, &call.key, [0; 2]);
        let (failures, was_taken) = (self.delays.lock().failures, AtomicBool::new(false));
        let has_started = |progress: &ExecProgress| {
            was_taken.store(true, Ordering::Relaxed);
            progress.started
        };
        let mut first = self.call_long_until(call, has_started).await.map_err(|error| {
            let has_failed = self.delays.lock().failures > failures;
            if has_failed || was_taken.load(Ordering::Relaxed) { after_start(error) } else { error }
        })?;
        let (earlier_input, pid) = (first.earlier_input.take(), first.pid);
        Ok(RemoteCommand { earlier_input, pid, first: Some(first), ..command })
    }

    /// Takes up a command that has started, from these offsets in `stdout` and `stderr`.
    pub fn follow(&self, lease: LeaseId, key: &str, offsets: [u64; 2]) -> RemoteCommand<'_> {
        let [stdout_offset, stderr_offset] = offsets;
        RemoteCommand {
            client: self,
            stream: OutputStream::new(self, lease, key),
            is_flowing: false,
            read: ReadOutput {
                lease,
                key: key.into(),
                stdout_offset,
                stderr_offset,
                peek: false,
                reader: None,
                notice: None,
            },
            earlier_input: None,
            first: None,
            pid: None,
            silences: self.silences(),
            read_before_silence: None,
            lost_before: self.time_lost(),
            began: Instant::now(),
        }
    }
}

impl RemoteCommand<'_> {
    /// The id of its first process in the container, if [`Client::start`] has started one.
    pub fn pid(&self) -> Option<u32> {
        self.pid
    }

    /// Says that nobody may ever look at what it reads, so the next command is told of a loss too.
    #[must_use]
    pub fn peeking(mut self) -> Self {
        self.read.peek = true;
        self
    }

    /// Makes it one more reader of a background command, for which the host keeps output too.
    #[must_use]
    pub fn as_reader(mut self, reader: u32) -> Self {
        (self.read.reader, self.stream.reader) = (Some(reader), reader);
        self
    }

    /// The call that tells the host this of its reader.
    pub fn notice(&self, notice: ReaderNotice) -> ReadOutput {
        ReadOutput { notice: Some(notice), ..self.read.clone() }
    }

    /// The input that an earlier call with the same key has given the command.
    pub fn earlier_input(&self) -> Option<&EarlierInput> {
        self.earlier_input.as_ref()
    }

    /// Whether failing servers may have let its output fill up. What was waiting then need not come in one
    /// piece: the answer that was held up may have left with part of it, and a stream may bring the rest.
    pub fn was_held_up(&self) -> bool {
        let [stdout, stderr] = self.offsets();
        let most_since = |before: [u64; 2]| (stdout - before[0]).max(stderr - before[1]);
        self.read_before_silence.is_some_and(|it| most_since(it) >= PIECE_BYTES_MAX as u64)
    }

    fn offsets(&self) -> [u64; 2] {
        [self.read.stdout_offset, self.read.stderr_offset]
    }

    /// Waits for more output or for the outcome, and lets the host free what was handed out before.
    pub async fn next(&mut self) -> Result<Output> {
        if let Some(streamed) = self.next_streamed().await {
            return Ok(streamed);
        }
        let progress = match self.first.take() {
            Some(first) => first,
            None => self.client.call_long(&self.read).await.map_err(after_start)?,
        };
        if self.client.silences() > self.silences {
            self.read_before_silence = self.read_before_silence.or(Some(self.offsets()));
        }
        let stdout = NewBytes::of(&progress.stdout, &mut self.read.stdout_offset)?;
        let stderr = NewBytes::of(&progress.stderr, &mut self.read.stderr_offset)?;
        self.is_flowing =
            progress.outcome.is_none() && stdout.bytes.len().max(stderr.bytes.len()) >= FLOW_BYTES;
        let ExecProgress { mut outcome, earlier_input, ran_seconds, .. } = progress;
        // The host cannot see what its caller's calls have lost.
        let lost = self.time_lost(ran_seconds.unwrap_or_default()).as_millis() as f64 / 1e3;
        if let Some(ExecOutcome { outage_seconds, .. }) = &mut outcome
            && lost > outage_seconds.unwrap_or_default()
        {
            *outage_seconds = Some(lost);
        }
        Ok(Output { stdout, stderr, outcome, earlier_input })
    }

    /// A read waits anyway while its command runs, so it was held for no more than the rest.
    fn time_lost(&self, ran_seconds: f64) -> Duration {
        let ([failing, held], [failing_before, held_before]) =
            (self.client.time_lost(), self.lost_before);
        let ran = Duration::try_from_secs_f64(ran_seconds).unwrap_or_default();
        let held = (held - held_before).min(self.began.elapsed().saturating_sub(ran));
        (failing - failing_before).max(if held >= STALL_MIN { held } else { Duration::ZERO })
    }

    async fn next_streamed(&mut self) -> Option<Output> {
        let offsets = [&mut self.read.stdout_offset, &mut self.read.stderr_offset];
        let handed_out = [*offsets[0], *offsets[1]];
        if std::mem::take(&mut self.is_flowing) {
            self.stream.open(handed_out).await;
        }
        let (index, bytes) = self.stream.next(handed_out).await?;
        *offsets[index] += bytes.len() as u64;
        let mut new = [NewBytes::default(), NewBytes::default()];
        new[index].bytes = bytes.into();
        let [stdout, stderr] = new;
        Some(Output { stdout, stderr, outcome: None, earlier_input: None })
    }
}

impl NewBytes {
    /// Moves `offset` past the piece.
    fn of(piece: &Piece, offset: &mut u64) -> Result<Self> {
        let (bytes, dropped) = (piece.data_base64.bytes()?, piece.offset.saturating_sub(*offset));
        *offset = (*offset).max(piece.offset + bytes.len() as u64);
        Ok(Self { dropped, bytes })
    }
}
