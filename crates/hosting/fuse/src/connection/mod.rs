//! Serves the requests of one mount.
//!
//! The [`Reader`] takes each request from the kernel and passes it to [`Connection::serve`], which
//! answers at once if all that it needs is in memory. Otherwise the request becomes a task, and is
//! `waiting` until it is answered, abandoned, or recalled for an upgrade. `operations` turns requests
//! into calls on the workspace. `lookups`, `cookies` and `notices` keep the kernel's caches of names
//! and attributes true, which matters because they never expire.

mod cookies;
mod following;
mod life;
mod lookups;
mod notices;
mod operations;
mod outsiders;
mod polling;
mod reader;
mod removals;
mod set_ids;
mod summed_waits;
mod waiting;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Waker};

use forklog_workspace::Workspace;
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use self::life::State;
use self::notices::Notices;
use self::operations::Operation;
use self::outsiders::Insiders;
use self::removals::Removals;
use self::set_ids::SetIds;
use self::waiting::Waiting;
use crate::fuse::abi::{self, Args, InHeader, WriteKind, opcode};
use crate::fuse::{Answer, Device, answer_with, ino_of};
use crate::git_hook::GitHook;
use crate::layers::LowerFiles;
use crate::mount::Mount;
use crate::pages::{
    AliasNames, BackgroundRequests, BlockedWriteBacks, Evictors, MappedTimes, OpenFiles,
    StalePages, Truncations, WriteOrder,
};
use crate::self_calls::SelfCalls;

pub use self::cookies::Cookies;
pub use self::lookups::Lookups;
pub use self::operations::{fit, name_list, seek, statistics};
pub use self::reader::Reader;
pub use self::summed_waits::SummedWaits;
pub use self::waiting::{Request, Waiter};

/// A request up to this size takes less memory than the kernel's stack for its caller.
const SMALL_REQUEST_BYTES: usize = 8 << 10;

/// A program that has made this many lookups and listings is likely to want the rest of the tree.
const REQUESTS_BEFORE_PREFETCH: u64 = 256;

pub struct Connection {
    pub device: Device,
    /// An adopted connection is served before its mount is there.
    pub mount: SetOnce<Weak<Mount>>,
    self_calls: SelfCalls,
    state: RwLock<State>,
    pub lookups: Mutex<Lookups>,
    pub cookies: Mutex<Cookies>,
    name_requests: AtomicU64,
    pub open_files: Mutex<OpenFiles>,
    pub mapped_times: MappedTimes,
    /// Set if the mount is read-only, and leases share it under their overlays.
    pub is_lower: SetOnce<()>,
    /// Set if it shows a base and deltas, which then answer in place of its workspace.
    shared_lower: OnceLock<Arc<LowerFiles>>,
    has_doorbell: bool,
    pub alias_names: AliasNames,
    pub evictors: Evictors,
    pub blocked_write_backs: BlockedWriteBacks,
    notices: Notices,
    insiders: Insiders,
    pub removals: Removals,
    set_ids: SetIds,
    pub git_hook: GitHook,
    pub write_order: WriteOrder,
    pub truncations: Truncations,
    /// Held while the kernel is asked for a size, which takes one of the host's threads.
    pub sizing: Arc<tokio::sync::Mutex<()>>,
    pub stale: Arc<StalePages>,
    /// Shared by the evictions and by the work of git's hook, which need the mount to be served.
    pub evictions: Arc<tokio::sync::RwLock<()>>,
    /// Held while the kernel is dropping a file's pages, which takes one of the host's threads.
    pub evicting: Arc<tokio::sync::Mutex<()>>,
    /// Set once no program can change the top directory before the kernel knows its owner.
    pub has_locked_top: SetOnce<()>,
    /// Set once the kernel may have cached a page of a file.
    pub has_pages: Arc<SetOnce<()>>,
    /// Cancelled when the lease ends. Reads and writes then fail, but write-backs do not.
    pub takes_no_pages: CancellationToken,
    pub waiting: Waiting,
    pub background: BackgroundRequests,
    hears_syncfs: AtomicBool,
}

