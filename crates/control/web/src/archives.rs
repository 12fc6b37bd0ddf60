//! `import` and `export` for any HTTP client. The server does the work on the caller's behalf and
//! with the caller's rights, and moves the files as a tar stream.

use std::sync::{Arc, OnceLock};

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::HeaderMap;
use axum::http::Version;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use forklog_client::Client;
use forklog_core::{Error, ErrorKind, Result, Snapshot, offload};

use forklog_disk::{ArchiveOptions, ArchivePlan, GitOwner, ImportOptions, Selection};
use forklog_disk::{Digest, digest_archive, import_archive, import_image_archive};
use forklog_net::{Credentials, Refusal, author_of, authorize};
use forklog_protocol::api::{
    BeginImport, FilePath, Imported, ImportedFiles, OpenFiles, OpenedFiles, Owner, Subject,
};
use forklog_protocol::{Access, Wire};
use forklog_tree::{Chunks, FixedPath};
use forklog_tree::{Kind, Tree};
use futures::StreamExt;
use serde::Deserialize;
use tokio_util::io::StreamReader;
use utoipa::{IntoParams, ToSchema};

use crate::Transfers;
use crate::transfers::OnBehalf;
use crate::turns::Turn;

/// Enough to plan the export of most workspaces without waiting a second time.
const PLAN_BYTES: u64 = 8 << 20;
const EXPORT_REQUEST_BYTES_MAX: usize = 64 << 10;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ImportQuery {
    /// The same key again gives the first base, or `key_reused` if the archive has other files.
    key: String,
    /// A name to use in place of the base's id.
    name: Option<String>,
    /// The id or name of a base to share unchanged data with.
    from: Option<String>,
    /// Stores every byte afresh, so that the base depends on no other, which may be damaged.
    #[serde(default)]
    no_share: bool,
    /// Where programs will see the workspace. The default is `/workspace`.
    at: Option<String>,
    /// Updates the base's `.git/index` for mounts with this owner, given as `UID:GID`, so that git
    /// need not reread every file. An image keeps its own owners, and any ids will do.
    refresh_git_index: Option<String>,
    /// Leaves repositories and virtual environments as they are, for the context of a `build`.
    #[serde(default)]
    verbatim: bool,
    /// Says that the archive is a container image: an OCI layout, or what `docker save` wrote.
    #[serde(default)]
    oci: bool,
    /// Chooses among several images in the archive.
    tag: Option<String>,
    /// Chooses among an image's platforms, as in `linux/arm64`. The default is the server's.
    platform: Option<String>,
    /// What is being imported, in any words. The same key with another source is `key_reused`.
    source: Option<String>,
}

/// The files of a session or a base as a pax archive.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Export {
    at: Subject,
    /// A directory. Its path is empty for the whole workspace.
    #[serde(flatten)]
    path: FilePath,
    /// The ids to write for the workspace's owner. The default is 0 for both.
    owner: Option<Owner>,
    /// Also keeps setuid and setgid bits, devices, and xattrs other than `user.*` and ACLs.
    #[serde(default)]
    privileged: bool,
}

#[derive(Clone)]
struct Archives {
    transfers: Transfers,
    credentials: Credentials,
    chunks: Chunks,
}

pub fn routes(transfers: Transfers, credentials: &Credentials, chunks: Chunks) -> axum::Router {
    let archives = Archives { transfers, credentials: credentials.clone(), chunks };
    let routes = axum::Router::new().route("/v1/import", post(import));
    routes.route("/v1/export", post(export)).with_state(archives)
}

async fn import(
    State(archives): State<Archives>,
    query: Result<Query<ImportQuery>, QueryRejection>,
    version: Version,
    headers: HeaderMap,
    body: Body,
) -> Result<axum::Json<Imported>, Refusal> {
    let caller = archives.client(&headers, Access::Write, "import")?;
    let Query(query) = query.map_err(|cause| Error::invalid(cause.body_text()))?;
    let unread = archives.transfers.count_unread(version, &body)?;
    Ok(axum::Json(archives.import(caller, query, body, unread).await?))
}

async fn export(State(archives): State<Archives>, request: Request) -> Result<Response, Refusal> {
    let (client, _) = archives.client(request.headers(), Access::Read, "export")?;
    Ok(archives.export(client, request.into_body()).await?)
}

