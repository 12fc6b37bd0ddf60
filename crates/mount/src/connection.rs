//! Serves the requests of one mount.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};

use forklog_workspace::Workspace;
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;

use crate::abi::{self, Args, InHeader, opcode};
use crate::cookies::Cookies;
use crate::device::{Answer, Device, answer_with};
use crate::habits::Watch;
use crate::lookups::Lookups;
use crate::nodes::ino_of;
use crate::notices::Notices;
use crate::operations::Operation;
use crate::parking::{Parked, Parking};
use crate::visitors::Visitors;
use crate::waiting::Waiting;

/// What a mount answers from.
#[derive(Clone)]
pub enum Shown {
    /// The kernel learns nothing that it would remember.
    Nothing,
    /// The base of a spare, while it is crawled.
    ToVisitors(Workspace),
    ToAll(Workspace),
}

pub struct Connection {
    pub device: Device,
    visitors: Visitors,
    shown: RwLock<Shown>,
    pub lookups: Mutex<Lookups>,
    pub cookies: Mutex<Cookies>,
    pub watch: Mutex<Watch>,
    pub parking: Parking,
    notices: Notices,
    waiting: Waiting,
    /// Shared from before a request is read until it is answered or waiting.
    intake: RwLock<()>,
    /// While set, requests stay in the kernel.
    is_frozen: AtomicBool,
    page_writes: AtomicU64,
}

impl Connection {
    pub fn new(device: Device, visitors: Visitors) -> Arc<Self> {
        Arc::new(Self {
            device,
            visitors,
            shown: RwLock::new(Shown::Nothing),
            lookups: Mutex::default(),
            cookies: Mutex::default(),
            watch: Mutex::default(),
            parking: Parking::default(),
            notices: Notices::default(),
            waiting: Waiting::default(),
            intake: RwLock::default(),
            is_frozen: AtomicBool::default(),
            page_writes: AtomicU64::default(),
        })
    }

    pub fn show(&self, shown: Shown) {
        let mut current = self.shown.write();
        *current = if self.waiting.is_closed() { Shown::Nothing } else { shown };
    }

    fn shown(&self) -> Shown {
        self.shown.read().clone()
    }

    /// Fails every request from now on, those that wait included.
    pub fn close(&self) {
        self.waiting.close();
        self.show(Shown::Nothing);
    }

    /// How many writes of mapped pages have arrived.
    pub fn page_writes(&self) -> u64 {
        self.page_writes.load(Ordering::Relaxed)
    }

    /// Returns once every write of mapped pages that has been read from the kernel is answered.
    pub async fn page_writes_answered(&self) {
        drop(self.intake.write());
        self.waiting.answered(|waiter| waiter.writes_pages).await;
    }

    /// Returns once every request that has been read from the kernel is answered.
    pub async fn all_answered(&self) {
        drop(self.intake.write());
        self.waiting.answered(|_| true).await;
    }

    pub fn is_frozen(&self) -> bool {
        self.is_frozen.load(Ordering::SeqCst)
    }

    /// Returns whether it was.
    pub fn set_frozen(&self, is_frozen: bool) -> bool {
        self.is_frozen.swap(is_frozen, Ordering::SeqCst)
    }

    pub fn is_visitor(&self, header: InHeader) -> bool {
        self.visitors.include(header.thread)
    }

