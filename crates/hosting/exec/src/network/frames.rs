//! Takes a sealed container's frames through its lease's [`OutputGate`].
//!
//! The helper gets one end of a pair of sockets in place of the container's interface, and the shim
//! passes frames between the two. They leave in batches: the shim reads all that the interface has,
//! asks the host, and sends them on once the host has answered. Frames that come meanwhile stay in the
//! interface's own queue, so nothing here grows in an outage.
//!
//! The shim opens a connection with its lease's id and a line break. Each byte after that is a
//! question, and the answer is one byte, [`PASS`] or [`NEVER`]. The connection also tells the host that
//! the lease has a network, so the shim makes a new one after an upgrade without waiting for a frame.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use forklog_core::{LeaseId, STALL_MIN};
use forklog_host::Host;
use forklog_workspace::Output;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionbio, read, retry_on_intr, write};
use rustix::net::sockopt::set_socket_send_buffer_size_force;
use rustix::net::{AddressFamily, SendFlags, SocketFlags, SocketType, send, socketpair};
use rustix::process::geteuid;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

use super::MTU;
use crate::registry::{ACCEPT_PAUSE, address, bind_patiently, is_listed, listen_async};
use crate::{OutputGate, Ungated};

const SOCKET: &str = "frames";
const PASS: u8 = 1;
/// The lease has ended without the save that the frames needed.
const NEVER: u8 = 0;
/// A packet, with room for its Ethernet header and tags.
const FRAME_BYTES_MAX: usize = MTU as usize + 64;
/// The most that a shim holds of a container's frames.
const BATCH_BYTES: usize = 1 << 20;

/// A shim serves one lease, so these are that lease's.
static WAITS: Mutex<Waits> = Mutex::new(Waits { began: None, last_long_ended: None });

/// The waits of frames for their host's answer. A host that stands still cannot time those itself.
struct Waits {
    began: Option<Instant>,
    last_long_ended: Option<Instant>,
}

/// Whether frames have been in a wait of [`STALL_MIN`] or more at any time `since`.
pub fn were_held(since: Instant) -> bool {
    let waits = WAITS.lock();
    waits.began.is_some_and(|it| it.elapsed() >= STALL_MIN) || waits.last_long_ended >= Some(since)
}

/// As [`were_held`], for the waits that overlap `span`. It is `None` while one goes on that is not long yet.
pub fn were_held_in(span: &Range<Instant>) -> Option<bool> {
    let is_waiting = WAITS.lock().began.is_some_and(|it| it <= span.end);
    let were_held = were_held(span.start);
    (were_held || !is_waiting).then_some(were_held)
}

/// Answers shims for as long as the host runs.
pub fn serve(host: Host, mount_dir: &Path) -> io::Result<()> {
    let listener = bind_patiently(mount_dir, SOCKET, listen_async)?;
    tokio::spawn(async move {
        let listener = listener.await;
        loop {
            match listener.accept().await {
                Ok((shim, _)) => drop(tokio::spawn(answer(host.clone(), shim))),
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            }
        }
    });
    Ok(())
}

async fn answer(host: Host, shim: tokio::net::UnixStream) -> io::Result<()> {
    if shim.peer_cred()?.uid() != geteuid().as_raw() {
        return Ok(());
    }
    let (mut shim, mut lease) = (BufReader::with_capacity(64, shim), String::new());
    shim.read_line(&mut lease).await?;
    // It is taken once, so that the last frames of a lease that is being paused still leave.
    let gate = OutputGate::of(&host, lease.trim_end().parse().map_err(io::Error::other)?).await;
    let Ok(gate) = gate else { return shim.write_u8(NEVER).await };
    gate.note_network();
    let outages = host.outages();
    loop {
        shim.read_u8().await?;
        outages.note_busy_link();
        let passed = gate.pass(Output::Traffic, Ungated::of(Ok(PASS))).await;
        shim.write_u8(passed.unwrap_or(NEVER)).await?;
    }
}

/// A shim's way to ask its host whether frames may leave.
pub struct FrameGate {
    registry: Arc<File>,
    /// A spare container has none yet, and nothing in it sends a frame.
    lease: Arc<OnceLock<LeaseId>>,
    host: Option<UnixStream>,
}

impl FrameGate {
    pub fn new(registry: Arc<File>, lease: Arc<OnceLock<LeaseId>>) -> Self {
        Self { registry, lease, host: None }
    }

