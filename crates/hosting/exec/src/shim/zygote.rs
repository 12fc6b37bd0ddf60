//! A host's shims are forks of one idle process, its *zygote*.
//!
//! To load this program and to build a view of the machine costs ten times as much as a fork, and takes
//! locks that the whole kernel shares. The zygote does both for all shims, which also share its pages.
//! It has nothing of any lease: it is given a socket, and the new shim hears the rest on that.
//!
//! The host starts it for its first shim, and again if it has been killed. It ends when its channel
//! closes, as that does in an upgrade, and no shim depends on it.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use nix::sys::signal::{SigHandler, SigSet, Signal, signal};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::setsid;
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::process::Command;
use tokio::sync::Mutex;

use super::process::{self as shim, Inheritance};
use crate::container::runtime::Runtime;
use crate::greeting;
use crate::process::{close_all_but, fork};
use crate::registry::{HostGreeting, ask_host, registry_of};
use crate::view::RuntimeView;

const NAME: &str = "forklog-zygote";
/// A view holds on to the machine's mounts as they were, so it serves only the shims of one storm.
const VIEW_LIFETIME: Duration = Duration::from_secs(5);

/// It is the same in each of a host's orders.
#[derive(Serialize, Deserialize)]
struct Order {
    mount_dir: PathBuf,
    runtime: Option<Runtime>,
}

/// The host's end.
pub struct Zygote {
    order: Order,
    channel: Mutex<Option<tokio::net::UnixStream>>,
}

impl Zygote {
    pub fn new(mount_dir: PathBuf, runtime: Option<Runtime>) -> Self {
        Self { order: Order { mount_dir, runtime }, channel: Mutex::default() }
    }

    /// Gives a socket to a new shim. If there is none, the socket has the cause or is closed.
    pub async fn fork(&self) -> io::Result<tokio::net::UnixStream> {
        let (ours, shims) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let send = async |channel: &tokio::net::UnixStream| {
            let send = || greeting::send(channel, &self.order, &[shims.as_fd()]);
            channel.async_io(Interest::WRITABLE, send).await
        };
        let channel = &mut *self.channel.lock().await;
        match channel {
            Some(channel) if send(channel).await.is_ok() => {}
            _ => send(channel.insert(start().await?)).await?,
        }
        ours.try_into()
    }
}

async fn start() -> io::Result<tokio::net::UnixStream> {
    let (ours, theirs) =
        socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    let mut command = Command::new("/proc/self/exe");
    command.arg0(shim::NAME).current_dir("/").stdin(theirs).stdout(Stdio::null());
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    command.status().await?;
    let ours = UnixStream::from(ours);
    ours.set_nonblocking(true)?;
    ours.try_into()
}

/// A program that hosts workspaces calls this first of all. In a zygote or a shim it does not return.
pub fn serve_if_shim() {
    if std::env::args_os().next().is_none_or(|name| name != shim::NAME) {
        return;
    }
    // It becomes an orphan, since a host's successor would not know to reap it.
    let _ = fork(|| drop(serve()));
    std::process::exit(0);
}

/// Its children must not share a seed, so nothing here may draw a random number or make a hash table.
fn serve() -> io::Result<()> {
    let channel = io::stdin().as_fd().try_clone_to_owned()?;
    setsid()?;
    close_all_but(&[channel.as_fd()])?;
    SigSet::empty().thread_set_mask()?;
    // SAFETY: no handler is installed. The kernel now reaps the shims.
    unsafe { signal(Signal::SIGCHLD, SigHandler::SigIgn) }?;
    let _ = std::fs::write("/proc/self/comm", NAME);
    let processes = File::open("/proc/self/ns/pid")?;
    let mut shared: Option<Shared> = None;
    loop {
        if let Some(Shared { expiry, .. }) = shared {
            let left = Timespec::try_from(expiry.saturating_duration_since(Instant::now())).ok();
            let _ = poll(&mut [PollFd::new(&channel, PollFlags::IN)], left.as_ref());
            shared = shared.filter(|_| Instant::now() < expiry);
        }
        let (order, [host]): (Order, _) = greeting::receive(&channel)?;
        let mut host = UnixStream::from(host);
        if let Err(cause) = start_shim(&order, &mut shared, &host) {
            let _ = write!(host, "{cause}");
        }
        if order.runtime.is_some() {
            // Only a process whose children would be in its own namespace can make another.
            move_into_link_name_space(processes.as_fd(), None)?;
        }
    }
}

/// What the shims of the next few seconds get from the zygote.
struct Shared {
    host: OwnedFd,
    view: Option<RuntimeView>,
    expiry: Instant,
}

impl Shared {
    fn new(Order { mount_dir, runtime }: &Order) -> io::Result<Self> {
        let HostGreeting { process, bare, .. } = ask_host(&File::open(registry_of(mount_dir))?)?;
        let view = runtime.as_ref().map(|_| RuntimeView::new(mount_dir, &bare)).transpose()?;
        Ok(Self { host: process, view, expiry: Instant::now() + VIEW_LIFETIME })
    }
}

fn start_shim(order: &Order, shared: &mut Option<Shared>, caller: &UnixStream) -> io::Result<()> {
    let Shared { host, view, .. } = match shared {
        Some(shared) => shared,
        None => shared.insert(Shared::new(order)?),
    };
    if view.is_some() {
        // SAFETY: the flag does not take the process's descriptors away.
        unsafe { unshare_unsafe(UnshareFlags::NEWPID) }?;
    }
    let view = view.as_ref().zip(order.runtime.as_ref());
    fork(|| shim::run(Inheritance { caller, mount_dir: &order.mount_dir, host, view })).map(drop)
}
