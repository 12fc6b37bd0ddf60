//! Bases. An import begins, writes its packs through a server, and finishes. Upload ids are easy
//! to guess, so each later call shows the key that the import began with.

use std::collections::BTreeMap;

use bytes::Bytes;
use forklog_core::{BaseId, ChunkRef, PackId, ShardId, UploadId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{At, Deleted};
use crate::call;

/// The shard that has every base, so that a name can be taken or moved in one commit.
pub const BASES_SHARD: ShardId = ShardId(0);

/// It starts the key of a pull's import, which anyone could guess. Only a server may use such a key.
pub const PULL_KEY_PREFIX: &str = "pull sha256:";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginImport {
    /// What the caller is importing, as typed. It only tells one request from another.
    pub source: String,
    pub name: Option<String>,
    /// The id or name of a base to share unchanged data with.
    pub from: Option<String>,
    pub key: String,
}
call!(BeginImport => ImportBegun, "import/begin", Binary, Write; import by key);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ImportBegun {
    /// This key has already finished an import.
    Done(Imported),
    /// Every copy of the call gets an upload of its own, so no pack name is written twice.
    Open { upload: UploadId, from: Option<ChunkRef> },
}

/// Stores a pack, and shows that its upload is still at work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WritePack {
    pub pack: PackId,
    pub bytes: Bytes,
    pub key: String,
}
call!(WritePack => (), "import/write", Binary, Write, |c| [c.pack.upload.family]; import by key);

/// Shows that an import is still at work. One that is silent for a minute is given up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TouchImport {
    pub upload: UploadId,
    pub key: String,
}
call!(TouchImport => (), "import/touch", Binary, Write, |c| [c.upload.family]; import by key);

/// Bounds the hints of one base, and the reads of one search.
pub const DIGESTS_MAX: usize = 1024;

/// Pins bases that were indexed by these digests for an import, and answers with their roots. Each
/// comes with whether its lists of layers can be trusted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShareImport {
    pub upload: UploadId,
    pub key: String,
    pub digests: Vec<[u8; 32]>,
    pub bases_max: u32,
}
call!(ShareImport => Vec<(ChunkRef, bool)>, "import/share", Binary, Write, |c| [c.upload.family]; import by key);

/// Lets later imports find a base by digests of its layers and its data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexImport {
    pub base: BaseId,
    /// The one that it was imported with.
    pub key: String,
    pub digests: Vec<[u8; 32]>,
}
call!(IndexImport => (), "import/index", Binary, Write, |c| [c.base.0]; import by key);

/// Reads stored bytes, for a client that has no keys to the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPack {
    pub chunks: Vec<ChunkRef>,
    pub from_store: bool,
}
call!(ReadPack => Vec<Bytes>, "pack/read", Binary, Read);

/// The tree may name only the upload's own packs, and chunks of the bases that it has pinned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishImport {
    pub upload: UploadId,
    pub root: ChunkRef,
    pub key: String,
}
call!(FinishImport => Imported, "import/finish", Binary, Write, |c| [c.upload.family]; import by key);

/// As [`FinishImport`], with a digest of the files that the client read, for a repeat to compare.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishLocalImport {
    pub upload: UploadId,
    pub root: ChunkRef,
    pub key: String,
    pub files: [u8; 32],
}
call!(FinishLocalImport => Imported, "import/finish-local", Binary, Write, |c| [c.upload.family]; import by key);

/// The digest that [`FinishLocalImport`] gave for a base, or else that of its archive, if it has either.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportedFiles {
    pub base: BaseId,
    /// The one that it was imported with.
    pub key: String,
}
call!(ImportedFiles => Option<[u8; 32]>, "import/files", Binary, Write, |c| [c.base.0]; import by key);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Imported {
    pub base: BaseId,
}

/// Makes a base of an image in a registry that the servers may pull from. The same image gives the
/// same base, so a repeat needs no key. It answers when the base is made, however long that takes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Pull {
    /// As `docker pull` takes it.
    pub reference: String,
    /// By default the reference. It is taken from any other base that has it.
    pub name: Option<String>,
    /// Such as `linux/arm64`. By default the server's.
    pub platform: Option<String>,
    /// Updates the index of each git repository, so that git need not reread every file.
    #[serde(default)]
    pub refresh_git_index: bool,
    /// Makes a new base, and stores every byte afresh.
    #[serde(default)]
    pub no_share: bool,
    /// Leaves the name with any other base that has it by the end, as a build's pull does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub spares_name: bool,
    /// By default the server's own for that registry, if it has one.
    pub login: Option<Login>,
}
call!(Pull => Pulled, "pull", Json, Write);

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Login {
    pub username: String,
    pub password: String,
}

/// It leaves the password out.
impl std::fmt::Debug for Login {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.debug_struct("Login").field("username", &self.username).finish_non_exhaustive()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pulled {
    pub base: BaseId,
    /// That of the manifest or the index that the reference stood for.
    pub digest: String,
}

/// A pull whose base has yet to be named. It never leaves its server.
#[derive(Clone, Debug)]
pub struct PulledImage {
    pub pulled: Pulled,
    /// The import that every plain pull of this image repeats.
    pub import: BeginImport,
    /// Whether this pull stored it, and did not find it stored.
    pub is_new: bool,
    /// When the registry was asked what the reference stands for.
    pub asked_at: tokio::time::Instant,
}

/// Makes a base of a session's files, copying no data. The base outlives the session.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Commit {
    pub from: At,
    /// No other base may have it.
    pub name: String,
    #[serde(default, skip_serializing_if = "ImageChanges::is_empty")]
    pub image: ImageChanges,
    pub key: String,
}
// It names no family, so that a token for one may not make bases.
call!(Commit => Imported, "commit", Json, Write; import by key);

/// How a new base runs its commands, where that differs from the image that it comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ImageChanges {
    /// Variables to add to the image's.
    pub env: BTreeMap<String, String>,
    /// An absolute path.
    pub workdir: Option<String>,
    /// `USER[:GROUP]`, by name or number.
    pub user: Option<String>,
    /// The program and its arguments. As in a Dockerfile, it also drops the image's command.
    pub entrypoint: Option<Vec<String>>,
}

impl ImageChanges {
    /// Leaving no changes out of a request keeps its hash, by which stored keys are matched.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Deletes a base that no session uses.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteBase {
    /// Its id or name.
    pub base: String,
    /// For a week, the same key with the same name gives the first answer, and spares any base that
    /// has got the name since. A name needs a `key` or an `attempt`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// Deletes nothing, but is refused if the deletion would be. A caller with many bases can so find a refusal
    /// before it deletes any.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub prepare: bool,
}
call!(DeleteBase => Deleted, "delete-base", Json, Write);

impl DeleteBase {
    pub fn of(base: impl ToString) -> Self {
        Self { base: base.to_string(), key: None, prepare: false }
    }
}