impl Archives {
    async fn import(
        &self,
        (client, digest): (Client, Arc<OnceLock<Digest>>),
        query: ImportQuery,
        body: Body,
        unread: Turn,
    ) -> Result<Imported> {
        let ImportQuery { key, name, from, no_share, at, refresh_git_index, oci, .. } = query;
        let ImportQuery { tag, platform, source, verbatim, .. } = query;
        if (tag.is_some() || platform.is_some()) && !oci {
            return Err(Error::invalid(
                "`tag` and `platform` are for an image, and need `oci=true`",
            ));
        }
        let selection =
            Selection { tag, platform: platform.as_deref().map(str::parse).transpose()? };
        let at: Option<FixedPath> = at.as_deref().map(str::parse).transpose()?;
        let mut begin = BeginImport { source: source.unwrap_or_default(), name, from, key };
        let refresh_git_index = refresh_git_index.as_deref().map(git_owner).transpose()?;
        if let Some(GitOwner { uid, gid }) = refresh_git_index {
            begin.source += &format!(" for {uid}:{gid}");
        }
        if oci {
            begin.source += &format!(" image {:?}", selection.tag);
        }
        if let Some(platform) = &selection.platform {
            begin.source += &format!(" for {platform}");
        }
        if no_share {
            begin.source += " unshared";
        }
        if verbatim {
            begin.source += " verbatim";
        }
        let mut archive = Some((body, unread));
        let mut build = |writer, options| {
            let (transfers, digest) = (self.transfers.clone(), digest.clone());
            let selection = selection.clone();
            let (body, unread) = archive.take().expect("an import is built once");
            offload(async move {
                let input = StreamReader::new(transfers.turns.wait().await?.receive(body));
                drop(unread);
                let job = transfers.reserve_for_import().await?;
                let verbatim = verbatim.then(|| Arc::new(|_: &[u8], _| true) as _);
                let options = ImportOptions { no_share, refresh_git_index, verbatim, ..options };
                let (root, files) = match oci {
                    true => import_image_archive(input, &selection, &writer, options, &job).await?,
                    false => import_archive(input, &writer, options, &job).await?,
                };
                digest.get_or_init(|| files);
                Ok(root)
            })
        };
        let base = client.import_with(begin.clone(), at.clone(), &mut build).await?;
        let recorded = ImportedFiles { base, key: begin.key.clone() };
        if digest.get().is_none() && client.call(&recorded).await?.is_none() {
            let is_same = client.has_files_of(base, at, build).await?;
            let refusal = Error::new(
                ErrorKind::KeyReused,
                format!("this key made base {base} of other files"),
            );
            return is_same.then_some(Imported { base }).ok_or(refusal);
        }
        let Some((body, unread)) = archive else { return Ok(Imported { base }) };

        // The key has made a base already, which is this caller's only if the files are the same.
        let transfers = self.transfers.clone();
        let files = offload(async move {
            let input = StreamReader::new(transfers.turns.wait().await?.receive(body));
            drop(unread);
            digest_archive(input, &transfers.reserve_for_import().await?).await
        });
        let files = files.await?;
        digest.get_or_init(|| files);
        let deleted =
            |_, _| async { Err(Error::unavailable(format!("base {base} has just been deleted"))) };
        Ok(Imported { base: client.import_with(begin, at, deleted).await? })
    }

    async fn export(&self, client: Client, body: Body) -> Result<Response> {
        let body = axum::body::to_bytes(body, EXPORT_REQUEST_BYTES_MAX).await;
        let body = body.map_err(|cause| Error::invalid(format!("bad request: {cause}")))?;
        let export: Export = Wire::Json.decode(&body)?;
        let turn = self.transfers.turns.wait().await?;
        let OpenedFiles { at, snapshot } = client.call(&OpenFiles { at: export.at }).await?;
        let plan = self.clone().plan(Export { at: at.clone(), ..export }, snapshot.clone());
        let plan = match offload(plan).await {
            Err(error) if error.kind == ErrorKind::Corrupt => {
                return Err(client.explain_loss(at, snapshot.root, error).await);
            }
            plan => plan?,
        };
        let headers =
            [("forklog-at", at.to_string()), ("forklog-restricted", plan.restricted.to_string())];
        let job = self.transfers.work.reserve(plan.memory_bytes).await?;

        // The stream owns the reservation, so that both end together.
        let body = turn.send(plan.write().inspect(move |_| _ = job.used()));
        Ok(([(CONTENT_TYPE, "application/x-tar")], headers, body).into_response())
    }

    async fn plan(self, export: Export, snapshot: Snapshot) -> Result<ArchivePlan> {
        let Export { at, path, owner, privileged } = export;
        let job = self.transfers.work.reserve(PLAN_BYTES).await?;
        let tree = Tree::open(self.chunks, &snapshot);
        let top = tree.resolve(&path.bytes()?).await?.filter(|it| it.kind == Kind::Directory);
        let top = top.ok_or_else(|| Error::not_found(format!("{at} has no directory {path}")))?;
        let owner = owner.map_or((0, 0), |owner| (owner.uid, owner.gid));
        ArchivePlan::new(tree, top.ino, ArchiveOptions { privileged, owner }, &job).await
    }

    /// A client with the caller's rights, and the place for the digest of the caller's archive.
    fn client(
        &self,
        headers: &HeaderMap,
        access: Access,
        name: &str,
    ) -> Result<(Client, Arc<OnceLock<Digest>>), Refusal> {
        let caller = authorize(&self.credentials, headers, access, name)?;
        let digest = Arc::<OnceLock<_>>::default();
        let of = OnBehalf::OfCaller(caller, author_of(caller, headers), digest.clone());
        Ok((self.transfers.client(of), digest))
    }
}

fn git_owner(text: &str) -> Result<GitOwner> {
    let ids = text.split_once(':').and_then(|(uid, gid)| uid.parse().ok().zip(gid.parse().ok()));
    let (uid, gid) = ids.ok_or_else(|| Error::invalid("`refresh_git_index` is not UID:GID"))?;
    Ok(GitOwner { uid, gid })
}
