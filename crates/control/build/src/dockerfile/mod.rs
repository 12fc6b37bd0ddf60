//! Reads a Dockerfile, and refuses whatever the builder would not follow.
//!
//! Words stay as they were written, since their variables have values only once the steps before
//! them have run. Their form is checked here.

mod budget;
mod instructions;
mod lines;
mod words;

use forklog_core::{Error, Result};
use forklog_tree::Healthcheck;

pub use self::budget::Budget;
use self::instructions::{Parsed, parse};
pub use self::lines::HereDocument;
pub use self::words::{Expander, Variables};
use crate::at_line;

/// With it, any one command or here-document fits a call to a host.
const TEXT_BYTES_MAX: usize = 512 << 10;
const INSTRUCTIONS_MAX: usize = 1000;
/// How much of an instruction its progress, its errors and the cache's listing show.
const SHOWN_CHARACTERS_MAX: usize = 200;

pub struct Dockerfile {
    pub escape: char,
    /// The `ARG`s before the first `FROM`.
    pub preamble: Vec<Written<Vec<Argument>>>,
    pub stages: Vec<Stage>,
}

pub struct Stage {
    pub from: Written<From>,
    pub steps: Vec<Written<Instruction>>,
}

pub struct Written<T> {
    pub place: Place,
    pub what: T,
}

#[derive(Clone)]
pub struct Place {
    pub line: u32,
    /// The start of the instruction, with no variable filled in.
    pub text: String,
}

pub struct From {
    pub image: String,
    pub platform: Option<String>,
    /// In lower case.
    pub name: Option<String>,
}

/// A name, and perhaps its default.
pub type Argument = (String, Option<String>);

pub enum Instruction {
    Arg(Vec<Argument>),
    Run(Command),
    /// A here-document that names its own interpreter.
    RunScript(HereDocument),
    Copy(Copy),
    Set(Setting),
}

/// An instruction that changes how the image runs.
pub enum Setting {
    Env(Vec<(String, String)>),
    Label(Vec<(String, String)>),
    Workdir(String),
    User(String),
    Shell(Vec<String>),
    Cmd(Command),
    Entrypoint(Command),
    Healthcheck(Healthcheck),
    Expose(Vec<String>),
    Volume(Vec<String>),
}

pub enum Command {
    Exec(Vec<String>),
    Shell(String),
}

pub struct Copy {
    pub is_add: bool,
    pub sources: Vec<Source>,
    pub destination: String,
    pub from: Option<String>,
    pub chown: Option<String>,
    pub chmod: Option<String>,
    pub e2b_user: Option<String>,
}

pub enum Source {
    Path(String),
    Document(HereDocument),
}

impl Dockerfile {
    pub fn parse(text: &str, budget: &Budget) -> Result<Self> {
        if text.len() > TEXT_BYTES_MAX {
            return Err(Error::invalid(format!("a Dockerfile has at most {TEXT_BYTES_MAX} bytes")));
        }
        crate::check_line_ends("Dockerfile", text)?;
        let (escape, lines) = lines::read(text)?;
        if lines.len() > INSTRUCTIONS_MAX {
            return Err(Error::invalid(format!(
                "a Dockerfile has at most {INSTRUCTIONS_MAX} steps"
            )));
        }
        let mut file = Self { escape, preamble: Vec::new(), stages: Vec::new() };
        for line in &lines {
            file.add(line, budget).map_err(|error| at_line(line.number, error))?;
        }
        if file.stages.is_empty() {
            return Err(Error::invalid("the Dockerfile has no FROM"));
        }
        Ok(file)
    }

    /// Of several stages with one name, the last counts.
    pub fn stage_named(&self, name: &str) -> Option<usize> {
        self.stage_before(self.stages.len(), name)
    }

    pub fn stage_before(&self, index: usize, name: &str) -> Option<usize> {
        let name = Some(name.to_ascii_lowercase());
        self.stages[..index].iter().rposition(|stage| stage.from.what.name == name)
    }

    fn add(&mut self, line: &lines::Line, budget: &Budget) -> Result<()> {
        let words =
            Vec::from_iter([&*line.keyword].into_iter().chain(line.rest.split_whitespace()));
        let place = Place { line: line.number, text: shortened(words.join(" ")) };
        match (parse(line, self.escape, budget)?, self.stages.last_mut()) {
            (Parsed::From(what), _) => {
                self.stages.push(Stage { from: Written { place, what }, steps: Vec::new() });
            }
            (Parsed::Step(what), Some(stage)) => stage.steps.push(Written { place, what }),
            (Parsed::Step(Instruction::Arg(what)), None) => {
                self.preamble.push(Written { place, what })
            }
            (Parsed::Step(_), None) => return Err(Error::invalid("only ARG may come before FROM")),
        }
        Ok(())
    }
}

fn shortened(mut text: String) -> String {
    if let Some((at, _)) = text.char_indices().nth(SHOWN_CHARACTERS_MAX) {
        text = format!("{}…", &text[..at]);
    }
    text
}

/// Whether a source of `ADD` is to be downloaded. Docker would clone a repository, which is refused.
pub fn is_url(source: &str) -> Result<bool> {
    let starts_with = |starts: &[&str]| starts.iter().any(|it| source.starts_with(it));
    let is_http = starts_with(&["http://", "https://"]);
    if starts_with(&["git@", "git://", "ssh://"])
        || is_http && source.split('#').next().is_some_and(|it| it.ends_with(".git"))
    {
        return Err(Error::invalid("ADD of a git repository is not supported")
            .with_hint("use RUN git clone"));
    }
    Ok(is_http)
}
