//! The OCI runtime that a host's operator names.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use forklog_core::{Error, Result};
use forklog_protocol::api::{Base64, FileSystem, Limits, Network};
use forklog_protocol::node::Offer;
use rustix::mount::mount_bind;
use serde::{Deserialize, Serialize};

use super::limits::{ContainerLimits, OfferArgs, all_cpus};
use super::spec::{self, Plan};
use super::{cgroups, commons};
use crate::file_systems::Access;
use crate::view::isolate_mounts;

/// Where a trial finds the machine's shell and its libraries.
const SYSTEM_DIRECTORIES: [&str; 4] = ["/bin", "/lib", "/lib64", "/usr"];
const RUNC: &str = "runc";
const CRUN: &str = "crun";
const GVISOR: &str = "runsc";
/// By default gVisor keeps writes to the root in an overlay, and takes the root for its own, so that
/// its caches would hide what `put` writes.
const GVISOR_ARGUMENTS: [&str; 2] = ["--overlay2=none", "--file-access=shared"];

#[derive(Clone, Debug, clap::Args)]
pub struct RuntimeArgs {
    /// Let callers run commands here with `forklog exec`, through this OCI runtime: runc, crun or
    /// runsc. It needs root
    #[arg(long, value_name = "PROGRAM")]
    runtime: Option<PathBuf>,
    /// An argument for the runtime, before its command; may be repeated
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    runtime_arg: Vec<String>,
    #[command(flatten)]
    offer: OfferArgs,
    /// The most processes and threads in a container, for new sessions of a cluster of such hosts
    #[arg(long, value_name = "N", default_value_t = 4096, value_parser = clap::value_parser!(u32).range(16..))]
    container_processes: u32,
    /// The most empty containers to start after a storm, so that the next one need not wait for runc or
    /// crun
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = clap::value_parser!(u16).range(..=1024))]
    spare_containers: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Runtime {
    program: PathBuf,
    /// What it calls itself, whatever its file is named.
    kind: String,
    arguments: Vec<String>,
    pub offer: Offer,
    pub(crate) processes: u32,
    /// The machine's, as its host sees them.
    pub(crate) process_ids: u64,
    /// How many cores its containers can run on.
    pub(crate) cores: u32,
    /// How many of those ids all containers had together when their host started.
    shared_ids: u64,
    spares: u16,
}

impl RuntimeArgs {
    /// `None` if no runtime is named. Overlays' disks are to be in `disk_dir`.
    pub fn open(&self, disk_dir: &Path) -> Result<Option<Runtime>> {
        let Some(program) = &self.runtime else { return Ok(None) };
        if !forklog_fuse::may_mount() {
            return Err(Error::invalid("only a host that runs as root can have a --runtime"));
        }
        if self.offer.container_network {
            find(Path::new(crate::network::HELPER))?;
        }
        let found = find(program)?;
        let kind = kind_of(&found)?;
        let shared_ids = commons::own_process_ids();
        let most = commons::most_for_one(shared_ids).try_into().unwrap_or(u32::MAX);
        let processes = self.container_processes.min(most);
        let mut offer = self.offer.offer(program, processes);
        // Under any other runtime a program's calls may not be the kernel's own.
        let has_overlays = [RUNC, CRUN].contains(&&*kind) && super::overlay::are_possible(disk_dir);
        offer.most.file_system = has_overlays.then_some(FileSystem::Overlay);
        Ok(Some(Runtime {
            kind,
            program: found,
            arguments: self.runtime_arg.clone(),
            offer,
            processes,
            process_ids: commons::machines_process_ids(),
            cores: all_cpus().thousandths / 1000,
            shared_ids,
            spares: self.spare_containers,
        }))
    }
}

impl Runtime {
    /// A session with no limit on processes, as those of earlier releases are, gets the host's.
    pub(crate) fn for_session(&self, limits: &Limits) -> Self {
        Self { processes: limits.processes.unwrap_or(self.processes), ..self.clone() }
    }

    /// Refuses a runtime that cannot start a container, or that keeps a container's writes to
    /// itself. Blocks.
    pub fn check(&self) -> Result<()> {
        let program = self.program.display();
        match self.try_out(false, "echo > /trial") {
            Ok(Some(_)) => Ok(()),
            Ok(None) => Err(Error::invalid(format!(
                "a container's writes under {program} would not reach the workspace"
            ))
            .with_hint("for gVisor, pass --runtime-arg=--overlay2=none")),
            Err(cause) => Err(Error::invalid(format!("{program} cannot run a container: {cause}"))),
        }
    }

    /// The seccomp filter as crun compiles it. That takes a third of a container's start, and crun
    /// can be given the result. `None` for any other runtime, which then compiles its own. Blocks.
    pub(crate) fn compile_filter(&self, is_on_overlay: bool) -> Option<Base64> {
        // A container that is only created would wait for ever if the host died before deleting it.
        let copy = || self.try_out(is_on_overlay, "cat /state/*/seccomp.bpf > /trial");
        let filter = (self.kind == CRUN).then(copy)?.ok()??;
        (!filter.is_empty()).then(|| Base64::new(&filter))
    }