impl Connection {
    pub fn new(device: Device, self_calls: SelfCalls, has_doorbell: bool) -> Arc<Self> {
        Arc::new(Self {
            device,
            mount: SetOnce::new(),
            has_locked_top: SetOnce::new(),
            has_pages: Arc::default(),
            self_calls,
            state: RwLock::new(State::Blank),
            lookups: Mutex::default(),
            cookies: Mutex::default(),
            name_requests: AtomicU64::default(),
            open_files: Mutex::default(),
            mapped_times: MappedTimes::default(),
            is_lower: SetOnce::new(),
            shared_lower: OnceLock::new(),
            has_doorbell,
            alias_names: AliasNames::default(),
            evictors: Evictors::default(),
            blocked_write_backs: BlockedWriteBacks::default(),
            write_order: WriteOrder::default(),
            truncations: Truncations::default(),
            sizing: Arc::default(),
            stale: Arc::default(),
            evictions: Arc::default(),
            evicting: Arc::default(),
            hears_syncfs: AtomicBool::default(),
            takes_no_pages: CancellationToken::new(),
            notices: Notices::default(),
            insiders: Insiders::default(),
            removals: Removals::default(),
            set_ids: SetIds::default(),
            git_hook: GitHook::default(),
            waiting: Waiting::default(),
            background: BackgroundRequests::default(),
        })
    }

    /// Call it before the first request is served.
    pub fn serve_as_shared_lower(&self, files: Arc<LowerFiles>) -> &LowerFiles {
        let _ = self.is_lower.set(());
        self.shared_lower.get_or_init(|| files)
    }

    pub fn has_doorbell(&self) -> bool {
        self.has_doorbell
    }

    /// Whether the kernel has passed on a flush's `syncfs`.
    pub fn hears_syncfs(&self) -> bool {
        self.hears_syncfs.load(Ordering::Relaxed)
    }

    pub fn is_self_call(&self, header: InHeader) -> bool {
        self.self_calls.include(header.thread)
    }

    /// Counts a lookup or a listing. Enough of them fetch all of the tree's metadata, which on a cold
    /// host would otherwise cost a round trip to the store for each part.
    fn note_name_request(&self, files: &Workspace) {
        if self.name_requests.fetch_add(1, Ordering::Relaxed) == REQUESTS_BEFORE_PREFETCH {
            let tree = files.tree();
            tokio::spawn(async move { tree.prefetch().await });
        }
    }

    fn note_arrival(&self, header: InHeader, args: Args<'_>) {
        self.background.begin(header, args);
        if matches!(header.opcode, opcode::READ | opcode::WRITE) {
            let _ = self.has_pages.set(());
        }
        if let Some(write) = abi::write_of_kind(header, args, WriteKind::Cached) {
            self.write_order.begin(header, write.range());
            self.stale.note_writable(ino_of(header.node));
        }
    }

    /// Call it for each request in the kernel's order, from a thread that has entered the runtime.
    pub fn serve(self: &Arc<Self>, header: InHeader, mut args: Args<'_>) {
        self.stale.note_request(header);
        self.note_arrival(header, args);
        self.note_outsider(header, args);
        let answer = match header.opcode {
            opcode::FORGET => {
                let node = header.node;
                return self.forget(args.take().map(|lookups| abi::ForgetOne { node, lookups }));
            }
            opcode::BATCH_FORGET => {
                let abi::BatchForgetIn { count, .. } = args.take().unwrap_or_default();
                return self.forget((0..count).map_while(|_| args.take().ok()));
            }
            opcode::INTERRUPT => {
                if self.waiting.signal(args.take().unwrap_or_default()) {
                    return;
                }
                // Another thread may be about to make it wait. The kernel asks again if so.
                Err(Errno::AGAIN)
            }
            // The kernel then opens its files without asking, so a cached one costs us nothing.
            opcode::OPEN if self.is_lower.initialized() => Err(Errno::NOSYS),
            opcode::OPEN => self.open(header, args),
            opcode::RELEASE => return self.answer(header, args, self.release(header, args)),
            // The kernel never sends these again, and keeps its caches from one open to the next.
            opcode::OPENDIR | opcode::FLUSH => Err(Errno::NOSYS),
            opcode::SYNCFS if self.has_doorbell => Err(Errno::NOSYS),
            // A save is flushing mapped pages, and must not wait for another save.
            opcode::SYNCFS if self.is_self_call(header) => {
                self.hears_syncfs.store(true, Ordering::Relaxed);
                Ok(Vec::new())
            }
            // A flush only wanted the file's lock.
            opcode::LSEEK if self.is_self_call(header) => Err(Errno::NXIO),
            _ => match self.answer_aliases(header, args) {
                Some(answer) => answer,
                None => return self.serve_files(header, args),
            },
        };
        self.device.answer(header.unique, answer);
    }

