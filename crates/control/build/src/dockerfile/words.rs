//! Quotes, escapes and variables in the words of an instruction, as Docker treats them.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::str::Chars;

use forklog_core::{Error, Result};
use regex::{NoExpand, Regex};

use super::Budget;

/// Linux passes no longer variable to a program. A few lines that each double one would otherwise
/// use up a server's memory.
const WORD_BYTES_MAX: usize = 128 << 10;
const MATCHED_BYTES_MAX: usize = 4 << 10;
/// What compiling a pattern takes of the budget: this once, and again for each of its bytes.
const COMPILING_WORK: usize = 2 << 10;
const NESTING_MAX: usize = 16;

pub type Variables = BTreeMap<String, String>;

/// Splits at spaces outside quotes, and leaves each word as it was written. Where there can be
/// here-documents, the spaces after a `<<` belong to its word.
pub fn split_words(text: &str, escape: char, takes_documents: bool) -> Vec<&str> {
    let (mut words, mut start, mut quote) = (Vec::new(), None, None);
    let (mut characters, mut follows_opener) = (text.char_indices(), false);
    while let Some((at, character)) = characters.next() {
        if character.is_whitespace() && quote.is_none() {
            words.extend(start.take_if(|_| !follows_opener).map(|start| &text[start..at]));
            continue;
        }
        let word = &text[*start.get_or_insert(at)..at + character.len_utf8()];
        follows_opener = takes_documents && (word.ends_with("<<") || word.ends_with("<<-"));
        match (character, quote) {
            (_, None | Some('"')) if character == escape => _ = characters.next(),
            ('"' | '\'', None) => quote = Some(character),
            _ if quote == Some(character) => quote = None,
            _ => {}
        }
    }
    words.extend(start.map(|start| &text[start..]));
    words
}

/// Turns words as they were written into their values.
#[derive(Clone, Copy)]
pub struct Expander<'a> {
    pub escape: char,
    /// With none, only a word's form is checked.
    pub variables: Option<&'a Variables>,
    pub budget: &'a Budget,
}

impl Expander<'_> {
    pub fn word(self, text: &str) -> Result<String> {
        self.expand(text, true)
    }

    /// In a here-document, quotes are ordinary characters, and the escape is always a backslash.
    pub fn document(self, text: &str) -> Result<String> {
        Self { escape: '\\', ..self }.expand(text, false)
    }

    fn expand(self, text: &str, has_quotes: bool) -> Result<String> {
        let (rest, room) = (text.chars().peekable(), WORD_BYTES_MAX);
        Ok(Scanner { expander: self, rest, has_quotes, depth: 0, room }.until(&[])?.0)
    }
}

struct Scanner<'a> {
    expander: Expander<'a>,
    rest: Peekable<Chars<'a>>,
    has_quotes: bool,
    depth: usize,
    /// How many more bytes variables may add.
    room: usize,
}

