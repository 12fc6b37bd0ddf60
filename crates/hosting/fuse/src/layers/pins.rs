//! Keeps the name of each file that has been copied up in the kernel's cache.
//!
//! Overlayfs finds a copy's origin by its handle. Had the kernel dropped the origin, the copy would
//! change its inode number and lose its other links. FUSE can find an inode again with
//! `EXPORT_SUPPORT`, but from Linux 6.16 on such a file gives `ESTALE`. So an open descriptor, a *pin*,
//! holds each one. Every copy-up lists its origin's attributes first, and that is when it is pinned.
//!
//! A request does not say which lease it is for, so a pin lasts until all the leases that could have
//! asked for it have ended. One `chown -R` can pin every file of an image, which would use up the host's
//! descriptors and slow each of its forks. So pins move in batches to *keepers*: threads that each have
//! a descriptor table of their own.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};

use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

use crate::mount::blocking;
use crate::self_calls::{block_signals, leave_descriptors_behind};

/// About this many of a lower's pins are among the host's own descriptors.
const BATCH: usize = 256;
/// A keeper's table also has the standard streams and the lower's root.
const OTHER_DESCRIPTORS: u64 = 4;
/// The handle of a FUSE inode with no parent: a node's two halves and a generation.
const HANDLE_BYTES: u32 = 12;
const HANDLE_TYPE: u32 = 0x81;

pub struct Pins {
    /// The lower's root.
    top: OwnedFd,
    state: Mutex<State>,
    /// Held while pins move or are freed, so that a node is with one keeper at most.
    keepers: Arc<tokio::sync::Mutex<Vec<Keeper>>>,
}

/// A lease's use of a lower. Later ones are greater.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct User(u64);

#[derive(Default)]
struct State {
    users: BTreeSet<User>,
    newest: User,
    /// Each pinned node, with the newest user at the time that it was last asked for.
    pins: HashMap<u64, User>,
    /// The pins that no keeper has yet.
    fresh: HashMap<u64, OwnedFd>,
}

impl Pins {
    pub fn new(top: OwnedFd) -> Arc<Self> {
        Arc::new(Self { top, state: Mutex::default(), keepers: Arc::default() })
    }

    pub fn add_user(&self) -> User {
        let state = &mut *self.state.lock();
        state.newest.0 += 1;
        state.users.insert(state.newest);
        state.newest
    }

    pub fn has_users(&self) -> bool {
        !self.state.lock().users.is_empty()
    }

    /// Frees the pins that no other user can need.
    pub async fn remove_user(&self, user: User) {
        let mut keepers = self.keepers.clone().lock_owned().await;
        let (freed, closed): (Vec<_>, Vec<_>) = {
            let State { users, pins, fresh, .. } = &mut *self.state.lock();
            users.remove(&user);
            let oldest = users.first().copied();
            if oldest.is_some_and(|oldest| oldest < user) {
                return;
            }
            let freed = pins.extract_if(|_, newest| oldest.is_none_or(|oldest| *newest < oldest));
            freed.map(|(node, _)| (node, fresh.remove(&node))).unzip()
        };
        drop(closed);
        keepers.retain_mut(|keeper| keeper.free(&freed));
    }

    /// The caller of the request that is being served must hold the node.
    pub async fn pin(self: &Arc<Self>, node: u64) -> Result<(), Errno> {
        if self.state.lock().fresh.len() >= BATCH {
            let (this, mut keepers) = (self.clone(), self.keepers.clone().lock_owned().await);
            let moved = blocking(move || this.move_batch(&mut keepers)).await;
            moved
                .inspect_err(|error| tracing::error!(%error, "cannot pin"))
                .or(Err(Errno::NFILE))?;
        }
        let state = &mut *self.state.lock();
        if !state.pins.contains_key(&node) {
            state.fresh.insert(node, open(self.top.as_fd(), node)?);
        }
        state.pins.insert(node, state.newest);
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.state.lock().pins.len()
    }

    /// Blocks.
    fn move_batch(&self, keepers: &mut Vec<Keeper>) -> io::Result<()> {
        let nodes = Vec::from_iter(self.state.lock().fresh.keys().copied());
        if nodes.len() < BATCH {
            return Ok(());
        }
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let has_room =
            |it: &Keeper| (it.nodes.len() + nodes.len()) as u64 + OTHER_DESCRIPTORS <= limit;
        let at = keepers.iter().position(has_room).unwrap_or(keepers.len());
        if at == keepers.len() {
            keepers.push(Keeper::start(self.top.as_fd())?);
        }
        keepers[at].keep(&nodes)?;
        let fresh = &mut self.state.lock().fresh;
        nodes.iter().for_each(|node| drop(fresh.remove(node)));
        Ok(())
    }
}

/// Its thread ends when this is dropped, which closes all that it has.
struct Keeper {
    orders: Sender<Order>,
    nodes: BTreeSet<u64>,
}

enum Order {
    Keep(Vec<u64>, Sender<io::Result<()>>),
    Free(Vec<u64>),
}

impl Keeper {
    /// Blocks.
    fn start(top: BorrowedFd<'_>) -> io::Result<Self> {
        let ((orders, queue), (report, started)) = (mpsc::channel(), mpsc::channel());
        let top = top.as_raw_fd();
        std::thread::Builder::new().name("lower-pins".into()).spawn(move || {
            block_signals();
            // SAFETY: the caller keeps it open until the report, after which this thread has a copy.
            let top = unsafe { BorrowedFd::borrow_raw(top) };
            let _ = report.send(leave_descriptors_behind(&[top]));
            let mut pins = HashMap::new();
            for order in queue {
                match order {
                    Order::Keep(nodes, report) => {
                        let all = nodes.into_iter().map(|node| Ok((node, open(top, node)?)));
                        let all: io::Result<Vec<_>> = all.collect();
                        let _ = report.send(all.map(|all| pins.extend(all)));
                    }
                    Order::Free(nodes) => nodes.iter().for_each(|node| drop(pins.remove(node))),
                }
            }
        })?;
        started.recv().map_err(io::Error::other)??;
        Ok(Self { orders, nodes: BTreeSet::new() })
    }

    /// It keeps all or none. Blocks.
    fn keep(&mut self, nodes: &[u64]) -> io::Result<()> {
        let (report, outcome) = mpsc::channel();
        let _ = self.orders.send(Order::Keep(nodes.to_vec(), report));
        outcome.recv().map_err(io::Error::other)??;
        self.nodes.extend(nodes);
        Ok(())
    }

    /// Returns whether it has any left.
    fn free(&mut self, nodes: &[u64]) -> bool {
        let own = nodes.iter().copied().filter(|node| self.nodes.remove(node));
        let _ = self.orders.send(Order::Free(own.collect()));
        !self.nodes.is_empty()
    }
}

/// The kernel has the inode, so this sends no request to the lower.
fn open(top: BorrowedFd<'_>, node: u64) -> Result<OwnedFd, Errno> {
    let handle = [HANDLE_BYTES, HANDLE_TYPE, (node >> 32) as u32, node as u32, 0];
    let (top, flags) = (top.as_raw_fd(), libc::O_PATH | libc::O_CLOEXEC);
    // SAFETY: the call reads one handle, and nothing else has the descriptor that it returns.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, top, &raw const handle, flags) {
            ..0 => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
            fd => Ok(OwnedFd::from_raw_fd(fd as i32)),
        }
    }
}
