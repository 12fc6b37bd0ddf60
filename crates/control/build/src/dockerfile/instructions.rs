//! The flags and arguments of each instruction.

use std::collections::BTreeMap;

use forklog_core::{Error, Result};
use forklog_tree::Healthcheck;

use super::lines::{Line, first_word, takes_documents};
use super::words::split_words;
use super::{
    Budget, Command, Copy, Expander, From, Instruction, Setting, Source, is_url, shortened,
};
use crate::steps::Chmod;

pub enum Parsed {
    From(From),
    Step(Instruction),
}

pub fn parse(line: &Line, escape: char, budget: &Budget) -> Result<Parsed> {
    let (mut flags, mut rest) = (BTreeMap::new(), &*line.rest);
    while let Some((flag, after)) = rest.starts_with("--").then(|| first_word(rest)) {
        let (name, value) = flag.split_once('=').unwrap_or((flag, ""));
        if !flags_of(&line.keyword).contains(&name) {
            return Err(unsupported(&format!("{} {name}", line.keyword)));
        }
        if value.is_empty() || flags.insert(name, value).is_some() {
            return Err(Error::invalid(format!("give {name} once, as {name}=VALUE")));
        }
        rest = after;
    }
    budget.keep_words(line.documents.len())?;
    Arguments { line, flags, rest, checker: Expander { escape, variables: None, budget } }.parse()
}

fn flags_of(keyword: &str) -> &'static [&'static str] {
    match keyword {
        "FROM" => &["--platform"],
        "COPY" => &["--from", "--chown", "--chmod", "--e2b-user"],
        "ADD" => &["--chown", "--chmod"],
        "HEALTHCHECK" => {
            &["--interval", "--timeout", "--start-period", "--start-interval", "--retries"]
        }
        _ => &[],
    }
}

fn unsupported(what: &str) -> Error {
    Error::invalid(format!("{} is not supported", shortened(what.into())))
}

struct Arguments<'a> {
    line: &'a Line,
    flags: BTreeMap<&'a str, &'a str>,
    rest: &'a str,
    checker: Expander<'a>,
}

