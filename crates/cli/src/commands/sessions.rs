//! The life of a session: create, resume, sync, pause, fork, trim and delete.

use std::path::PathBuf;

use forklog_client::{Client, WORKSPACE_VARIABLE, find_mount};
use forklog_core::{Error, LeaseId, Position, Result, SessionId};
use forklog_protocol::api::{
    At, Commit, Create, Fork, Fsync, Owner, Resume, Resumed, Saved, Spawn, Trim,
};

use super::build::ImageFlags;
use super::delete::DeleteArgs;
use super::enter::bound_at;
use super::flags::{Key, Labels, LeaseTimes, LimitFlags, fsync, owner};
use super::queue::{self, Waiting};
use super::roll_back::RollBackArgs;
use super::services::StartupFlags;
use crate::context::Context;
use crate::launch::refuse_in_sandbox;
use crate::nameplate::Nameplate;
use crate::report::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a session from a base
    Create {
        /// The base's id or name
        base: String,
        #[command(flatten)]
        labels: Labels,
        #[command(flatten)]
        key: Key,
        #[command(flatten)]
        limits: LimitFlags,
        #[command(flatten)]
        startup: Box<StartupFlags>,
    },
    /// Take a session's lease and mount it
    Resume {
        #[command(flatten)]
        resume: ResumeArgs,
        #[command(flatten)]
        times: LeaseTimes,
        #[command(flatten)]
        key: Key,
    },
    /// Start a mount's --ttl again
    Renew(MountArg),
    /// Save every finished write of a mount
    Sync(MountArg),
    /// Sync, release the lease and unmount
    Pause(MountArg),
    /// Make children of a session, copying nothing
    Fork(ForkArgs),
    /// Replace a lease with a mount of a checkpoint, in one step
    RollBack(RollBackArgs),
    /// Make a base of a session's files, copying nothing
    Commit {
        /// With no position its holder syncs first; S@saved does not wait for that. A lease stands for its session, and is fenced if it lost writes
        #[arg(value_name = "S[@P]")]
        from: At,
        /// A name to use in place of the base's id
        #[arg(long, value_name = "N")]
        name: String,
        #[command(flatten)]
        image: ImageFlags,
        #[command(flatten)]
        key: Key,
    },
    /// Delete sessions that nobody holds, by id or label, or unused bases. Forks live on
    Delete(DeleteArgs),
    /// Give up a session's older positions
    Trim {
        /// The session
        #[arg(value_name = "S")]
        session: SessionId,
        /// The oldest position to keep
        #[arg(long, value_name = "P")]
        before: u64,
    },
}

#[derive(clap::Args)]
pub struct ResumeArgs {
    /// The session
    #[arg(value_name = "S")]
    session: SessionId,
    /// The host to mount on, or `any` to let the cluster choose [default: the least busy one on this machine]
    #[arg(long, value_name = "H")]
    host: Option<String>,
    /// Fence a live holder, whose unsaved writes are lost
    #[arg(long)]
    takeover: bool,
    /// Wait for a live holder to leave, and queue for room until any --timeout that is given
    #[arg(long)]
    wait: bool,
    /// Show the files as owned by this user and group
    #[arg(long, value_name = "UID:GID", value_parser = owner)]
    owner: Option<Owner>,
    /// Whether a program's `fsync` waits for a save or only starts one
    #[arg(long, value_name = "MODE", value_parser = fsync(), default_value = "wait")]
    fsync: Fsync,
    /// `run` has no time to live, since it pauses by itself.
    #[arg(skip)]
    times: LeaseTimes,
}

#[derive(clap::Args)]
pub struct MountArg {
    /// A lease id, or a path in a mount
    #[arg(default_value = ".")]
    mount: PathBuf,
}

