//! Runs a crawl, with one thread serving the whole mount from the crawler's core meanwhile.
//!
//! A program that walks the tree at the same time would ask for each name by itself, and undo the
//! gain. So its lookups are held until the crawl has reached their directory.

use std::collections::HashSet;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::TryRecvError;
use std::time::{Duration, Instant};

use futures::FutureExt;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::abi::{Args, InHeader, opcode};
use crate::connection::Connection;
use crate::crawl::{Crawled, Crawler};
use crate::device::REQUEST_BYTES_MAX;
use crate::mount::Mount;
use crate::threads::yield_to_all;

/// The longest that a lookup is held.
const HOLD_MAX: Duration = Duration::from_secs(1);
/// A crawl that asks nothing for this long may be waiting for a lock that a held lookup has.
const STALL: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };
const TURN_CHECK: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// A program is waiting.
    Now,
    WhenIdle,
}

pub async fn crawl(
    mount: Arc<Mount>,
    probes: Vec<Vec<u8>>,
    urgency: Urgency,
) -> io::Result<Crawled> {
    let visiting = mount.visits.clone().read_owned().await;
    if mount.halts_crawls.load(SeqCst) {
        return Err(Errno::CANCELED.into());
    }
    let (runtime, (report, outcome)) = (Handle::current(), oneshot::channel());
    std::thread::Builder::new().name("fuse-escort".into()).spawn(move || {
        let (_runtime, _visiting) = (runtime.enter(), visiting);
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
    // A spare can wait long for an idle core, and must not hold a turn meanwhile.
    let mut turn = pin!(mount.site.crawl_turns.acquire());
    let _turn = match urgency {
        Urgency::WhenIdle => None,
        Urgency::Now => loop {
            match turn.as_mut().now_or_never() {
                Some(turn) => break turn.ok(),
                None if mount.halts_crawls.load(SeqCst) => return Err(Errno::CANCELED.into()),
                None => holding.serve_next(&mut buffer, &TURN_CHECK).map(drop)?,
            }
        },
    };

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
        if !holding.serve_next(&mut buffer, &STALL)? {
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
    name: Vec<u8>,
    since: Instant,
}

impl Holding<'_> {
    /// Whether a request came in time.
    fn serve_next(&mut self, buffer: &mut [u8], patience: &Timespec) -> io::Result<bool> {
        let connection = self.connection;
        let _ = poll(&mut [PollFd::new(&connection.device, PollFlags::IN)], Some(patience));
        let taken = connection.take_one(buffer, |header, args| self.take(header, args));
        let now = Instant::now();
        self.release(|held| now > held.since + HOLD_MAX);
        match taken {
            Err(Errno::NODEV) => Err(Errno::NODEV.into()),
            taken => Ok(taken.is_ok()),
        }
    }

    fn take(&mut self, header: InHeader, args: Args<'_>) {
        match header.opcode {
            opcode::LOOKUP
                if !self.listed.contains(&header.node) && !self.connection.is_visitor(header) =>
            {
                return self.held.push(Held {
                    header,
                    name: args.0.to_vec(),
                    since: Instant::now(),
                });
            }
            // The kernel cannot finish a listing while one of its names is being looked up.
            opcode::READDIRPLUS if self.listed.insert(header.node) => {
                self.release(|held| held.header.node == header.node);
            }
            // It may be for a held lookup, and would be sent again and again.
            opcode::INTERRUPT => self.release(|_| true),
            _ => {}
        }
        self.connection.serve(header, args);
    }

    fn release(&mut self, is_due: impl Fn(&Held) -> bool) {
        for held in self.held.extract_if(.., |held| is_due(held)) {
            self.connection.serve(held.header, Args(&held.name));
        }
    }
}

impl Drop for Holding<'_> {
    fn drop(&mut self) {
        self.release(|_| true);
    }
}
