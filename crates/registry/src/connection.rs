//! One repository of a registry, which may limit its rate, fail for a while, or hang up on a layer.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::retry::retry_while;
use forklog_core::{Error, ErrorKind, Result};
use forklog_disk::{INDEX_TYPES, MANIFEST_TYPES, Repository};
use forklog_protocol::api::Login;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use oci_client::client::{BlobResponse, ClientConfig, ClientProtocol};
use oci_client::errors::{OciDistributionError as Failure, OciErrorCode};
use oci_client::secrets::RegistryAuth;
use oci_client::{Client, RegistryOperation};
use tokio::time::Instant;

use crate::{Allowed, Reference, tokens};

/// For how long requests that make no progress are repeated. The caller then repeats the whole pull.
const RETRY_TIMEOUT: Duration = Duration::from_secs(15);
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// A registry's own words go into messages, and may be a whole page.
const QUOTED_CHARS_MAX: usize = 300;

pub struct Connection {
    client: Client,
    reference: Reference,
    url: String,
    login: Option<Login>,
}

/// A blob that is on its way.
#[derive(Default)]
struct Download {
    body: Option<BoxStream<'static, std::io::Result<Bytes>>>,
    /// Where in the blob `body` has got to. It is behind `given` if the registry ignored a range.
    position: u64,
    given: u64,
    size: Option<u64>,
}

impl Connection {
    pub fn new(allowed: &Allowed, reference: Reference, login: Option<Login>) -> Result<Self> {
        let protocol =
            if allowed.is_plain_http { ClientProtocol::Http } else { ClientProtocol::Https };
        let config = ClientConfig {
            protocol,
            connect_timeout: Some(SILENCE_TIMEOUT),
            read_timeout: Some(SILENCE_TIMEOUT),
            user_agent: concat!("forklog/", env!("CARGO_PKG_VERSION")),
            ..ClientConfig::default()
        };
        let client = Client::try_from(config).map_err(|cause| {
            Error::internal(format!("cannot make a registry's client: {cause}"))
        })?;
        let scheme = if allowed.is_plain_http { "http" } else { "https" };
        let url = format!("{scheme}://{}", reference.0.resolve_registry());
        Ok(Self { client, reference, url, login })
    }

    /// The manifest or the index that the reference stands for now, and its digest.
    pub async fn resolve(&self) -> Result<(Bytes, String)> {
        self.fetch_manifest(&self.reference.0).await
    }

    async fn fetch_manifest(&self, reference: &oci_client::Reference) -> Result<(Bytes, String)> {
        let types = [INDEX_TYPES, MANIFEST_TYPES];
        let basic = |it: Login| RegistryAuth::Basic(it.username, it.password);
        let auth = self.login.clone().map_or(RegistryAuth::Anonymous, basic);
        let fetch = || self.client.pull_manifest_raw(reference, &auth, types.as_flattened());
        self.logged_in(|| async { fetch().await.map_err(sorted) }).await
    }

    /// The next bytes of a blob. After a break it asks for the rest.
    async fn next_part(&self, digest: &str, download: &mut Download) -> Result<Option<Bytes>> {
        let download = &tokio::sync::Mutex::new(download);
        self.logged_in(|| async { self.try_next_part(digest, *download.lock().await).await }).await
    }

    async fn try_next_part(&self, digest: &str, download: &mut Download) -> Result<Option<Bytes>> {
        // The library fails a stream at its end if the digest is wrong, which would look like a break.
        // The import checks that itself.
        while download.size != Some(download.given) {
            let mut body = match download.body.take() {
                Some(body) => body,
                None => self.request(digest, download).await?,
            };
            let broken = |cause| Error::unavailable(cause_of(&cause));
            let Some(part) = body.next().await.transpose().map_err(broken)? else { break };
            let seen = (download.given - download.position).min(part.len() as u64);
            download.body = Some(body);
            download.position += part.len() as u64;
            if download.position > download.given {
                download.given = download.position;
                return Ok(Some(part.slice(seen as usize..)));
            }
        }
        Ok(None)
    }

