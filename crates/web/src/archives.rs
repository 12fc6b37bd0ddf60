//! `import` and `export` for any HTTP client. The server runs the library's client on the caller's
//! behalf and with the caller's rights, and moves the files as a tar stream.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use forklog_client::Client;
use forklog_core::{Error, Result};
use forklog_net::{Credentials, Refusal, authorize};
use forklog_protocol::api::{BeginImport, FilePath, Imported, Subject};
use forklog_protocol::{Access, Address, Caller, Incoming, Net, Router, Servers, Transport, Wire};
use forklog_tree::{Kind, export_archive, import_archive};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use serde::Deserialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;
use tokio_util::io::StreamReader;
use utoipa::{IntoParams, ToSchema};

/// Each keeps a tree's metadata and a cache of chunks in memory.
const ARCHIVES_AT_ONCE: usize = 4;
/// A caller that sends or takes nothing for this long gives up its turn.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const EXPORT_REQUEST_BYTES_MAX: usize = 64 << 10;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ImportQuery {
    /// The same key again gives the first base, whatever the archive holds.
    key: String,
    /// A name to use in place of the base's id.
    name: Option<String>,
    /// The id or name of a base to share unchanged data with.
    from: Option<String>,
    /// Where programs will see the workspace. The default is `/workspace`.
    at: Option<String>,
    /// What is being imported, in any words. The same key with another source is `key_reused`.
    source: Option<String>,
}

/// The files of a session or a base as a pax archive, with no setuid bits, devices or sockets.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Export {
    at: Subject,
    /// A directory. Its path is empty for the whole workspace.
    #[serde(flatten)]
    path: FilePath,
}

#[derive(Clone)]
struct Archives {
    calls: Arc<Router>,
    credentials: Credentials,
    turns: Arc<Semaphore>,
}

pub fn routes(calls: Arc<Router>, credentials: &Credentials) -> axum::Router {
    let turns = Arc::new(Semaphore::new(ARCHIVES_AT_ONCE));
    let archives = Archives { calls, credentials: credentials.clone(), turns };
    let routes = axum::Router::new().route("/v1/import", post(import));
    routes.route("/v1/export", post(export)).with_state(archives)
}

async fn import(
    State(archives): State<Archives>,
    query: Result<Query<ImportQuery>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<axum::Json<Imported>, Refusal> {
    let client = archives.client(&headers, Access::Write, "import")?;
    let Query(query) = query.map_err(|cause| Error::invalid(cause.body_text()))?;
    Ok(axum::Json(archives.import(client, query, body).await?))
}

async fn export(State(archives): State<Archives>, request: Request) -> Result<Response, Refusal> {
    let client = archives.client(request.headers(), Access::Read, "export")?;
    Ok(archives.export(client, request.into_body()).await?)
}

impl Archives {
    async fn import(&self, client: Client, query: ImportQuery, body: Body) -> Result<Imported> {
        let ImportQuery { key, name, from, at, source } = query;
        let at = at.as_deref().map(str::parse).transpose()?;
        let _turn = self.turn()?;
        let begin = BeginImport { source: source.unwrap_or_default(), name, from, key };
        let input = StreamReader::new(unless_silent(body));
        let build = |writer, from| async move { import_archive(input, &writer, from).await };
        Ok(Imported { base: client.import_with(begin, at, build).await? })
    }

    async fn export(&self, client: Client, body: Body) -> Result<Response> {
        let body = axum::body::to_bytes(body, EXPORT_REQUEST_BYTES_MAX).await;
        let body = body.map_err(|cause| Error::invalid(format!("bad request: {cause}")))?;
        let Export { at, path } = Wire::Json.decode(&body)?;
        let turn = self.turn()?;
        let (at, tree) = client.open_files(at).await?;
        let top = tree.resolve(&path.bytes()?).await?.filter(|it| it.kind == Kind::Directory);
        let top = top.ok_or_else(|| Error::not_found(format!("{at} has no directory {path}")))?;
        let mut archive = export_archive(tree, top.ino).await?;

        // On a task of its own, which can drop the archive if the caller stops reading.
        let (sender, mut receiver) = mpsc::channel(1);
        let sending = tokio::spawn(async move {
            let _turn = turn;
            while let Some(part) = archive.next().await {
                let sent = sender.send_timeout(part?, SILENCE_MAX).await;
                sent.map_err(|_| Error::unavailable("the caller stopped reading"))?;
            }
            Ok::<_, Error>(Bytes::new())
        });
        // A failure breaks the response off, so that it cannot pass for a whole archive.
        let end = async { sending.await.map_err(|cause| Error::internal(cause.to_string()))? };
        let parts = stream::poll_fn(move |cx| receiver.poll_recv(cx)).map(Ok);
        let body = Body::from_stream(parts.chain(stream::once(end)));
        let at = [("forklog-at", at.to_string())];
        Ok(([(CONTENT_TYPE, "application/x-tar")], at, body).into_response())
    }

    fn client(&self, headers: &HeaderMap, access: Access, name: &str) -> Result<Client, Refusal> {
        let caller = authorize(&self.credentials, headers, access, name)?;
        let net = Net(Arc::new(InProcess { calls: self.calls.clone(), caller }));
        Ok(Client::new(Servers::new(net, vec![Address("this server".into())])))
    }

    fn turn(&self) -> Result<OwnedSemaphorePermit> {
        self.turns.clone().try_acquire_owned().map_err(|_| {
            Error::unavailable(format!("a server moves {ARCHIVES_AT_ONCE} archives at once"))
                .with_hint("retry later, or on another server")
        })
    }
}

fn unless_silent(body: Body) -> BoxStream<'static, io::Result<Bytes>> {
    let next = |mut body: BodyDataStream| async move {
        let part = timeout(SILENCE_MAX, body.next()).await?.transpose();
        Ok(part.map_err(io::Error::other)?.map(|part| (part, body)))
    };
    stream::try_unfold(body.into_data_stream(), next).boxed()
}

struct InProcess {
    calls: Arc<Router>,
    caller: Caller,
}

#[async_trait::async_trait]
impl Transport for InProcess {
    async fn send(&self, _: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        self.calls.answer(Incoming { caller: self.caller, name, body: &body }).await
    }
}
