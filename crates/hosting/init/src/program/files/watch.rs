//! Reports the changes in a directory, until its input ends.
//!
//! An event has these fields: its kind; its path below the directory; and an entry, or else an empty
//! field. The first has the kind `START`. Among the flags, `r` takes in the directories below, `e` asks for
//! entries, and `p` holds the events back until input comes. Those that have happened by then follow, and
//! then one of the kind `END`. If any event would be lost, the watch fails with `ENOBUFS`.

use super::buffers::{Output, Path, until_nul};
use super::entries::Accounts;
use super::walk;
use crate::program::sys::{self, EAGAIN, ENOBUFS, ENOENT, ENOTDIR, Fd, Pages, Polled, Result};

const MODIFY: u32 = 0x2;
const ATTRIB: u32 = 0x4;
const MOVED_FROM: u32 = 0x40;
const MOVED_TO: u32 = 0x80;
const CREATE: u32 = 0x100;
const DELETE: u32 = 0x200;
const DELETE_SELF: u32 = 0x400;
const MOVE_SELF: u32 = 0x800;
const QUEUE_OVERFLOW: u32 = 0x4000;
const ONLY_DIRECTORY: u32 = 0x100_0000;
const IS_DIRECTORY: u32 = 0x4000_0000;
const KINDS: [(u32, &[u8]); 5] = [
    (CREATE | MOVED_TO, b"CREATE"),
    (MODIFY, b"WRITE"),
    (DELETE | DELETE_SELF, b"REMOVE"),
    (MOVED_FROM | MOVE_SELF, b"RENAME"),
    (ATTRIB, b"CHMOD"),
];
const EVENT_HEAD_BYTES: usize = 16;
/// These bound the directories that one watch has ever had, and their paths.
const DIRECTORIES_MAX: usize = 1 << 18;
const PATHS_BYTES_MAX: usize = 16 << 20;

struct Watch<'a> {
    queue: Fd,
    top_len: usize,
    /// For each of the kernel's numbers, where its directory's path starts and ends in `paths`.
    places: Pages<[u32; 2]>,
    paths: Pages<u8>,
    last_number: usize,
    paths_len: usize,
    is_recursive: bool,
    has_entries: bool,
    accounts: &'a Accounts,
    output: &'a mut Output,
}

pub fn watch(top: &mut Path, flags: &[u8], accounts: &Accounts, output: &mut Output) -> Result {
    // SAFETY: zeroes are valid numbers.
    let (places, paths) =
        unsafe { (Pages::new(DIRECTORIES_MAX, false)?, Pages::new(PATHS_BYTES_MAX, false)?) };
    let mut watch = Watch {
        queue: sys::new_watch_queue()?,
        top_len: top.len(),
        places,
        paths,
        last_number: 0,
        paths_len: 0,
        is_recursive: flags.contains(&b'r'),
        has_entries: flags.contains(&b'e'),
        accounts,
        output,
    };
    watch.add_tree(top, false)?;
    watch.mark(b"START")?;
    watch.output.holds = flags.contains(&b'p');
    loop {
        let mut polled = [Polled::readable(0), Polled::readable(watch.queue)];
        sys::poll(&mut polled, None);
        if polled[0].is_ready() && sys::read(0, &mut [0; 64])? == 0 {
            return Ok(());
        }
        watch.take_events()?;
        if polled[0].is_ready() {
            watch.mark(b"END")?;
        } else if !watch.output.holds {
            watch.output.flush()?;
        }
    }
}

impl Watch<'_> {
    fn mark(&mut self, kind: &[u8]) -> Result {
        [kind, b"", b""].into_iter().try_for_each(|it| self.output.field(it))?;
        self.output.flush()
    }

    /// What a directory that `is_new` holds was made before any event could tell of it.
    fn add_tree(&mut self, path: &mut Path, is_new: bool) -> Result {
        self.add(path)?;
        if !self.is_recursive {
            return Ok(());
        }
        walk(path, usize::MAX, &mut |path, is_directory| {
            if is_new {
                self.report(path, CREATE)?;
            }
            if is_directory { self.add(path) } else { Ok(()) }
        })
    }

    fn add(&mut self, path: &Path) -> Result {
        let mut mask = KINDS.iter().fold(ONLY_DIRECTORY, |mask, (bits, _)| mask | bits);
        // The parent of any other directory reports its end.
        if path.len() > self.top_len {
            mask &= !(DELETE_SELF | MOVE_SELF);
        }
        let number = sys::add_watch(self.queue, path.c_str(), mask)?;
        let (start, end) = (self.paths_len, self.paths_len + path.len());
        self.paths.0.get_mut(start..end).ok_or(ENOBUFS)?.copy_from_slice(path.bytes());
        *self.places.0.get_mut(number).ok_or(ENOBUFS)? = [start as u32, end as u32];
        (self.paths_len, self.last_number) = (end, self.last_number.max(number));
        Ok(())
    }

    /// It is empty for a directory that has been moved away.
    fn path_of(&self, number: usize) -> &[u8] {
        let [start, end] = self.places.0.get(number).copied().unwrap_or_default();
        &self.paths.0[start as usize..end as usize]
    }

    fn forget_tree(&mut self, path: &Path) {
        for number in 0..=self.last_number {
            if let Some([] | [b'/', ..]) = self.path_of(number).strip_prefix(path.bytes()) {
                self.places.0[number] = [0; 2];
            }
        }
    }

    fn take_events(&mut self) -> Result {
        let mut buffer = [0; 16 << 10];
        loop {
            let len = match sys::read(self.queue, &mut buffer) {
                Err(EAGAIN) => return Ok(()),
                read => read?,
            };
            let mut events = &buffer[..len];
            while let Some((head, rest)) = events.split_first_chunk::<EVENT_HEAD_BYTES>() {
                let word = |at: usize| u32::from_ne_bytes(head.as_chunks().0[at]);
                let (name, rest) = rest.split_at(word(3) as usize);
                self.take_event(word(0) as usize, word(1), until_nul(name))?;
                events = rest;
            }
        }
    }

    fn take_event(&mut self, number: usize, mask: u32, name: &[u8]) -> Result {
        let mut path = Path::default();
        path.push(self.path_of(number))?;
        if mask & QUEUE_OVERFLOW != 0 {
            return Err(ENOBUFS);
        } else if path.len() == 0 || name.is_empty() && path.len() > self.top_len {
            return Ok(());
        } else if !name.is_empty() {
            path.descend(name)?;
        }
        self.report(&path, mask)?;
        if !self.is_recursive || mask & IS_DIRECTORY == 0 {
            return Ok(());
        } else if mask & MOVED_FROM != 0 {
            self.forget_tree(&path);
        } else if mask & (CREATE | MOVED_TO) != 0 {
            match self.add_tree(&mut path, mask & CREATE != 0) {
                Err(ENOENT | ENOTDIR) => {}
                added => added?,
            }
        }
        Ok(())
    }

    fn report(&mut self, path: &Path, mask: u32) -> Result {
        let Some((_, kind)) = KINDS.iter().find(|(bits, _)| mask & bits != 0) else {
            return Ok(());
        };
        let below = &path.bytes()[self.top_len..];
        self.output.field(kind)?;
        self.output.field(below.strip_prefix(b"/").unwrap_or(below))?;
        let is_gone = mask & (DELETE | DELETE_SELF | MOVED_FROM | MOVE_SELF) != 0;
        match (self.has_entries && !is_gone).then(|| self.accounts.describe(path, self.output)) {
            None | Some(Err(ENOENT | ENOTDIR)) => self.output.field(b""),
            Some(described) => described,
        }
    }
}
