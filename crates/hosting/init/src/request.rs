//! What a caller asks a supervisor to run.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::program::wire::{Header, KEEP_IDS, Rank, Size, VERSION};

/// Where `execvp` looks when there is no `PATH`.
const DEFAULT_PATH: &str = "/bin:/usr/bin";

/// None of its text may have a NUL in it.
#[derive(Clone, Debug, Default)]
pub struct Request {
    /// The program and its arguments.
    pub words: Vec<OsString>,
    pub variables: BTreeMap<OsString, OsString>,
    pub directory: PathBuf,
    /// Whether a detached command makes that, if it is missing.
    pub makes_directory: bool,
    pub rank: Rank,
    /// `None` keeps the supervisor's.
    pub ids: Option<Ids>,
    /// Puts a terminal of this size between a detached command and its input and output.
    pub terminal: Option<Size>,
    /// It marks the command's processes, so no other command that its caller can see may have it. It is
    /// below 2^52.
    pub number: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ids {
    pub uid: u32,
    pub gid: u32,
    pub groups: Vec<u32>,
}

impl Request {
    pub fn program(&self) -> &OsStr {
        self.words.first().map(OsString::as_os_str).unwrap_or_default()
    }

    /// For [`Killer::kill_marked`](crate::Killer::kill_marked). As a limit it is too large to matter,
    /// and a shell that reads it in kibibytes and sets it again keeps it.
    pub fn mark(&self) -> Option<u64> {
        self.number.map(Self::mark_of)
    }

    /// That of a request with this number.
    pub fn mark_of(number: u64) -> u64 {
        (1 << 62) + (number << 10)
    }

    /// Whether a limit could be some request's mark.
    pub fn is_mark(limit: u64) -> bool {
        limit >> 62 == 1
    }

    pub fn encode(&self) -> Vec<u8> {
        let keep = Ids { uid: KEEP_IDS, ..Ids::default() };
        let (Ids { uid, gid, groups }, paths) = (self.ids.as_ref().unwrap_or(&keep), self.paths());
        let mut body: Vec<u8> = groups.iter().flat_map(|group| group.to_ne_bytes()).collect();
        let places = [&self.directory].into_iter().chain(&paths).map(|path| path.as_os_str());
        for text in places.chain(self.words.iter().map(OsString::as_os_str)) {
            body.extend([text.as_bytes(), b"\0"].concat());
        }
        for (name, value) in &self.variables {
            body.extend([name.as_bytes(), b"=", value.as_bytes(), b"\0"].concat());
        }
        body.resize(body.len().next_multiple_of(4), 0);
        let mut header = Header {
            mark: self.mark().unwrap_or(0),
            rank: self.rank as u16,
            makes_directory: self.makes_directory.into(),
            version: VERSION,
            words: body.len() as u32 / 4,
            uid: *uid,
            gid: *gid,
            groups: groups.len() as u32,
            paths: paths.len() as u32,
            arguments: self.words.len() as u32,
            variables: self.variables.len() as u32,
            rows: self.terminal.map_or(0, |size| size.rows.max(1)),
            columns: self.terminal.map_or(0, |size| size.columns),
        };
        [header.bytes(), &body[..]].concat()
    }

    /// Where the program may be, in the order in which a shell would look.
    fn paths(&self) -> Vec<PathBuf> {
        let program = self.program();
        if program.is_empty() || program.as_bytes().contains(&b'/') {
            return vec![program.into()];
        }
        let dirs = self.variables.get(OsStr::new("PATH")).map_or(DEFAULT_PATH.as_ref(), Path::new);
        std::env::split_paths(dirs).map(|dir| dir.join(program)).collect()
    }
}
