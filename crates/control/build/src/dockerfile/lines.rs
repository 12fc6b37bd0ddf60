//! Cuts a Dockerfile into instructions: directives, comments, continued lines and here-documents.

use forklog_core::{Error, Result};

use super::words::split_words;
use crate::{at_line, check_text};

/// One instruction, with its continued lines joined.
pub struct Line {
    pub number: u32,
    /// In upper case.
    pub keyword: String,
    pub rest: String,
    pub documents: Vec<HereDocument>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct HereDocument {
    /// The word that opens it, such as `<<-"EOF"`.
    pub opener: String,
    pub name: String,
    /// As it was written, with any tabs.
    pub body: String,
    strips_tabs: bool,
    pub is_quoted: bool,
}

impl HereDocument {
    fn opened_by(word: &str) -> Option<Self> {
        let rest = word.trim_start_matches(|it: char| it.is_ascii_digit()).strip_prefix("<<")?;
        let written = rest.strip_prefix('-').unwrap_or(rest).trim_start();
        let name = written.replace(['"', '\'', '\\'], "");
        // `<<<` opens a string, and `$((1 << 2))` is a shift.
        (!name.is_empty() && !name.contains(['<', ')'])).then(|| Self {
            opener: word.to_owned(),
            is_quoted: name != written,
            name,
            body: String::new(),
            strips_tabs: rest.starts_with('-'),
        })
    }

    pub fn text(&self) -> String {
        self.body.split_inclusive('\n').map(|line| self.unindented(line)).collect()
    }

    fn unindented<'a>(&self, line: &'a str) -> &'a str {
        if self.strips_tabs { line.trim_start_matches('\t') } else { line }
    }

    fn read<'a>(mut self, lines: impl Iterator<Item = &'a str>) -> Result<Self> {
        for line in lines {
            if self.unindented(line) == self.name {
                return Ok(self);
            }
            check_text(line)?;
            self.body.extend([line, "\n"]);
        }
        Err(Error::invalid(format!("no line ends the here-document {:?}", self.name))
            .with_hint("that line has only the name, with no space after it"))
    }
}

/// Gives the file's escape character, and its instructions.
pub fn read(text: &str) -> Result<(char, Vec<Line>)> {
    let text = text.trim_start_matches('\u{feff}');
    let (escape, mut found) = (read_directives(text)?, Vec::new());
    let mut lines = (1..).zip(text.lines().map(|line| line.trim_end_matches('\r')));
    let has_content = |(_, line): &(u32, &str)| line.trim_start().starts_with(|it| it != '#');
    while let Some((number, mut line)) = lines.find(has_content) {
        let mut joined = String::new();
        while let Some(start) = continued(line, escape) {
            joined += start;
            line = lines.find(has_content).map_or("", |(_, line)| line);
        }
        joined += line;
        check_text(&joined).map_err(|error| at_line(number, error))?;
        let (keyword, rest) = first_word(&joined);
        let (keyword, mut documents) = (keyword.to_ascii_uppercase(), Vec::new());
        if takes_documents(&keyword) {
            for document in
                split_words(rest, '\\', true).into_iter().filter_map(HereDocument::opened_by)
            {
                let read = document.read(lines.by_ref().map(|(_, line)| line));
                documents.push(read.map_err(|error| at_line(number, error))?);
            }
        }
        found.push(Line { number, keyword, rest: rest.to_owned(), documents });
    }
    Ok((escape, found))
}

pub fn takes_documents(keyword: &str) -> bool {
    matches!(keyword, "RUN" | "COPY" | "ADD")
}

/// The first word and the rest, with no space around either.
pub fn first_word(text: &str) -> (&str, &str) {
    let (first, rest) = text.trim().split_once(char::is_whitespace).unwrap_or((text.trim(), ""));
    (first, rest.trim_start())
}

fn continued(line: &str, escape: char) -> Option<&str> {
    line.trim_end_matches([' ', '\t']).strip_suffix(escape).filter(|start| !start.ends_with(escape))
}

/// Directives count only before anything else, even a comment or an empty line.
fn read_directives(text: &str) -> Result<char> {
    let mut escape = '\\';
    for (number, line) in (1..).zip(text.lines()) {
        let directive = line.trim_start().strip_prefix('#').and_then(|it| it.split_once('='));
        let Some((name, value)) = directive else { break };
        let refuse = |why: String| Err(at_line(number, Error::invalid(why)));
        match (&*name.trim().to_ascii_lowercase(), value.trim()) {
            ("escape", "\\") | ("check", _) => {}
            ("escape", "`") => escape = '`',
            ("escape", _) => return refuse("the escape character must be \\ or `".into()),
            ("syntax", it)
                if it.trim_start_matches("docker.io/").starts_with("docker/dockerfile") => {}
            ("syntax", other) => return refuse(format!("the syntax {other:?} is not supported")),
            _ => break,
        }
    }
    Ok(escape)
}
