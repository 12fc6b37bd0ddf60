//! How a command ended, and how its caller is told.
//!
//! A command can exit with any code, ours included. So a program that must tell them apart reads
//! the outcome from `--json` or `--outcome-fd`.

use std::fs::File;
use std::io::Write;
use std::os::fd::{FromRawFd, RawFd};

use forklog_core::{Error, ErrorKind, Result};
use forklog_protocol::api::ExecOutcome;
use serde_json::{Value, json};

use crate::report::{Report, exit_code, note, note_error};

/// As `timeout` has them.
const EXIT_TIMED_OUT: u8 = 124;
const EXIT_NO_OUTCOME: u8 = 125;

/// It decides which failures keep their usual exit codes.
#[derive(Clone, Copy)]
enum Stage {
    Preparing,
    Started,
    /// The command is on another machine, and may have started at any time.
    Remote,
}

pub struct Reporter {
    /// With one, standard error is left to the command.
    outcome_file: Option<File>,
    as_json: bool,
    stage: Stage,
    /// The fields of the outcome so far.
    fields: Value,
}

impl Reporter {
    pub fn new(outcome_fd: Option<RawFd>, as_json: bool) -> Result<Self> {
        let outcome_file = outcome_fd.map(inherited).transpose()?;
        Ok(Self { outcome_file, as_json, stage: Stage::Preparing, fields: json!({}) })
    }

    pub fn remote(as_json: bool) -> Self {
        Self { outcome_file: None, as_json, stage: Stage::Remote, fields: json!({}) }
    }

    pub fn warn(&mut self, warning: String) {
        if self.outcome_file.is_none() {
            note(format_args!("warning: {warning}"));
        }
        self.add("warning", warning);
    }

    pub fn add(&mut self, name: &str, value: impl serde::Serialize) {
        self.fields[name] = json!(value);
    }

    /// From here on, a failure means that the command may have run.
    pub fn note_start(&mut self) {
        self.stage = Stage::Started;
    }

    pub fn finish(mut self, outcome: Result<ExecOutcome>) -> Report {
        let is_plain = !self.as_json && self.outcome_file.is_none();
        let exit = match outcome {
            Ok(outcome) => {
                if is_plain && outcome.timed_out {
                    note("error: the command was killed at its time limit");
                } else if is_plain && outcome.out_of_memory {
                    note("error: the command ran out of memory, at its lease's limit");
                }
                for (name, value) in json!(outcome).as_object().into_iter().flatten() {
                    self.add(name, value);
                }
                outcome.exit.unwrap_or(EXIT_TIMED_OUT)
            }
            Err(error) => {
                if is_plain {
                    note_error(&error);
                }
                self.add("error", &error);
                match (self.stage, error.kind) {
                    (_, ErrorKind::Fenced) => EXIT_NO_OUTCOME,
                    (Stage::Preparing, _) | (Stage::Started, ErrorKind::Invalid) => {
                        exit_code(error.kind)
                    }
                    _ => EXIT_NO_OUTCOME,
                }
            }
        };
        if let Some(mut file) = self.outcome_file {
            let _ = file.write_all(format!("{}\n", self.fields).as_bytes());
        }
        Report::new(&self.fields, "").with_exit(exit).with_unprinted_exit(EXIT_NO_OUTCOME)
    }
}

/// Takes over a descriptor that this process was started with, and keeps it from the command.
pub(super) fn inherited(fd: RawFd) -> Result<File> {
    // SAFETY: asking is harmless for any number. Whatever this program has opened itself closes on
    // `exec`, so a descriptor that does not was inherited, and has no owner yet.
    unsafe {
        if libc::fcntl(fd, libc::F_GETFD) != 0 {
            return Err(Error::invalid(format!("descriptor {fd} is not open")));
        }
        libc::fcntl(fd, libc::F_SETFD, libc::FD_CLOEXEC);
        Ok(File::from_raw_fd(fd))
    }
}