#[derive(clap::Args)]
#[command(mut_arg("ttl", |ttl| ttl.requires("resume")))]
#[command(mut_arg("host_timeout", |timeout| timeout.requires("resume")))]
pub struct ForkArgs {
    /// The parent. With no position its holder syncs first; S@saved does not wait for that. A lease stands for its session, and is fenced if it lost writes
    #[arg(value_name = "S[@P]")]
    from: At,
    /// How many children
    #[arg(short = 'n', long, default_value_t = 1)]
    count: u32,
    /// Mount the children too, and print each one's id, host and path
    #[arg(long)]
    resume: bool,
    /// The hosts to spread them over, separated by commas [default: any]
    #[arg(long, value_name = "H", value_delimiter = ',', requires = "resume")]
    host: Vec<String>,
    /// Show their files as owned by this user and group [default: as the parent's mount does]
    #[arg(long, value_name = "UID:GID", value_parser = owner, requires = "resume")]
    owner: Option<Owner>,
    /// Whether a program's `fsync` waits for a save or only starts one
    #[arg(long, value_name = "MODE", value_parser = fsync(), default_value = "wait", requires = "resume")]
    fsync: Fsync,
    /// Queue for room, until any --timeout that is given
    #[arg(long, requires = "resume")]
    wait: bool,
    #[command(flatten)]
    times: LeaseTimes,
    #[command(flatten)]
    labels: Labels,
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    limits: LimitFlags,
    #[command(flatten)]
    startup: Box<StartupFlags>,
}

impl Command {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        match &self {
            Self::Sync(mount) if forklog_exec::is_inside() => {
                return mount.save_inside(cx).await;
            }
            Self::Pause(_) => refuse_in_sandbox("pause")?,
            _ => {}
        }
        let client = cx.client()?;
        Ok(match self {
            Self::Create { base, labels, key, limits, startup } => {
                let (labels, limits) = (labels.into_map()?, limits.into());
                let startup = startup.into_startup()?;
                let create =
                    async |key| client.call(&Create { base, labels, limits, startup, key }).await;
                let created = key.with(create).await?;
                Report::new(&created, created.session)
            }
            Self::Resume { resume, times, key } => {
                let resume = ResumeArgs { times, ..resume };
                let call = key.with(async |key| resume.resume(cx, &client, key).await);
                let resumed = match resume.wait {
                    true => queue::until_signalled(call).await?,
                    false => call.await?,
                };
                Report::new(&resumed, resumed.mount())
            }
            Self::Renew(mount) => {
                let renewed = client.renew(mount.lease(cx).await?).await?;
                Report::new(&renewed, renewed.lease)
            }
            Self::Commit { from, name, image, key } => {
                let image = image.into();
                let commit = async |key| {
                    client.call_saving(&Commit { from, name, image, key }, from.session).await
                };
                let made = key.with(commit).await?;
                Report::new(&made, made.base)
            }
            Self::Sync(mount) => {
                let saved = client.sync(mount.lease(cx).await?).await?;
                Report::new(&saved, format!("{}@{}", saved.session, saved.position))
            }
            Self::Pause(mount) => {
                let saved = client.pause(mount.lease(cx).await?).await?;
                Report::new(&saved, format!("{}@{}", saved.session, saved.position))
            }
            Self::Fork(args) => args.fork(cx, &client).await?,
            Self::RollBack(args) => args.run(cx, &client).await?,
            Self::Delete(args) => args.delete(&client).await?,
            Self::Trim { session, before } => {
                let trimmed = client.call(&Trim { session, before: Position(before) }).await?;
                Report::new(&trimmed, format!("{}@{}", trimmed.session, trimmed.oldest))
            }
        })
    }
}