impl Arguments<'_> {
    fn parse(&self) -> Result<Parsed> {
        let step = match &*self.line.keyword {
            "FROM" => return self.from().map(Parsed::From),
            "ARG" => self.arg()?,
            "RUN" => self.run()?,
            "COPY" => self.copy(false)?,
            "ADD" => self.copy(true)?,
            _ => Instruction::Set(self.setting()?),
        };
        if self.rest.is_empty() { Err(self.usage("ARGUMENT…")) } else { Ok(Parsed::Step(step)) }
    }

    fn setting(&self) -> Result<Setting> {
        Ok(match &*self.line.keyword {
            "ENV" => Setting::Env(self.pairs()?),
            "LABEL" => Setting::Label(self.pairs()?),
            "WORKDIR" => Setting::Workdir(self.checked(self.rest)?),
            "USER" => Setting::User(self.checked(self.rest)?),
            "SHELL" => {
                let words = json_list(self.rest).filter(|words| !words.is_empty());
                self.checker.budget.keep_words(words.as_ref().map_or(0, Vec::len))?;
                Setting::Shell(words.ok_or_else(|| self.usage(r#"["PROGRAM", "ARGUMENT"…]"#))?)
            }
            "CMD" => Setting::Cmd(self.command(self.rest)?),
            "ENTRYPOINT" => Setting::Entrypoint(self.command(self.rest)?),
            "HEALTHCHECK" => Setting::Healthcheck(self.healthcheck()?),
            "EXPOSE" => Setting::Expose(self.list()?),
            "VOLUME" => Setting::Volume(self.list()?),
            other => return Err(unsupported(&format!("the instruction {other}"))),
        })
    }

    fn usage(&self, form: &str) -> Error {
        Error::invalid(format!("write it as {} {form}", self.line.keyword))
    }

    fn checked(&self, word: &str) -> Result<String> {
        self.checker.budget.keep_words(1)?;
        self.checker.word(word).map(|_| word.to_owned())
    }

    fn command(&self, text: &str) -> Result<Command> {
        let Some(words) = json_list(text) else { return Ok(Command::Shell(text.to_owned())) };
        self.checker.budget.keep_words(words.len()).map(|()| Command::Exec(words))
    }

    fn flag(&self, name: &str) -> Result<Option<String>> {
        self.flags.get(name).map(|value| self.checked(value)).transpose()
    }

    fn words(&self) -> Vec<&str> {
        split_words(self.rest, self.checker.escape, takes_documents(&self.line.keyword))
    }

    /// A JSON list, or else words.
    fn list(&self) -> Result<Vec<String>> {
        match json_list(self.rest) {
            Some(words) => words.iter().map(|word| self.checked(word)).collect(),
            None => self.words().into_iter().map(|word| self.checked(word)).collect(),
        }
    }

    fn from(&self) -> Result<From> {
        let is_name = |name: &str| {
            name.starts_with(|it: char| it.is_ascii_alphabetic())
                && name.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it))
        };
        let (image, name) = match self.words()[..] {
            [image] => (image, None),
            [image, word, name] if word.eq_ignore_ascii_case("as") && is_name(name) => {
                (image, Some(name.to_ascii_lowercase()))
            }
            _ => return Err(self.usage("IMAGE [AS NAME]")),
        };
        Ok(From { image: self.checked(image)?, platform: self.flag("--platform")?, name })
    }

    fn arg(&self) -> Result<Instruction> {
        let argument = |word: &str| match word.split_once('=') {
            Some(("", _)) => Err(self.usage("NAME[=DEFAULT]…")),
            Some((name, default)) => Ok((name.to_owned(), Some(self.checked(default)?))),
            None => self.checker.budget.keep_words(1).map(|()| (word.to_owned(), None)),
        };
        self.words().into_iter().map(argument).collect::<Result<_>>().map(Instruction::Arg)
    }

    fn pairs(&self) -> Result<Vec<(String, String)>> {
        let pair = |pair: Option<(&str, &str)>| match pair {
            None | Some(("", _)) => Err(self.usage("NAME=VALUE…")),
            Some((name, value)) => Ok((self.checked(name)?, self.checked(value)?)),
        };
        match &self.words()[..] {
            // In the older form, all that follows the name is its value.
            [name, _, ..] if !name.contains('=') => Ok(vec![pair(Some(first_word(self.rest)))?]),
            words => words.iter().map(|word| pair(word.split_once('='))).collect(),
        }
    }

    fn run(&self) -> Result<Instruction> {
        Ok(Instruction::Run(match (&self.line.documents[..], self.command(self.rest)?) {
            ([], Command::Exec(words)) if words.is_empty() => return Err(self.usage("COMMAND")),
            ([], command) => command,
            ([only], _) if only.opener == self.rest => match only.text() {
                text if text.starts_with("#!") => return Ok(Instruction::RunScript(only.clone())),
                text => Command::Shell(text),
            },
            // The shell reads these itself.
            (documents, _) => {
                let bodies = documents.iter().map(|it| format!("\n{}{}", it.body, it.name));
                Command::Shell(self.rest.to_owned() + &String::from_iter(bodies))
            }
        }))
    }

    fn copy(&self, is_add: bool) -> Result<Instruction> {
        let (mut words, mut documents) = (self.list()?, self.line.documents.iter().peekable());
        let destination = words.pop().filter(|last| !words.is_empty() && !last.starts_with("<<"));
        let destination = destination.ok_or_else(|| self.usage("SOURCE… DESTINATION"))?;
        let source = |word: String| match documents.next_if(|it| it.opener == word) {
            Some(it) if it.is_quoted => Ok(Source::Document(it.clone())),
            Some(it) => self.checker.document(&it.body).map(|_| Source::Document(it.clone())),
            None if is_url(&word)? && !is_add => Err(Error::invalid("only ADD takes a URL")),
            None => Ok(Source::Path(word)),
        };
        let sources = words.into_iter().map(source).collect::<Result<_>>()?;
        let (from, chown, chmod) =
            (self.flag("--from")?, self.flag("--chown")?, self.flag("--chmod")?);
        if let Some(mode) = chmod.as_ref().filter(|mode| !mode.contains('$')) {
            Chmod::parse(&self.checker.word(mode)?)?;
        }
        let e2b_user = self.flag("--e2b-user")?;
        Ok(Instruction::Copy(Copy { is_add, sources, destination, from, chown, chmod, e2b_user }))
    }

    fn healthcheck(&self) -> Result<Healthcheck> {
        let (kind, rest) = first_word(self.rest);
        let test = match (&*kind.to_ascii_uppercase(), self.command(rest)?) {
            ("NONE", _) if rest.is_empty() => vec!["NONE".into()],
            ("CMD", Command::Exec(words)) if !words.is_empty() => {
                [vec!["CMD".into()], words].concat()
            }
            ("CMD", Command::Shell(script)) if !script.is_empty() => {
                vec!["CMD-SHELL".into(), script]
            }
            _ => return Err(self.usage("CMD COMMAND, or as HEALTHCHECK NONE")),
        };
        let value = |name| self.checker.word(self.flags.get(name).unwrap_or(&"0"));
        let nanos = |name| {
            let time = forklog_core::parse_duration(&value(name)?).ok();
            let nanos = time.and_then(|time| i64::try_from(time.as_nanos()).ok());
            nanos.ok_or_else(|| Error::invalid(format!("{name} takes a time, such as 30s")))
        };
        // It says only how soon a healthy container is noticed, and no image keeps it here.
        nanos("--start-interval")?;
        let retries = value("--retries")?.parse::<u32>();
        Ok(Healthcheck {
            test: Some(test),
            interval: nanos("--interval")?,
            timeout: nanos("--timeout")?,
            start_period: nanos("--start-period")?,
            retries: retries.map_err(|_| Error::invalid("--retries takes a number"))?.into(),
        })
    }
}

fn json_list(text: &str) -> Option<Vec<String>> {
    serde_json::from_str(text).ok()
}
