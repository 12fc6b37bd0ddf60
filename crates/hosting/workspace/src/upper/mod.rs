//! Brings the changes in an overlay's upper layer into a workspace.
//!
//! Two rules are the whole translation, so no path, redirect or opaque mark is ever read.
//!
//! 1. An upper inode *is* the tree's inode that its `origin` names. One with no origin is new.
//! 2. A name in an upper directory stands for that inode, or for nothing if it is a whiteout.
//!
//! A cut has two steps, because programs may stand still for the first. [`Upper::read`] compares the
//! disk with what the last cut saw, and copies what differs. It touches only local disks.
//! [`Upper::apply`] then gives that to the workspace, and may wait for the store.
//!
//! `clock` says when an unmoved ctime proves that an inode is unchanged, and `doubts` when it does not.
//! `table` gives the ctimes, `scan` and `blocks` read what has changed, `spool` holds that, and
//! `apply` translates it. `content` keeps what a cut saw, and `mending` finds the files to store whole.

mod apply;
mod blocks;
mod clock;
mod content;
mod disk;
mod doubts;
mod mending;
mod scan;
mod spool;
mod table;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use forklog_core::{Timestamp, compute};
use forklog_tree::{Extent, Ino, Kind};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::apply::Allocation;
use self::clock::{Clock, Reading};
use self::content::Content;
use self::disk::{Disk, Handle};
pub use self::doubts::{Look, Mapped};
use self::mending::Unsound;
use self::scan::Way;
use self::spool::Spool;
use self::table::Table;
use crate::Workspace;
use crate::pieces::WHOLE_FILE;

/// The known inodes are packed anew by a cut that reads more than one in so many.
const REPACK_SHARE: usize = 64;

/// Gives the tree's inode for a node of the overlay's lower layer, and never waits. A copy of a node
/// for which it gives none counts as a new inode.
pub type Origins = Arc<dyn Fn(u64) -> Option<Ino> + Send + Sync>;

/// An ext4 that holds an overlay's upper and work directories, and what the last cut saw of it.
///
/// The overlay must have `index=on` and `metacopy=off`, and the ext4 must not have `lazytime`. The
/// workspace refuses nothing that it is given, so the size of the ext4 is the lease's quota.
pub struct Upper {
    disk: Disk,
    table: Table,
    spool: Arc<File>,
    clock: Clock,
    origins: Origins,
    state: State,
    /// The numbers of the files that the next cut must read, whatever their ctimes.
    doubts: Mutex<BTreeSet<u32>>,
    /// Those of them that it must store whole.
    unsound: Unsound,
    /// The extents that the last read has asked for, if it has.
    layouts: Option<HashMap<Ino, Vec<(u64, Extent)>>>,
    /// Counts the reads. Each uses the spool from its start, so only the latest can be applied.
    reads: AtomicU64,
}

#[derive(Serialize, Deserialize)]
struct State {
    /// By ext4's inode number.
    known: BTreeMap<u32, Known>,
    /// The clock when the last cut had been read.
    read_at: Reading,
    /// How many inodes with no origin the cuts have seen.
    made: u64,
    /// Chosen when the first of those is applied.
    allocation: Option<Allocation>,
    /// Keys the hashes, so that no input collides in every lease.
    seed: u64,
    /// How many names the known directories have.
    names: u64,
    /// Bounds the memory that listings take. The disk does not, since a hard link takes no inode.
    names_max: u64,
}

/// Which of the tree's inodes an upper inode is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Id {
    Inherited(Ino),
    /// Counted from zero. Choosing an [`Ino`] needs the tree, which a read may not wait for.
    Made(u64),
    /// Overlayfs's index, whose names are in no directory of the tree.
    Index,
}

/// What a cut saw of one inode.
#[derive(Serialize, Deserialize)]
struct Known {
    handle: Handle,
    id: Id,
    kind: Kind,
    ctime: Timestamp,
    /// The hash of its attributes.
    attributes: u64,
    content: Content,
}

/// How an upper differs from the last cut. Dropping it loses nothing.
pub struct Changes {
    spool: Spool,
    /// The inodes that were read again.
    seen: BTreeMap<u32, Known>,
    /// The numbers of the known inodes that have gone. New ones may have taken them.
    gone: BTreeSet<u32>,
    /// The files that stay in doubt.
    doubts: BTreeSet<u32>,
    /// If there are any, the read has been left unfinished for want of these files' extents.
    wanted_layouts: Vec<Ino>,
    began: Reading,
    ended: Reading,
    serial: u64,
    /// What the two counts of [`State`] have become.
    made: u64,
    names: u64,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.spool.is_empty()
    }

    /// Every inode that the upper had when it was read.
    fn all_known<'a>(&'a self, state: &'a State) -> impl Iterator<Item = &'a Known> {
        let is_kept = |number| !self.gone.contains(number) && !self.seen.contains_key(number);
        let kept = state.known.iter().filter(move |(number, _)| is_kept(number));
        kept.chain(&self.seen).map(|(_, known)| known)
    }
}

