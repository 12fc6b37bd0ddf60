//! Tells a link that is full from a service that has failed.
//!
//! Both leave requests unanswered, but a lease can fill a link on purpose, and must not turn its timeout
//! into an outage by that. So when a service falls silent, the host looks for signs of life that no
//! traffic can hide: the store answers a small request of the same kind, or the store's kernel takes a
//! connection after a round trip that shows a long queue. Such a connection may itself be late, or be
//! dropped. If other transfers advance meanwhile, the link is not cut, and so that shows a queue too.

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::flow::NarrowLink;
use forklog_core::retry::retry;
use forklog_core::{Condition, Env, Outages, QUEUE_MIN, Service, Store};
use futures::{StreamExt, stream};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, connect, socket_with};
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::send_pacing::{pace_sending, tcp_info};

/// More than a packet holds, since a path may lose only the large ones.
const WRITTEN: &[u8] = &[0; 4 << 10];
const PAUSE: Duration = Duration::from_millis(500);
const DELETE_TIMEOUT: Duration = Duration::from_secs(30);
/// A request fails by itself in a longer queue than this.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(5);
const CONNECTIONS_MAX: usize = (ROUND_TRIP_MAX.as_millis() / PAUSE.as_millis()) as usize;
/// A link is watched for this long to see whether it loses packets.
const LOSS_WINDOW: Duration = Duration::from_millis(200);
/// A connection starves for a second only if it loses several packets in a row, so fewer explain nothing.
const SEGMENTS_PER_LOSS_MAX: u64 = 100;
/// A queue that is full of large packets may still have room for one small one, but not for so many.
const BURST: usize = 8;
/// A queue that a connection has outgrown drops this many, which no sound path does.
const SEGMENTS_PER_LOSS_WHEN_FULL: u64 = 20;
/// A full queue drops packets, and TCP then waits for several round trips before it sends them again.
const SILENT_ROUND_TRIPS_MAX: u32 = 8;
/// The state of a connection that has had no answer, in `include/net/tcp_states.h`.
const SYN_SENT: u8 = 2;

pub async fn probe_silences(outages: Outages, store: Arc<dyn Store>, first_hop: String) {
    tokio::join!(
        probe_reads(&outages, &*store),
        probe_writes(&outages, &store),
        probe_link(&outages, || round_trip(&first_hop, ROUND_TRIP_MAX)),
        relieve_link(&outages, &first_hop),
        pace_sending(&outages)
    );
}

/// Hosts may write there, and nobody looks for a nonce that it has not given out.
fn unused_key() -> String {
    format!("cluster/proofs/{:032x}", Env::real().random())
}

async fn probe_reads(outages: &Outages, store: &dyn Store) {
    loop {
        outages.doubted(|it| it == Service::StoreReads).await;
        if store.get(&unused_key()).await.is_ok() {
            outages.vouch_for(Service::StoreReads);
        }
        sleep(PAUSE).await;
    }
}

async fn probe_writes(outages: &Outages, store: &Arc<dyn Store>) {
    loop {
        outages.doubted(|it| it == Service::StoreWrites).await;
        let (keys, store) = ([unused_key()], store.clone());
        if store.put(&keys[0], Bytes::from_static(WRITTEN), Condition::Always).await.is_ok() {
            outages.vouch_for(Service::StoreWrites);
            tokio::spawn(async move { retry(DELETE_TIMEOUT, || store.delete(&keys)).await });
        }
        sleep(PAUSE).await;
    }
}

/// The connections overlap, because each may take longer than a service may be silent.
async fn probe_link<F: Future<Output = Option<Duration>>>(
    outages: &Outages,
    measure: impl Fn() -> F,
) {
    let queue = watch::Sender::new(None);
    let doubts = stream::repeat(()).then(async |()| {
        sleep(PAUSE).await;
        // Behind a queue, one that started only at the next doubt would be late.
        if !(queue.borrow().is_some() && outages.has_traffic()) {
            outages.doubted(|_| true).await;
        }
    });
    doubts
        .for_each_concurrent(CONNECTIONS_MAX, async |()| {
            let (began, mut measuring) = (Instant::now(), pin!(measure()));
            let measured = loop {
                match timeout(PAUSE, &mut measuring).await {
                    Ok(Some(measured)) => break measured,
                    Ok(None) => return,
                    Err(_) if outages.has_traffic() => {
                        let least = began.elapsed().max(queue.borrow().unwrap_or_default());
                        outages.allow_for_queue(least * SILENT_ROUND_TRIPS_MAX);
                    }
                    Err(_) => {}
                }
            };
            queue.send_replace(Some(measured).filter(|it| *it > QUEUE_MIN));
            if measured > QUEUE_MIN {
                outages.allow_for_queue(measured * SILENT_ROUND_TRIPS_MAX);
            } else if !may_starve_others(outages, began).await {
                outages.note_clear_link(began);
            }
        })
        .await;
}

/// Has the host's reads give way once they fill a queue on its link. No judgement could help if they went
/// on to starve its other connections, since the calls on those would really fail.
async fn relieve_link(outages: &Outages, first_hop: &str) {
    loop {
        outages.slow_reads().await;
        let (began, received, segments) = (Instant::now(), outages.received(), Segments::now());
        let is_slow = || {
            let rate = (outages.received() - received) as f64 / began.elapsed().as_secs_f64();
            rate < NarrowLink::BYTES_PER_SECOND_MAX
        };
        let has_queue = is_any_late(first_hop, 1).await && outages.has_traffic_since(began);
        let is_full = has_queue
            || is_slow() && is_any_late(first_hop, BURST).await
            || Segments::lose_over(segments, SEGMENTS_PER_LOSS_WHEN_FULL) == Some(true);
        if is_full && is_slow() && outages.received() > received {
            outages.note_narrow_link();
        }
        match has_queue {
            true => outages.full_link().send_replace(()),
            false => sleep(PAUSE).await,
        }
    }
}

