//! What a lease's shims have heard and done, so that one can take a killed one's place.
//!
//! Outcomes, refusals and half-written files die with a shim. Its successor therefore answers every
//! earlier key as `interrupted`, and nothing can run or apply twice. Each key is in the file before its
//! call is answered. The machine's death ends the lease, so the file needs no `fsync`.
//!
//! The file is a series of blocks of 16 bytes. A key's hash is one, and is there again for its command's
//! start and for its end. A [`Fact`] is a block with its length, and then its JSON.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;

use forklog_core::{Error, Result};
use forklog_protocol::Call;
use forklog_protocol::api::{Exec, KillCommand, Put};
use forklog_protocol::node::{RefuseExec, RefusePut};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, RenameFlags, openat, renameat, renameat_with};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::process::SOCKET;
use crate::container::lifecycle::UseImage;
use crate::registry::address;

const FILE: &str = "shim-keys";
/// A file that lacks this may lack keys too.
const HEADER: ShortHash = *b"all keys follow\n";
/// A shim that has heard of more is not replaced.
const KEYS_MAX: usize = 200_000;

/// Nor is one whose facts take more.
const FACT_BYTES_MAX: usize = 16 << 20;
const FACT_FOLLOWS: &[u8; 12] = b"fact follows";
/// How often the key of a command that has started and not ended is in the file.
const RUNNING: u32 = 2;

type ShortHash = [u8; 16];

/// What holds for the rest of the lease. It must have no secret of a caller's.
#[derive(Serialize, Deserialize)]
pub enum Fact {
    Image(Box<UseImage>),
    /// It undoes each earlier `Image`.
    ImageDropped,
    ServicesStarted,
}

pub struct Record {
    /// How often earlier shims have written each key.
    inherited: HashMap<ShortHash, u32>,
    /// What they have noted, oldest first.
    pub facts: Vec<Fact>,
    pub is_successor: bool,
    state: Mutex<State>,
}

struct State {
    /// `None` once it has been given up.
    file: Option<File>,
    own: HashSet<ShortHash>,
    fact_bytes: usize,
    /// Whether a command has started, or a `put` has come.
    has_acted: bool,
    /// Later commands rely on what earlier ones have left in the container, so one must hear of its end.
    is_death_untold: bool,
    /// The command that did.
    told: Option<ShortHash>,
}

impl Record {
    /// Makes the socket `unnamed` the lease's. `None` if another shim has the place, or has left it with
    /// keys that are not known.
    pub fn take_over(registration: &File, unnamed: &str) -> io::Result<Option<Self>> {
        // A full disk, or another user who has taken the name, only keeps this shim from being replaced.
        let mut file = open_locked(registration).ok();
        let (mut inherited, mut facts) = Default::default();
        let flags = RenameFlags::NOREPLACE;
        let is_successor = match renameat_with(registration, unnamed, registration, SOCKET, flags) {
            Err(Errno::EXIST) => true,
            renamed => renamed.map(|()| false)?,
        };
        if is_successor {
            let is_dead = UnixStream::connect(address(registration, SOCKET))
                .is_err_and(|cause| cause.kind() == io::ErrorKind::ConnectionRefused);
            let Some(found) = file.as_mut().filter(|_| is_dead).and_then(read_all) else {
                return Ok(None);
            };
            (inherited, facts) = found;
            renameat(registration, unnamed, registration, SOCKET)?;
        } else {
            append(&mut file, &HEADER)?;
        }
        file.as_ref().map_or(Ok(()), File::unlock)?;
        let state = State {
            file,
            own: HashSet::new(),
            fact_bytes: 0,
            has_acted: is_successor,
            is_death_untold: is_successor,
            told: None,
        };
        Ok(Some(Self { inherited, facts, is_successor, state: Mutex::new(state) }))
    }

    /// Call it before anything relies on the fact.
    pub fn note(&self, fact: &Fact) -> Result<()> {
        let mut text = serde_json::to_vec(fact).expect("a fact is plain data");
        text.resize(text.len().next_multiple_of(size_of::<ShortHash>()), b' ');
        let (state, len) = (&mut *self.state.lock(), (text.len() as u32).to_le_bytes());
        state.fact_bytes += text.len();
        match state.fact_bytes > FACT_BYTES_MAX {
            true => give_up(&mut state.file),
            false => append(&mut state.file, &[&FACT_FOLLOWS[..], &len, &text].concat()),
        }
        .map_err(unrecorded)
    }

