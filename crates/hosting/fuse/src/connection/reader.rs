//! The thread that reads a mount's requests, and answers those that need only memory.
//!
//! Each mount has one, asleep in `read`. A round trip then costs two system calls and wakes no other
//! thread, requests are served in the kernel's order, and the scheduler shares the cores fairly among
//! mounts. A request that has to wait becomes a task, so it holds up no other.
//!
//! To get the thread out of `read`, we make the device non-blocking and then send it a signal. One
//! signal is enough: a call that had begun starts again, and like a later one finds no reason to sleep.

use std::io;
use std::os::unix::thread::JoinHandleExt;
use std::sync::{Arc, Once};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::io::Errno;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::Connection;
use super::following::Follower;
use super::polling::Poller;
use crate::fuse::RequestBuffer;
use crate::fuse::abi::opcode;
use crate::priority::Priority;

/// Processes ignore it by default, so one that outlasts an `exec` does no harm.
const WAKE_UP: libc::c_int = libc::SIGURG;

/// Its thread ends when this is dropped, or when the mount is gone.
pub struct Reader {
    connection: Arc<Connection>,
    state: watch::Sender<State>,
    thread: JoinHandle<()>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Reading,
    /// The thread may be serving one last request.
    Pausing,
    /// Requests stay in the kernel.
    Paused,
    Stopped,
}

impl Reader {
    /// It must be called in a Tokio runtime.
    pub fn start(connection: Arc<Connection>) -> io::Result<Self> {
        connection.device.set_blocking(true);
        let (state, runtime) = (watch::Sender::new(State::Reading), Handle::current());
        let thread = std::thread::Builder::new().name("fuse-reader".into()).spawn({
            let (connection, state) = (connection.clone(), state.clone());
            move || {
                let _runtime = runtime.enter();
                accept_wake_ups();
                read_requests(&connection, &state);
            }
        })?;
        Ok(Self { connection, state, thread })
    }

    /// Returns once every request that has been read is answered or waiting.
    pub async fn pause(&self) {
        self.enter(State::Pausing);
        let _ = self.state.subscribe().wait_for(|state| *state != State::Pausing).await;
    }

    pub fn resume(&self) {
        self.enter(State::Reading);
    }

    fn enter(&self, next: State) {
        self.state.send_modify(|state| {
            if *state != State::Stopped {
                self.connection.device.set_blocking(next == State::Reading);
                *state = next;
            }
        });
        self.thread.thread().unpark();
        // SAFETY: the handle keeps the thread's id valid, even after it has ended.
        unsafe { libc::pthread_kill(self.thread.as_pthread_t(), WAKE_UP) };
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.enter(State::Stopped);
    }
}

fn read_requests(connection: &Arc<Connection>, state: &watch::Sender<State>) {
    let (mut buffer, mut poller) = (RequestBuffer::default(), Poller::default());
    let shared = connection.clone();
    let has_work = move || shared.device.await_request(Duration::ZERO);
    let mut follower = Follower::new(Priority::of_this_thread(has_work));
    loop {
        let current = *state.borrow();
        match current {
            State::Reading => {}
            State::Pausing | State::Paused => {
                state.send_modify(|state| {
                    if *state == State::Pausing {
                        *state = State::Paused;
                    }
                });
                std::thread::park();
                continue;
            }
            State::Stopped => return,
        }
        let (device, buffer) = (&connection.device, &mut buffer);
        match poller.wait(device, follower.is_following(), || device.receive(buffer)) {
            Ok((header, args)) => {
                // A thread that all leases need must not give way to the programs of one.
                if !connection.is_lower.initialized() {
                    follower.note_request(header, args, Priority::may_lower);
                }
                connection.serve(header, args);
                // Every save asks this, so an idle mount does not keep the pages of its last write.
                if header.opcode == opcode::STATFS {
                    buffer.release_pages();
                }
            }
            Err(Errno::AGAIN) => {}
            Err(Errno::NODEV) => _ = state.send_replace(State::Stopped),
            Err(errno) => tracing::error!(%errno, "could not take a request from the kernel"),
        }
    }
}

fn accept_wake_ups() {
    extern "C" fn do_nothing(_: libc::c_int) {}
    static HANDLER: Once = Once::new();
    // SAFETY: zeroes are a valid action and set, no call keeps a pointer, and the handler is empty.
    unsafe {
        HANDLER.call_once(|| {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = do_nothing as extern "C" fn(libc::c_int) as usize;
            action.sa_flags = libc::SA_RESTART;
            libc::sigaction(WAKE_UP, &action, std::ptr::null_mut());
        });
        let mut signals: libc::sigset_t = std::mem::zeroed();
        libc::sigaddset(&mut signals, WAKE_UP);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, std::ptr::null_mut());
    }
}