    /// Runs a script in a container that has the runtime's state in `/state`, and gives what that has
    /// written to `/trial`.
    fn try_out(&self, is_on_overlay: bool, script: &str) -> io::Result<Option<Vec<u8>>> {
        let limits =
            ContainerLimits::new(&self.offer.usual, &self.offer).map_err(io::Error::other)?;
        let (bundle, id) =
            (tempfile::tempdir()?, format!("forklog-trial-{}", rand::random::<u64>()));
        let [root, state] = ["root", "state"].map(|name| bundle.path().join(name));
        [&root, &state].into_iter().try_for_each(fs::create_dir)?;
        let system = SYSTEM_DIRECTORIES.into_iter().filter(|dir| Path::new(dir).exists());
        let state = spec::bind(&state, "/state", Access::ReadOnly);
        let plan = Plan {
            cgroup: cgroups::near_own(id.as_ref()),
            root: &root,
            args: &["/bin/sh", "-c", script],
            cwd: Path::new("/"),
            binds: system
                .map(|dir| spec::bind(dir, dir, Access::ReadOnly))
                .chain([state])
                .collect(),
            limits: &limits,
            processes: self.machines_processes(),
            is_gvisor: self.is_gvisor(),
            is_on_overlay,
            network: None,
            filter: None,
        };
        plan.write_to(bundle.path())?;
        let adapted = || {
            if self.kind == CRUN {
                isolate_mounts()?;
                self.adapt_mounts(bundle.path());
            }
            // gVisor gives its streams to the user that it runs as, so none may be `/dev/null`.
            let mut run =
                self.command(bundle.path(), self.offer.usual.network != Some(Network::None));
            let output = run.args(["run", &id]).stdin(Stdio::piped()).output()?;
            match output.status.success() {
                true => Ok(fs::read(root.join("trial")).ok()),
                false => Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim())),
            }
        };
        // The thread cannot come back from its mount namespace, so it must be a new one.
        std::thread::scope(|scope| scope.spawn(adapted).join()).expect("the trial does not panic")
    }

    /// crun refuses a machine that has both versions of cgroups, although the second has no
    /// controller there. It still writes there, so the place is covered with a new directory in `bundle`.
    /// In version 1 it also starts every path at the root, so the root becomes this process's own cgroup.
    /// The thread must have a mount namespace of its own.
    pub(crate) fn adapt_mounts(&self, bundle: &Path) {
        if self.kind == CRUN && !cgroups::are_version_2() {
            let cover = bundle.join("unified");
            let _ = fs::create_dir(&cover);
            let _ = mount_bind(&cover, cgroups::HYBRID_MOUNT_POINT);
            for controller in commons::CONTROLLERS {
                let _ = cgroups::narrow_root(controller, bundle);
            }
        }
    }

    /// Whether it is runc or crun, and does only what a bundle says. It then adds nothing to a root, and
    /// to delete a container that has exited it only removes its cgroups and its state.
    pub(crate) fn is_plain(&self) -> bool {
        // A script under another name may add arguments.
        let is_plain = self.arguments.is_empty() && self.program.ends_with(&self.kind);
        is_plain && [RUNC, CRUN].contains(&&*self.kind)
    }

    /// The most empty containers to keep. Any other runtime must be given a container's real root.
    pub(crate) fn spares(&self) -> usize {
        if self.is_plain() { self.spares.into() } else { 0 }
    }

    /// The runtime, working in `bundle` and keeping its state there.
    pub(crate) fn command(&self, bundle: &Path, has_network: bool) -> Command {
        let mut command = Command::new(&self.program);
        command.env_clear().env("PATH", spec::DEFAULT_PATH).current_dir(bundle);
        command.arg("--root").arg(bundle.join("state"));
        if self.is_gvisor() {
            command.args(GVISOR_ARGUMENTS).args((!has_network).then_some("--network=none"));
        }
        // The operator's come last, and so have the last word.
        command.args(&self.arguments);
        command
    }

    /// How many of the machine's process ids a container may take. gVisor keeps to the container's own
    /// limit by itself, and needs an unknown number of threads for that, so it gets half of what all share.
    pub(crate) fn machines_processes(&self) -> u32 {
        let half = (self.shared_ids / 2).try_into().unwrap_or(u32::MAX);
        if self.is_gvisor() { self.processes.max(half) } else { self.processes }
    }

    pub(crate) fn is_gvisor(&self) -> bool {
        self.kind == GVISOR
    }

    pub(crate) fn program(&self) -> &Path {
        &self.program
    }
}

pub fn no_runtime() -> Error {
    Error::invalid("the lease's host runs no remote commands")
        .with_hint("start it, or `forklog cluster up`, with --runtime runc")
}

/// Each runtime's answer to `--version` starts with its own name.
fn kind_of(program: &Path) -> Result<String> {
    let mut ask = Command::new(program);
    ask.env_clear().env("PATH", spec::DEFAULT_PATH).arg("--version").stdin(Stdio::piped());
    let said = ask.output().map_err(|cause| {
        Error::invalid(format!("{} cannot run a container: {cause}", program.display()))
    })?;
    Ok(String::from_utf8_lossy(&said.stdout).split_whitespace().next().unwrap_or_default().into())
}

fn find(program: &Path) -> Result<PathBuf> {
    let own = std::env::var_os("PATH").unwrap_or_default();
    let dirs = std::env::split_paths(&own).chain(std::env::split_paths(spec::DEFAULT_PATH));
    let found = match program.iter().count() {
        1 => dirs.map(|dir| dir.join(program)).find(|path| path.is_file()),
        _ => Some(program.to_owned()),
    };
    found.and_then(|path| path.canonicalize().ok()).ok_or_else(|| {
        Error::invalid(format!("{} is not installed", program.display()))
            .with_hint("Debian and Ubuntu have packages of runc, crun and slirp4netns")
    })
}
