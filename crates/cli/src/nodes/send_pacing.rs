//! Keeps a host's own sending from filling a narrow link.
//!
//! TCP fills whatever queue a link has, and on a narrow one that starves the host's calls and heartbeats.
//! A program could bring that about by saving, and so void its score. The kernel already has megabytes of
//! an upload by then, so only the kernel can hold them back. So once connections with a backlog are seen to
//! advance slowly, they get a pacing rate below the one that was measured. Now and then that is raised, to
//! find out whether the link has widened.
//!
//! The HTTP libraries do not show their sockets, so these are found among the process's descriptors.

use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::time::Duration;

use forklog_core::flow::NarrowLink;
use forklog_core::{Outages, Service};
use tokio::time::{Instant, sleep};

const LOOK_INTERVAL: Duration = Duration::from_millis(400);
/// The rest of the link is for other packets, and drains the queue that there is already.
const SHARE: f64 = 0.7;
/// An upload that is much slower than this is given up, so pacing must not make it so.
const BYTES_PER_SECOND_MIN: f64 = 55e3;
const LOOKS_BETWEEN_TRIALS: u32 = 12;
/// A trial raises the pace by this much at each look, until the link falls behind.
const TRIAL_GROWTH: f64 = 1.5;
const KEEPS_UP: f64 = 0.85;
const WIDE_BYTES_PER_SECOND: f64 = 4.0 * NarrowLink::BYTES_PER_SECOND_MAX;

pub async fn pace_sending(outages: &Outages) {
    loop {
        outages.doubted(|_| true).await;
        let (mut before, mut pace) = (Sample::take(), None::<Pace>);
        let mut paced = BTreeMap::new();
        loop {
            sleep(LOOK_INTERVAL).await;
            let now = Sample::take();
            let (senders, rate) = now.since(&before);
            pace = Pace::next(pace, rate);
            let Some(Pace { bytes_per_second, .. }) = pace else { break };
            if paced.is_empty() {
                tracing::warn!(rate, "this host's link is narrow, so it paces what it sends");
            }
            // The store is taking bytes, although buffers hide that from the upload itself.
            outages.vouch_for(Service::StoreWrites);
            // Pacing moves the queue into the sockets, so calls wait in it while the link looks clear.
            outages.allow_for_queue(Duration::ZERO);
            for socket in &senders {
                socket.pace((bytes_per_second / senders.len() as f64) as u32);
            }
            paced.retain(|cookie, _| now.sockets.contains_key(cookie));
            paced.extend(senders.into_iter().map(|it| (it.cookie, it)));
            before = now;
        }
        paced.values().for_each(|socket| socket.pace(u32::MAX));
    }
}

#[derive(Clone, Copy)]
struct Pace {
    bytes_per_second: f64,
    /// How many looks are left until the next trial. It is zero during one.
    looks_left: u32,
}

impl Pace {
    /// What follows the `last`, given the `rate` at which backlogs have been sent since. Under `None`
    /// nothing is paced.
    fn next(last: Option<Self>, rate: f64) -> Option<Self> {
        let bytes_per_second = (SHARE * rate).max(BYTES_PER_SECOND_MIN);
        let measured = Self { bytes_per_second, looks_left: LOOKS_BETWEEN_TRIALS };
        let next = match last {
            None => Some(measured).filter(|_| rate < NarrowLink::BYTES_PER_SECOND_MAX)?,
            // A new connection has gone by a wider way.
            Some(last) if rate > last.bytes_per_second + WIDE_BYTES_PER_SECOND => return None,
            Some(last @ Self { looks_left: 2.., .. }) => {
                Self { looks_left: last.looks_left - 1, ..last }
            }
            Some(last) if rate < KEEPS_UP * last.bytes_per_second && last.looks_left == 0 => {
                measured
            }
            Some(last) => {
                Self { bytes_per_second: TRIAL_GROWTH * last.bytes_per_second, looks_left: 0 }
            }
        };
        (rate > 0.0 && next.bytes_per_second < WIDE_BYTES_PER_SECOND).then_some(next)
    }
}

