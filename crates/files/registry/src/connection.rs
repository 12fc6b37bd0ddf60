//! One repository of a registry, which may limit its rate, fail for a while, or hang up on a layer.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Error, ErrorKind, Result};
use forklog_disk::{DOCUMENT_BYTES_MAX, INDEX_TYPES, MANIFEST_TYPES, Repository};
use forklog_protocol::api::Login;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use reqwest::header::{ACCEPT, RANGE, TRANSFER_ENCODING};
use reqwest::{Client, Method, RequestBuilder, Response, StatusCode, Version};
use sha2::{Digest, Sha256, Sha384, Sha512};
use tokio::sync::Mutex;

use crate::http::{persist, read, send, successful, unreachable};
use crate::tokens::{self, Credential};
use crate::{Allowed, Pool, Reference};

/// A registry's own words go into messages, and may be a whole page.
const QUOTED_CHARS_MAX: usize = 300;
const DIGEST: &str = "docker-content-digest";

pub struct Connection {
    client: Client,
    reference: Reference,
    url: String,
    login: Option<Login>,
    /// `None` until the registry has been asked what it wants.
    credential: Mutex<Option<Credential>>,
    pool: Arc<Pool>,
}

/// A blob that is on its way.
#[derive(Default)]
struct Download {
    body: Option<Response>,
    /// Where in the blob `body` has got to. It is behind `given` if the registry ignored a range.
    position: u64,
    given: u64,
    size: Option<u64>,
    /// Where a body that had no length last ended.
    ended_at: Option<u64>,
}

impl Connection {
    pub fn new(
        allowed: &Allowed,
        reference: Reference,
        login: Option<Login>,
        pool: Arc<Pool>,
    ) -> Result<Self> {
        let scheme = if allowed.is_plain_http { "http" } else { "https" };
        let url = format!("{scheme}://{}", reference.0.resolve_registry());
        Ok(Self {
            client: pool.client()?,
            reference,
            url,
            login,
            credential: Mutex::default(),
            pool,
        })
    }

    /// The manifest or the index that the reference stands for now, and its digest.
    pub async fn resolve(&self) -> Result<(Bytes, String)> {
        self.fetch_manifest(self.reference.0.digest()).await
    }

    /// With no digest, it is the tag's.
    async fn fetch_manifest(&self, wanted: Option<&str>) -> Result<(Bytes, String)> {
        let name = wanted.or(self.reference.0.tag()).unwrap_or("latest");
        let types = [INDEX_TYPES, MANIFEST_TYPES].as_flattened().join(", ");
        let url = self.url_of("manifests", name);
        let ask = |method| self.ask(method, &url, |it| it.header(ACCEPT, &types));
        // The caller's own login is thus checked too. A registry need not answer a `HEAD`.
        if let Some(known) = self.pool.manifests.get(&url)
            && let Ok(head) = ask(Method::HEAD).await
            && head.headers().get(DIGEST).is_some_and(|it| *it == known.1)
        {
            return Ok(known);
        }
        let fetch = || async {
            let response = ask(Method::GET).await?;
            let claimed = response.headers().get(DIGEST).cloned();
            let bytes = read(response, DOCUMENT_BYTES_MAX).await?;
            let claimed = claimed.as_ref().and_then(|it| it.to_str().ok());
            let is_wrong = |digest: &&str| digest_like(digest, &bytes) != *digest;
            if let Some(digest) = wanted.into_iter().chain(claimed).find(is_wrong) {
                return Err(Error::invalid(format!("its manifest lacks the digest {digest}")));
            }
            let digest = digest_like(wanted.unwrap_or_default(), &bytes);
            Ok((bytes, digest))
        };
        let found = persist(fetch).await.map_err(|error| self.explain(&error))?;
        self.pool.manifests.insert(url, found.clone());
        Ok(found)
    }

    /// The next bytes of a blob. After a break it asks for the rest.
    async fn next_part(&self, digest: &str, download: &mut Download) -> Result<Option<Bytes>> {
        let download = &Mutex::new(download);
        let next = || async { self.try_next_part(digest, *download.lock().await).await };
        persist(next).await.map_err(|error| self.explain(&error))
    }

