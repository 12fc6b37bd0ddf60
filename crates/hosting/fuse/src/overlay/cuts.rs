//! Reads an upper layer as it was at one instant.
//!
//! A freeze gives an instant at any time, but stops every writer for three of the kernel's grace periods,
//! about 100 ms. So a cut first tries without one. It reads each changed inode only once the calls in
//! flight on it have ended, and any later change moves a ctime, unless a [process](super::processes) has
//! a file mapped for stores or uses asynchronous I/O. If no ctime has moved once all is read, then nothing
//! has changed meanwhile.
//!
//! A program can hold a lock of the disk's while it waits for this process to serve the lower layer. A
//! thread that waits for that lock must not keep a killed host's FUSE devices open, so all of this runs
//! with a descriptor table of its own, as [self-calls](crate::self_calls) do.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use forklog_workspace::{Changes, Mapped, Upper};
use rustix::fs::{fstat, syncfs};
use rustix::time::{ClockId, clock_gettime};

use super::calls::Kind;
use super::disk::Disk;
use super::processes::Processes;
use super::syncs::SyncWatch;
use crate::layers::Layers;
use crate::self_calls::with_own_descriptors;

/// A process is often caught while it changes its mappings, such as the init after a command has ended.
const LOOK_ATTEMPTS: u32 = 4;
const LOOK_PAUSE: Duration = Duration::from_millis(1);
const TICK_MAX: Duration = Duration::from_millis(25);
const TICK_PAUSE: Duration = Duration::from_micros(200);
/// Between two freezes writers run for as long as the first has stopped them, up to this.
const TURN_MAX: Duration = Duration::from_secs(1);
const FETCH_PAUSE: Duration = Duration::from_millis(10);

/// What a shim has made of the layers.
pub struct Assembly {
    /// The overlay's top directory. While it is open, a shim's exit does not unmount the overlay, which
    /// would write all that is dirty to a disk that is about to be dropped.
    pub root: OwnedFd,
    /// The `/proc` of the shim's PID namespace.
    pub processes: OwnedFd,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outlook {
    Unchanged,
    Calm,
    Busy,
}

pub struct Cutter {
    pub upper: Upper,
    disk: Arc<Disk>,
    syncs: Arc<SyncWatch>,
    layers: Arc<Layers>,
    /// `None` before the first shim, and between two.
    assembly: Option<(Processes, OwnedFd)>,
    next_freeze: Instant,
}

impl Cutter {
    pub fn new(upper: Upper, disk: Arc<Disk>, syncs: Arc<SyncWatch>, layers: Arc<Layers>) -> Self {
        Self { upper, disk, syncs, layers, assembly: None, next_freeze: Instant::now() }
    }

    pub fn set_assembly(&mut self, assembly: Option<Assembly>) -> io::Result<()> {
        // A mapping names the overlay's device or the disk's, depending on the kernel.
        let take = |Assembly { root, processes }| {
            let devices = [fstat(&root)?.st_dev, fstat(&self.disk.top)?.st_dev];
            io::Result::Ok((Processes::new(processes, devices), root))
        };
        self.assembly = assembly.map(take).transpose()?;
        Ok(())
    }

    /// Whether there is anything to cut, and if so, whether that would probably need a freeze. Blocks.
    pub fn look(&self) -> Outlook {
        let is_calm = |it: &Processes| (!it.seem_busy() && self.is_all_stamped(it)).then_some(());
        let look = || match self.upper.has_changed(|| self.mapped()) {
            false => Outlook::Unchanged,
            true if self.find_soon(is_calm).is_some() => Outlook::Calm,
            true => Outlook::Busy,
        };
        self.apart(look).unwrap_or(Outlook::Busy)
    }

    /// What has changed since the last cut, if anything has. No writer is stopped while it waits for the
    /// store. It is `None`, and has done nothing, if the host can start no thread just now. Blocks.
    pub fn cut(&mut self) -> Option<io::Result<Option<Changes>>> {
        let cut = self.apart(|| {
            self.syncs.report_in_cut()?;
            if !self.upper.has_changed(|| self.mapped()) {
                return Ok((None, Duration::ZERO));
            } else if let Some(changes) = self.read_unfrozen() {
                return Ok((Some(changes), Duration::ZERO));
            }
            self.read_frozen().map(|(changes, stall)| (Some(changes), stall))
        })?;
        Some(cut.and_then(|(changes, stall)| {
            self.next_freeze = self.next_freeze.max(Instant::now() + stall.min(TURN_MAX));
            self.syncs.check().map(|()| changes)
        }))
    }

