//! A lease's container. Its first command starts it, and the next starts it again if it has died.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, PipeWriter};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use forklog_core::{Error, Result};
use forklog_protocol::api::{Done, Exec};
use forklog_protocol::call;
use forklog_tree::ImageConfig;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use rustix::mount::{MountFlags, mount};
use rustix::process::{Pid, Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::Mutex;

use super::accounts::Account;
use super::bundle::{self, BUNDLE, Layout, WORKSPACE};
use super::children::Children;
use super::rooted::Root;
use super::runtime::{Runtime, no_runtime};
use super::shim::Settings;
use super::{images, spec};
use crate::process::ErrorLog;
use crate::process_table::{Process, kill_trees};

const OVERLAY: &str = "/tmp/root";
/// The end of the lease kills what is left in any case. Only an empty cgroup would stay behind.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
/// A name that is pushed out by this many others has to be looked up again.
const IMAGE_NAMES_MAX: usize = 64;

/// Names the unpacked image that is to be the root of a workspace that is not one.
#[derive(Serialize, Deserialize)]
pub struct UseImage {
    /// As the command names it.
    pub name: String,
    pub dir: PathBuf,
    pub config: ImageConfig,
}
call!(UseImage => Done, "use-image", Json, Admin);

/// Resolves to a process's status, as a shell would give it.
pub type Exit = Shared<BoxFuture<'static, u8>>;

pub struct Containers {
    settings: Settings,
    children: Children,
    /// The image that was named, and the lock that keeps it.
    image: OnceLock<(UseImage, File)>,
    /// The latest names that were found to stand for it.
    image_names: parking_lot::Mutex<VecDeque<String>>,
    current: Mutex<Option<Arc<Container>>>,
}

pub struct Container {
    id: String,
    init: Pid,
    exit: Exit,
    /// The network's helper exits when this closes.
    _network: Option<PipeWriter>,
}

impl Container {
    /// The kernel kills a container's processes when its init begins to exit, which is well before
    /// that init can be reaped. It has left its namespaces by then.
    fn is_alive(&self) -> bool {
        self.exit.clone().now_or_never().is_none()
            && fs::read_link(format!("/proc/{}/ns/mnt", self.init.as_raw_pid())).is_ok()
    }

    /// Starts to kill the processes of the session that `leader` began, and their descendants in any
    /// other. Returns whether there were any.
    pub fn kill_session(&self, leader: Pid) -> bool {
        // Under gVisor, `leader` only stands for a process of another kernel, and its death would
        // leave that running. So the whole container has to go.
        let namespace = |it: Pid| fs::read_link(format!("/proc/{}/ns/pid", it.as_raw_pid())).ok();
        let is_stand_in = namespace(leader).is_some_and(|it| Some(it) == namespace(getpid()));
        let is_root = |it: &Process| {
            it.id == leader || it.session == Some(leader) || (is_stand_in && it.id == self.init)
        };
        kill_trees(is_root).unwrap_or(false)
    }

    pub fn check_alive(&self) -> Result<()> {
        let died = || {
            Error::internal("the container died under the command, whose outcome is unknown")
                .with_hint("the lease's next command starts a new one")
        };
        self.is_alive().then_some(()).ok_or_else(died)
    }
}

impl Containers {
    pub fn new(settings: Settings) -> io::Result<Arc<Self>> {
        let children = Children::watch()?;
        let (image, image_names, current) = Default::default();
        Ok(Arc::new(Self { settings, children, image, image_names, current }))
    }

    pub fn use_image(&self, image: UseImage) -> Result<Done> {
        let name = image.name.clone();
        match self.image.get() {
            Some((first, _)) if first.dir == image.dir => {}
            Some(_) => {
                return Err(Error::invalid("the lease's container has another image")
                    .with_hint("a lease's first command fixes it; pause and resume to change it"));
            }
            None => {
                let lock = images::hold(&image.dir).map_err(failed)?;
                overlay(&lock).map_err(failed)?;
                self.image.get_or_init(|| (image, lock));
            }
        }
        let names = &mut *self.image_names.lock();
        if !names.contains(&name) {
            names.truncate(IMAGE_NAMES_MAX - 1);
            names.push_front(name);
        }
        Ok(Done {})
    }

    /// Works out the process that `call` asks for. Nothing has run if this fails.
    pub async fn describe(&self, call: &Exec) -> Result<Value> {
        // The server then looks the name up, and sends the call again with its base.
        if let Some(name) = call.image.as_ref().filter(|it| !self.image_names.lock().contains(it)) {
            return Err(Error::not_found(format!("the lease has no image {name:?}")));
        }
        let (Settings { lease, .. }, Layout { root, image, seen_at }) =
            (&self.settings, self.layout()?);
        let who = call.user.clone().unwrap_or_else(|| image.user.clone());
        let find = move || Account::find(&Root(File::open(root).map_err(failed)?), &who);
        let user =
            tokio::task::spawn_blocking(find).await.map_err(|panic| failed(panic.into()))??;

        let mut cwd = seen_at.to_owned();
        cwd.extend(self.settings.image.as_ref().map(|own| &own.working_dir));
        cwd.extend(&call.cwd);
        let defaults = [("PATH", spec::DEFAULT_PATH), ("HOME", &user.home)];
        let from_image = image.env.iter().filter_map(|pair| pair.split_once('='));
        let pairs = defaults.into_iter().chain(from_image);
        let mut env: BTreeMap<_, _> =
            pairs.map(|(name, value)| (name.into(), value.into())).collect();
        env.insert("FORKLOG_LEASE".into(), lease.to_string());
        env.insert("FORKLOG_SESSION".into(), lease.session.to_string());
        env.insert("FORKLOG_WORKSPACE".into(), seen_at.display().to_string());
        env.extend(call.env.clone());
        Ok(spec::process(&call.command, &PathBuf::from_iter(cwd.components()), &env, &user))
    }

    /// The container, started if need be.
    pub async fn running(&self) -> Result<Arc<Container>> {
        let mut current = self.current.lock().await;
        if let Some(container) = current.as_ref().filter(|it| it.is_alive()) {
            return Ok(container.clone());
        }
        if let Some(dead) = current.take() {
            self.delete(&dead.id).await;
        }
        let id = format!("forklog-{}-{:x}", self.settings.lease, rand::random::<u32>());
        match self.create(&id).await {
            Ok(container) => Ok(current.insert(Arc::new(container)).clone()),
            Err(error) => {
                self.delete(&id).await;
                Err(error)
            }
        }
    }

    /// Starts `process` in `container`, in a session of its own, on the given standard streams.
    /// `None` if the runtime could not, and has said why on the last of them.
    pub async fn exec(
        &self,
        container: &Container,
        process: &Value,
        [input, output, errors]: [OwnedFd; 3],
    ) -> Result<Option<(Pid, Exit)>> {
        let file = tempfile::NamedTempFile::new_in(BUNDLE).map_err(failed)?;
        fs::write(&file, process.to_string()).map_err(failed)?;
        let mut exec = self.runtime()?.command(Path::new(BUNDLE));
        exec.args(["exec", "--process"])
            .arg(file.path())
            .stdin(input)
            .stdout(output)
            .stderr(errors);
        self.detach(exec, &container.id).await.map_err(failed)
    }

    pub async fn stop(&self) {
        let stop = async {
            if let Some(container) = self.current.lock().await.take() {
                if container.is_alive() {
                    let _ = kill_process(container.init, Signal::KILL);
                }
                container.exit.clone().await;
                self.delete(&container.id).await;
            }
        };
        let _ = tokio::time::timeout(STOP_TIMEOUT, stop).await;
    }

    fn runtime(&self) -> Result<&Runtime> {
        self.settings.runtime.as_ref().ok_or_else(no_runtime)
    }

    fn layout(&self) -> Result<Layout<'_>> {
        self.runtime()?;
        match (&self.settings.image, self.image.get()) {
            (Some(own), _) => {
                Ok(Layout { root: WORKSPACE.as_ref(), image: own, seen_at: "/".as_ref() })
            }
            (None, Some((image, _))) => Ok(Layout {
                root: OVERLAY.as_ref(),
                image: &image.config,
                seen_at: &self.settings.fixed_path,
            }),
            (None, None) => {
                Err(Error::invalid("the workspace is not an image, so it has no programs to run")
                    .with_hint("give the lease's first command an --image"))
            }
        }
    }

    async fn create(&self, id: &str) -> Result<Container> {
        let (runtime, layout) = (self.runtime()?, self.layout()?);
        let create = async {
            bundle::write(&self.settings, runtime, id, &layout, &runtime.init)?;
            let (log, mut run) = (ErrorLog::new()?, runtime.command(Path::new(BUNDLE)));
            run.arg("run").stdin(Stdio::null()).stdout(Stdio::null()).stderr(log.stream()?);
            let started = self.detach(run, id).await?;
            let (init, exit) = started.ok_or_else(|| log.error())?;
            let held = bundle::connect(&self.settings, runtime, init)?;
            Ok(Container { id: id.to_owned(), init, exit, _network: held })
        };
        create.await.map_err(failed)
    }

    /// Has the runtime start a process and leave it to this one. Its own exit code then says only
    /// whether the process started, and cannot be taken for the process's.
    async fn detach(&self, mut runtime: Command, id: &str) -> io::Result<Option<(Pid, Exit)>> {
        let pid_file = tempfile::NamedTempFile::new_in(BUNDLE)?.into_temp_path();
        runtime.args(["--detach", "--pid-file"]).arg(&pid_file).arg(id);
        let exits = self.children.later_exits();
        if self.finish(runtime).await? != 0 {
            return Ok(None);
        }
        let process = fs::read_to_string(&pid_file)?.trim().parse().ok().and_then(Pid::from_raw);
        let process = process.ok_or_else(|| io::Error::other("the runtime named no process"))?;
        let exit = exits.of(process).boxed().shared();
        // It must keep up with the log of exits, whether or not anyone is waiting.
        tokio::spawn(exit.clone());
        Ok(Some((process, exit)))
    }

    async fn delete(&self, id: &str) {
        if let Ok(runtime) = self.runtime() {
            let mut delete = runtime.command(Path::new(BUNDLE));
            delete.args(["delete", "--force", id]);
            let _ = self.finish(delete).await;
        }
    }

    async fn finish(&self, mut command: Command) -> io::Result<u8> {
        let exits = self.children.later_exits();
        let child = Pid::from_child(&command.spawn()?);
        drop(command);
        Ok(exits.of(child).await)
    }
}

/// Puts a writable layer in memory over an image. The container's memory limit covers it.
fn overlay(image: &File) -> io::Result<()> {
    let [upper, work] = ["upper", "work"].map(|name| format!("{BUNDLE}/{name}"));
    for dir in [OVERLAY, &upper, &work] {
        fs::create_dir_all(dir)?;
        fs::set_permissions(dir, fs::Permissions::from_mode(0o755))?;
    }
    // The image's own path could have a comma or a colon in it.
    let lower = format!("/proc/self/fd/{}/{}", image.as_raw_fd(), images::ROOT);
    let options =
        std::ffi::CString::new(format!("lowerdir={lower},upperdir={upper},workdir={work}"))?;
    Ok(mount("overlay", OVERLAY, "overlay", MountFlags::NODEV, options.as_c_str())?)
}

fn failed(cause: io::Error) -> Error {
    Error::internal(format!("cannot run the lease's container: {cause}"))
}
