//! Files to and from a mounted workspace, from any machine.

use forklog_core::LeaseId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Base64, Done, FileInfo, FilePath, Owner};
use crate::call;

/// Writes files into a mounted workspace in order. Each replaces what has its name, as in `tar`, and
/// missing parents are made.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Put {
    pub lease: LeaseId,
    /// It lasts as long as the lease. Give the calls that carry one file the keys `K/0`, `K/1` and so
    /// on, and they fail if anything else takes its name between them. End a key with
    /// `+file-goes-on+` if the next call carries on with its last file, which then gets its name only
    /// once it is whole.
    pub key: String,
    /// Of what it makes. By default, that of the file that it replaces, or of the workspace's root.
    pub owner: Option<Owner>,
    pub files: Vec<PutFile>,
}
call!(Put => Done, "put", Json, Write, |c| [c.lease.session.family]);

/// See [`Put::key`]. Unlike a field, nodes of earlier releases accept it. Keys are free text, so it must
/// be nothing that one could end with by chance.
pub const GOES_ON: &str = "+file-goes-on+";

/// Ends the key of the last call of a `put`, so that neither of two requests can pass for the start of
/// the other.
pub const LAST_CALL: &str = "+last-call+";

/// A key of `put` without either of those marks.
pub fn unmarked(key: &str) -> &str {
    [GOES_ON, LAST_CALL].iter().find_map(|mark| key.strip_suffix(mark)).unwrap_or(key)
}

/// The part of a key for the call that makes a `put`'s top directory, which comes before `K/0`.
pub const TOP_PART: &str = "top";

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PutFile {
    /// From the workspace's root, or absolute. Links in its parents lead where they do for a command,
    /// and it is `invalid` if that is not in the workspace.
    #[serde(flatten)]
    pub path: FilePath,
    #[serde(default)]
    pub kind: PutKind,
    /// Permission bits. By default, those of the file that it replaces, or else 644 for a file and
    /// 755 for a directory, in octal.
    pub mode: Option<u32>,
    /// At 0 the file is made anew. Any other offset carries on with it, if it has no other name.
    #[serde(default)]
    pub offset: u64,
    /// A file's bytes, or a symlink's target.
    #[serde(default)]
    pub data_base64: Base64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PutKind {
    #[default]
    File,
    Directory,
    Symlink,
}

/// Up to 512 KiB of a regular file of a mounted workspace, as it is now. Its path is taken as in `put`,
/// and a link at its end is followed too.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Get {
    pub lease: LeaseId,
    #[serde(flatten)]
    pub path: FilePath,
    #[serde(default)]
    pub offset: u64,
    /// That of the first piece. The later ones are then of the same file, and the last is `invalid`
    /// unless they all make up one version of it. Ask for them in order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
}
call!(Get => Got, "get", Json, Read, |c| [c.lease.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Got {
    /// Of the whole file. What is appended after the first piece is no part of its version.
    pub size: u64,
    pub data_base64: Base64,
    /// It comes with a piece at offset 0 that is not the whole file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// It comes unless the call has a `version`, or the last name of its path is a symlink.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status: Option<GotStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GotStatus {
    /// The permission bits.
    pub mode: u32,
    /// In whole seconds since 1970.
    pub mtime: i64,
    #[serde(default)]
    pub inode: u64,
}

/// A page of what is below a directory of a mounted workspace, as it is now. Its path is taken as in
/// `get`, and no link below it is followed. A directory comes before its files. Programs run meanwhile,
/// so what they move may be listed twice or not at all.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Walk {
    pub lease: LeaseId,
    #[serde(flatten)]
    pub path: FilePath,
    /// The `next` of the page before.
    pub after: Option<Base64>,
}
call!(Walk => WalkPage, "walk", Json, Read, |c| [c.lease.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WalkPage {
    pub files: Vec<WalkedFile>,
    /// Absent on the last page. An earlier page may be short, or even empty.
    pub next: Option<Base64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WalkedFile {
    /// Its path is from the directory that is walked.
    pub info: FileInfo,
    pub inode: u64,
    /// One version of a regular file, unless it is changing or has over 64 KiB.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_base64: Option<Base64>,
}
