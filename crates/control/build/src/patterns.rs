//! The wildcards of `COPY`'s sources and of `.dockerignore`.
//!
//! Both become regular expressions, in a form that Python reads too. So a client can leave ignored
//! files on its machine with no code of its own for Docker's rules.

use forklog_core::{Error, Result};
use forklog_protocol::api::ContextRule;
use regex::{Regex, RegexSet};

const RULES_MAX: usize = 4096;

/// Says which paths of a context a build may see.
#[derive(Default)]
pub struct ContextFilter {
    rules: Vec<ContextRule>,
    patterns: RegexSet,
}

impl ContextFilter {
    pub fn new(rules: Vec<ContextRule>) -> Result<Self> {
        let patterns = RegexSet::new(rules.iter().map(|it| format!("(?s)^(?:{})$", it.pattern)));
        Ok(Self { rules, patterns: patterns.map_err(malformed)? })
    }

    pub fn keeps(&self, path: &[u8]) -> bool {
        self.sends(path, false)
    }

    /// Unlike [`Self::keeps`], it holds for an ignored directory in which something may be kept.
    pub fn sends(&self, path: &[u8], is_directory: bool) -> bool {
        let matches = self.patterns.matches(&String::from_utf8_lossy(path));
        let mut rules = matches.into_iter().rev().map(|index| &self.rules[index]);
        rules.find(|rule| is_directory || !rule.only_directories).is_none_or(|rule| rule.send)
    }
}

/// The rules that the text of a `.dockerignore` stands for.
pub fn ignore_rules(text: &str) -> Result<Vec<ContextRule>> {
    let mut rules = Vec::new();
    for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let in_line = |error| Error::invalid(format!(".dockerignore line {number}: {error}"));
        if !line.starts_with('#') {
            rules.extend(rules_of(line.trim()).map_err(in_line)?);
        }
        if rules.len() > RULES_MAX {
            return Err(in_line(Error::invalid(format!("there are over {RULES_MAX} patterns"))));
        }
    }
    Ok(rules)
}

fn rules_of(line: &str) -> Result<Vec<ContextRule>> {
    let (send, names) =
        (line.starts_with('!'), names_in(line.strip_prefix('!').unwrap_or(line).trim()));
    if names.is_empty() {
        return Ok(Vec::new());
    }
    let pattern = format!("{}(?:/.*)?", translate(&names.join("/"))?);
    let mut rules = vec![ContextRule { pattern, send, only_directories: false }];
    // The way to an exception is open, and after a `**` that way may lead anywhere.
    let open = names.iter().position(|name| name.contains("**"));
    for count in (1..open.map_or(names.len(), |at| at + 2).min(RULES_MAX)).filter(|_| send) {
        let way = names[..count].join("/");
        let way = way.split_inclusive("**").next().unwrap_or_default();
        rules.push(ContextRule { pattern: translate(way)?, send, only_directories: true });
    }
    Ok(rules)
}

/// The names in a path. A `..` takes away the name before it, and never leads above the top.
pub fn names_in(path: &str) -> Vec<&str> {
    let mut names = Vec::new();
    for name in path.split('/') {
        match name {
            "" | "." => {}
            ".." => _ = names.pop(),
            _ => names.push(name),
        }
    }
    names
}

pub fn has_wildcard(text: &str) -> bool {
    text.contains(['*', '?', '['])
}

/// Matches the names that one name with wildcards stands for.
pub fn wildcard(name: &str) -> Result<Regex> {
    compile(&format!("^{}$", translate(name)?))
}

pub fn compile(pattern: &str) -> Result<Regex> {
    Regex::new(&format!("(?s){pattern}")).map_err(malformed)
}

fn malformed<E>(_: E) -> Error {
    Error::invalid("a pattern is malformed, or too large")
}

fn translate(glob: &str) -> Result<String> {
    let (mut pattern, mut rest) = (String::new(), glob.chars().peekable());
    while let Some(character) = rest.next() {
        match character {
            '*' if rest.next_if_eq(&'*').is_none() => pattern += "[^/]*",
            '*' if rest.next_if_eq(&'/').is_some() => pattern += "(?:.*/)?",
            '*' => pattern += ".*",
            '?' => pattern += "[^/]",
            '\\' => pattern += &literal(rest.next().unwrap_or('\\')),
            '[' => {
                pattern += if rest.next_if_eq(&'^').is_some() { "[^/" } else { "[" };
                while rest.next_if_eq(&']').is_none() {
                    pattern += &match rest.next().ok_or(()).map_err(malformed)? {
                        '-' => "-".into(),
                        '\\' => literal(rest.next().unwrap_or('\\')),
                        member => literal(member),
                    };
                }
                pattern += "]";
            }
            _ => pattern += &literal(character),
        }
    }
    Ok(pattern)
}

fn literal(character: char) -> String {
    match character.is_ascii_punctuation() && !"/_".contains(character) {
        true => format!("\\x{:02x}", character as u8),
        false => character.into(),
    }
}