    fn read_unfrozen(&self) -> Option<Changes> {
        outwait_tick();
        // A failure may only mean that something has moved. If not, the frozen reading meets it too.
        let is_all_stamped =
            || self.find_soon(|it| self.is_all_stamped(it).then_some(())).is_some();
        let changes = self.upper.read_unfrozen(is_all_stamped);
        changes.filter(|changes| self.upper.still_shows(changes))
    }

    /// Also says for how long writers were stopped.
    fn read_frozen(&self) -> io::Result<(Changes, Duration)> {
        std::thread::sleep(self.next_freeze.saturating_duration_since(Instant::now()));
        // Writers need not wait for this part of the write-back.
        syncfs(&self.disk.top)?;
        // In the freeze this could wait for a process that is waiting for the thaw.
        let look = self.upper.look(|| self.mapped());
        self.outwait_fetches();
        let began = Instant::now();
        self.disk.freeze()?;
        let changes = self.syncs.report_in_cut().and_then(|()| self.upper.read_frozen(&look));
        self.syncs.thaw()?;
        Ok((changes?, began.elapsed()))
    }

    /// A freeze stops all writers, and then waits for the calls in flight, with no way to give up. Such a
    /// call can be waiting for the lower: a write whose bytes are mapped from it, or before Linux 6.8 a
    /// copy-up. So this waits for the requests that the lower has now, while they may be this lease's.
    fn outwait_fetches(&self) {
        let (began, Some((processes, _))) = (Instant::now(), &self.assembly) else { return };
        while Some(began.elapsed()) < self.layers.longest_wait() && processes.seem_held_up() {
            std::thread::sleep(FETCH_PAUSE);
        }
    }

    /// An asynchronous write goes on after its call has let go of the file's lock, and only a freeze waits
    /// for it. Nothing says when the last has ended, so a lease that has ever made one is always frozen.
    fn is_all_stamped(&self, processes: &Processes) -> bool {
        self.disk.calls.count(Kind::Submission).is_ok_and(|count| count == 0)
            && self.mapped_by(processes).is_some_and(|it| it.is_empty())
    }

    fn mapped(&self) -> Option<Mapped> {
        self.find_soon(|it| self.mapped_by(it))
    }

    /// A direct read goes on filling a file's pages after their mapping has gone, and nothing says whose pages
    /// those are. It was asked for before that, so this looks for reads after it has looked for mappings.
    fn mapped_by(&self, processes: &Processes) -> Option<Mapped> {
        let mapped = processes.mapped(&self.disk.calls)?;
        (!self.disk.may_be_reading() && !self.layers.may_be_read_directly()).then_some(mapped)
    }

    fn find_soon<T>(&self, find: impl Fn(&Processes) -> Option<T>) -> Option<T> {
        let (processes, _) = self.assembly.as_ref()?;
        (0..LOOK_ATTEMPTS).find_map(|attempt| {
            std::thread::sleep(LOOK_PAUSE * attempt);
            find(processes)
        })
    }

    /// It is `None` if the host has no room for the thread or its table, which is no fault of the disk's.
    fn apart<T: Send>(&self, work: impl FnOnce() -> T + Send) -> Option<T> {
        let mut kept = self.upper.descriptors().to_vec();
        kept.extend(self.disk.descriptors());
        kept.push(self.layers.descriptor());
        kept.extend(self.assembly.as_ref().map(|(it, _)| it.proc.as_fd()));
        with_own_descriptors(&kept, || Ok(work())).ok()
    }
}

/// Files are stamped by a clock that moves in ticks, so a change can hide behind another of the same tick.
fn outwait_tick() {
    let (began, now) = (Instant::now(), clock_gettime(ClockId::Realtime));
    while clock_gettime(ClockId::RealtimeCoarse) <= now && began.elapsed() < TICK_MAX {
        std::thread::sleep(TICK_PAUSE);
    }
}
