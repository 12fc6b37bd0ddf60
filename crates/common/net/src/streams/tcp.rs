//! A TCP connection as a stream. The end of a direction is a FIN, and a failure is a reset.

use std::io;
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use forklog_core::{Error, ErrorKind, Result};
use forklog_protocol::stream::{CLOSING_TIMEOUT, Receiver, STREAM_PIECE_BYTES_MAX, Sender, Stream};
use rustix::ioctl::{Getter, Opcode, ioctl};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// Only a probe tells a peer that has closed its socket from one that has ended its side.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const FLUSH_PAUSE: Duration = Duration::from_millis(10);

/// Tokio's own halves would send a FIN when dropped, which would pass a failure off as the end.
///
/// The flag says that a write was told of a reset. The kernel tells it only once, and a read then finds
/// what looks like the end.
#[derive(Clone)]
struct Half(Arc<TcpStream>, Arc<AtomicBool>);

struct Outgoing {
    half: Half,
    has_finished: bool,
}

pub fn tcp_stream(socket: TcpStream) -> Result<Stream> {
    socket.set_nodelay(true).map_err(broken)?;
    // The connection is then reset even if this process is killed.
    SockRef::from(&socket).set_linger(Some(Duration::ZERO)).map_err(broken)?;
    let half = Half(Arc::new(socket), Arc::default());
    let sender = Box::new(Outgoing { half: half.clone(), has_finished: false });
    Ok(Stream { sender, receiver: Box::new(half) })
}

/// As [`tcp_stream`], but it fails once its peer has gone. That does not suit a service, which may be gone
/// long before its caller has read the answer.
pub fn callers_tcp_stream(socket: TcpStream) -> Result<Stream> {
    let probes = TcpKeepalive::new().with_time(PROBE_INTERVAL).with_interval(PROBE_INTERVAL);
    SockRef::from(&socket).set_tcp_keepalive(&probes).map_err(broken)?;
    tcp_stream(socket)
}

impl Half {
    fn has_unsent(&self) -> bool {
        const SIOCOUTQNSD: Opcode = 0x894b;
        // SAFETY: that request writes one `int`.
        let bytes = unsafe { ioctl(&*self.0, Getter::<SIOCOUTQNSD, std::ffi::c_int>::new()) };
        // A socket that was reset keeps its count, but has no peer.
        bytes.is_ok_and(|bytes| bytes > 0) && self.0.peer_addr().is_ok()
    }

    /// Returns once the kernel has sent all that it was given, which a reset would drop.
    async fn flush(&mut self) {
        while self.has_unsent() {
            // The peer may read only once it has sent all.
            if let Ok(Ok(None) | Err(_)) = timeout(FLUSH_PAUSE, self.receive()).await {
                sleep(FLUSH_PAUSE).await;
            }
        }
    }
}

#[async_trait]
impl Sender for Outgoing {
    async fn send(&mut self, mut data: Bytes) -> Result<()> {
        while !data.is_empty() {
            self.half.0.writable().await.map_err(broken)?;
            match self.half.0.try_write(&data) {
                Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {}
                Err(cause) => {
                    self.half.1.fetch_or(cause.kind() != io::ErrorKind::BrokenPipe, Relaxed);
                    return Err(broken(cause));
                }
                Ok(len) => data.advance(len),
            }
        }
        Ok(())
    }

    async fn finish(&mut self) -> Result<()> {
        self.has_finished = true;
        SockRef::from(&*self.half.0).shutdown(Shutdown::Write).map_err(broken)
    }

    async fn close(&mut self, outcome: &Result<()>) {
        // What a program had sent before it broke the connection still counts.
        let was_broken = matches!(outcome, Err(Error { kind: ErrorKind::Interrupted, .. }));
        if outcome.is_ok() || was_broken && self.has_finished {
            let _ = SockRef::from(&*self.half.0).set_linger(None);
        }
        if was_broken {
            let _ = timeout(CLOSING_TIMEOUT, self.half.flush()).await;
        }
    }
}

#[async_trait]
impl Receiver for Half {
    async fn receive(&mut self) -> Result<Option<Bytes>> {
        loop {
            self.0.readable().await.map_err(broken)?;
            let mut data = Vec::with_capacity(STREAM_PIECE_BYTES_MAX);
            match self.0.try_read_buf(&mut data) {
                Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {}
                Ok(0) if self.1.load(Relaxed) => {
                    return Err(broken(io::ErrorKind::ConnectionReset.into()));
                }
                read => return Ok((read.map_err(broken)? > 0).then(|| data.into())),
            }
        }
    }

    async fn failure(&mut self) -> Error {
        let _ = self.0.ready(Interest::ERROR).await;
        broken(io::ErrorKind::ConnectionReset.into())
    }
}

/// The program at the other end chose this, so it is no outage.
fn broken(cause: io::Error) -> Error {
    Error::interrupted(format!("the connection was broken: {cause}"))
}