    /// It gives only the digest, so the library never goes to the other URLs that a manifest may list.
    async fn request(
        &self,
        digest: &str,
        download: &mut Download,
    ) -> Result<BoxStream<'static, std::io::Result<Bytes>>> {
        let (client, image) = (&self.client, &self.reference.0);
        let response = match download.given {
            0 => client.pull_blob_stream(image, digest).await.map(BlobResponse::Full),
            given => client.pull_blob_stream_partial(image, digest, given, None).await,
        };
        let (body, start) = match response.map_err(sorted)? {
            BlobResponse::Full(body) => (body, 0),
            BlobResponse::Partial(body) => (body, download.given),
        };
        download.position = start;
        download.size = body.content_length.map(|rest| start.saturating_add(rest));
        Ok(body.stream)
    }

    /// A refusal counts only if it follows a login that is known to have gone through.
    async fn logged_in<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let image = &self.reference.0;
        let outcome = async {
            match persist(&attempt).await {
                Err(error) if error.kind == ErrorKind::Denied => {}
                outcome => return outcome,
            }
            if let Some(token) =
                tokens::fetch(&self.url, image.repository(), self.login.as_ref()).await?
            {
                self.client.tokens.insert(image, RegistryOperation::Pull, token).await;
            }
            persist(&attempt).await
        };
        outcome.await.map_err(|error| self.explain(&error))
    }

    fn explain(&self, Error { kind, message, .. }: &Error) -> Error {
        let cause = String::from_iter(message.chars().take(QUOTED_CHARS_MAX));
        let cause = cause.replace(char::is_control, " ");
        let error = Error::new(*kind, format!("cannot pull {}: {cause}", self.reference));
        match kind {
            ErrorKind::Denied => error.with_hint(format!(
                "check the image's name, and run `docker login {}`",
                self.reference.0.registry()
            )),
            ErrorKind::Unavailable => {
                error.with_hint(format!("the server calls it as {}", self.url))
            }
            _ => error,
        }
    }
}

#[async_trait]
impl Repository for Connection {
    async fn manifest(&self, digest: &str) -> Result<Bytes> {
        let reference = self.reference.0.clone_with_digest(digest.to_owned());
        self.fetch_manifest(&reference).await.map(|(bytes, _)| bytes)
    }

    fn blob(&self, digest: String) -> BoxStream<'_, Result<Bytes>> {
        let next = move |(digest, mut download): (String, Download)| async move {
            let part = self.next_part(&digest, &mut download).await?;
            Ok(part.map(|part| (part, (digest, download))))
        };
        stream::try_unfold((digest, Download::default()), next).fuse().boxed()
    }
}

pub(crate) async fn persist<T, F: Future<Output = Result<T>>>(
    attempt: impl FnMut() -> F,
) -> Result<T> {
    let mut first_failure = None;
    let should_repeat = |error: &Error| {
        error.is_retryable()
            && first_failure.get_or_insert_with(Instant::now).elapsed() < RETRY_TIMEOUT
    };
    retry_while(attempt, should_repeat).await
}

fn sorted(failure: Failure) -> Error {
    Error::new(kind_of(&failure), cause_of(&failure))
}

fn kind_of(failure: &Failure) -> ErrorKind {
    use OciErrorCode::*;
    match failure {
        Failure::RequestError(_) | Failure::IoError(_) => ErrorKind::Unavailable,
        Failure::ServerError { code: 408 | 429 | 500.., .. } => ErrorKind::Unavailable,
        Failure::ServerError { code: 404, .. } => ErrorKind::NotFound,
        Failure::ServerError { code: 403, .. } | Failure::UnauthorizedError { .. } => {
            ErrorKind::Denied
        }
        Failure::RegistryError { envelope, .. } => match envelope.errors.first().map(|it| &it.code)
        {
            Some(Toomanyrequests) => ErrorKind::Unavailable,
            Some(Unauthorized | Denied) => ErrorKind::Denied,
            Some(BlobUnknown | ManifestUnknown | NameUnknown | NotFound) => ErrorKind::NotFound,
            _ => ErrorKind::Invalid,
        },
        _ => ErrorKind::Invalid,
    }
}

/// The last cause in the chain is the one that says what happened to a connection.
pub(crate) fn cause_of(failure: &dyn std::error::Error) -> String {
    let last = std::iter::successors(failure.source(), |it| it.source()).last();
    last.map_or_else(|| failure.to_string(), ToString::to_string)
}