    /// Gives what the helper is to take for its interface. The threads end with the helper or the lease.
    /// An error costs only a frame, as on any link, since nobody would notice that a thread had gone.
    pub fn interpose(self, tap: OwnedFd) -> io::Result<OwnedFd> {
        let (ours, helpers) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        for end in [&ours, &helpers] {
            // The usual size holds a frame too, and is only slower.
            let _ = set_socket_send_buffer_size_force(end, BATCH_BYTES);
        }
        // The helper first reads its clock after its first frame. Were that a datagram, its flow would
        // seem long expired, and the answer would be lost. So an Ethernet header of no protocol comes first.
        send(&ours, &[0; 14], SendFlags::NOSIGNAL)?;
        ioctl_fionbio(&tap, true)?;
        let outward = Arc::new((tap, ours));
        let inward = outward.clone();
        let thread = |name: &str| std::thread::Builder::new().name(name.into());
        thread("frames-out").spawn(move || self.let_out(&outward.0, &outward.1))?;
        thread("frames-in").spawn(move || let_in(&inward.0, &inward.1))?;
        Ok(helpers)
    }

    /// Once it has returned, no frame ever leaves again.
    fn let_out(mut self, tap: &OwnedFd, helper: &OwnedFd) {
        self.host = self.connect().ok();
        let (mut batch, mut ends) = (vec![0; BATCH_BYTES], Vec::new());
        while self.await_frames(tap, helper) {
            let mut len = 0;
            while len + FRAME_BYTES_MAX <= BATCH_BYTES {
                let Ok(frame) = read(tap, &mut batch[len..]) else { break };
                len += frame;
                ends.push(len);
            }
            if ends.is_empty() {
                // The error may last, and must not take a whole core.
                std::thread::sleep(ACCEPT_PAUSE);
            } else if !self.may_pass() {
                return;
            }
            let mut start = 0;
            for end in ends.drain(..) {
                let _ = retry_on_intr(|| send(helper, &batch[start..end], SendFlags::NOSIGNAL));
                start = end;
            }
        }
    }

    /// Returns false once the helper has gone.
    fn await_frames(&mut self, tap: &OwnedFd, helper: &OwnedFd) -> bool {
        let pause = Timespec::try_from(ACCEPT_PAUSE).ok();
        loop {
            let host = self.host.as_ref().map_or(helper.as_fd(), AsFd::as_fd);
            let mut polled = [
                PollFd::new(tap, PollFlags::IN),
                PollFd::new(helper, PollFlags::empty()),
                PollFd::new(&host, PollFlags::empty()),
            ];
            // After a failure no event is set, and so it tries again.
            let _ = poll(&mut polled, pause.as_ref().filter(|_| self.host.is_none()));
            match polled.map(|it| !it.revents().is_empty()) {
                [_, true, _] => return false,
                [true, ..] => return true,
                [.., true] => self.host = None,
                _ if self.host.is_none() => self.host = self.connect().ok(),
                _ => {}
            }
        }
    }

    /// A host's upgrade closes the connection, and its successor is then asked.
    fn may_pass(&mut self) -> bool {
        let (lease, began) = (*self.lease.wait(), Instant::now());
        WAITS.lock().began = Some(began);
        let may_pass = loop {
            match self.ask() {
                Ok(answer) => break answer == PASS,
                Err(_) if !is_listed(&self.registry, lease) => break false,
                Err(_) => std::thread::sleep(ACCEPT_PAUSE),
            }
        };
        let (waits, ended) = (&mut *WAITS.lock(), Instant::now());
        waits.began = None;
        if ended - began >= STALL_MIN {
            waits.last_long_ended = Some(ended);
        }
        may_pass
    }

    fn ask(&mut self) -> io::Result<u8> {
        let mut host = self.host.take().map_or_else(|| self.connect(), Ok)?;
        let mut answer = [0];
        host.write_all(&[0])?;
        host.read_exact(&mut answer)?;
        self.host = Some(host);
        Ok(answer[0])
    }

    fn connect(&self) -> io::Result<UnixStream> {
        let line = format!("{}\n", self.lease.wait());
        let mut host = UnixStream::connect(address(&self.registry, SOCKET))?;
        host.write_all(line.as_bytes())?;
        Ok(host)
    }
}

fn let_in(tap: &OwnedFd, helper: &OwnedFd) {
    let mut frame = vec![0; FRAME_BYTES_MAX];
    loop {
        match retry_on_intr(|| read(helper, &mut frame[..])) {
            Ok(0) => return,
            // An interface may drop a frame, as it does if the helper writes to it directly.
            Ok(len) => _ = write(tap, &frame[..len]),
            Err(_) => std::thread::sleep(ACCEPT_PAUSE),
        }
    }
}
