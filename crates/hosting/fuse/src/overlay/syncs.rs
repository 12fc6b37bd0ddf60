//! Hears of a lease's sync calls, and of the writes that its disk has lost.
//!
//! The kernel answers a sync call by itself. One that may find nothing to write is [counted](super::calls)
//! as it begins. The others return only after they have written to the disk, so a count of written sectors
//! that has moved stands for a sync call. Write-back and copy-ups move it too, which costs an early save
//! and nothing else.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};

use forklog_workspace::Workspace;
use parking_lot::Mutex;

use super::disk::{Disk, THAW_SECTORS};
use super::room::HostRoom;

pub struct SyncWatch {
    disk: Arc<Disk>,
    room: Arc<HostRoom>,
    /// The counts of written sectors and of the host's shortages, when they were last compared.
    compared: Mutex<(u64, u64)>,
    files: Workspace,
    /// The count up to which the workspace has been told. The telling happens under this lock, so an
    /// output that finds no news can rely on the gate.
    told: Mutex<u64>,
    /// The same for the counts of calls. It is locked only under that lock.
    calls_told: Mutex<[u32; 3]>,
    /// The top directory of an empty overlay on the same disk, which is mounted as `volatile`. An `fsync`
    /// of it writes nothing, and fails if any write-back on the disk has ever failed.
    pub error_probe: OnceLock<OwnedFd>,
}

impl SyncWatch {
    pub fn new(disk: Arc<Disk>, room: Arc<HostRoom>, files: Workspace) -> Self {
        // No program runs before the overlay is mounted.
        let (told, compared) = (Mutex::new(u64::MAX), Mutex::new((u64::MAX, 0)));
        Self {
            disk,
            room,
            compared,
            files,
            told,
            calls_told: Mutex::default(),
            error_probe: OnceLock::new(),
        }
    }

    /// Call it before the first program runs. What has been written so far is no sync call.
    pub fn begin(&self) -> io::Result<()> {
        *self.told.lock() = self.disk.written_sectors()?;
        self.check_room()
    }

    /// Call it before an output passes the gate.
    pub fn report(&self) -> io::Result<()> {
        self.tell(Workspace::note_sync).and_then(|()| self.check())
    }

    /// Call it in a cut, before the instant that it saves.
    pub fn report_in_cut(&self) -> io::Result<()> {
        self.tell(Workspace::note_sync_in_cut)
    }

    /// A page whose write-back has failed reads as zeroes once it is evicted, and a program must not be
    /// blamed for a call that its disk has failed. So neither an output nor a cut may be used unless this
    /// succeeds afterwards.
    pub fn check(&self) -> io::Result<()> {
        self.disk.failures.check()?;
        self.disk.check_running()?;
        self.error_probe.get().map(rustix::fs::fsync).transpose()?;
        self.disk.check_metadata().and_then(|()| self.check_room())
    }

    /// Fails if the disk has been written, and the host short of room, since the last call. A program
    /// may then have been refused a direct write, for which it must not be blamed. Call it every few
    /// seconds, so that a shortage is not held against writes that came long after it.
    pub fn check_room(&self) -> io::Result<()> {
        let compared = &mut *self.compared.lock();
        let (written, shortages) = (self.disk.written_sectors()?, self.room.shortages());
        if written > compared.0 && shortages != compared.1 {
            return Err(io::Error::other("the host's disk is full"));
        }
        *compared = (written, shortages);
        Ok(())
    }

    /// Thaws the disk. Were its own write taken for a sync call, each freeze would cause the next.
    pub fn thaw(&self) -> io::Result<()> {
        let frozen = *self.told.lock();
        *self.told.lock() = frozen + THAW_SECTORS;
        let thawed = self.disk.thaw();
        let told = &mut *self.told.lock();
        if self.disk.written_sectors()? < frozen + THAW_SECTORS {
            *told = frozen;
        }
        thawed
    }

    fn tell(&self, note: fn(&Workspace)) -> io::Result<()> {
        let told = &mut *self.told.lock();
        let count = self.disk.written_sectors()?;
        let calls = self.disk.calls.sync_counts()?;
        let calls_told = &mut *self.calls_told.lock();
        if count > *told || calls != *calls_told {
            note(&self.files);
            (*told, *calls_told) = (count.max(*told), calls);
        }
        Ok(())
    }
}