/// What has become of some [`Changes`].
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Applied {
    Whole,
    /// The read lacked something of the tree's, which the upper has now. Either nothing is applied, or all
    /// but the data of some files that the store has lost.
    ReadAgain,
}

impl Upper {
    /// The names that the overlay's `upperdir` and `workdir` have on the disk.
    pub const UPPER_DIR: &str = "upper";
    pub const WORK_DIR: &str = "work";

    /// Makes those directories on an empty ext4, whose top directory `disk` is. A cut that is too large
    /// for memory is kept in `spool`, which lies on another disk.
    pub async fn create(
        disk: OwnedFd,
        spool: File,
        origins: Origins,
        files: &Workspace,
    ) -> io::Result<Self> {
        let (root, mut xattrs) = (files.getattr(Ino::ROOT.0).await?, Vec::new());
        for name in files.list_xattrs(Ino::ROOT.0).await? {
            if disk::is_carried(&name) {
                let value = files.get_xattr(Ino::ROOT.0, &name).await?;
                xattrs.push((name, value));
            }
        }
        let resources = &files.leased().map_err(io::Error::other)?.resources;
        // Whiteouts and the index's entries are names too, beside those that the quota counts.
        let (seed, names_max) = (resources.env.random(), 2 * resources.limits.quota_inodes);
        compute(move || {
            let disk = Disk(disk);
            let [upper, index] = disk.make_directories(&root, &xattrs)?;
            let unread = |handle: Handle, id| {
                let (ctime, content) = (Timestamp::default(), Content::default());
                (
                    handle.number,
                    Known { handle, id, kind: Kind::Directory, ctime, attributes: 0, content },
                )
            };
            let known = [unread(upper, Id::Inherited(Ino::ROOT)), unread(index, Id::Index)];
            let state = State {
                known: known.into(),
                read_at: Reading::NEVER,
                made: 0,
                allocation: None,
                seed,
                names: 0,
                names_max,
            };
            let mut upper = Self::new(disk, spool, origins, state)?;
            upper.note_mounted().map(|()| upper)
        })
        .await
    }

    /// What [`inherit`](Self::inherit) needs after an upgrade in place.
    pub fn state(&self) -> Bytes {
        postcard::to_stdvec(&self.state).expect("a vector has room").into()
    }

    pub fn inherit(disk: OwnedFd, spool: File, origins: Origins, state: &[u8]) -> io::Result<Self> {
        let state = postcard::from_bytes(state).map_err(io::Error::other)?;
        // Nobody has watched the clock between the two programs.
        Self::new(Disk(disk), spool, origins, State { read_at: Reading::NEVER, ..state })
    }

    fn new(disk: Disk, spool: File, origins: Origins, state: State) -> io::Result<Self> {
        let (spool, clock, reads) = (Arc::new(spool), Clock::new()?, AtomicU64::default());
        let table = Table::open(&disk.0)?;
        Ok(Self {
            disk,
            table,
            spool,
            clock,
            origins,
            state,
            doubts: Mutex::default(),
            unsound: Unsound::new(),
            layouts: None,
            reads,
        })
    }

    /// The blocking methods use no others, and close whatever they open. So they can run on a thread
    /// that has a table of descriptors of its own.
    pub fn descriptors(&self) -> [BorrowedFd<'_>; 4] {
        let Self { disk, spool, table, clock, .. } = self;
        [disk.0.as_fd(), spool.as_fd(), table.device.as_fd(), clock.timer.as_fd()]
    }

    /// Takes the upper as it is for what the workspace has already. Mounting the overlay marks its
    /// directories, which is nothing to save. Call it before any program has run. Blocks.
    pub fn note_mounted(&mut self) -> io::Result<()> {
        self.layouts = Some(HashMap::new());
        let changes = self.read()?;
        if changes.made > 0 {
            return Err(io::Error::other("the upper was written before its first cut"));
        }
        self.take_in(changes);
        Ok(())
    }

    /// Whether a cut could find anything. It sees every change that has finished, even while programs
    /// run. If files are in doubt it reads them, and calls `mapped` to learn which of them stay so. Blocks.
    pub fn has_changed(&self, mapped: impl FnOnce() -> Option<Mapped>) -> bool {
        let now = self.clock.now();
        let mut is_in_doubt = false;
        let has_moved = self.has_moved(self.state.known.values(), |ctime| {
            is_in_doubt |= self.state.read_at.may_recur(ctime, &now);
        });
        let has_doubts = !self.doubts.lock().is_empty();
        if has_moved || self.state.read_at.was_set_before(&now) {
            return true;
        } else if !is_in_doubt && !has_doubts {
            return false;
        }
        let look = has_doubts.then(|| self.look(mapped));
        let changes =
            scan::read(self, Spool::new(None), look.as_ref().map_or(Way::Idle, Way::After));
        let Some(same) = changes.ok().filter(Changes::is_empty) else { return true };
        self.doubts.lock().retain(|it| same.doubts.contains(it));
        false
    }