/// The process's TCP connections, by their cookies.
struct Sample {
    at: Instant,
    sockets: BTreeMap<u64, (Socket, libc::tcp_info)>,
}

impl Sample {
    fn take() -> Self {
        let names = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
        let describe = |fd: RawFd| {
            let info = tcp_info(fd)?;
            let cookie = cookie_of(fd)?;
            Some((cookie, (Socket { fd, cookie }, info)))
        };
        let sockets = names.filter_map(|it| describe(it.file_name().to_str()?.parse().ok()?));
        Self { sockets: sockets.collect(), at: Instant::now() }
    }

    /// The connections whose backlog the network has been holding back, and the bytes a second that they
    /// have delivered. A receiver that is slow to read fills no link.
    fn since(&self, before: &Self) -> (Vec<Socket>, f64) {
        let (interval, mut senders, mut bytes) = (self.at - before.at, Vec::new(), 0);
        for (cookie, (socket, now)) in &self.sockets {
            let Some((_, then)) = before.sockets.get(cookie) else { continue };
            let waited_for_receiver = now.tcpi_rwnd_limited.saturating_sub(then.tcpi_rwnd_limited);
            let had_backlog = now.tcpi_notsent_bytes > 0 && then.tcpi_notsent_bytes > 0;
            if had_backlog && Duration::from_micros(waited_for_receiver) < interval / 4 {
                senders.push(*socket);
                bytes += now.tcpi_bytes_acked.saturating_sub(then.tcpi_bytes_acked);
            }
        }
        (senders, bytes as f64 / interval.as_secs_f64())
    }
}

/// A descriptor that somebody else owns, and may close and use again.
#[derive(Clone, Copy)]
struct Socket {
    fd: RawFd,
    cookie: u64,
}

impl Socket {
    fn pace(&self, bytes_per_second: u32) {
        if cookie_of(self.fd) == Some(self.cookie) {
            let (name, value) = (libc::SO_MAX_PACING_RATE, (&raw const bytes_per_second).cast());
            // SAFETY: the call reads four bytes.
            unsafe { libc::setsockopt(self.fd, libc::SOL_SOCKET, name, value, 4) };
        }
    }
}

pub fn tcp_info(fd: RawFd) -> Option<libc::tcp_info> {
    // SAFETY: any bytes are a valid record.
    unsafe { option_of(fd, libc::IPPROTO_TCP, libc::TCP_INFO) }
}

fn cookie_of(fd: RawFd) -> Option<u64> {
    // SAFETY: any bytes are a valid number.
    unsafe { option_of(fd, libc::SOL_SOCKET, libc::SO_COOKIE) }
}

/// # Safety
/// Any bytes must be a valid `T`.
unsafe fn option_of<T>(fd: RawFd, level: libc::c_int, name: libc::c_int) -> Option<T> {
    // SAFETY: the caller vouches for the type, and the call writes at most `len` bytes.
    unsafe {
        let (mut value, mut len) = (std::mem::zeroed::<T>(), size_of::<T>() as libc::socklen_t);
        let place = (&raw mut value).cast();
        (libc::getsockopt(fd, level, name, place, &raw mut len) == 0).then_some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_stays_below_a_narrow_link_and_ends_once_that_widens() {
        let follow = |pace: &mut Option<Pace>, link: f64| {
            *pace = Pace::next(*pace, pace.map_or(link, |it| it.bytes_per_second.min(link)));
            pace.map(|it| it.bytes_per_second)
        };
        let mut pace = None;
        assert_eq!([follow(&mut pace, 1e6), follow(&mut pace, 0.0)], [None; 2]);
        let paces = Vec::from_iter((0..140).map(|_| follow(&mut pace, 125e3).unwrap()));
        assert!(paces.iter().filter(|it| **it > 125e3).count() <= paces.len() / 6);
        assert!(paces.iter().all(|it| *it >= SHARE * 125e3));
        assert!((0..25).any(|_| follow(&mut pace, 1e9).is_none()));
    }
}