impl Scanner<'_> {
    /// Reads up to one of `stops`, and says which. With none, it reads to the end.
    fn until(&mut self, stops: &[char]) -> Result<(String, Option<char>)> {
        self.read(stops, false)
    }

    /// A pattern keeps its escapes, which tell a star from a wildcard.
    fn read(&mut self, stops: &[char], is_pattern: bool) -> Result<(String, Option<char>)> {
        let mut value = String::new();
        while let Some(character) = self.rest.next() {
            match character {
                _ if stops.contains(&character) => return Ok((value, Some(character))),
                _ if character == self.expander.escape => {
                    value.extend(
                        is_pattern.then_some(character).into_iter().chain(self.rest.next()),
                    );
                }
                '\'' | '"' if self.has_quotes => value += &self.quoted(character)?,
                '$' => value += &self.variable()?,
                _ => value.push(character),
            }
        }
        if stops.is_empty() { Ok((value, None)) } else { Err(unclosed("${")) }
    }

    fn quoted(&mut self, quote: char) -> Result<String> {
        let (mut value, escape) = (String::new(), self.expander.escape);
        loop {
            match self.rest.next().ok_or_else(|| unclosed(&quote.to_string()))? {
                character if character == quote => return Ok(value),
                character if quote == '\'' => value.push(character),
                '$' => value += &self.variable()?,
                character if character == escape => {
                    let escaped = self.rest.next_if(|it| ['"', '$', escape].contains(it));
                    value.push(escaped.unwrap_or(escape));
                }
                character => value.push(character),
            }
        }
    }

    /// Reads what follows a `$`.
    fn variable(&mut self) -> Result<String> {
        if self.depth == NESTING_MAX {
            return Err(Error::invalid(format!("variables are nested over {NESTING_MAX} deep")));
        }
        self.depth += 1;
        let value = match (self.rest.next_if_eq(&'{'), self.name()) {
            (Some(_), name) => self.braced(&name)?,
            (None, name) if name.is_empty() => "$".into(),
            (None, name) => self.value_of(&name)?.unwrap_or_default(),
        };
        self.depth -= 1;
        let too_long = || Error::invalid(format!("a value is over {WORD_BYTES_MAX} bytes"));
        self.room = self.room.checked_sub(value.len()).ok_or_else(too_long)?;
        Ok(value)
    }

    fn name(&mut self) -> String {
        if let Some(special) = self.rest.next_if(|it| "@*#?-$!".contains(*it)) {
            return special.into();
        }
        let is_number = self.rest.peek().is_some_and(char::is_ascii_digit);
        let belongs =
            |it: &char| it.is_ascii_digit() || !is_number && (it.is_alphabetic() || *it == '_');
        std::iter::from_fn(|| self.rest.next_if(belongs)).collect()
    }

    fn value_of(&self, name: &str) -> Result<Option<String>> {
        let value = self.expander.variables.and_then(|variables| variables.get(name));
        self.expander.budget.spend(value.map_or(0, String::len)).map(|()| value.cloned())
    }

    fn braced(&mut self, name: &str) -> Result<String> {
        let has_colon = self.rest.next_if_eq(&':').is_some();
        let value = self.value_of(name)?.filter(|it| !(has_colon && it.is_empty()));
        match (self.rest.next().ok_or_else(|| unclosed("${"))?, has_colon) {
            _ if name.is_empty() => Err(Error::invalid("a ${ is followed by no name")),
            ('}', false) => Ok(value.unwrap_or_default()),
            ('-', _) => self.until(&['}']).map(|(word, _)| value.unwrap_or(word)),
            ('+', _) => {
                self.until(&['}']).map(|(word, _)| value.and(Some(word)).unwrap_or_default())
            }
            ('?', _) => match (self.until(&['}'])?.0, value) {
                (why, None) if self.expander.variables.is_some() => {
                    Err(Error::invalid(format!("{name} has no value: {why}")))
                }
                (_, value) => Ok(value.unwrap_or_default()),
            },
            (operator @ ('#' | '%' | '/'), false) => {
                self.edit(operator, &value.unwrap_or_default())
            }
            _ => Err(Error::invalid(format!("Docker has no such form of ${{{name}…}}"))),
        }
    }

    /// Takes a pattern off the start or the end of `value`, or replaces it.
    fn edit(&mut self, operator: char, value: &str) -> Result<String> {
        let is_doubled = self.rest.next_if_eq(&operator).is_some();
        let (pattern, stop) =
            self.read(if operator == '/' { &['/', '}'] } else { &['}'] }, true)?;
        let new = if stop == Some('/') { self.until(&['}'])?.0 } else { String::new() };
        if value.len().max(pattern.len()).max(new.len()) > MATCHED_BYTES_MAX {
            return Err(Error::invalid(format!("patterns take up to {MATCHED_BYTES_MAX} bytes")));
        }
        self.expander.budget.spend((pattern.len() + 1) * (value.len() + COMPILING_WORK))?;
        let pattern =
            expression(&pattern, if (operator, is_doubled) == ('#', false) { ".*?" } else { ".*" });
        let compile = |expression: String| {
            Regex::new(&format!("(?s){expression}"))
                .map_err(|_| Error::invalid("a pattern is too large"))
        };
        let edited = match (operator, is_doubled) {
            ('#', _) => compile(format!("^{pattern}"))?.replace(value, ""),
            ('%', true) => compile(format!("{pattern}$"))?.replace(value, ""),
            ('%', false) => compile(format!("^(.*){pattern}$"))?.replace(value, "$1"),
            _ => compile(pattern)?.replacen(value, usize::from(!is_doubled), NoExpand(&new)),
        };
        Ok(edited.into())
    }
}

/// The regular expression for a shell's pattern.
fn expression(pattern: &str, star: &str) -> String {
    let (mut expression, mut rest) = (String::new(), pattern.chars());
    while let Some(character) = rest.next() {
        match character {
            '*' => expression += star,
            '?' => expression += ".",
            '\\' => expression += &regex::escape(&rest.next().unwrap_or('\\').to_string()),
            _ => expression += &regex::escape(&character.to_string()),
        }
    }
    expression
}

fn unclosed(what: &str) -> Error {
    Error::invalid(format!("a {what} is never closed"))
}
