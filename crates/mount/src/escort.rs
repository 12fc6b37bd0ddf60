//! Runs a crawl, with one thread serving the whole mount from the crawler's core meanwhile.
//!
//! A program that walks the tree at the same time would ask for each name by itself, and undo the
//! gain. So its lookups and listings are held until the crawl has reached their directory.

use std::collections::HashSet;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::TryRecvError;
use std::time::{Duration, Instant};

use futures::FutureExt;
use rustix::io::Errno;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::abi::{Args, InHeader, opcode};
use crate::connection::Connection;
use crate::crawl::{Crawled, Crawler};
use crate::device::REQUEST_BYTES_MAX;
use crate::mount::Mount;
use crate::threads::{await_request, yield_to_all};
use crate::turns::{RETRY_PAUSE, Turn, Urgency};

/// The longest that a request is held.
const HOLD_MAX: Duration = Duration::from_millis(250);
/// A crawl that asks nothing for this long may be waiting for a lock that a held request has.
const STALL: Duration = Duration::from_millis(50);

pub async fn crawl(
    mount: Arc<Mount>,
    probes: Vec<Vec<u8>>,
    urgency: Urgency,
) -> io::Result<Crawled> {
    let Ok(sole_crawl) = mount.crawling.clone().try_lock_owned() else {
        return Err(Errno::ALREADY.into());
    };
    let visiting = mount.connection.visits.clone().read_owned().await;
    if mount.halts_crawls.load(SeqCst) {
        return Err(Errno::CANCELED.into());
    }
    let (runtime, (report, outcome)) = (Handle::current(), oneshot::channel());
    std::thread::Builder::new().name("fuse-escort".into()).spawn(move || {
        let _held = (runtime.enter(), visiting, sole_crawl);
        mount.site.workers.remove(&mount.connection);
        let crawled = escort(&mount, probes, urgency);
        let _ = report.send(mount.site.workers.add(&mount.connection).and(crawled));
    })?;
    outcome.await.map_err(io::Error::other)?
}

fn escort(mount: &Mount, probes: Vec<Vec<u8>>, urgency: Urgency) -> io::Result<Crawled> {
    let connection = &mount.connection;
    let mut holding = Holding { connection, held: Vec::new(), listed: HashSet::new() };
    let mut buffer = vec![0; REQUEST_BYTES_MAX];
    // Crawls that programs wait for go in the order of their asking.
    let mut in_line = pin!(mount.site.crawl_line.acquire());
    let _place = match urgency {
        Urgency::Now => {
            Some(holding.serve_until(mount, &mut buffer, || in_line.as_mut().now_or_never())?)
        }
        Urgency::WhenIdle => None,
    };
    let turn = Turn::ask(urgency);
    holding.serve_until(mount, &mut buffer, || turn.try_take().then_some(()))?;

    let crawler = Crawler::new(probes, rustix::thread::gettid(), mount.halts_crawls.clone());
    let (report, outcome) = std::sync::mpsc::channel();
    mount.root.start_visit(move |root| {
        // The escort keeps its priority, since it takes locks that other mounts need.
        if urgency == Urgency::WhenIdle {
            yield_to_all();
        }
        let _ = report.send(crawler.run(root));
        // Wakes the escort.
        let _ = rustix::fs::fstatfs(root);
    });
    loop {
        if !holding.serve_next(&mut buffer, STALL)? {
            holding.release(|_| true);
        }
        match outcome.try_recv() {
            Ok(crawled) => return Ok(crawled?),
            Err(TryRecvError::Disconnected) => return Err(Errno::AGAIN.into()),
            Err(TryRecvError::Empty) => {}
        }
    }
}

struct Holding<'a> {
    connection: &'a Arc<Connection>,
    held: Vec<Held>,
    listed: HashSet<u64>,
}

struct Held {
    header: InHeader,
    args: Vec<u8>,
    since: Instant,
}

impl Holding<'_> {
    fn serve_until<T>(
        &mut self,
        mount: &Mount,
        buffer: &mut [u8],
        mut outcome: impl FnMut() -> Option<T>,
    ) -> io::Result<T> {
        while !mount.halts_crawls.load(SeqCst) {
            match outcome() {
                Some(outcome) => return Ok(outcome),
                None => self.serve_next(buffer, RETRY_PAUSE)?,
            };
        }
        Err(Errno::CANCELED.into())
    }

    /// Whether a request came in time.
    fn serve_next(&mut self, buffer: &mut [u8], patience: Duration) -> io::Result<bool> {
        let connection = self.connection;
        let mut take = || connection.take_one(buffer, |header, args| self.take(header, args));
        // The crawler has often run, and asked again, before the last answer's call returned.
        let taken = take().or_else(|_| {
            await_request(&connection.device, patience);
            take()
        });
        let now = Instant::now();
        self.release(|held| now > held.since + HOLD_MAX);
        match taken {
            Err(Errno::NODEV) => Err(Errno::NODEV.into()),
            taken => Ok(taken.is_ok()),
        }
    }

    fn take(&mut self, header: InHeader, args: Args<'_>) {
        match header.opcode {
            opcode::LOOKUP | opcode::READDIRPLUS
                if !self.listed.contains(&header.node) && !self.connection.is_visitor(header) =>
            {
                return self.held.push(Held {
                    header,
                    args: args.0.to_vec(),
                    since: Instant::now(),
                });
            }
            // The kernel cannot finish a listing while one of its names is being looked up.
            opcode::READDIRPLUS if self.listed.insert(header.node) => {
                self.release(|held| held.header.node == header.node);
            }
            // It may be for a held request, and would be sent again and again.
            opcode::INTERRUPT => self.release(|_| true),
            _ => {}
        }
        self.connection.serve(header, args);
    }

    fn release(&mut self, is_due: impl Fn(&Held) -> bool) {
        for held in self.held.extract_if(.., |held| is_due(held)) {
            self.connection.serve(held.header, Args(&held.args));
        }
    }
}

impl Drop for Holding<'_> {
    fn drop(&mut self) {
        self.release(|_| true);
    }
}