    /// The import checks the digest.
    async fn try_next_part(&self, digest: &str, download: &mut Download) -> Result<Option<Bytes>> {
        while download.size != Some(download.given) {
            let mut body = match download.body.take() {
                Some(body) => body,
                None => self.request(digest, download).await?,
            };
            let Some(part) = body.chunk().await.map_err(unreachable)? else {
                // With no length and no frames, a break looks like the end, which must then come twice.
                let is_framed = body.version() >= Version::HTTP_2
                    || body.headers().contains_key(TRANSFER_ENCODING);
                match download.ended_at.replace(download.given) == Some(download.given) || is_framed
                {
                    false => continue,
                    true if download.position == download.given => break,
                    true => {
                        return Err(Error::unavailable("the registry sent only part of a blob"));
                    }
                }
            };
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

    /// It goes by the digest alone, and never to the other URLs that a manifest may list.
    async fn request(&self, digest: &str, download: &mut Download) -> Result<Response> {
        // A range that starts at the very end would be refused.
        let may_be_whole = download.ended_at == Some(download.given);
        let given = download.given.saturating_sub(may_be_whole.into());
        let rest = |request: RequestBuilder| match given {
            0 => request,
            _ => request.header(RANGE, format!("bytes={given}-")),
        };
        let body = self.ask(Method::GET, &self.url_of("blobs", digest), rest).await?;
        download.position = if body.status() == StatusCode::PARTIAL_CONTENT { given } else { 0 };
        download.size = body.content_length().map(|rest| download.position.saturating_add(rest));
        Ok(body)
    }

    fn url_of(&self, kind: &str, name: &str) -> String {
        format!("{}/v2/{}/{kind}/{name}", self.url, self.reference.0.repository())
    }

    /// A refusal counts only if it follows a fresh login, since a token may expire at any time.
    async fn ask(
        &self,
        method: Method,
        url: &str,
        finish: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response> {
        let request = || finish(self.client.request(method.clone(), url));
        let origin = reqwest::Url::parse(url).ok().map(|url| url.origin());
        let response = send(self.credential().await?.apply(request())).await?;
        // A place to which the registry has redirected us must not say where the password goes.
        let is_own = Some(response.url().origin()) == origin;
        let fresh = match response.status() {
            StatusCode::UNAUTHORIZED if is_own => self.log_in(&response).await?,
            // Some registries say this of an expired token, and give no challenge with it.
            StatusCode::FORBIDDEN if is_own => self.log_in(&self.greet().await?).await?,
            _ => return successful(response).await,
        };
        *self.credential.lock().await = Some(fresh.clone());
        successful(send(fresh.apply(request())).await?).await
    }

    async fn credential(&self) -> Result<Credential> {
        let known = &mut *self.credential.lock().await;
        if let Some(credential) = known {
            return Ok(credential.clone());
        }
        Ok(known.insert(self.log_in(&self.greet().await?).await?).clone())
    }

    async fn greet(&self) -> Result<Response> {
        persist(|| send(self.client.get(format!("{}/v2/", self.url)))).await
    }

    async fn log_in(&self, challenge: &Response) -> Result<Credential> {
        let repository = self.reference.0.repository();
        tokens::fetch(&self.client, challenge, repository, self.login.as_ref()).await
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
        self.fetch_manifest(Some(digest)).await.map(|(bytes, _)| bytes)
    }

    fn blob(&self, digest: String) -> BoxStream<'_, Result<Bytes>> {
        let next = move |(digest, mut download): (String, Download)| async move {
            let part = self.next_part(&digest, &mut download).await?;
            Ok(part.map(|part| (part, (digest, download))))
        };
        stream::try_unfold((digest, Download::default()), next).fuse().boxed()
    }
}

/// The digest of `bytes` by the algorithm of `like`, or else by SHA-256.
fn digest_like(like: &str, bytes: &[u8]) -> String {
    let (algorithm, hash) = match like.split(':').next() {
        Some("sha384") => ("sha384", Sha384::digest(bytes).to_vec()),
        Some("sha512") => ("sha512", Sha512::digest(bytes).to_vec()),
        _ => ("sha256", Sha256::digest(bytes).to_vec()),
    };
    format!("{algorithm}:{}", String::from_iter(hash.iter().map(|byte| format!("{byte:02x}"))))
}
