//! Hears `syncfs` on kernels that never pass it on, which are all before Linux 6.18.
//!
//! The last thing that `syncfs` does on a `fuseblk` mount is to write the dirty pages of its block
//! device, and wait. So the mount stands on a loop device whose one page is kept dirty, and whose
//! backing file is a second, tiny FUSE mount. A write to that file is a *ring*. We dirty the page
//! again, save the workspace, and only then answer.
//!
//! The order matters. A call that finds the page clean waits for the ring that is under way, whose
//! save has not begun. A call that finds it dirty rings again. Either way a save begins after it.
//!
//! The host's own flush cannot be a `syncfs` here, since it would wait for its own save. It writes
//! back the files in `open_files` instead.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use forklog_core::Result;
use parking_lot::Mutex;
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::mount::MountAttrFlags;
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::OwnedMutexGuard;
use tokio_util::task::AbortOnDropHandle;

use super::loop_device::LoopDevice;
use super::syscalls::{mount_detached, open_device};
use crate::connection::Connection;
use crate::fuse::abi::{self, Args, InHeader, opcode};
use crate::fuse::{Answer, Device, REQUEST_BYTES_MAX, answer_with};
use crate::mount::{blocking, failed};
use crate::self_calls::{PrivateFd, SelfCalls};

/// The size of the loop device, which is one block of the mount.
const DISK_BYTES: u32 = 4096;
const FILE_MODE: u32 = libc::S_IFREG | 0o600;
const LAST_RING_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub struct Doorbell {
    bell: Arc<Bell>,
    /// Keeps the task from taking requests, during a hand-over and at the end.
    frozen: Mutex<Option<OwnedMutexGuard<Option<u64>>>>,
    _serving: AbortOnDropHandle<()>,
}

struct Bell {
    device: Device,
    /// The path of the loop device, and the self-calls' descriptor of it.
    disk: OnceLock<(String, PrivateFd)>,
    connection: OnceLock<Weak<Connection>>,
    /// The request of a ring that has dirtied the page again, and awaits its answer.
    ring: Arc<tokio::sync::Mutex<Option<u64>>>,
    has_rung: AtomicBool,
}

/// What a successor needs to carry on.
#[derive(Serialize, Deserialize)]
pub struct FrozenDoorbell {
    pub device: RawFd,
    disk: String,
    ring: Option<u64>,
}

impl Doorbell {
    /// Makes the loop device. Blocks.
    pub fn new(self_calls: &SelfCalls) -> Result<Self> {
        let device = open_device()?;
        let file = mount_file(&device).map_err(failed)?;
        let doorbell = Self::serve(Device::greet(device, 0)?, None, None)?;
        // Binding the file calls into it, which only a self-call may.
        let file_path = format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
        let claim = move || {
            let file = File::options().read(true).write(true).open(file_path)?;
            LoopDevice::claim(file.as_fd()).map(|disk| (disk.path, disk.open.into()))
        };
        let disk = self_calls.hold(claim).map_err(failed)?;
        doorbell.bell.disk.get_or_init(|| disk);
        Ok(doorbell)
    }

    /// Carries on with a frozen one, whose `device` this is. Blocks.
    pub fn adopt(
        device: OwnedFd,
        FrozenDoorbell { disk, ring, .. }: FrozenDoorbell,
        connection: &Arc<Connection>,
        self_calls: &SelfCalls,
    ) -> Result<Self> {
        let open = move || File::options().write(true).open(&disk).map(|file| (disk, file.into()));
        let mount = (self_calls.hold(open).map_err(failed)?, connection);
        Self::serve(Device(device), ring, Some(mount))
    }

    fn serve(
        device: Device,
        ring: Option<u64>,
        mount: Option<((String, PrivateFd), &Arc<Connection>)>,
    ) -> Result<Self> {
        let (disk, connection) = mount.map(|(disk, it)| (disk, Arc::downgrade(it))).unzip();
        let bell = Arc::new(Bell {
            device,
            disk: disk.map(OnceLock::from).unwrap_or_default(),
            connection: connection.map(OnceLock::from).unwrap_or_default(),
            ring: Arc::new(ring.into()),
            has_rung: AtomicBool::default(),
        });
        // SAFETY: it keeps the bell alive, whose device stays open and the same.
        let served =
            unsafe { AsyncFd::register_with_interest(Served(bell.clone()), Interest::READABLE) };
        let served = served.map_err(|error| failed(error.into()))?;
        let serving = AbortOnDropHandle::new(tokio::spawn(answer_requests(served)));
        Ok(Self { bell, frozen: Mutex::default(), _serving: serving })
    }

    /// The path of the device to mount on.
    pub fn disk(&self) -> &str {
        &self.bell.disk().0
    }

    /// Starts to listen for the mount that now stands on the device. Blocks.
    pub fn connect(&self, connection: &Arc<Connection>) -> Result<()> {
        self.bell.connection.get_or_init(|| Arc::downgrade(connection));
        self.bell.dirty_page().map_err(failed)
    }

