//! [`Store`] over the S3 API: one attempt per call, and no failure mistaken for an answer.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::flow::{Progress, Turnstile};
use forklog_core::retry::DELETES_AT_ONCE;
use forklog_core::{
    Condition, DAMAGE_TRIAL_SUFFIX, Error, Listed, Object, PutOutcome, Result, Store, TRIAL_PREFIX,
    Version,
};
use futures::{FutureExt, StreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutResult, RetryConfig, UpdateVersion,
};
use parking_lot::Mutex;

use crate::complaints::Complaint;
use crate::digests::{Clients, Digest};
use crate::http::{Http, KEEPS_DAMAGE, Refusal, WOULD_EXPIRE, causes};
use crate::identity::NoKeys;
use crate::{Location, StoreArgs, identity};

/// Fifty times the p99 of a small request.
const TIMEOUT: Duration = Duration::from_secs(5);
/// How long one page of a listing may take. In a versioned bucket each deleted object leaves a
/// marker, and a page that crosses many has taken two minutes.
const LISTING_TIMEOUT: Duration = Duration::from_secs(300);
/// A body that has begun to arrive may pause for this long, as TCP does on a crowded link.
const STALL_MAX: Duration = Duration::from_secs(10);
/// The end of an upload, up to this much, leaves the kernel's buffers unseen. So an upload may be
/// silent while a link of the slowest rate sends it and those that began before it. If a whole wave
/// of uploads is lost, its first one is then still repeated in good time.
const BUFFERED_BYTES_MAX: usize = 4 << 20;
const SLOWEST_BYTES_PER_SECOND: f64 = 50e3;
/// The most packs that flow control has in flight at once.
const UPLOADS_SHARING_MAX: usize = 64;
const DELETE: &str = "delete";

pub struct S3Store {
    clients: Clients,
    digest: Mutex<Digest>,
    location: Location,
    denials: Complaint,
    /// What the uploads in flight may have in buffers.
    buffered_bytes: AtomicUsize,
    /// Deletes can wait, so they leave a limited store's allowance to commits.
    deletes: Turnstile,
}

impl S3Store {
    pub fn new(location: Location, args: &StoreArgs) -> Result<Self> {
        let region = args.region()?;
        let bucket = location.bucket_url(region, args.store_virtual_hosted)?;
        let http = Http::new(&bucket, args)?;
        let builder = AmazonS3Builder::new()
            .with_credentials(identity::credentials(args, |name| std::env::var(name).ok())?)
            .with_region(region)
            .with_bucket_name(&location.bucket)
            // With this setting the library takes the endpoint for the bucket's whole URL.
            .with_virtual_hosted_style_request(true)
            .with_endpoint(bucket.as_str().trim_end_matches('/'))
            .with_s3_express(location.express_zone().is_some())
            .with_http_connector(http)
            // A retried create would find its own first copy, and report that it had lost.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            // A bulk delete has its keys in a body that MinIO and SeaweedFS do not check, so damage
            // could name a live object. A single one has its key in the signed path.
            .with_disable_bulk_delete(true);
        let clients = Clients::new(builder)?;
        let digest = Digest::untried(location.express_zone().is_some());
        tracing::info!(%bucket, prefix = location.prefix, "using the store");
        Ok(Self {
            clients,
            digest: Mutex::new(digest),
            location,
            denials: Complaint::new(),
            buffered_bytes: 0.into(),
            deletes: Turnstile::default(),
        })
    }

    async fn send(
        &self,
        key: &str,
        bytes: Bytes,
        mode: PutMode,
        digest: Digest,
    ) -> Result<object_store::Result<PutResult>> {
        let (path, own) = (self.path(key)?, bytes.len().min(BUFFERED_BYTES_MAX));
        let earlier = self.buffered_bytes.fetch_add(own, Relaxed);
        scopeguard::defer! { self.buffered_bytes.fetch_sub(own, Relaxed); }
        // Connections share a link equally, so a small upload does not wait for large ones to end.
        let buffered = own + earlier.min(own * UPLOADS_SHARING_MAX);
        let limit = TIMEOUT + Duration::from_secs_f64(buffered as f64 / SLOWEST_BYTES_PER_SECOND);
        let client = self.clients.sending(digest, &bytes)?;
        bounded(limit, client.put_opts(&path, bytes.into(), mode.into())).await
    }

