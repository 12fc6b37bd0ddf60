//! Tells a frozen node from one behind a slow link.
//!
//! A frozen process still has open sockets, so a connection pings while calls wait. But a ping and
//! its answer queue behind the packs that are on their way, for many seconds on a slow link. So
//! any byte that arrives counts as an answer, and so does room that opens in a full send buffer.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use forklog_core::flow::Progress;
use parking_lot::{Mutex, MutexGuard};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout};

/// The kernel takes no more unsent bytes than this, so their leaving shows, and a small call does
/// not queue behind megabytes of them.
const UNSENT_BYTES_MAX: u32 = 128 << 10;
/// A full packet has more than this, and the answer to a ping far less.
const BULK_BYTES_MIN: usize = 1 << 10;

#[derive(Clone, Default)]
pub struct Liveness {
    signs: Progress,
    bulk: Progress,
    is_lost: Arc<SetOnce<()>>,
    silence: Arc<Mutex<Silence>>,
}

/// It is the connection's, and not each call's. Pings and heartbeats give up before it counts as
/// lost, and after a partition the kernel may take minutes to send on it again.
#[derive(Default)]
struct Silence {
    calls: usize,
    /// For how long calls had waited since the last sign, and when that was worked out.
    length: Duration,
    as_of: Option<Instant>,
}

struct Waiting<'a>(&'a Liveness);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.silence_now().calls -= 1;
    }
}

impl Liveness {
    pub fn watch(&self, stream: TcpStream) -> io::Result<Watched> {
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        Ok(Watched { stream, signs: self.signs.clone(), bulk: self.bulk.clone(), is_full: false })
    }

    /// When a full packet last arrived.
    pub fn last_bulk(&self) -> Option<Instant> {
        self.bulk.last()
    }

    pub fn has_calls(&self) -> bool {
        self.silence.lock().calls > 0
    }

    pub fn take_bulk_bytes(&self) -> usize {
        self.bulk.take_received()
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost.initialized()
    }

    /// Ends once the calls on the connection have waited for `silence_max` with no sign.
    pub async fn lost(&self, silence_max: Duration) {
        self.silence_now().calls += 1;
        let _waiting = Waiting(self);
        while !self.is_lost() {
            let left = silence_max.saturating_sub(self.silence_now().length);
            if left.is_zero() {
                _ = self.is_lost.set(());
            }
            _ = timeout(left, self.is_lost.wait()).await;
        }
    }

    fn silence_now(&self) -> MutexGuard<'_, Silence> {
        let (mut silence, now) = (self.silence.lock(), Instant::now());
        let mut since = silence.as_of.replace(now).unwrap_or(now);
        if let Some(sign) = self.signs.last().filter(|sign| *sign > since) {
            (since, silence.length) = (sign, Duration::ZERO);
        }
        if silence.calls > 0 {
            silence.length += now - since;
        }
        silence
    }
}

pub struct Watched {
    stream: TcpStream,
    signs: Progress,
    bulk: Progress,
    /// A buffer that is not full takes bytes even if nobody is there.
    is_full: bool,
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = Pin::new(&mut self.stream).poll_read(cx, buffer);
        if read.is_ready() {
            self.signs.note();
        }
        if let bytes @ BULK_BYTES_MIN.. = buffer.filled().len() - before {
            self.bulk.note_received(bytes);
        }
        read
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        if std::mem::replace(&mut self.is_full, written.is_pending()) && written.is_ready() {
            self.signs.note();
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn calls_that_each_give_up_early_still_find_a_connection_lost() {
        let liveness = Liveness::default();
        let ping = || timeout(3 * SECOND, liveness.lost(4 * SECOND));
        assert!(ping().await.is_err());
        sleep(SECOND).await;
        liveness.signs.note();
        assert!(ping().await.is_err());

        // While no call waits, nothing is sent, so silence means nothing.
        sleep(60 * SECOND).await;
        let sent = Instant::now();
        assert!(ping().await.is_ok() && liveness.is_lost());
        assert_eq!(sent.elapsed(), SECOND);
    }
}
