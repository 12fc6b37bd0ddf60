//! Hears the exits of a shim's children.
//!
//! The runtime leaves a container as an orphan, which the shim adopts as process 1. It may exit
//! before its id is known, so exits are logged first and claimed afterwards.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use rustix::process::{Pid, WaitOptions, WaitStatus, wait};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// Far more than can exit between a container's end and the runtime's report of its start.
const LOGGED_MAX: usize = 256;
const ADOPTION_PAUSE: Duration = Duration::from_millis(2);

#[derive(Default)]
struct Log {
    /// How many have exited in all.
    count: usize,
    /// Newest first.
    exits: VecDeque<(Pid, WaitStatus)>,
}

#[derive(Clone)]
pub struct Children(watch::Receiver<Log>);

impl Children {
    /// Nothing else in the process may wait for a child while the runtime runs other tasks.
    pub fn watch() -> io::Result<Self> {
        let (mut signals, (log, watched)) =
            (signal(SignalKind::child())?, watch::channel(Log::default()));
        tokio::spawn(async move {
            while signals.recv().await.is_some() {
                while let Ok(Some(exit)) = wait(WaitOptions::NOHANG) {
                    // A process that is being traced tells of its stops too.
                    if exit.1.stopped() {
                        continue;
                    }
                    log.send_modify(|log| {
                        log.count += 1;
                        log.exits.push_front(exit);
                        log.exits.truncate(LOGGED_MAX);
                    });
                }
            }
        });
        Ok(Self(watched))
    }

    /// Call it before starting a process. Ids are reused, so earlier exits must not count.
    pub fn later_exits(&self) -> Exits {
        Exits { log: self.0.clone(), earlier: self.0.borrow().count }
    }
}

/// Returns once `process` is this one's child, or has gone.
pub async fn adopted(process: Pid) {
    let own = format!("\nPPid:\t{}\n", std::process::id());
    while std::fs::read_to_string(format!("/proc/{process}/status"))
        .is_ok_and(|it| !it.contains(&own))
    {
        tokio::time::sleep(ADOPTION_PAUSE).await;
    }
}

/// The process of the shim's namespace whose first argument is `name`.
pub fn find(name: &str) -> Option<Pid> {
    std::fs::read_dir("/proc").ok()?.flatten().find_map(|entry| {
        let id = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let words = std::fs::read(entry.path().join("cmdline")).ok()?;
        (words.split(|byte| *byte == 0).next()? == name.as_bytes()).then_some(id)
    })
}

#[derive(Clone)]
pub struct Exits {
    log: watch::Receiver<Log>,
    earlier: usize,
}

impl Exits {
    pub async fn of(mut self, child: Pid) -> WaitStatus {
        loop {
            {
                let log = self.log.borrow_and_update();
                let new = log.exits.iter().take(log.count - self.earlier).rev();
                if let Some((_, status)) = new.into_iter().find(|(exited, _)| *exited == child) {
                    return *status;
                }
                self.earlier = log.count;
            }
            self.log.changed().await.expect("the log is kept for as long as the process lives");
        }
    }
}