    /// Fails unless the store refuses a damaged copy of the body, and takes the sound one, under the hashes
    /// that hosts send. It then settles on the cheapest single hash for which the same holds. [`Http`] sends
    /// the damaged copy, which a store may keep, so no write has a condition.
    async fn try_digests(&self, key: &str, bytes: Bytes) -> Result<PutOutcome> {
        let is_express = self.location.express_zone().is_some();
        let send = |digest| self.send(key, bytes.clone(), PutMode::Overwrite, digest);
        let stored = send(Digest::untried(is_express)).await?;
        let stored = stored.map_err(|error| self.explain("write", key, &error))?;
        for digest in Digest::SINGLE.into_iter().filter(|it| !is_express || *it != Digest::Md5) {
            // A failure of any kind only leaves this client with a dearer hash.
            if let Ok(Ok(_)) = send(digest).await {
                tracing::debug!(bucket = self.location.bucket, ?digest, "the store checks");
                *self.digest.lock() = digest;
                break;
            }
        }
        Ok(PutOutcome::Stored(version(stored.e_tag)?))
    }

    fn path(&self, key: &str) -> Result<Path> {
        Path::parse(format!("{}{key}", self.location.prefix))
            .map_err(|error| Error::invalid(format!("bad object name: {error}")))
    }

