//! The HTTP client under the S3 library.
//!
//! The library sorts failures by status alone, so to it a missing bucket is a missing object.
//! This layer turns each failing reply into a [`Refusal`] that keeps the store's own error code.
//! It also checks listings, since the library takes any XML for the last page of one.

use std::error::Error as StdError;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use forklog_core::descriptors::{StoreShare, shares};
use forklog_core::flow::Progress;
use forklog_core::{
    DAMAGE_TRIAL_SUFFIX, Error, Result, TRIAL_PREFIX, commit_threads, is_read_back,
};
use futures::{TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use url::Url;

use crate::put_off::PutOff;
use crate::{StoreArgs, descriptors};

/// Under the 20 s or so after which S3 closes an idle connection.
const IDLE_MAX: Duration = Duration::from_secs(15);
/// An upload reports progress each time that its connection takes this much more.
const PIECE_BYTES: usize = 128 << 10;

/// The code of a [`Refusal`] that stands for a write which the store says that it will expire.
pub const WOULD_EXPIRE: &str = "with an expiry date";

/// The code of one that stands for a damaged trial write which the store took.
pub const KEEPS_DAMAGE: &str = "for a body that was damaged on purpose";

#[derive(Debug, thiserror::Error)]
#[error("status {status} {code}")]
pub struct Refusal {
    pub status: u16,
    /// Such as `NoSuchKey`. Empty if the reply was not S3's, but a proxy's, say.
    pub code: String,
}

impl Refusal {
    pub fn behind(error: &object_store::Error) -> Option<&Self> {
        causes(error).find_map(|cause| cause.downcast_ref())
    }
}

pub fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn StdError + 'static)> {
    std::iter::successors(Some(error as &dyn StdError), |&error| error.source())
}

/// A pool of HTTP/1 connections: stores cap each connection's speed, so sharing one would be slow.
#[derive(Clone, Debug)]
pub struct Http {
    client: reqwest::Client,
    /// A server's second pool, for its [`commit_threads`].
    for_commits: Option<reqwest::Client>,
    /// Keys are fetched one at a time, and must not wait behind the requests that need them.
    is_for_bucket: bool,
    put_off: Arc<PutOff>,
}

impl Http {
    fn builder(args: &StoreArgs) -> Result<reqwest::ClientBuilder> {
        let mut builder = reqwest::Client::builder()
            .http1_only()
            .pool_idle_timeout(IDLE_MAX)
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .retry(reqwest::retry::never());
        if let Some(proxy) = &args.store_proxy {
            let malformed = |_| Error::invalid("the URL of the store's proxy is malformed");
            builder = builder.proxy(reqwest::Proxy::https(proxy).map_err(malformed)?);
        }
        Ok(builder)
    }

    fn build(builder: reqwest::ClientBuilder) -> Result<reqwest::Client> {
        let failed = |error| Error::invalid(format!("cannot set up TLS for the store: {error:?}"));
        builder.build().map_err(failed)
    }

    /// For the services that give out keys. A cloud's has one of the system's authorities, whatever
    /// the store has, and a private store may be its own STS.
    pub fn for_roles(args: &StoreArgs) -> Result<Self> {
        let own = args.store_ca.as_deref().map(certificates).transpose()?;
        let client = Self::build(Self::builder(args)?.tls_certs_merge(own.unwrap_or_default()))?;
        Ok(Self { client, for_commits: None, is_for_bucket: false, put_off: Arc::default() })
    }

    pub fn new(bucket: &Url, args: &StoreArgs) -> Result<Self> {
        let for_commits = || Self::pool_for(bucket, args, shares().map(|it| &it.commits));
        Ok(Self {
            client: Self::pool_for(bucket, args, shares().map(|it| &it.store))?,
            for_commits: commit_threads::are_started().then(for_commits).transpose()?,
            is_for_bucket: true,
            put_off: Arc::default(),
        })
    }

    fn pool_for(
        bucket: &Url,
        args: &StoreArgs,
        share: Option<&StoreShare>,
    ) -> Result<reqwest::Client> {
        let mut builder = descriptors::bound(Self::builder(args)?, share);
        let is_plain = bucket.scheme() == "http";
        // Plain text must stay on loopback, whatever a name server makes of `BUCKET.localhost`.
        if let Some(name) = bucket.domain().filter(|_| is_plain && args.store_virtual_hosted) {
            builder = builder.resolve(name, (Ipv4Addr::LOCALHOST, 0).into());
        }
        Self::build(match &args.store_ca {
            _ if is_plain => builder.tls_certs_only([]),
            Some(path) => builder.tls_certs_only(certificates(path)?),
            None => builder,
        })
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let target = (request.method().clone(), request.uri().clone());
        if let Some(refusal) = self.put_off.refusal(&target) {
            return Err(HttpError::new(HttpErrorKind::Unknown, refusal));
        }
        let place = if self.is_for_bucket { descriptors::place_for_request().await? } else { None };
        let response = self.send_in_pieces(request).await?;
        self.put_off.note(&target, &response);
        let Some(place) = place else { return Ok(response) };
        let keep_place = move |frame| {
            let _kept = &place;
            frame
        };
        Ok(response.map(|body| HttpResponseBody::new(body.map_frame(keep_place))))
    }