    /// Does what a program's `syncfs` asks for, where the kernel sends no request for it.
    pub async fn sync_fs(self: &Arc<Self>) -> Answer {
        let header = InHeader { opcode: opcode::SYNCFS, node: abi::ROOT, ..Default::default() };
        match self.workspace() {
            Some(files) => {
                Operation { header, args: Args(&[]), connection: self, files: &files }.run().await
            }
            None if self.is_closed() => Err(Errno::IO),
            // The kernel would keep an error from now for the mount's first program.
            None => Ok(Vec::new()),
        }
    }

    fn serve_files(self: &Arc<Self>, header: InHeader, args: Args<'_>) {
        match self.workspace() {
            Some(files) => self.start(header, args, files),
            None => self.answer(header, args, answer_blank(header)),
        }
    }

    fn serve_again(self: &Arc<Self>, request: &Request) {
        self.serve_files(request.header(), request.args());
        // The kernel tells of one signal only, and that may have come already.
        self.waiting.signal(request.header().unique);
    }

    fn answer(&self, header: InHeader, args: Args<'_>, answer: Answer) {
        if header.opcode == opcode::WRITE && self.write_order.end(header) && answer.is_err() {
            self.stale.mark(ino_of(header.node));
        }
        self.device.answer(header.unique, answer);
        self.background.end(header, args);
    }

    fn forget(&self, references: impl IntoIterator<Item = abi::ForgetOne>) {
        let workspace = self.workspace();
        // Held throughout, so that no lookup comes between a count's end and the inode's.
        let mut lookups = self.lookups.lock();
        for abi::ForgetOne { node, lookups: count } in references {
            let ino = ino_of(node);
            if let (true, Some(files)) = (lookups.remove(ino, count), &workspace) {
                files.forget(ino);
                self.stale.forget(ino);
                self.removals.forget(ino);
                self.truncations.forget(node);
            }
        }
    }

    /// Runs an operation here, which is the whole of it if all that it needs is in memory.
    /// Handing it to another thread would cost more than it does.
    fn start(self: &Arc<Self>, header: InHeader, args: Args<'_>, files: Workspace) {
        let request = Request::new(header, args);
        let (this, kept, workspace) = (self.clone(), request.clone(), files.clone());
        let mut operation = Box::pin(async move {
            Operation { header, args: kept.args(), connection: &this, files: &workspace }
                .run()
                .await
        });
        let writes_pages = abi::writes_mapped_pages(header, args);
        if let Poll::Ready(answer) =
            operation.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        {
            return self.answer(header, args, answer);
        }
        // The kernel limits its dirty pages, and no program would hear of their refusal.
        let is_charged = args.0.len() > SMALL_REQUEST_BYTES && !writes_pages;
        let charge = match is_charged.then(|| files.charge_request(args.0.len())).transpose() {
            Ok(charge) => charge,
            Err(errno) => return self.answer(header, args, Err(errno)),
        };
        let waiter = self.waiting.add(request.clone(), writes_pages);
        let this = self.clone();
        tokio::spawn(async move {
            let _charge = charge;
            let answer = tokio::select! {
                biased;
                answer = operation => Some(answer),
                errno = waiter.abandoned() => {
                    if header.opcode == opcode::FSYNC {
                        drop(this.evicting.lock().await);
                    }
                    Some(Err(errno))
                }
                () = waiter.recalled.cancelled() => None,
            };
            let Some(answer) = answer else { return this.put_aside(request) };
            this.answer(header, request.args(), answer);
            this.waiting.remove(header.unique);
        });
    }
}

pub fn blank_directory() -> abi::Attr {
    // With no bits for the group, the kernel does not ask for an access control list.
    abi::Attr { ino: abi::ROOT, mode: libc::S_IFDIR | 0o505, nlink: 2, ..Default::default() }
}

/// Shows an empty root that its mounter can open, and that `df` leaves out.
fn answer_blank(header: InHeader) -> Answer {
    match (header.opcode, header.node) {
        (opcode::GETATTR, abi::ROOT) => {
            answer_with(abi::AttrOut { attr: blank_directory(), ..Default::default() })
        }
        (opcode::STATFS, _) => answer_with(abi::StatfsOut::default()),
        _ => Err(Errno::IO),
    }
}
