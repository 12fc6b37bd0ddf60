//! The variables and settings of a stage, which turn each instruction into an action.

use forklog_core::{Error, Result};
use forklog_server::BaseFiles;
use forklog_tree::ImageSettings;

use super::Action;
use super::copy::{Copying, Input};
use super::run::Run;
use crate::dockerfile::{Budget, Command, Copy, Expander, Instruction, Setting, Source};
use crate::dockerfile::{Variables, is_url};
use crate::patterns::names_in;
use crate::plan::define;

const DEFAULT_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
/// For all the words of one instruction, once their variables are filled in.
const EXPANDED_BYTES_MAX: usize = 1 << 20;

pub struct Scope<'a> {
    settings: ImageSettings,
    /// Those of `ENV` and of `ARG`. As in BuildKit, the later instruction wins.
    variables: Variables,
    /// An `ENTRYPOINT` drops only a command that the stage has inherited.
    has_own_cmd: bool,
    escape: char,
    budget: &'a Budget,
}

impl<'a> Scope<'a> {
    /// `inherited` has the arguments of the stage that this one goes on from.
    pub fn new(
        mut settings: ImageSettings,
        inherited: Variables,
        escape: char,
        budget: &'a Budget,
    ) -> Self {
        let variables = first_variables(&mut settings).into_iter().chain(inherited).collect();
        Self { settings, variables, has_own_cmd: false, escape, budget }
    }

    /// The variables that the stage's base does not have.
    pub fn into_arguments(mut self) -> Variables {
        let stored = Self::new(self.settings, Variables::new(), self.escape, self.budget).variables;
        self.variables.retain(|name, value| stored.get(name) != Some(value));
        self.variables
    }

    /// `from` is what its `--from` names. An `ARG` changes no base, and so has no action.
    pub fn apply(
        &mut self,
        instruction: &Instruction,
        from: Option<BaseFiles>,
        given: &Variables,
        globals: &Variables,
    ) -> Result<Option<Action>> {
        Ok(Some(match instruction {
            Instruction::Arg(arguments) => {
                for (name, default) in arguments {
                    let value = match (given.get(name), default, globals.get(name)) {
                        (Some(value), ..) | (None, None, Some(value)) => value.clone(),
                        (None, Some(default), _) => self.expander().word(default)?,
                        (None, None, None) => continue,
                    };
                    define(&mut self.variables, name, value, self.budget)?;
                }
                return Ok(None);
            }
            Instruction::Run(command) => Action::Run(self.run(command)),
            Instruction::RunScript(document) => {
                let run = self.run(&Command::Shell(Run::SCRIPT_PATH.into()));
                Action::Run(Run { script: Some(document.text()), ..run })
            }
            Instruction::Copy(copy) => Action::Copy(self.copy(copy, from)?.into()),
            Instruction::Set(setting) => {
                self.set(setting)?;
                Action::set(&self.settings, matches!(setting, Setting::Workdir(_)))
            }
        }))
    }