    /// `mapped` must give all the files that are mapped for stores for as long as it takes, or `None`.
    pub fn look(&self, mapped: impl FnOnce() -> Option<Mapped>) -> Look {
        Look { began: self.clock.now(), mapped: mapped() }
    }

    /// Finds and copies what has changed since the last cut. It blocks, but only for local disks.
    /// The result is a true instant if no program runs.
    pub fn read(&self) -> io::Result<Changes> {
        self.read_into_spool(Way::Idle)
    }

    /// As [`read`](Self::read), for a disk that has been frozen since a `look` at its programs.
    pub fn read_frozen(&self, look: &Look) -> io::Result<Changes> {
        self.read_into_spool(Way::After(look))
    }

    /// As [`read`](Self::read), for a disk that is not frozen. It first lets the calls end that are
    /// changing an inode. The result is a true instant only if [`still_shows`](Self::still_shows) says so,
    /// and it may fail merely because something has moved.
    ///
    /// `stamps_every_change` must say whether no page is mapped for stores, and no asynchronous write can
    /// be under way. The reading counts as begun before it is asked. A page that is mapped behind its back
    /// then spoils this reading by its first store, and cannot go on to take more stores unseen.
    pub fn read_unfrozen(&self, stamps_every_change: impl FnOnce() -> bool) -> Option<Changes> {
        let began = self.clock.now();
        let changes =
            stamps_every_change().then(|| self.read_into_spool(Way::Unfrozen(began)))?.ok()?;
        Some(Changes { began, ..changes })
    }

    fn read_into_spool(&self, way: Way<'_>) -> io::Result<Changes> {
        let serial = self.reads.fetch_add(1, SeqCst) + 1;
        let spool = Spool::new(Some(self.spool.clone()));
        Ok(Changes { serial, ..scan::read(self, spool, way)? })
    }

    /// Whether nothing has changed since the [unfrozen](Self::read_unfrozen) reading of `changes` began.
    /// Blocks.
    pub fn still_shows(&self, changes: &Changes) -> bool {
        let mut newest = Timestamp::default();
        let all = changes.all_known(&self.state);
        let has_moved = self.has_moved(all, |ctime| newest = newest.max(ctime));
        !has_moved
            && changes.began.is_after(newest)
            && !changes.began.was_set_before(&self.clock.now())
    }

    /// Gives `changes` to the workspace. Call it only from [`Mounted::capture`](crate::Mounted), so
    /// that no save holds half of them. If it fails or is dropped, so does the workspace.
    pub async fn apply(&mut self, mut changes: Changes, files: &Workspace) -> io::Result<Applied> {
        assert_eq!(changes.serial, *self.reads.get_mut(), "there has been a later read");
        if !changes.wanted_layouts.is_empty() {
            let mut layouts = HashMap::new();
            for ino in changes.wanted_layouts {
                let extents = files.inspect(|it| async move { it.extents(ino, WHOLE_FILE).await });
                layouts.insert(ino, extents.await?);
            }
            self.layouts = Some(layouts);
            return Ok(Applied::ReadAgain);
        }
        let (allocation, spool) = (&mut self.state.allocation, &mut changes.spool);
        // Programs could keep a save from ever ending, so a second round's finds wait for the next save.
        let is_second_round = !self.unsound.is_empty();
        self.unsound = apply::apply(files, allocation, spool, &self.unsound).await?;
        self.take_in(changes);
        self.doubts.get_mut().extend(self.unsound.keys());
        Ok(if is_second_round || self.unsound.is_empty() {
            Applied::Whole
        } else {
            Applied::ReadAgain
        })
    }

    fn take_in(&mut self, Changes { seen, gone, doubts, ended, made, names, .. }: Changes) {
        *self.doubts.get_mut() = doubts;
        let state = &mut self.state;
        for number in gone {
            state.known.remove(&number);
        }
        // Inserting in order leaves the map's nodes half empty. Appending packs them, but moves them all.
        match seen.len() > state.known.len() / REPACK_SHARE {
            true => state.known.append(&mut { seen }),
            false => state.known.extend(seen),
        }
        (state.read_at, state.made, state.names, self.layouts) = (ended, made, names, None);
    }

    /// Whether any of `all` has gone or got another ctime. It shows `note` the ctimes that they had.
    fn has_moved<'a>(
        &self,
        all: impl Iterator<Item = &'a Known>,
        mut note: impl FnMut(Timestamp),
    ) -> bool {
        let mut has_moved = false;
        let looked = self.table.look_up(all.map(|it| (it.handle, it.ctime)), |old, new| {
            note(old);
            has_moved |= new != Some(old);
        });
        has_moved || looked.is_err()
    }
}
