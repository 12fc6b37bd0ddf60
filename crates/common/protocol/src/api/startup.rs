//! How a session's commands start, and the services that each of its leases runs.

use std::collections::BTreeMap;

use forklog_core::{Error, LeaseId, Result};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Wire, call};

/// A startup is copied into each child of a fork, and travels with each call to a host.
const STARTUP_BYTES_MAX: usize = 16 << 10;
/// Each service takes one of the places that a container has for commands.
const SERVICES_MAX: usize = 16;
const NAME_BYTES_MAX: usize = 64;

/// How commands start in a session's containers. Whatever a request leaves out is the parent's, or
/// else the image's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Startup {
    /// Variables to add to the image's. Anyone who may see the session sees those that it records.
    pub env: BTreeMap<String, String>,
    /// An absolute path. Each lease makes it, if it is missing when it is first needed.
    pub workdir: Option<String>,
    /// `USER[:GROUP]`, by name or number.
    pub user: Option<String>,
    /// By name. Each lease starts them once, just before its first command or connection.
    pub services: BTreeMap<String, Service>,
    /// The service that is process 1 to the others and to commands, as an entrypoint is under Docker.
    /// Its end kills them. An empty name makes the inherited one an ordinary service.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first: Option<String>,
}

/// A program that runs beside a lease's commands, with their variables and their user.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Service {
    /// The program and its arguments. An empty list removes an inherited service.
    pub command: Vec<String>,
    /// An absolute path. By default it is the directory of the session's commands.
    pub workdir: Option<String>,
    /// Whether it gets a terminal.
    pub tty: bool,
    /// Whether its input stays open, though none ever comes.
    pub stdin_open: bool,
}

impl Service {
    /// An empty script stands for no service.
    pub fn of_script(script: &str) -> Self {
        let words = ["/bin/sh", "-c", script].map(String::from);
        Self {
            command: if script.is_empty() { Vec::new() } else { words.into() },
            ..Self::default()
        }
    }

    /// Whether it does nothing but keep a container up, so that nobody could tell if it started again.
    pub fn is_idle(&self) -> bool {
        let is_shell = |it: &str| matches!(it.rsplit('/').next(), Some("sh" | "bash"));
        let words = match &self.command[..] {
            [shell, flag, script] if is_shell(shell) && flag == "-c" => {
                Vec::from_iter(script.trim().trim_start_matches("exec ").split(' '))
            }
            words => words.iter().map(String::as_str).collect(),
        };
        let is_number = |it: &str| it.chars().all(|it| it.is_ascii_alphanumeric() || it == '.');
        let in_bin =
            |it: &'_ str| it.trim_start_matches("/usr").trim_start_matches("/bin/").to_owned();
        match (words.first().map(|it| in_bin(it)).as_deref(), words.get(1..).unwrap_or_default()) {
            (Some("sleep"), [time]) => is_number(time),
            (Some("tail"), ["-f" | "-F", "/dev/null"]) => true,
            _ => false,
        }
    }
}

impl Startup {
    /// Leaving an empty one out of a request keeps its hash, by which stored keys are matched.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    #[must_use]
    pub fn changed_by(mut self, changes: &Self) -> Self {
        let Self { env, workdir, user, services, first } = changes.clone();
        self.env.extend(env);
        self.services.extend(services);
        self.services.retain(|_, service| !service.command.is_empty());
        let inherited = self.first.filter(|name| self.services.contains_key(name));
        let first = first.or(inherited).filter(|name| !name.is_empty());
        Self { workdir: workdir.or(self.workdir), user: user.or(self.user), first, ..self }
    }

    /// About what it takes in a session's row.
    pub fn bytes(&self) -> usize {
        if self.is_empty() { 0 } else { Wire::Binary.encode(self).len() }
    }

    /// As [`Self::check_whole`], for one that a session is to record.
    pub fn check_to_record(&self) -> Result<()> {
        if self.bytes() > STARTUP_BYTES_MAX {
            return Err(Error::invalid(format!(
                "a session records at most {STARTUP_BYTES_MAX} bytes of variables and services"
            ))
            .with_hint("put long values and scripts in files of the workspace"));
        }
        self.check_whole()
    }

    /// As [`Self::check`], for one that has all that it inherits.
    pub fn check_whole(&self) -> Result<()> {
        match self.first.as_ref().filter(|name| !self.services.contains_key(*name)) {
            Some(name) => Err(Error::invalid(format!("there is no service {name:?} to be first"))),
            None => self.check(),
        }
    }