    fn expander(&self) -> Expander<'_> {
        Expander { escape: self.escape, variables: Some(&self.variables), budget: self.budget }
    }

    fn words<'w>(&self, words: impl IntoIterator<Item = &'w String>) -> Result<Vec<String>> {
        let mut room = EXPANDED_BYTES_MAX;
        words.into_iter().map(|word| fitted(self.expander().word(word)?, &mut room)).collect()
    }

    /// Each value sees the variables as they were before the instruction.
    fn pairs(&self, pairs: &[(String, String)]) -> Result<Vec<(String, String)>> {
        let names = self.words(pairs.iter().map(|(name, _)| name))?;
        if names.iter().any(|name| name.is_empty()) {
            return Err(Error::invalid("a name is empty"));
        }
        Ok(names.into_iter().zip(self.words(pairs.iter().map(|(_, value)| value))?).collect())
    }

    fn set(&mut self, setting: &Setting) -> Result<()> {
        match setting {
            Setting::Env(pairs) => {
                for (name, value) in self.pairs(pairs)? {
                    self.settings.config.set_variable(&name, &value);
                    define(&mut self.variables, &name, value, self.budget)?;
                }
            }
            Setting::Label(pairs) => {
                let labels = self.pairs(pairs)?;
                self.settings.extras.labels.extend(labels);
            }
            Setting::Workdir(path) => {
                self.settings.config.working_dir = self.absolute(&self.expander().word(path)?);
            }
            Setting::User(user) => self.settings.config.user = self.expander().word(user)?,
            Setting::Shell(words) => self.settings.extras.shell = words.clone(),
            Setting::Cmd(command) => {
                self.settings.details.cmd = self.command(command);
                self.has_own_cmd = true;
            }
            Setting::Entrypoint(command) => {
                self.settings.details.entrypoint = self.command(command);
                if !self.has_own_cmd {
                    self.settings.details.cmd.clear();
                }
            }
            Setting::Healthcheck(check) => self.settings.details.healthcheck = Some(check.clone()),
            Setting::Expose(words) => {
                for word in self.words(words)?.join(" ").split_whitespace() {
                    self.settings.extras.exposed_ports.insert(port(word)?);
                }
            }
            Setting::Volume(words) => {
                let volumes = self.words(words)?;
                self.settings.extras.volumes.extend(volumes);
            }
        }
        Ok(())
    }

    fn absolute(&self, path: &str) -> String {
        let start = if path.starts_with('/') { "" } else { &self.settings.config.working_dir };
        format!("/{}", names_in(&format!("{start}/{path}")).join("/"))
    }

    fn command(&self, command: &Command) -> Vec<String> {
        match (command, &self.settings.extras.shell[..]) {
            (Command::Exec(words), _) => words.clone(),
            (Command::Shell(script), []) => vec!["/bin/sh".into(), "-c".into(), script.clone()],
            (Command::Shell(script), shell) => [shell, std::slice::from_ref(script)].concat(),
        }
    }

    fn run(&self, command: &Command) -> Run {
        Run { command: self.command(command), env: self.variables.clone(), ..Run::default() }
    }

    fn copy(&self, copy: &Copy, from: Option<BaseFiles>) -> Result<Copying> {
        let (expander, mut room) = (self.expander(), EXPANDED_BYTES_MAX);
        let input = |source: &Source| match source {
            Source::Path(word) => match fitted(expander.word(word)?, &mut room)? {
                url if copy.is_add && is_url(&url)? => Ok(Input::Url(url)),
                pattern => Ok(Input::Files(pattern)),
            },
            Source::Document(it) => {
                let text = if it.is_quoted { it.text() } else { expander.document(&it.text())? };
                Ok(Input::Text { name: it.name.clone(), text: fitted(text, &mut room)? })
            }
        };
        let flag = |word: &Option<String>| {
            let value = expander.word(word.as_deref().unwrap_or_default());
            value.map(|value| Some(value).filter(|it| !it.is_empty()))
        };
        let destination = expander.word(&copy.destination)?;
        Ok(Copying {
            inputs: copy.sources.iter().map(input).collect::<Result<_>>()?,
            from,
            is_into_directory: matches!(destination.rsplit('/').next(), Some("" | "." | "..")),
            destination: if copy.e2b_user.is_some() {
                destination
            } else {
                self.absolute(&destination)
            },
            e2b_user: flag(&copy.e2b_user)?,
            chown: flag(&copy.chown)?,
            chmod: flag(&copy.chmod)?,
            add: copy.is_add.then(|| self.variables.clone()),
        })
    }
}

/// Those of a stage that starts from an image, which gets a `PATH` if it has none.
pub fn first_variables(settings: &mut ImageSettings) -> Variables {
    if !settings.config.env.iter().any(|it| it.starts_with("PATH=")) {
        settings.config.set_variable("PATH", DEFAULT_PATH);
    }
    let pairs = settings.config.env.iter().filter_map(|it| it.split_once('='));
    pairs.map(|(name, value)| (name.into(), value.into())).collect()
}

fn fitted(value: String, room: &mut usize) -> Result<String> {
    let too_long = || Error::invalid(format!("its words take over {EXPANDED_BYTES_MAX} bytes"));
    *room = room.checked_sub(value.len()).ok_or_else(too_long)?;
    Ok(value)
}

/// As an image lists it. Docker passes over a host's port before a colon.
fn port(word: &str) -> Result<String> {
    let word = word.rsplit(':').next().unwrap_or_default().to_ascii_lowercase();
    let (numbers, protocol) = word.split_once('/').unwrap_or((&word, "tcp"));
    if numbers.splitn(2, '-').any(|number| number.parse::<u16>().is_err())
        || !["tcp", "udp", "sctp"].contains(&protocol)
    {
        return Err(Error::invalid(format!("{word:?} is not a port, as 80 and 53/udp are")));
    }
    Ok(format!("{numbers}/{protocol}"))
}
