//! Files to and from a mounted workspace, from any machine.

use forklog_core::LeaseId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Base64, Done, FilePath, Owner};
use crate::call;

/// Writes files into a mounted workspace in order, as a program there would. It makes missing
/// parents, and links resolve inside the workspace.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Put {
    pub lease: LeaseId,
    pub key: String,
    /// Of what it makes. By default, the owner of the workspace's root.
    pub owner: Option<Owner>,
    pub files: Vec<PutFile>,
}
call!(Put => Done, "put", Json, Write, |c| [c.lease.session.family]);

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PutFile {
    /// An absolute path is taken as a command sees it.
    #[serde(flatten)]
    pub path: FilePath,
    #[serde(default)]
    pub kind: PutKind,
    /// Permission bits. By default a new file gets 644 and a new directory 755, in octal.
    pub mode: Option<u32>,
    /// At 0 the file is emptied first. Any other offset carries on with it.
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

/// Up to 512 KiB of a regular file of a mounted workspace, as it is now. Its path is taken as in `put`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Get {
    pub lease: LeaseId,
    #[serde(flatten)]
    pub path: FilePath,
    #[serde(default)]
    pub offset: u64,
}
call!(Get => Got, "get", Json, Read, |c| [c.lease.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Got {
    /// Of the whole file.
    pub size: u64,
    pub data_base64: Base64,
}