    pub fn check(&self) -> Result<()> {
        let Self { env, workdir, user, services, .. } = self;
        let dirs = || workdir.iter().chain(services.values().flat_map(|it| &it.workdir));
        let words = services.values().flat_map(|it| &it.command);
        let mut texts = env.keys().chain(env.values()).chain(user).chain(dirs()).chain(words);
        let is_plain = |name: &String| {
            (1..=NAME_BYTES_MAX).contains(&name.len())
                && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
        };
        let rule = if texts.any(|it| it.contains('\0')) {
            "no variable, directory, user or service may have a NUL in it".into()
        } else if env.keys().any(|name| name.is_empty() || name.contains('=')) {
            "a variable's name is not empty, and has no `=`".into()
        } else if dirs().any(|it| !it.starts_with('/')) {
            "a working directory is an absolute path".into()
        } else if !services.keys().all(is_plain) {
            format!("a service's name has 1 to {NAME_BYTES_MAX} letters, digits, `-`, `_` and `.`")
        } else if services.values().any(|it| it.command.first().is_some_and(String::is_empty)) {
            "a service's command starts with a program".into()
        } else if services.len() > SERVICES_MAX {
            format!("a session has at most {SERVICES_MAX} services")
        } else {
            return Ok(());
        };
        Err(Error::invalid(rule))
    }
}

/// Starts a lease's services, unless they have been started, and says how they are doing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartServices {
    pub lease: LeaseId,
    /// Changes for this lease's services alone, such as secrets. Nothing records them. They are
    /// refused if the services have been started with others, or with none.
    #[serde(default)]
    pub startup: Startup,
    /// As `startup.first`, but it is ignored if the services have been started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first: Option<String>,
    /// Starts nothing, and keeps `startup` for the command or the call that does. A later call's own
    /// changes take its place.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub defer: bool,
    /// The `revision` of an earlier answer. The call then waits up to 10 s for a later one.
    pub after: Option<u64>,
}
call!(StartServices => ServiceList, "services", Json, Write, |c| [c.lease.session.family]);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ServiceList {
    /// The host cannot say yet, and the other fields mean nothing: ask again.
    #[serde(default)]
    pub pending: bool,
    /// It grows whenever a service prints or ends. It is 0 while they have not started, or if `pending`.
    pub revision: u64,
    pub services: Vec<ServiceInfo>,
    /// The first failure of forklog's or of the machine's that the lease's processes have met, such as
    /// a kill of their container. Every later answer has it too. Do not score them.
    pub interrupted: Option<String>,
    /// For how long the lease has been stalled since it began. Services' own timeouts ran on meanwhile.
    #[serde(default)]
    pub lease_outage_seconds: f64,
}

impl ServiceList {
    pub fn pending() -> Self {
        Self { pending: true, ..Self::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ServiceInfo {
    pub name: String,
    /// The status of its first process, as a shell would give it, once that has ended.
    pub exit: Option<u8>,
    /// The signal that killed that process.
    pub signal: Option<u8>,
    /// It failed, and one of its processes was killed for memory.
    pub out_of_memory: bool,
    /// What the list's `interrupted` was when it ended. Without one, its end was the lease's own doing.
    pub interrupted: Option<String>,
    /// The last 16 KiB of both its streams, as text.
    pub output: String,
}

/// Lists the processes that are running in a lease's container, apart from forklog's own. It starts
/// nothing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ListProcesses {
    pub lease: LeaseId,
}
call!(ListProcesses => ProcessList, "processes", Json, Write, |c| [c.lease.session.family]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProcessList {
    /// The host cannot say yet, and the list means nothing: ask again.
    pub pending: bool,
    pub processes: Vec<ProcessInfo>,
    #[serde(default)]
    pub left_behind: super::LeftBehind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProcessInfo {
    /// As the kernel has it, in up to 15 bytes. A process can choose its own.
    pub name: String,
    /// The service that started it, directly or not. Any other is a command's.
    pub service: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_service_that_can_do_nothing_is_idle() {
        let of_words = |it: &str| Service {
            command: it.split(' ').map(Into::into).collect(),
            ..Service::default()
        };
        for idle in ["sleep infinity", "/usr/bin/sleep 1d", "tail -f /dev/null"] {
            assert!(of_words(idle).is_idle() && Service::of_script(idle).is_idle(), "{idle}");
        }
        for busy in ["sleep 1;seed", "sleep $(seed)", "sleep 1\nseed", "./sleep 1", "tail -f log"] {
            assert!(!Service::of_script(busy).is_idle(), "{busy}");
        }
    }
}