    pub fn has_rung(&self) -> bool {
        self.bell.has_rung.load(Ordering::SeqCst)
    }

    /// Lets the page be written for the last time. A mount that goes without this fails the next
    /// `syncfs`, as it should if writes are lost, and the kernel logs that as a disk error. Blocks.
    pub fn silence(&self) {
        let Ok(ring) = self.bell.ring.clone().try_lock_owned() else { return };
        // The task may not be running any more, so this thread takes its place.
        if self.frozen.lock().insert(ring).is_some() {
            return;
        }
        self.bell.disk().1.start_call(|disk| {
            // SAFETY: the call takes no pointer.
            unsafe { libc::sync_file_range(disk.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
        });
        let (device, mut buffer) = (&self.bell.device, vec![0; REQUEST_BYTES_MAX]);
        while device.await_request(LAST_RING_TIMEOUT)
            && let Ok((header, args)) = device.receive(&mut buffer)
        {
            device.answer(header.unique, answer_as_file(header, args));
            if header.opcode == opcode::WRITE {
                return;
            }
        }
    }

    pub async fn freeze(&self) -> Result<FrozenDoorbell> {
        let (ring, device) = (self.bell.ring.clone().lock_owned().await, self.bell.device.as_fd());
        fcntl_setfd(device, FdFlags::empty()).map_err(|errno| failed(errno.into()))?;
        let frozen = FrozenDoorbell {
            device: device.as_raw_fd(),
            disk: self.disk().to_owned(),
            ring: *ring,
        };
        *self.frozen.lock() = Some(ring);
        Ok(frozen)
    }

    pub fn thaw(&self) {
        let _ = fcntl_setfd(&self.bell.device, FdFlags::CLOEXEC);
        self.frozen.lock().take();
    }
}

/// A FUSE mount whose root is a file. It is in no mount table, and lasts while the file is open.
fn mount_file(device: &OwnedFd) -> io::Result<OwnedFd> {
    mount_detached(device.as_fd(), FILE_MODE, &[], MountAttrFlags::empty())
}

struct Served(Arc<Bell>);

impl AsRawFd for Served {
    fn as_raw_fd(&self) -> RawFd {
        self.0.device.as_fd().as_raw_fd()
    }
}

/// The loop device sends one request at a time, so one task does for it.
async fn answer_requests(served: AsyncFd<Served>) {
    let bell = &served.get_ref().0;
    loop {
        if bell.ring.lock().await.is_some() {
            let answer = bell.save().await;
            if let Some(unique) = bell.ring.lock().await.take() {
                bell.device.answer(unique, answer);
            }
        }
        let Ok(mut ready) = served.readable().await else { return };
        let mut ring = bell.ring.lock().await;
        let mut buffer = vec![0; REQUEST_BYTES_MAX];
        match bell.device.receive(&mut buffer) {
            Ok((InHeader { opcode: opcode::WRITE, unique, .. }, _)) => {
                bell.dirty_page_again().await;
                *ring = Some(unique);
            }
            Ok((InHeader { opcode: opcode::INTERRUPT, .. }, _)) => {}
            Ok((header, args)) => bell.device.answer(header.unique, answer_as_file(header, args)),
            Err(Errno::NODEV) => return,
            Err(_) => ready.clear_ready(),
        }
    }
}

impl Bell {
    fn disk(&self) -> &(String, PrivateFd) {
        self.disk.get().expect("it has a loop device once it is made")
    }

    /// Blocks.
    fn dirty_page(&self) -> io::Result<()> {
        let page = [0; DISK_BYTES as usize];
        self.disk().1.call(move |disk| Ok(rustix::io::pwrite(disk, &page, 0).map(drop)?))
    }

    /// With the page clean the next call would go unheard, so this one waits until it is not.
    async fn dirty_page_again(self: &Arc<Self>) {
        self.has_rung.store(true, Ordering::SeqCst);
        loop {
            let this = self.clone();
            let Err(error) = blocking(move || this.dirty_page()).await else { return };
            tracing::warn!(%error, "could not listen for the next syncfs");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn save(&self) -> Answer {
        let connection = self.connection.get().and_then(Weak::upgrade).ok_or(Errno::IO)?;
        connection.sync_fs().await?;
        written()
    }
}

fn answer_as_file(header: InHeader, mut args: Args<'_>) -> Answer {
    match header.opcode {
        opcode::GETATTR => {
            let (size, mode) = (DISK_BYTES.into(), FILE_MODE);
            let attr = abi::Attr { ino: abi::ROOT, size, mode, nlink: 1, ..Default::default() };
            answer_with(abi::AttrOut { attr, ..Default::default() })
        }
        opcode::READ => {
            let abi::TransferIn { size, .. } = args.take()?;
            Ok(vec![Bytes::from(vec![0; size.min(DISK_BYTES) as usize])])
        }
        opcode::WRITE => written(),
        _ => Err(Errno::NOSYS),
    }
}

fn written() -> Answer {
    answer_with(abi::Size { size: DISK_BYTES, padding: 0 })
}
