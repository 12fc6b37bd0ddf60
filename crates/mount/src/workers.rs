//! The threads that serve all of a host's mounts. They sleep while no mount has a request.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;

use parking_lot::RwLock;
use rustix::event::epoll::{self, Event, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::Errno;
use tokio::runtime::Handle;

use crate::abi::{Args, InHeader, TransferIn, opcode};
use crate::connection::Connection;
use crate::device::REQUEST_BYTES_MAX;
use crate::pace::{Pacer, Stay};

/// A mount goes to the back of the queue after this many requests, so that none starves.
const TURN_REQUESTS: usize = 64;
/// Moving this much takes longer than waking a thread.
const SLOW_BYTES: u32 = 64 << 10;
/// Only a file this long is worth leaving a caller's core for.
const LARGE_FILE_BYTES: u64 = 512 << 10;
const THREADS_MIN: usize = 4;
const THREADS_MAX: usize = 32;
/// Waking a thread costs more than most requests do, so a mount that has one wakes no other.
const ON_REQUEST: EventFlags = EventFlags::IN.union(EventFlags::ONESHOT);
const STOP: u64 = u64::MAX;

pub struct Workers {
    queue: Arc<Queue>,
    stop: OwnedFd,
}

struct Queue {
    epoll: OwnedFd,
    connections: RwLock<HashMap<u64, Arc<Connection>>>,
    pacer: Pacer,
}

impl Workers {
    pub fn start() -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let stop = eventfd(0, EventfdFlags::CLOEXEC)?;
        epoll::add(&epoll, &stop, EventData::new_u64(STOP), EventFlags::IN)?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = cores.clamp(THREADS_MIN, THREADS_MAX);
        let pacer = Pacer::start(cores, threads)?;
        let queue = Arc::new(Queue { epoll, connections: RwLock::default(), pacer });
        for _ in 0..threads {
            // Each keeps the stop signal open, for as long as it needs to see it.
            let (queue, stop, runtime) = (queue.clone(), stop.try_clone()?, Handle::current());
            std::thread::Builder::new().name("fuse-worker".into()).spawn(move || {
                let (_runtime, _stop) = (runtime.enter(), stop);
                queue.work();
            })?;
        }
        Ok(Self { queue, stop })
    }

    pub fn add(&self, connection: &Arc<Connection>) -> io::Result<()> {
        let token = token(connection);
        self.queue.connections.write().insert(token, connection.clone());
        let added = epoll::add(
            &self.queue.epoll,
            &connection.device,
            EventData::new_u64(token),
            ON_REQUEST,
        );
        match added {
            Ok(()) | Err(Errno::EXIST) => Ok(()),
            Err(errno) => {
                self.remove(connection);
                Err(errno.into())
            }
        }
    }

    pub fn remove(&self, connection: &Connection) {
        // It fails only if the connection was not there.
        let _ = epoll::delete(&self.queue.epoll, &connection.device);
        self.queue.connections.write().remove(&token(connection));
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        let _ = rustix::io::write(&self.stop, &1u64.to_ne_bytes());
    }
}

/// An event that outlives its descriptor only makes a thread look at another mount in vain.
fn token(connection: &Connection) -> u64 {
    connection.device.as_fd().as_raw_fd() as u64
}

impl Queue {
    fn work(&self) {
        let mut buffer = vec![0; REQUEST_BYTES_MAX];
        while let Some(token) = self.next() {
            let connection = self.connections.read().get(&token).cloned();
            if let Some(connection) = connection {
                self.take_turn(&connection, &mut buffer);
            }
        }
    }

    fn next(&self) -> Option<u64> {
        let mut events = [Event { flags: EventFlags::empty(), data: EventData::new_u64(STOP) }];
        rustix::io::retry_on_intr(|| epoll::wait(&self.epoll, &mut events, None)).ok()?;
        Some(events[0].data.u64()).filter(|&token| token != STOP)
    }

    fn take_turn(&self, connection: &Arc<Connection>, buffer: &mut [u8]) {
        let mut stay = self.pacer.stay();
        let mut requests_left = TURN_REQUESTS;
        let keeps_polling = |stay: &mut Stay<'_>| stay.keeps_polling(&connection.device);
        while requests_left > 0 {
            let mut is_given_up = false;
            let taken = connection.take_one(buffer, |header, args| {
                // Another thread can take the next request while this one moves data.
                is_given_up = is_slow(header, args, stay.as_ref().is_some_and(Stay::is_following));
                if is_given_up {
                    stay = None;
                    self.give_up(connection);
                } else if let Some(stay) = stay.as_mut().filter(|_| may_be_followed(header)) {
                    stay.note_request(header.thread);
                }
                connection.serve(header, args);
            });
            match taken {
                Ok(()) if is_given_up => return,
                Ok(()) => {}
                Err(Errno::AGAIN) if stay.as_mut().is_some_and(keeps_polling) => continue,
                Err(Errno::AGAIN) => break,
                Err(Errno::NODEV) => return,
                Err(errno) => tracing::error!(%errno, "could not take a request from the kernel"),
            }
            requests_left -= 1;
            let may_stay = || self.pacer.has_idle_cores() && self.serves(connection);
            if requests_left == 0 && stay.is_some() && may_stay() {
                requests_left = TURN_REQUESTS;
            }
        }
        drop(stay);
        self.give_up(connection);
    }

    fn serves(&self, connection: &Connection) -> bool {
        self.connections.read().contains_key(&token(connection))
    }

    /// Has the mount's next request wake a thread.
    fn give_up(&self, connection: &Connection) {
        let data = EventData::new_u64(token(connection));
        // It fails only if the connection has been removed.
        let _ = epoll::modify(&self.epoll, &connection.device, data, ON_REQUEST);
    }
}

/// A flush may come from an `exec`, which keeps the caller's `/proc` files locked until it ends.
fn may_be_followed(header: InHeader) -> bool {
    header.thread != 0 && header.opcode != opcode::FLUSH
}

fn is_slow(header: InHeader, mut args: Args<'_>, is_following: bool) -> bool {
    let from = if is_following { LARGE_FILE_BYTES } else { 0 };
    matches!(header.opcode, opcode::READ | opcode::WRITE)
        && args.take().is_ok_and(|it: TransferIn| it.size >= SLOW_BYTES && it.offset >= from)
}
