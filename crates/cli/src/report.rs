//! What a command says, as text or JSON, and how it exits.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use forklog_core::{Error, ErrorKind};
use forklog_protocol::api::steers_terminal;
use serde::Serialize;
use serde_json::{Value, json};

pub const EXIT_CONFLICTS: u8 = 4;

/// The result of a command that got an answer.
pub struct Report {
    json: Value,
    text: String,
    exit: u8,
    /// The exit code if it cannot be printed.
    unprinted_exit: u8,
}

impl Report {
    /// `value` is the `--json` output and `text` the plain one.
    pub fn new(value: &impl Serialize, text: impl Display) -> Self {
        let json = serde_json::to_value(value).expect("reports have string keys");
        Self {
            json,
            text: text.to_string(),
            exit: 0,
            unprinted_exit: exit_code(ErrorKind::Internal),
        }
    }

    /// The plain output is `lines`, one to a line.
    pub fn lines(value: &impl Serialize, lines: impl IntoIterator<Item: Display>) -> Self {
        Self::new(value, lines.into_iter().map(|line| format!("{line}\n")).collect::<String>())
    }

    /// For a command with no result, or one that has already written its plain output.
    pub fn done() -> Self {
        Self::new(&json!({}), "")
    }

    /// For a command that has already written its output, in JSON too.
    pub fn already_printed() -> Self {
        Self::new(&Value::Null, "")
    }

    #[must_use]
    pub fn with_exit(self, exit: u8) -> Self {
        Self { exit, ..self }
    }

    #[must_use]
    pub fn with_unprinted_exit(self, unprinted_exit: u8) -> Self {
        Self { unprinted_exit, ..self }
    }

    pub fn print(self, as_json: bool) -> ExitCode {
        let as_json = as_json && !self.json.is_null();
        let mut text = if as_json { self.json.to_string() } else { escape_lines(&self.text) };
        if !text.is_empty() && !text.ends_with('\n') {
            text.push('\n');
        }
        match io::stdout().write_all(text.as_bytes()) {
            // A reader such as `head` has seen enough.
            Err(cause) if cause.kind() != io::ErrorKind::BrokenPipe => {
                note_error(&Error::internal(format!("cannot print the result: {cause}")));
                self.unprinted_exit.into()
            }
            _ => self.exit.into(),
        }
    }
}

pub fn print_error(error: &Error, as_json: bool) -> ExitCode {
    if as_json {
        let _ = writeln!(io::stdout(), "{}", json!({ "error": error }));
    } else {
        note_error(error);
    }
    exit_code(error.kind).into()
}

pub fn note_error(error: &Error) {
    note(format_args!("error: {error}"));
    for line in error.hint.iter().flat_map(|hint| hint.lines()) {
        note(format_args!("hint: {line}"));
    }
}

/// Prints a part of the plain result, ahead of the rest.
pub fn say(text: impl Display) {
    let _ = writeln!(io::stdout(), "{}", escape_lines(&text.to_string()));
}

/// Tells a person something that is not the result. Unlike `eprintln!`, it cannot panic.
pub fn note(text: impl Display) {
    let _ = writeln!(io::stderr(), "{}", escape(&text.to_string()));
}

/// Messages quote names that users and agents chose. This keeps one on its line, and as text.
pub fn escape(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match steers_terminal(character) {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
    }
    escaped
}

fn escape_lines(text: &str) -> String {
    Vec::from_iter(text.split('\n').map(escape)).join("\n")
}

pub fn exit_code(kind: ErrorKind) -> u8 {
    use ErrorKind::*;
    match kind {
        Internal | Corrupt => 1,
        Invalid => 2,
        Held | Fenced | NotFound | Trimmed | KeyReused | Denied => 3,
        Unavailable => 5,
        Interrupted => 125,
    }
}

/// Lines up `rows` under `header`.
pub fn table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    /// One long cell must not pad every row. `format!` also panics past a width of 65,535.
    const WIDTH_MAX: usize = 200;
    let rows = rows.into_iter().map(|row| row.map(|cell| escape(&cell)));
    let rows: Vec<_> = [header.map(str::to_owned)].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; N] =
        std::array::from_fn(|column| width(column).unwrap_or(0).min(WIDTH_MAX));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        format!("{}\n", cells.collect::<String>().trim_end())
    };
    rows.iter().map(line).collect()
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// A variant of an enum, spelled as in JSON.
pub fn word(variant: &impl Serialize) -> String {
    json!(variant).as_str().unwrap_or_default().to_owned()
}

pub fn date(seconds: i64) -> String {
    /// The end of the year 9999, past which there is no way to write a date.
    const LAST: i64 = 253_402_300_799;
    let time = UNIX_EPOCH + Duration::from_secs(seconds.clamp(0, LAST) as u64);
    humantime::format_rfc3339_seconds(time).to_string()
}
