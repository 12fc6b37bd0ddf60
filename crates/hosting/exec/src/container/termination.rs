//! Tells whether a container was sent SIGTERM from outside, as when its machine shuts down.
//!
//! Its init blocks every signal, so one stays pending there, with a record of its sender. A command
//! can have the kernel drop that record, and whoever takes the signal is then told of a sender outside.
//! Only a tracer sees the records as they are. While one SIGTERM is pending the kernel drops any other,
//! so the init reports each at once, and discards it when it is found to be from inside.
//!
//! A SIGTERM to the shim counts too. No command can name that process, so it needs no record.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};
use rustix::process::Pid;
use tokio::sync::oneshot;

const PAUSE: Duration = Duration::from_millis(1);
const PAUSES_MAX: u32 = 5000;
/// A command can queue any number of other signals before it.
const RECORDS_MAX: usize = 256;

static OWN_SIGTERMS: AtomicU64 = AtomicU64::new(0);

/// The SIGTERMs that this process gets from some moment on.
pub struct OwnSigterms {
    earlier: u64,
}

impl OwnSigterms {
    /// A handler counts them, since a task might run only after a command's end had been judged.
    pub fn from_now() -> io::Result<Self> {
        extern "C" fn count(_: libc::c_int) {
            OWN_SIGTERMS.fetch_add(1, SeqCst);
        }
        let action =
            SigAction::new(SigHandler::Handler(count), SaFlags::SA_RESTART, SigSet::empty());
        // SAFETY: the handler only changes an atomic number.
        unsafe { sigaction(Signal::SIGTERM, &action) }?;
        Ok(Self { earlier: OWN_SIGTERMS.load(SeqCst) })
    }

    pub fn has_any(&self) -> bool {
        OWN_SIGTERMS.load(SeqCst) > self.earlier
    }
}

pub enum Sender {
    Inside,
    Outside,
}

/// Who sent the SIGTERM that is pending in `init`, if there is one. No two calls for one may overlap.
pub async fn sender_of_sigterm(init: Pid) -> Option<Sender> {
    let status = std::fs::read_to_string(format!("/proc/{init}/status")).unwrap_or_default();
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|set| u64::from_str_radix(set.trim(), 16).ok()).unwrap_or(0);
    if pending & (1 << (libc::SIGTERM - 1)) == 0 {
        return None;
    }
    // The end of its thread lets the init go, even if that never stopped.
    let (tell, told) = oneshot::channel();
    let _ = std::thread::Builder::new().spawn(move || tell.send(trace(init)));
    told.await.ok()?
}

fn trace(init: Pid) -> Option<Sender> {
    // SAFETY: zeroes are a valid record.
    let mut records: [libc::siginfo_t; RECORDS_MAX] = unsafe { std::mem::zeroed() };
    let (flags, nr) = (libc::PTRACE_PEEKSIGINFO_SHARED, RECORDS_MAX as i32);
    let wanted = libc::ptrace_peeksiginfo_args { off: 0, flags, nr };
    let ptrace = |request, address: usize, data: usize| {
        // SAFETY: only the request to peek takes addresses, and they are of these two.
        usize::try_from(unsafe { libc::ptrace(request, init.as_raw_pid(), address, data) }).ok()
    };
    ptrace(libc::PTRACE_SEIZE, 0, 0)?;
    ptrace(libc::PTRACE_INTERRUPT, 0, 0)?;
    // It fails until the init has stopped.
    let count = (0..PAUSES_MAX).find_map(|_| {
        sleep(PAUSE);
        ptrace(libc::PTRACE_PEEKSIGINFO, &raw const wanted as usize, &raw mut records as usize)
    });
    ptrace(libc::PTRACE_DETACH, 0, 0);
    // The kernel does not keep a command's SIGSTOP from an init that is being traced.
    let _ = rustix::process::kill_process(init, rustix::process::Signal::CONT);
    let is_outside = records[..count?].iter().any(|it| {
        // SAFETY: a record of `kill` has a sender, who has no id in the init's namespace if outside.
        it.si_signo == libc::SIGTERM && it.si_code == libc::SI_USER && unsafe { it.si_pid() } == 0
    });
    Some(if is_outside { Sender::Outside } else { Sender::Inside })
}