impl MountArg {
    /// A sandbox has no token, so it asks the one mount that it can see.
    async fn save_inside(&self, cx: &Context) -> Result<Report> {
        let lease = find_mount(&self.mount, cx.timeout).await?.lease;
        let root =
            std::env::var_os(WORKSPACE_VARIABLE).map_or_else(|| self.mount.clone(), Into::into);
        if find_mount(&root, cx.timeout).await?.lease != lease {
            return Err(Error::denied(format!("{lease} is not this sandbox's lease")));
        }
        // As with `fsync`, the wait lasts until the writes are saved or the lease ends.
        let position = forklog_exec::save(lease, &root)?;
        let saved = Saved { session: lease.session, position, draining: false };
        Ok(Report::new(&saved, format!("{}@{}", saved.session, saved.position)))
    }

    async fn lease(&self, cx: &Context) -> Result<LeaseId> {
        let found = find_mount(&self.mount, cx.timeout).await?;
        // Every cluster counts its leases from 1, so this one may have another of the same id.
        let is_foreign = |dir| cx.local_cluster().is_ok_and(|own| own.is_foreign_mount_dir(dir));
        if cx.endpoint.urls().is_none() && found.mount_dir.as_deref().is_some_and(is_foreign) {
            return Err(Error::not_found(format!("{} is another cluster's", self.mount.display()))
                .with_hint("set FORKLOG_CLUSTER to the directory of the one that mounted it"));
        }
        let mount_dir = match found.mount_dir {
            None if self.mount.as_os_str() != found.lease.to_string().as_str() => {
                bound_at(&self.mount, found.lease)?.map(|mount| mount.mount_dir)
            }
            spelled => spelled,
        };
        if let Some(nameplate) = mount_dir.as_deref().and_then(Nameplate::of) {
            nameplate.require_cluster_of(&cx.client()?, found.lease).await?;
        }
        Ok(found.lease)
    }
}

impl ResumeArgs {
    /// A signal that is caught ends a `--wait` early, between two attempts.
    pub async fn resume(&self, cx: &Context, client: &Client, key: String) -> Result<Resumed> {
        let plain = Client::resume_call(self.session, self.host.as_deref());
        let call = Resume {
            takeover: self.takeover,
            owner: self.owner,
            fsync: self.fsync,
            ttl_ms: self.times.ttl_ms(),
            host_timeout_ms: self.times.host_timeout_ms(),
            key,
            ..plain
        };
        match self.wait {
            true => queue::resume(cx, client, &call).await,
            false => client.call(&call).await,
        }
    }
}

impl ForkArgs {
    async fn fork(self, cx: &Context, client: &Client) -> Result<Report> {
        let Self {
            from,
            count,
            wait,
            resume,
            host: hosts,
            owner,
            fsync,
            times,
            labels,
            key,
            limits,
            startup,
        } = self;
        let (labels, limits) = (labels.into_map()?, limits.into());
        let startup = startup.into_startup()?;
        let fork = async |key| {
            if !resume {
                let call = Fork { from, count, labels, limits, startup, key };
                let forked = client.call_saving(&call, from.session).await?;
                return Ok(Report::lines(&forked, &forked.children));
            }
            let call = Spawn {
                wait: None,
                from,
                count,
                hosts,
                owner,
                fsync,
                ttl_ms: times.ttl_ms(),
                host_timeout_ms: times.host_timeout_ms(),
                labels,
                limits,
                startup,
                key,
            };
            let mut waiting = Waiting::new(cx);
            let spawned = match wait {
                true => {
                    let in_turn = client.spawn_in_turn(&call, |answer| waiting.goes_on(answer));
                    queue::until_signalled(in_turn).await?
                }
                false => client.call_saving(&call, from.session).await?,
            };
            // A script takes success to mean that it has been given a path.
            if let (Some(first), Some(last)) = (spawned.children.first(), spawned.children.last())
                && spawned.children.iter().all(|it| it.ended)
            {
                let children = format!("its children are {} to {}", first.session, last.session);
                return Err(Error::lease_ended(first.lease).with_hint(children));
            }
            let line = |it: &Resumed| format!("{} {} {}", it.session, it.host, it.mount());
            Ok(Report::lines(&spawned, spawned.children.iter().map(line)))
        };
        key.with(fork).await
    }
}