/// Makes so many connections at once, and returns after [`QUEUE_MIN`]. Only the kernel's word counts,
/// since a host that is short of CPU hears of any connection late.
async fn is_any_late(address: &str, connections: usize) -> bool {
    let address = lookup_host(address).await.ok().and_then(|mut all| all.next());
    let sockets = Vec::from_iter((0..connections).filter_map(|_| begin_to_connect(address?)));
    sleep(QUEUE_MIN).await;
    sockets.iter().filter_map(|it| tcp_info(it.as_raw_fd())).any(|info| {
        info.tcpi_state == SYN_SENT
            || info.tcpi_total_retrans > 0
            || Duration::from_micros(info.tcpi_rtt.into()) > QUEUE_MIN
    })
}

fn begin_to_connect(address: SocketAddr) -> Option<OwnedFd> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = socket_with(family, SocketType::STREAM, flags, None).ok()?;
    matches!(connect(&socket, &address), Ok(()) | Err(Errno::INPROGRESS)).then_some(socket)
}

/// A full link with a short queue delays nothing, but drops packets, and so can starve one connection
/// while others advance. A link that carries no transfer is not full.
async fn may_starve_others(outages: &Outages, began: Instant) -> bool {
    if !outages.has_traffic_since(began - LOSS_WINDOW) {
        return false;
    }
    let before = Segments::now();
    sleep(LOSS_WINDOW).await;
    Segments::lose_over(before, SEGMENTS_PER_LOSS_MAX).unwrap_or(true)
}

/// The kernel's counts for all of TCP.
struct Segments {
    all: u64,
    /// Those that were sent again, and those that arrived behind a gap.
    lost: u64,
}

impl Segments {
    fn now() -> Option<Self> {
        let read = |name| std::fs::read_to_string(format!("/proc/self/net/{name}")).ok();
        Self::parse(&(read("snmp")? + &read("netstat")?))
    }

    /// Whether more than one in `so_many` has been lost since `before`.
    fn lose_over(before: Option<Self>, so_many: u64) -> Option<bool> {
        let (before, now) = before.zip(Self::now())?;
        Some(now.lost.saturating_sub(before.lost) > now.all.saturating_sub(before.all) / so_many)
    }

    /// Each line of names is followed by one of values.
    fn parse(tables: &str) -> Option<Self> {
        let lines = || tables.lines().filter(|it| it.starts_with("Tcp"));
        let words = |skipped| lines().skip(skipped).step_by(2).flat_map(str::split_whitespace);
        let count = |name| words(0).zip(words(1)).find(|it| it.0 == name)?.1.parse::<u64>().ok();
        Some(Self {
            all: count("InSegs")? + count("OutSegs")?,
            lost: count("RetransSegs")? + count("TCPOFOQueue")?,
        })
    }
}

/// The time that a connection takes, unless that is over `patience`. It is the kernel's figure, which a
/// busy machine does not swell.
async fn round_trip(address: &str, patience: Duration) -> Option<Duration> {
    let socket = timeout(patience, TcpStream::connect(address)).await.ok()?.ok()?;
    Some(Duration::from_micros(tcp_info(socket.as_raw_fd())?.tcpi_rtt.into()))
}

#[cfg(test)]
mod tests {
    use forklog_core::Error;
    use forklog_core::flow::Progress;
    use futures::FutureExt;

    use super::*;

    /// The outage that is counted while no probe returns, and a server's connection starves for 4 s.
    async fn outage_beside_a_read(does_advance: bool) -> Duration {
        let outages = &Outages::default();
        let read = Progress::default().watch(outages.watch(Service::StoreReads, async {
            for _ in 0..20 {
                sleep(PAUSE / 2).await;
                does_advance.then(Progress::report);
            }
            Ok(())
        }));
        let call = async |start: u32| {
            sleep(PAUSE * start).await;
            let lost = sleep(PAUSE * (8 - start)).map(|()| Err::<(), _>(Error::unavailable("")));
            outages.watch(Service::Leader(None), lost).await
        };
        tokio::select! {
            _ = async { tokio::join!(read, call(0), call(7)) } => outages.total(),
            () = probe_link(outages, || sleep(ROUND_TRIP_MAX).map(|()| None)) => unreachable!(),
        }
    }

    #[tokio::test]
    async fn only_the_link_makes_a_connection_late() {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(1).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        // It is not polled again until the time is up, and a name takes more than one poll.
        let by_name = address.replace("127.0.0.1", "127.1");
        let starve = async { std::thread::sleep(2 * QUEUE_MIN) };
        assert!(!tokio::join!(is_any_late(&by_name, 1), starve).0);
        // A listener whose backlog is full drops the rest.
        assert!(is_any_late(&address, BURST).await);
    }

    #[test]
    fn it_reads_the_kernels_counts_of_segments() {
        let tables = "Ip: InSegs\nIp: 9\nTcp: MaxConn InSegs OutSegs RetransSegs\nTcp: -1 10 20 3\n\
            TcpExt: TW TCPOFOQueue\nTcpExt: 7 4\n";
        assert_eq!(Segments::parse(tables).map(|it| (it.all, it.lost)), Some((30, 7)));
        assert!(Segments::now().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn lost_probes_show_a_full_link_only_while_it_carries_data() {
        assert_eq!(outage_beside_a_read(true).await, Duration::ZERO);
        assert_eq!(outage_beside_a_read(false).await, PAUSE * 10);
    }
}
