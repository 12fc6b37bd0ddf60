//! Makes a base of a Dockerfile, with no Docker.
//!
//! Each instruction turns one base into the next. A `RUN` does so with a session, a command and a
//! commit. All others edit the stored tree, and need no host. Each result is kept under a digest of
//! all that went into it, which is the cache.
//!
//! `dockerfile` reads the text, `plan` chooses the stages, `builder` goes through them, and `steps`
//! has what each instruction does. `builds` keeps the builds that are under way for their callers.

mod builder;
mod builds;
mod cache;
mod dockerfile;
mod named;
mod patterns;
mod plan;
mod platform;
mod progress;
mod steps;

pub use builds::Builds;
pub use named::Named;
pub use patterns::ContextFilter;
pub use plan::describe_plan;

use forklog_core::{Error, Result};

type Digest = [u8; 32];

/// JSON delimits every field, so no two values of one type have the same digest.
fn digest_of(value: &impl serde::Serialize) -> Digest {
    blake3::hash(&serde_json::to_vec(value).expect("its maps have string keys")).into()
}

fn at_line(line: u32, error: Error) -> Error {
    Error { message: format!("Dockerfile line {line}: {}", error.message), ..error }
}

/// Clients send a zero byte for each that is not UTF-8.
fn check_text(line: &str) -> Result<()> {
    match line.contains('\0') {
        true => Err(Error::invalid("it has a byte that is zero or not UTF-8; save it as UTF-8")),
        false => Ok(()),
    }
}

/// Such a file would pass for one line, so that an ignore file would silently ignore nothing.
fn check_line_ends(name: &str, text: &str) -> Result<()> {
    match !text.contains('\n') && text.trim_end().contains('\r') {
        true => Err(Error::invalid(format!("the lines of the {name} end in CR; save it with LF"))),
        false => Ok(()),
    }
}