    /// The library would hand over a body in one piece, and so hide how far it has got.
    async fn send_in_pieces(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let own = self.for_commits.as_ref().filter(|_| commit_threads::is_current());
        let client = own.unwrap_or(&self.client);
        if request.body().content_length() <= PIECE_BYTES {
            return HttpService::call(client, request).await;
        }
        let ((head, body), progress) = (request.into_parts(), Progress::current());
        let pieces = body.into_data_stream().map_ok(|whole| {
            let starts = (0..whole.len()).step_by(PIECE_BYTES);
            let piece = move |start| whole.slice(start..whole.len().min(start + PIECE_BYTES));
            stream::iter(starts.map(piece).map(Ok::<_, HttpError>))
        });
        let (sent, mut offset) = (Progress::sent(), 0);
        let body = pieces.try_flatten().inspect_ok(move |piece| {
            progress.note();
            // The last piece is thus left out, so the store's answer shows as progress too.
            sent.bytes.fetch_max(offset, Relaxed);
            offset += piece.len() as u64;
        });
        let request = client.request(head.method, head.uri.to_string()).headers(head.headers);
        let failed = |error| HttpError::new(HttpErrorKind::Request, error);
        let response = request.body(reqwest::Body::wrap_stream(body)).send().await;
        let response = http::Response::from(response.map_err(failed)?);
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(failed))))
    }
}

fn certificates(path: &Path) -> Result<Vec<reqwest::Certificate>> {
    let shown = path.display();
    let pem = forklog_core::text::read_bytes(path)
        .map_err(|error| Error::invalid(format!("cannot read {shown}: {error}")))?;
    // A system's bundle may have comments in any encoding.
    let pem = forklog_core::text::without_marks(&String::from_utf8_lossy(&pem));
    let found = reqwest::Certificate::from_pem_bundle(pem.as_bytes()).ok();
    let found = found.filter(|all| !all.is_empty());
    found.ok_or_else(|| Error::invalid(format!("{shown} holds no PEM certificate")))
}

impl HttpConnector for Http {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Http {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // MinIO drops a connection, unannounced, after refusing a write. The read that follows
        // every refusal may already have picked it, and a read is safe to send again.
        let again = (request.method() == reqwest::Method::GET).then(|| request.clone());
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let (is_write, uri) = (request.method() == reqwest::Method::PUT, request.uri().clone());
        let is_trial = is_write && uri.path().contains(TRIAL_PREFIX);
        let is_stale = |kind| matches!(kind, HttpErrorKind::Request | HttpErrorKind::Interrupted);
        if is_trial && uri.path().ends_with(DAMAGE_TRIAL_SUFFIX) {
            let damaged = request.clone().map(|body| vec![0; body.content_length()].into());
            let response = self.send(damaged).await?;
            let status = response.status().as_u16();
            if response.status().is_success() {
                let refusal = Refusal { status, code: KEEPS_DAMAGE.into() };
                return Err(HttpError::new(HttpErrorKind::Unknown, refusal));
            }
            // Any other failure says nothing of whether the store looked at the body.
            if status != 400 {
                return Err(refusal_in(response).await);
            }
        }
        let response = match (self.send(request).await, again) {
            (Err(error), Some(again)) if is_stale(error.kind()) => self.send(again).await?,
            (outcome, _) => outcome?,
        };
        let is_save = is_write && ["/packs/", "/slots/"].iter().any(|it| uri.path().contains(it));
        // Other reads pass, so that what was stored before the rule stays readable.
        if has_expiry_date(&response) && (is_trial || is_save || is_read_back()) {
            let refusal = Refusal { status: response.status().as_u16(), code: WOULD_EXPIRE.into() };
            return Err(HttpError::new(HttpErrorKind::Unknown, refusal));
        }
        match response.status().is_success() {
            true if is_listing => whole_page(response).await,
            true => Ok(response),
            false => Err(refusal_in(response).await),
        }
    }
}

async fn refusal_in(response: HttpResponse) -> HttpError {
    let status = response.status().as_u16();
    match response.into_body().bytes().await {
        Ok(body) => {
            let code = element(&String::from_utf8_lossy(&body), "Code").to_owned();
            HttpError::new(HttpErrorKind::Unknown, Refusal { status, code })
        }
        Err(error) => error,
    }
}

/// S3 Express sends the header too, but only says `NotImplemented` in it.
fn has_expiry_date(response: &HttpResponse) -> bool {
    let expiration = response.headers().get("x-amz-expiration").and_then(|it| it.to_str().ok());
    expiration.is_some_and(|it| it.contains("expiry-date"))
}

/// Refuses what is no page of a listing, or says that more follow and not how to get them.
async fn whole_page(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    let text = String::from_utf8_lossy(&body);
    let is_cut_off = element(&text, "IsTruncated") == "true"
        && element(&text, "NextContinuationToken").is_empty();
    if is_cut_off || !text.contains("<ListBucketResult") {
        let cause = std::io::Error::other("the reply is not a whole listing");
        return Err(HttpError::new(HttpErrorKind::Unknown, cause));
    }
    let page = String::from_iter(text.split_inclusive("</Contents>").map(without_unreadable_entry));
    Ok(HttpResponse::from_parts(head, page.into()))
}

/// The S3 library fails a whole page for one key that is no path by its rules. No key of forklog's is
/// such, so the entry that ends `xml` is left out if it has one.
fn without_unreadable_entry(xml: &str) -> &str {
    let Some((before, entry)) = xml.rsplit_once("<Contents>") else { return xml };
    let key = element(entry, "Key");
    let is_control = |reference: &str| {
        let number = reference.split(';').next().unwrap_or_default();
        let code = number.strip_prefix('x').map_or(number.parse(), |it| u8::from_str_radix(it, 16));
        code.is_ok_and(|code| code.is_ascii_control())
    };
    let is_unreadable =
        object_store::path::Path::parse(key).is_err() || key.split("&#").skip(1).any(is_control);
    if is_unreadable { before } else { xml }
}

/// The text of the first element with this name, and empty if there is none.
pub fn element<'a>(xml: &'a str, name: &str) -> &'a str {
    let after = xml.split_once(&format!("<{name}>")).map_or("", |(_, after)| after);
    after.split_once('<').map_or("", |(text, _)| text)
}
