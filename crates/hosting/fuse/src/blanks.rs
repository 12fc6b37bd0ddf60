//! Mounts that are made while an acquire commits.
//!
//! Most of a mount's cost is the kernel's, and does not depend on the lease. A *blank* is hidden and
//! shows nothing. It is given its files and its path only when a committed grant arrives, so it can
//! never show a state that the acquire did not return. Any lease can take any blank.

use std::sync::{Arc, OnceLock};

use forklog_core::{Error, Result};
use tokio::sync::Semaphore;

use crate::context::MountContext;
use crate::mount::{Mount, blocking};
use crate::stock::{STOCK_MAX, Stock};

/// The kernel makes and removes mounts under a few locks, so more at once would only take the
/// threads for blocking calls, which every save needs too.
const MOUNTS_AT_ONCE: usize = 8;

pub struct Blanks {
    context: Arc<MountContext>,
    making: Semaphore,
    stock: Arc<Stock<Arc<Mount>>>,
}

/// Blanks that were ordered together. Starting a thread holds up the whole process, so they share one
/// check that there is room for theirs.
struct Order {
    count: usize,
    has_room: OnceLock<bool>,
}

impl Blanks {
    pub fn new(context: Arc<MountContext>) -> Arc<Self> {
        Arc::new(Self { context, making: Semaphore::new(MOUNTS_AT_ONCE), stock: Stock::new() })
    }

    /// Starts making `count` more.
    pub fn order(self: &Arc<Self>, count: usize) {
        let order = Arc::new(Order { count: count.min(STOCK_MAX), has_room: OnceLock::new() });
        self.stock.keep((0..count).map(|_| tokio::spawn(self.clone().make(Some(order.clone())))));
    }

    /// Returns once there is one.
    pub async fn reserve(self: &Arc<Self>) -> Result<()> {
        let mut made = Some(self.take().await?);
        let ready = |it| tokio::spawn(async { Ok(it) });
        self.stock.keep(std::iter::from_fn(|| made.take()).map(ready));
        if made.is_some() {
            blocking(move || drop(made)).await;
        }
        Ok(())
    }

    /// The oldest that was ordered, or else a new one.
    pub async fn take(self: &Arc<Self>) -> Result<Arc<Mount>> {
        match self.stock.take().await {
            Some(mount) => Ok(mount),
            None => self.clone().make(None).await,
        }
    }

    /// Returns once none is left.
    pub async fn clear(&self) {
        self.stock.clear().await;
    }

    async fn make(self: Arc<Self>, order: Option<Arc<Order>>) -> Result<Arc<Mount>> {
        let (_permit, context) = (self.making.acquire().await, self.context.clone());
        blocking(move || {
            let has_room =
                |it: Arc<Order>| *it.has_room.get_or_init(|| check_threads(it.count).is_ok());
            if !order.is_some_and(has_room) {
                check_threads(1)?;
            }
            Mount::new(&context)
        })
        .await
    }
}

/// Each mount keeps a thread, and must leave some for saving. A limit may be that of any cgroup above
/// the host, which it cannot read, so it tries to start them.
fn check_threads(mounts: usize) -> Result<()> {
    const RESERVED_THREADS: usize = 8;
    const STACK_BYTES: usize = 64 << 10;
    let start = |_| {
        let (alive, ended) = std::sync::mpsc::channel::<()>();
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
        thread.spawn(move || ended.recv()).map(|_| alive)
    };
    let started: std::io::Result<Vec<_>> = (1..RESERVED_THREADS + mounts).map(start).collect();
    started.map(drop).map_err(|_| {
        Error::unavailable("the host is near its limit on processes")
            .with_hint("pause some of its sessions, or raise `pids.max`, TasksMax or `ulimit -u`")
    })
}