    /// Call it at a command's start, and again at its end.
    pub fn note_turn(&self, key: &str) {
        let state = &mut *self.state.lock();
        state.has_acted = true;
        let _ = append(&mut state.file, &hash_of(key, false));
    }

    pub fn has_acted(&self) -> bool {
        self.state.lock().has_acted
    }

    /// Fails if the call must not be answered.
    pub fn admit(&self, name: &str, body: &str) -> Result<()> {
        #[derive(Deserialize)]
        struct Keyed {
            key: String,
            #[serde(default)]
            peek: bool,
        }
        let is_put = [Put::NAME, RefusePut::NAME].contains(&name);
        let spends = is_put || [Exec::NAME, RefuseExec::NAME, KillCommand::NAME].contains(&name);
        let state = &mut *self.state.lock();
        if !spends && self.inherited.is_empty() && state.told.is_none() {
            return Ok(());
        }
        let Ok(Keyed { key, peek }) = serde_json::from_str(body) else { return Ok(()) };
        let hash = hash_of(&key, is_put);
        let count = self.inherited.get(&hash);
        state.has_acted |= name == Put::NAME;
        if spends && count.is_none() {
            state
                .record(hash, KEYS_MAX.saturating_sub(self.inherited.len()))
                .map_err(unrecorded)?;
        }
        let is_lost = count.is_some() || state.told == Some(hash);
        if !is_lost && name == Exec::NAME && state.is_death_untold {
            (state.told, state.is_death_untold) = (Some(hash), false);
        } else if !is_lost {
            return Ok(());
        }
        // Whoever repeats a command that had ended need not be the one who relies on the container.
        // Nor does whoever kills one ask how it ended.
        state.is_death_untold &= count != Some(&RUNNING) || name == KillCommand::NAME || peek;
        Err(killed())
    }

    /// Fails if the `put` was begun under an earlier shim.
    pub fn admit_put_stream(&self, key: &str) -> Result<()> {
        if self.inherited.contains_key(&hash_of(key, true)) { Err(killed()) } else { Ok(()) }
    }
}

fn killed() -> Error {
    Error::interrupted("the lease's shim was killed, and its commands with it")
        .with_hint("do not score them; a new key gets a new container")
}

impl State {
    fn record(&mut self, hash: ShortHash, room: usize) -> io::Result<()> {
        if self.file.is_none() || self.own.contains(&hash) {
            return Ok(());
        } else if self.own.len() >= room {
            return give_up(&mut self.file);
        }
        append(&mut self.file, &hash).map(|()| _ = self.own.insert(hash))
    }
}

fn open_locked(registration: &File) -> io::Result<File> {
    let flags = OFlags::RDWR | OFlags::APPEND | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(openat(registration, FILE, flags, Mode::RUSR | Mode::WUSR)?);
    let found = file.metadata()?;
    if !found.is_file() || found.nlink() != 1 || found.uid() != rustix::process::geteuid().as_raw()
    {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    file.lock().map(|()| file)
}

fn read_all(file: &mut File) -> Option<(HashMap<ShortHash, u32>, Vec<Fact>)> {
    let (mut bytes, mut keys, mut facts) = (Vec::new(), HashMap::new(), Vec::new());
    file.read_to_end(&mut bytes).ok()?;
    let mut rest = bytes.strip_prefix(&HEADER)?;
    while !rest.is_empty() {
        let block: ShortHash = rest.split_off(..size_of::<ShortHash>())?.try_into().ok()?;
        match block.strip_prefix(FACT_FOLLOWS) {
            Some(len) => {
                let len = u32::from_le_bytes(len.try_into().ok()?) as usize;
                facts.push(serde_json::from_slice(rest.split_off(..len)?).ok()?);
            }
            None => *keys.entry(block).or_default() += 1,
        }
    }
    Some((keys, facts))
}

fn hash_of(key: &str, is_put: bool) -> ShortHash {
    let hash = blake3::Hasher::new().update(&[is_put.into()]).update(key.as_bytes()).finalize();
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

fn unrecorded(cause: io::Error) -> Error {
    Error::unavailable(format!("cannot keep the lease's record: {cause}"))
}

fn append(file: &mut Option<File>, blocks: &[u8]) -> io::Result<()> {
    match file.as_mut().map(|file| file.write_all(blocks)) {
        Some(Err(_)) => give_up(file),
        _ => Ok(()),
    }
}

fn give_up(file: &mut Option<File>) -> io::Result<()> {
    file.as_ref().map_or(Ok(()), |file| file.set_len(0)).map(|()| *file = None)
}
