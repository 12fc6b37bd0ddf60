//! Files to and from a mounted workspace, from any machine.
//!
//! A small transfer is one call. A large one begins as a call, and its bytes follow in a
//! [stream](super::Channel).

use forklog_core::LeaseId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Base64, Done, FilePath, Owner};
use crate::call;

/// Writes files into a mounted workspace in order. Each replaces what has its name, as in `tar`, and
/// missing parents are made.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Put {
    pub lease: LeaseId,
    /// It lasts as long as the lease.
    pub key: String,
    /// Of what it makes. By default, that of the file that it replaces, or of the workspace's root.
    pub owner: Option<Owner>,
    pub files: Vec<PutFile>,
    /// Whether the bytes of its one file or archive follow in `put/stream`. The call then only begins
    /// the `put`, which is done once that stream has ended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub streamed: bool,
}
call!(Put => Done, "put", Json, Write, |c| [c.lease.session.family]);

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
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
    /// Whether the members of an archive get the times that it has for them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_times: bool,
    /// It can only be 0, since a file is written whole.
    #[serde(default)]
    pub offset: u64,
    /// A file's bytes, a symlink's target, or an archive.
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
    /// An uncompressed tar archive of files, directories and links, which is unpacked at `path`. Its
    /// member `.` gives a mode only to a directory that it makes, and its owners are ignored.
    Archive,
}

/// Up to 512 KiB of a regular file of a mounted workspace, as it is now. Its path is taken as in `put`,
/// and a link at its end is followed too.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Get {
    pub lease: LeaseId,
    #[serde(flatten)]
    pub path: FilePath,
    /// Past 0, it gives that one piece, which need not be of the same version as any other.
    #[serde(default)]
    pub offset: u64,
    /// Gives a directory as a tar archive, as it was at one moment. No link below it is followed, and
    /// sockets and devices are left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub archive: bool,
}
call!(Get => Got, "get", Json, Read, |c| [c.lease.session.family]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Got {
    /// Of the whole file. What is appended after this answer is no part of its version. Of an archive, it
    /// counts only the bytes that come here.
    pub size: u64,
    pub data_base64: Base64,
    /// It comes if there is more. Give it to `get/stream` as the `key`, and trust these bytes only once
    /// that stream has ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// It comes with a file, unless the last name of its path is a symlink.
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
