//! Reads the wildcards of `COPY`'s sources and of `.dockerignore`.
//!
//! Both become lists of simple parts, so a client can leave files on its machine with no parser of its
//! own for Docker's patterns.

mod filter;

use std::iter::Peekable;
use std::str::Chars;

use forklog_core::{Error, Result};
use forklog_protocol::api::ContextRule;
use forklog_protocol::api::PatternPart::{self, Directories, Name, OneOf, Path};

pub use self::filter::ContextFilter;
use crate::check_text;

/// For all the patterns of a file together. Matching one character takes a bit for each.
const PATTERN_BYTES_MAX: usize = 64 << 10;
const CHARACTERS_END: u32 = char::MAX as u32 + 1;

/// The rules that the text of a `.dockerignore` stands for.
pub fn ignore_rules(text: &str) -> Result<Vec<ContextRule>> {
    crate::check_line_ends(".dockerignore", text)?;
    let (mut rules, mut room) = (Vec::new(), PATTERN_BYTES_MAX);
    for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let in_line = |error| Error::invalid(format!(".dockerignore line {number}: {error}"));
        if !line.starts_with('#') {
            rules.extend(ignore_rule(line.trim(), &mut room).map_err(in_line)?);
        }
    }
    Ok(rules)
}

fn ignore_rule(line: &str, room: &mut usize) -> Result<Option<ContextRule>> {
    check_text(line)?;
    let too_many = || Error::invalid(format!("the patterns take over {PATTERN_BYTES_MAX} bytes"));
    *room = room.checked_sub(line.len()).ok_or_else(too_many)?;
    let (send, written) = (line.starts_with('!'), line.strip_prefix('!').unwrap_or(line).trim());
    // No line has a zero byte, so this first name is gone only if a `..` leads out of the context.
    let is_outside = names_in(&format!("\0/{written}")).first() != Some(&"\0");
    let glob = names_in(written).join("/");
    if glob.is_empty() || is_outside && !written.starts_with('/') {
        return Ok(None);
    }
    let mut parts = parts_of(&glob, true)?;
    // Docker looks for a plain ending, such as that of `**.log`, in the whole path.
    let is_plain = |end: &str| !end.starts_with('/') && !end.contains(['*', '?', '[', ']', '\\']);
    if glob.strip_prefix("**").is_some_and(is_plain) {
        parts[0] = Path;
    }
    Ok(Some(ContextRule { parts, send }))
}

/// Rules that send only these sources. There are none if all is to be sent.
pub fn source_rules(sources: &[String]) -> Option<Vec<ContextRule>> {
    if sources.iter().map(String::len).sum::<usize>() > PATTERN_BYTES_MAX {
        return None;
    }
    let mut rules = vec![ContextRule { parts: vec![Path], send: false }];
    for source in sources {
        let names = names_in(source).into_iter().map(parts_of_name).collect::<Result<Vec<_>>>();
        let parts = names.ok().filter(|names| !names.is_empty())?.join(&literal('/'));
        rules.push(ContextRule { parts, send: true });
    }
    ContextFilter::new(&rules).is_ok().then_some(rules)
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

/// Tells the names that one name with wildcards stands for.
pub fn wildcard(name: &str) -> Result<impl Fn(&[u8]) -> bool> {
    let others = ContextFilter::new(&[ContextRule { parts: parts_of_name(name)?, send: false }])?;
    Ok(move |name: &[u8]| !others.keeps(name))
}

fn parts_of_name(name: &str) -> Result<Vec<PatternPart>> {
    if has_wildcard(name) { parts_of(name, false) } else { Ok(name.chars().map(literal).collect()) }
}

fn parts_of(glob: &str, has_double_stars: bool) -> Result<Vec<PatternPart>> {
    let (mut parts, mut rest) = (Vec::new(), glob.chars().peekable());
    while let Some(character) = rest.next() {
        parts.push(match character {
            '*' if has_double_stars && rest.next_if_eq(&'*').is_some() => {
                rest.next_if_eq(&'/');
                if rest.peek().is_some() { Directories } else { Path }
            }
            '*' => Name,
            '?' => OneOf(all_but(vec![range('/', '/')])),
            '\\' => literal(rest.next().unwrap_or('\\')),
            '[' => OneOf(class(&mut rest).ok_or_else(|| Error::invalid("a pattern is malformed"))?),
            _ => literal(character),
        });
    }
    Ok(parts)
}

/// Reads what follows a `[`.
fn class(rest: &mut Peekable<Chars>) -> Option<Vec<[u32; 2]>> {
    let member = |rest: &mut Peekable<Chars>| match rest.next()? {
        '\\' => rest.next(),
        ']' => None,
        plain => Some(plain),
    };
    let (is_negated, mut ranges) = (rest.next_if_eq(&'^').is_some(), Vec::new());
    loop {
        let first = member(rest)?;
        let is_range = rest.clone().nth(1) != Some(']') && rest.next_if_eq(&'-').is_some();
        let last = if is_range { member(rest).filter(|last| first <= *last)? } else { first };
        ranges.push(range(first, last));
        if rest.next_if_eq(&']').is_some() {
            return Some(if is_negated { all_but(ranges) } else { ranges });
        }
    }
}

fn literal(character: char) -> PatternPart {
    OneOf(vec![range(character, character)])
}

fn range(first: char, last: char) -> [u32; 2] {
    [first as u32, last as u32 + 1]
}

fn all_but(mut ranges: Vec<[u32; 2]>) -> Vec<[u32; 2]> {
    ranges.sort_unstable();
    ranges.push([CHARACTERS_END; 2]);
    let (mut gaps, mut covered) = (Vec::new(), 0);
    for [start, end] in ranges {
        gaps.extend((covered < start).then_some([covered, start]));
        covered = covered.max(end);
    }
    gaps
}