    /// Takes one request from the kernel, for `serve` to pass on to [`Self::serve`].
    pub fn take_one(
        &self,
        buffer: &mut [u8],
        serve: impl FnOnce(InHeader, Args<'_>),
    ) -> Result<(), Errno> {
        let _intake = self.intake.read();
        if self.is_frozen() {
            return Err(Errno::AGAIN);
        }
        self.device.receive(buffer).map(|(header, args)| serve(header, args))
    }

    /// The thread must have entered the Tokio runtime.
    pub fn serve(self: &Arc<Self>, header: InHeader, mut args: Args<'_>) {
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
                let unique = args.take().unwrap_or_default();
                // Only a request that is being served can be given up.
                self.serve_parked(self.parking.remove_if_dying(unique));
                if self.parking.has(unique) || self.waiting.signal(unique) {
                    return;
                }
                // Another thread may be about to make it wait. The kernel asks again if so.
                Err(Errno::AGAIN)
            }
            // The kernel never sends these again, and keeps its caches from one open to the next.
            opcode::OPEN | opcode::OPENDIR | opcode::FLUSH => Err(Errno::NOSYS),
            opcode::RELEASE => Ok(Vec::new()),
            // A save is flushing mapped pages, and must not wait for another save.
            opcode::SYNCFS if self.is_visitor(header) => Ok(Vec::new()),
            opcode::FALLOCATE if self.parking.park(header, args) => return,
            _ => return self.serve_files(header, args),
        };
        self.device.answer(header.unique, answer);
    }

    fn serve_files(self: &Arc<Self>, header: InHeader, args: Args<'_>) {
        match self.shown() {
            Shown::ToAll(files) => self.start(header, args, files),
            Shown::ToVisitors(files) if self.is_visitor(header) => self.start(header, args, files),
            Shown::ToVisitors(_) | Shown::Nothing => {
                self.device.answer(header.unique, answer_blank(header));
            }
        }
    }

    /// Serves what was parked, and parks no more.
    pub fn unpark(self: &Arc<Self>) {
        self.serve_parked(self.parking.close());
    }

    fn serve_parked(self: &Arc<Self>, requests: impl IntoIterator<Item = Parked>) {
        for parked in requests {
            let Some((header, args)) = parked.request() else { continue };
            self.serve_files(header, args);
            // The kernel tells of one signal only, and that may have come while it was parked.
            self.waiting.signal(header.unique);
        }
    }

    fn forget(&self, references: impl IntoIterator<Item = abi::ForgetOne>) {
        let shown = self.shown();
        // Held throughout, so that no lookup comes between a count's end and the inode's.
        let mut lookups = self.lookups.lock();
        for abi::ForgetOne { node, lookups: count } in references {
            let ino = ino_of(node);
            if let (true, Shown::ToAll(files)) = (lookups.remove(ino, count), &shown) {
                files.forget(ino);
            }
        }
    }

    /// Runs an operation here, which is the whole of it if all that it needs is in memory.
    /// Handing it to another thread would cost more than it does.
    fn start(self: &Arc<Self>, header: InHeader, args: Args<'_>, files: Workspace) {
        let (this, body) = (self.clone(), args.0.to_vec());
        let mut operation = Box::pin(async move {
            let Self { device, lookups, cookies, notices, watch, .. } = &*this;
            Operation {
                header,
                args: Args(&body),
                device,
                files: &files,
                lookups,
                cookies,
                notices,
                watch,
            }
            .run()
            .await
        });
        let writes_pages = abi::writes_mapped_pages(header, args);
        if writes_pages {
            self.page_writes.fetch_add(1, Ordering::Relaxed);
        }
        if let Poll::Ready(answer) =
            operation.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        {
            return self.device.answer(header.unique, answer);
        }
        let waiter = self.waiting.add(header.unique, header.thread, writes_pages);
        let this = self.clone();
        tokio::spawn(async move {
            let answer = tokio::select! {
                biased;
                answer = operation => answer,
                errno = waiter.abandoned() => Err(errno),
            };
            this.device.answer(header.unique, answer);
            this.waiting.remove(header.unique);
        });
    }
}

/// Shows an empty root that its mounter can open, and that `df` leaves out.
fn answer_blank(header: InHeader) -> Answer {
    match (header.opcode, header.node) {
        (opcode::GETATTR, abi::ROOT) => {
            let attr = abi::Attr {
                ino: abi::ROOT,
                mode: libc::S_IFDIR | 0o555,
                nlink: 2,
                ..Default::default()
            };
            answer_with(abi::AttrOut { attr, ..Default::default() })
        }
        (opcode::STATFS, _) => answer_with(abi::StatfsOut::default()),
        _ => Err(Errno::IO),
    }
}
