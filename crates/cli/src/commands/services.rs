//! What runs beside a lease's commands: the flags that record it, `services`, `processes` and `forward`.

use std::net::SocketAddr;

use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::api::{
    ForwardPort, ListProcesses, ProcessInfo, Service, ServiceInfo, StartServices, Startup,
};
use serde_json::json;

use super::flags::pair;
use crate::context::Context;
use crate::report::{Report, escape, exit_code, note, note_error, say};
use crate::signals::Signals;

#[derive(clap::Args)]
#[command(
    next_help_heading = "How its commands start (by default as the parent's, or the image's)"
)]
pub struct StartupFlags {
    /// A variable, which is stored and shown, and so must be no secret; may be repeated
    #[arg(long, value_name = "K=V", value_parser = pair)]
    env: Vec<(String, String)>,
    /// The working directory, which is made if it is missing
    #[arg(long, value_name = "D")]
    workdir: Option<String>,
    /// USER or USER:GROUP, by name or number
    #[arg(long, value_name = "U")]
    user: Option<String>,
    /// A shell command that each lease starts; may be repeated. NAME= removes the parent's
    #[arg(long, value_name = "NAME=COMMAND", value_parser = pair)]
    service: Vec<(String, String)>,
    /// The service that is process 1, as an entrypoint is under Docker. '' stands for none
    #[arg(long, value_name = "NAME")]
    first: Option<String>,
}

impl StartupFlags {
    pub fn into_startup(self) -> Result<Startup> {
        let Self { env, workdir, user, service, first } = self;
        let mut startup =
            Startup { env: env.into_iter().collect(), workdir, user, first, ..Startup::default() };
        for (name, script) in service {
            if startup.services.insert(name.clone(), Service::of_script(&script)).is_some() {
                return Err(Error::invalid(format!("the service {name:?} is given twice")));
            }
        }
        Ok(startup)
    }
}

/// The names and values that `show` prints.
pub fn fields_of(startup: &Startup) -> impl Iterator<Item = (&'static str, String)> {
    let Startup { env, workdir, user, services, first } = startup.clone();
    let service = |(name, Service { command, .. }): (String, Service)| match &command[..] {
        [_, _, script] if command == Service::of_script(script).command => {
            format!("{name}={script}")
        }
        words => format!("{name}={words:?}"),
    };
    (env.into_iter().map(|(name, value)| ("env", format!("{name}={value}"))))
        .chain(workdir.map(|it| ("workdir", it)))
        .chain(user.map(|it| ("user", it)))
        .chain(services.into_iter().map(move |it| ("service", service(it))))
        .chain(first.map(|it| ("first", it)))
        .map(|(name, value)| (name, escape(&value)))
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a lease's services if need be, and show how they are doing
    Services {
        /// The lease
        lease: LeaseId,
        /// A variable for this lease's services alone, such as a secret; may be repeated
        #[arg(long, value_name = "K=V", value_parser = pair)]
        env: Vec<(String, String)>,
        /// Start nothing, and keep the variables for the command that starts the services
        #[arg(long)]
        defer: bool,
    },
    /// List the processes that are running in a lease's container, each with its service
    Processes {
        /// The lease
        lease: LeaseId,
    },
    /// Carry TCP from this machine's loopback to a container's, until stopped or the lease ends
    Forward {
        /// The lease
        lease: LeaseId,
        /// The port in its container
        #[arg(value_parser = clap::value_parser!(u16).range(1..))]
        port: u16,
        /// An address on loopback, which it prints first. The port 0 stands for any free one
        #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
        listen: SocketAddr,
    },
}

impl Command {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        match self {
            Self::Services { lease, env, defer } => {
                let startup = Startup { env: env.into_iter().collect(), ..Startup::default() };
                services(cx, StartServices { lease, startup, first: None, defer, after: None })
                    .await
            }
            Self::Processes { lease } => {
                let client = cx.client()?;
                let list = loop {
                    let list = client.call(&ListProcesses { lease }).await?;
                    if !list.pending {
                        break list;
                    }
                };
                let describe = |ProcessInfo { name, service }: &ProcessInfo| match service {
                    Some(service) => format!("{} (service {service})", escape(name)),
                    None => escape(name),
                };
                Ok(Report::lines(&list, list.processes.iter().map(describe)))
            }
            Self::Forward { lease, port, listen } => {
                forward(cx, ForwardPort { lease, port }, listen).await
            }
        }
    }
}

async fn services(cx: &Context, call: StartServices) -> Result<Report> {
    let describe = |ServiceInfo { name, exit, interrupted, output, .. }: &ServiceInfo| {
        let state = match (interrupted, exit) {
            (Some(cause), _) => format!("interrupted: {cause}"),
            (None, Some(status)) => format!("exited with {status}"),
            (None, None) => "running".into(),
        };
        let lines = output.lines().map(|line| format!("\n  {line}"));
        format!("{name}: {state}{}", String::from_iter(lines))
    };
    let client = cx.client()?;
    loop {
        let list = client.call(&call).await?;
        if !list.pending {
            if let Some(cause) = list.interrupted.as_ref().filter(|_| !cx.json) {
                note(format!("note: the lease's processes have been interrupted: {cause}"));
            }
            return Ok(Report::lines(&list, list.services.iter().map(describe)));
        }
    }
}

async fn forward(cx: &Context, call: ForwardPort, listen: SocketAddr) -> Result<Report> {
    if !listen.ip().is_loopback() {
        return Err(Error::invalid(format!("{listen} is not on loopback"))
            .with_hint("whoever reaches the address is let in with your token"));
    }
    let cannot = |cause| Error::invalid(format!("cannot listen on {listen}: {cause}"));
    let (client, listener) = (cx.client()?, forklog_net::listen_on(listen).map_err(cannot)?);
    let address = listener.local_addr().map_err(cannot)?;
    client.call_long(&call).await?;
    let mut signals = Signals::catch()?;
    say(if cx.json { json!({ "address": address }).to_string() } else { address.to_string() });
    let forwarding = client.forward(call, listener, |error| note_error(&error));
    // The one JSON object has been printed, so from here on an error goes to the standard error.
    Ok(Report::already_printed().with_exit(match signals.unless_stopped(forwarding).await {
        Some(Err(error)) => {
            note_error(&error);
            exit_code(error.kind)
        }
        None => 0,
    }))
}