    async fn fetch(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>> {
        let is_ranged = range.is_some();
        let (path, options) = (self.path(key)?, GetOptions::new().with_range(range));
        let reply = match bounded(TIMEOUT, self.clients.usual.get_opts(&path, options)).await? {
            Ok(reply) => reply,
            Err(error) => {
                return match Refusal::behind(&error).map(|no| (no.status, no.code.as_str())) {
                    Some((404, "NoSuchKey")) => Ok(None),
                    Some((416, _)) if is_ranged => {
                        Ok(Some(Object { bytes: Bytes::new(), version: Version(String::new()) }))
                    }
                    _ => Err(self.explain("read", key, &error)),
                };
            }
        };
        let version = version(reply.meta.e_tag.clone())?;
        let len = reply.range.end - reply.range.start;
        let (mut body, mut pieces) = (reply.into_stream(), Vec::new());
        Progress::report();
        while let Some(piece) = bounded(STALL_MAX, body.next()).await? {
            let piece = piece.map_err(|error| self.explain("read", key, &error))?;
            Progress::report_received(piece.len());
            pieces.push(piece);
        }
        // A piece is a slice of the connection's buffer, which a copy lets go.
        let bytes = Bytes::from(pieces.concat());
        if bytes.len() as u64 != len {
            return Err(Error::unavailable(format!("the store sent only part of {key}")));
        }
        Ok(Some(Object { bytes, version }))
    }

    async fn delete_one(&self, key: &str) -> Result<()> {
        let outcome = bounded(TIMEOUT, self.clients.usual.delete(&self.path(key)?)).await?;
        let refusal = outcome.as_ref().err().and_then(Refusal::behind);
        self.deletes.note(refusal.is_some_and(|no| matches!(no.status, 429 | 503)));
        if let Err(error) = &outcome
            && refusal.is_none_or(|no| no.code != "NoSuchKey")
        {
            return Err(self.explain(DELETE, key, error));
        }
        Progress::report();
        Ok(())
    }

    /// Lists page after page, to the end or until it has enough.
    async fn list_until(
        &self,
        prefix: &str,
        after: Option<&str>,
        is_enough: fn(&[Listed]) -> bool,
    ) -> Result<Vec<Listed>> {
        let (mut listed, mut page_token) = (Vec::new(), None);
        loop {
            let page;
            (page, page_token) = self.page(prefix, after, page_token).await?;
            listed.extend(page);
            if page_token.is_none() || is_enough(&listed) {
                // Directory buckets list in no particular order.
                listed.sort_by(|a, b| a.key.cmp(&b.key));
                return Ok(listed);
            }
        }
    }

    async fn page(
        &self,
        prefix: &str,
        after: Option<&str>,
        page_token: Option<String>,
    ) -> Result<(Vec<Listed>, Option<String>)> {
        let root = &self.location.prefix;
        // S3 Express lists only whole directories.
        let asked = match self.location.express_zone() {
            Some(_) => prefix.trim_end_matches(|char| char != '/'),
            None => prefix,
        };
        let full_prefix = format!("{root}{asked}");
        let offset = after.filter(|_| page_token.is_none()).map(|key| format!("{root}{key}"));
        let options =
            PaginatedListOptions { page_token, offset, ..PaginatedListOptions::default() };
        let page = bounded(
            LISTING_TIMEOUT,
            self.clients.usual.list_paginated(Some(&full_prefix), options),
        )
        .await?;
        let page = page.map_err(|error| self.explain("list", prefix, &error))?;
        let listed = page.result.objects.iter().filter_map(|object| {
            let key = object.location.as_ref().strip_prefix(root)?.to_owned();
            (asked == prefix || key.starts_with(prefix))
                .then_some(Listed { key, size: object.size })
        });
        // An empty token ends a listing too. Sending it back could start it over.
        Ok((listed.collect(), page.page_token.filter(|token| !token.is_empty())))
    }

    fn explain(&self, verb: &str, key: &str, error: &object_store::Error) -> Error {
        if let Some(NoKeys(cause)) = causes(error).find_map(|cause| cause.downcast_ref()) {
            self.log_now_and_then(&cause.message, "the store is out of reach for want of keys");
            return cause.clone();
        }
        let cause = causes(error).last().expect("the error itself is the first");
        let message = format!("cannot {verb} {key} in bucket {}: {cause}", self.location.bucket);
        match Refusal::behind(error).map(|no| (no.status, no.code.as_str())) {
            Some((_, "NoSuchBucket")) => {
                Error::invalid(message).with_hint("create the bucket, or correct --store")
            }
            Some((_, WOULD_EXPIRE)) => {
                let hint =
                    "a lifecycle rule would delete the cluster's data; keep it off this prefix";
                if key.starts_with(TRIAL_PREFIX) {
                    return Error::invalid(message).with_hint(hint);
                }
                // A save waits for the rule to go, as it does for the end of an outage.
                self.log_now_and_then(&message, hint);
                Error::unavailable(message).with_hint(hint)
            }
            Some((_, KEEPS_DAMAGE)) => Error::invalid(message).with_hint(
                "this store would keep a save that was damaged on its way; use one that checks a \
                 body against its signature or its Content-MD5",
            ),
            // A machine that wakes from a pause has an old clock, but only for a moment.
            Some((_, "RequestTimeTooSkewed")) => {
                Error::unavailable(message).with_hint("check this machine's clock")
            }
            Some((401 | 403, _) | (_, "ExpiredToken" | "InvalidToken")) => {
                self.log_now_and_then(&message, "the store denied a request; check its keys");
                Error::denied(message).with_hint("check the store's keys and their permissions")
            }
            Some(
                (301, _)
                | (_, "AuthorizationHeaderMalformed" | "IllegalLocationConstraintException"),
            ) => Error::invalid(message).with_hint("check --store-region"),
            Some((405 | 501, _)) => Error::invalid(message)
                .with_hint("forklog needs an S3 service with conditional writes"),
            // A bucket's key is kept by KMS, which refuses too many requests with a 400.
            Some((429 | 503, _) | (_, "KMS.ThrottlingException" | "ThrottlingException")) => {
                Progress::report_throttled();
                if verb != DELETE {
                    self.deletes.note_others_refusal();
                }
                Error::unavailable(message)
            }
            _ => {
                static FAILURES: Complaint = Complaint::new();
                if FAILURES.is_due() {
                    tracing::warn!(cause = message, "a request to the store failed");
                }
                Error::unavailable(message)
            }
        }
    }

    /// Expired keys would otherwise look like an outage.
    fn log_now_and_then(&self, cause: &str, advice: &str) {
        if self.denials.is_due() {
            tracing::error!(cause, "{advice}");
        }
    }
}

#[async_trait]
impl Store for S3Store {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        self.fetch(key, None).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        // HTTP cannot ask for no bytes.
        let asked = if range.is_empty() { 0..1 } else { range.clone() };
        let object = self.fetch(key, Some(asked)).await?;
        Ok(object.map(|object| if range.is_empty() { Bytes::new() } else { object.bytes }))
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        if key.starts_with(TRIAL_PREFIX) && key.ends_with(DAMAGE_TRIAL_SUFFIX) {
            return self.try_digests(key, bytes).await;
        }
        let is_conditional = condition != Condition::Always;
        let mode = match condition {
            Condition::Always => PutMode::Overwrite,
            Condition::Absent => PutMode::Create,
            Condition::Matches(Version(tag)) => {
                PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None })
            }
        };
        let digest = *self.digest.lock();
        match self.send(key, bytes, mode, digest).await? {
            Ok(stored) => Ok(PutOutcome::Stored(version(stored.e_tag)?)),
            Err(error) => match Refusal::behind(&error).map(|no| (no.status, no.code.as_str())) {
                Some((304 | 409 | 412, _) | (404, "NoSuchKey")) if is_conditional => {
                    Ok(PutOutcome::Refused)
                }
                _ => Err(self.explain("write", key, &error)),
            },
        }
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.list_until(prefix, None, |_| false).await
    }

    async fn list_after(&self, prefix: &str, after: &str) -> Result<Vec<Listed>> {
        // S3 Express cannot start a listing at a key, but it has no markers to skip either.
        let start = Some(after).filter(|_| self.location.express_zone().is_none());
        let mut listed = self.list_until(prefix, start, |_| false).await?;
        listed.retain(|object| object.key.as_str() > after);
        Ok(listed)
    }

    async fn list_page(
        &self,
        prefix: &str,
        page_token: Option<String>,
    ) -> Result<(Vec<Listed>, Option<String>)> {
        self.page(prefix, None, page_token).await
    }

    async fn has_any(&self, prefix: &str) -> Result<bool> {
        Ok(!self.list_until(prefix, None, |listed| !listed.is_empty()).await?.is_empty())
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        for batch in keys.chunks(DELETES_AT_ONCE) {
            // One key of each batch waits at a time, so that all batches advance.
            let passed = stream::iter(batch).then(|key| self.deletes.pass().map(move |()| key));
            let deletes = passed.map(|key| self.delete_one(key));
            let outcomes: Vec<_> = deletes.buffer_unordered(batch.len()).collect().boxed().await;
            outcomes.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }
}

/// The time starts afresh whenever the connection takes more of the request's body.
async fn bounded<T>(limit: Duration, request: impl Future<Output = T>) -> Result<T> {
    static SILENCES: Complaint = Complaint::new();
    let silence = || {
        if SILENCES.is_due() {
            tracing::warn!(?limit, "the store left a request unanswered");
        }
        Error::unavailable(format!("the store did not answer within {limit:.0?}"))
    };
    Progress::default().timeout(limit, request).await.ok_or_else(silence)
}

fn version(tag: Option<String>) -> Result<Version> {
    tag.map(Version).ok_or_else(|| Error::unavailable("the store's answer has no ETag"))
}
