//! The S3 operations, each carried out as its [`Fate`] dictates.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Condition, Version, compute};
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::header::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::Mutex;
use s3s::checksum::ChecksumHasher;
use s3s::dto::{self, ETag, ETagCondition, StreamingBlob};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};

use crate::bucket::{Bucket, OpenObject, Written};
use crate::control::{CONTROL_BUCKET, FAULTS_KEY, STATS_KEY};
use crate::faults::Operation;
use crate::injector::{Fate, FaultInjector};
use crate::{BUCKET, Fault, Faults, Stats};

/// Marks a reply that the server must swallow, closing the connection instead.
pub const HANG_UP: HeaderName = HeaderName::from_static("x-hang-up");

/// An upload is held in memory until it is complete.
const OBJECT_BYTES_MAX: i64 = 1 << 30;
const PAGE_KEYS_MAX: i32 = 1000;
/// A continuation token is one of these, and then the last key sent.
const SOUND_TOKEN: char = '0';
const DOOMED_TOKEN: char = '1';

pub struct Api {
    pub bucket: Arc<Bucket>,
    pub injector: Arc<Mutex<FaultInjector>>,
}

impl Api {
    fn admit(&self, operation: Operation, bucket: &str, key: &str) -> S3Result<Fate> {
        if bucket != BUCKET {
            return Err(s3_error!(NoSuchBucket));
        }
        Ok(self.injector.lock().admit(operation, key))
    }

    /// Makes a change now, later or never, and answers as a store with that fault would.
    async fn mutate<T: Send + 'static>(
        &self,
        fate: Fate,
        bytes: u64,
        change: impl FnOnce(&Bucket) -> io::Result<T> + Send + 'static,
    ) -> S3Result<T> {
        fail_early(&fate).await?;
        let bucket = self.bucket.clone();
        let landed = fate.land(move || change(&bucket));
        let landed = async { landed.await.map_err(io::Error::other)? };
        let outcome = match fate.fault {
            None => landed.await.map_err(S3Error::internal_error),
            Some(fault @ (Fault::Late | Fault::ErrorThenApplied)) => Err(failure(fault)),
            Some(fault) => landed.await.map_err(S3Error::internal_error).and(Err(failure(fault))),
        };
        fate.pace(bytes).await;
        outcome
    }

    fn read_control(&self, key: &str) -> S3Result<dto::GetObjectOutput> {
        let json = match key {
            FAULTS_KEY => serde_json::to_vec(self.injector.lock().faults()),
            STATS_KEY => {
                let (objects, bytes_stored) = self.bucket.usage();
                let counted = self.injector.lock().stats.clone();
                serde_json::to_vec(&Stats { objects, bytes_stored, ..counted })
            }
            _ => return Err(s3_error!(NoSuchKey)),
        };
        let json = json.map_err(S3Error::internal_error)?;
        Ok(dto::GetObjectOutput {
            content_length: Some(json.len() as i64),
            e_tag: Some(ETag::Strong(key.to_owned())),
            last_modified: Some(SystemTime::now().into()),
            body: Some(s3s::Body::from(json).into()),
            ..Default::default()
        })
    }

    fn write_control(&self, key: &str, json: &[u8]) -> S3Result<String> {
        if key != FAULTS_KEY {
            return Err(s3_error!(MethodNotAllowed));
        }
        let faults: Faults =
            serde_json::from_slice(json).map_err(|error| s3_error!(InvalidArgument, "{error}"))?;
        faults.validate().map_err(|error| s3_error!(InvalidArgument, "{error}"))?;
        tracing::info!(?faults, "changed behaviour");
        self.injector.lock().set_faults(faults);
        Ok(key.to_owned())
    }

    async fn delete(&self, bucket: &str, keys: Vec<String>) -> S3Result<()> {
        let fate =
            self.admit(Operation::Delete, bucket, keys.first().map_or("", String::as_str))?;
        self.mutate(fate, 0, move |bucket| bucket.delete(&keys)).await
    }
}

#[async_trait]
impl S3 for Api {
    async fn get_object(
        &self,
        request: S3Request<dto::GetObjectInput>,
    ) -> S3Result<S3Response<dto::GetObjectOutput>> {
        let dto::GetObjectInput { bucket, key, range: asked, .. } = request.input;
        if bucket == CONTROL_BUCKET {
            return self.read_control(&key).map(S3Response::new);
        }
        let fate = self.admit(Operation::Get, &bucket, &key)?;
        fail_early(&fate).await?;
        let bucket = self.bucket.clone();
        let object = compute(move || bucket.get(&key)).await;
        fate.pace(0).await;
        let object =
            object.map_err(S3Error::internal_error)?.ok_or_else(|| s3_error!(NoSuchKey))?;

        let size = object.header.size;
        let range = asked.map_or(Ok(0..size), |asked| asked.check(size))?;
        let len = range.end - range.start;
        let mut injector = self.injector.lock();
        injector.stats.count_read(&object.header.key, 1, 0);
        if fate.damage.is_some() && len > 0 {
            injector.stats.count_fault("corrupt");
        }
        Ok(S3Response::new(dto::GetObjectOutput {
            content_length: Some(len as i64),
            content_range: asked
                .map(|_| format!("bytes {}-{}/{size}", range.start, range.end.saturating_sub(1))),
            e_tag: Some(ETag::Strong(object.header.tag.clone())),
            last_modified: Some(SystemTime::UNIX_EPOCH.into()),
            body: Some(paced_body(object, range, fate, self.injector.clone())),
            ..Default::default()
        }))
    }

    async fn put_object(
        &self,
        request: S3Request<dto::PutObjectInput>,
    ) -> S3Result<S3Response<dto::PutObjectOutput>> {
        let dto::PutObjectInput { bucket, key, body, content_length, .. } = request.input;
        let (operation, condition) = match (request.input.if_none_match, request.input.if_match) {
            (None, None) => (Operation::Put, Condition::Always),
            (Some(ETagCondition::Any), None) => (Operation::ConditionalPut, Condition::Absent),
            (None, Some(ETagCondition::ETag(tag))) => {
                (Operation::ConditionalPut, Condition::Matches(Version(tag.into_value())))
            }
            _ => return Err(s3_error!(NotImplemented, "unsupported condition")),
        };
        let tag = if bucket == CONTROL_BUCKET {
            self.write_control(&key, &receive(body, content_length, None).await?.concat())?
        } else {
            let fate = self.admit(operation, &bucket, &key);
            // Even a refusal waits for the body, or the client would see only a broken pipe.
            let (body, fate) = (receive(body, content_length, fate.as_ref().ok()).await?, fate?);
            if request.input.checksum_crc64nvme.is_some_and(|stated| stated != crc_of(&body)) {
                return Err(s3_error!(BadDigest));
            }
            let len = body.iter().map(|piece| piece.len() as u64).sum();
            self.injector.lock().stats.bytes_written += len;
            match self.mutate(fate, len, move |bucket| bucket.put(&key, &body, &condition)).await? {
                Written::Stored { tag } => tag,
                Written::ConditionFailed => return Err(s3_error!(PreconditionFailed)),
                Written::NoSuchKey => return Err(s3_error!(NoSuchKey)),
            }
        };
        let e_tag = Some(ETag::Strong(tag));
        Ok(S3Response::new(dto::PutObjectOutput { e_tag, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<dto::ListObjectsV2Input>,
    ) -> S3Result<S3Response<dto::ListObjectsV2Output>> {
        let input = request.input;
        if input.delimiter.is_some_and(|delimiter| !delimiter.is_empty()) {
            return Err(s3_error!(NotImplemented, "listing with a delimiter"));
        }
        let prefix = input.prefix.unwrap_or_default();
        let fate = self.admit(Operation::List, &input.bucket, &prefix)?;
        fail_early(&fate).await?;
        fate.pace(0).await;
        let after = match &input.continuation_token {
            None => input.start_after.as_deref().unwrap_or_default(),
            Some(token) => token.strip_prefix(SOUND_TOKEN).ok_or_else(|| {
                self.injector.lock().stats.count_fault("between-pages");
                failure(Fault::BetweenPages)
            })?,
        };
        let mut limit = input.max_keys.unwrap_or(PAGE_KEYS_MAX).clamp(1, PAGE_KEYS_MAX) as usize;
        let mut found = self.bucket.list(&prefix, after, limit + 1);
        let mut mark = SOUND_TOKEN;
        if fate.fault == Some(Fault::BetweenPages) {
            (limit, mark) = (found.len().div_ceil(2), DOOMED_TOKEN);
        }
        let token = (found.len() > limit).then(|| format!("{mark}{}", found[limit - 1].key));
        found.truncate(limit);
        let contents = found.into_iter().map(|header| dto::Object {
            key: Some(header.key),
            size: Some(header.size as i64),
            e_tag: Some(ETag::Strong(header.tag)),
            last_modified: Some(SystemTime::UNIX_EPOCH.into()),
            ..Default::default()
        });
        Ok(S3Response::new(dto::ListObjectsV2Output {
            key_count: Some(contents.len() as i32),
            contents: Some(contents.collect()),
            is_truncated: Some(token.is_some()),
            next_continuation_token: token,
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<dto::DeleteObjectInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectOutput>> {
        self.delete(&request.input.bucket, vec![request.input.key]).await?;
        Ok(S3Response::new(dto::DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<dto::DeleteObjectsInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectsOutput>> {
        let keys: Vec<_> = request.input.delete.objects.into_iter().map(|id| id.key).collect();
        self.delete(&request.input.bucket, keys.clone()).await?;
        let entry = |key| dto::DeletedObject { key: Some(key), ..Default::default() };
        let deleted = Some(keys.into_iter().map(entry).collect());
        Ok(S3Response::new(dto::DeleteObjectsOutput { deleted, ..Default::default() }))
    }
}

/// The library checks a body's SHA-256, and leaves this to the service.
fn crc_of(body: &[Bytes]) -> String {
    let mut hasher = ChecksumHasher { crc64nvme: Some(Default::default()), ..Default::default() };
    body.iter().for_each(|piece| hasher.update(piece));
    hasher.finalize().checksum_crc64nvme.expect("it was asked for")
}

/// Fails a request whose fault leaves the bucket untouched.
async fn fail_early(fate: &Fate) -> S3Result<()> {
    match fate.fault {
        Some(fault @ (Fault::Error | Fault::SlowDown | Fault::Closed | Fault::Conflict)) => {
            fate.pace(0).await;
            Err(failure(fault))
        }
        _ => Ok(()),
    }
}

fn failure(fault: Fault) -> S3Error {
    match fault {
        Fault::SlowDown => s3_error!(SlowDown),
        Fault::Conflict => s3_error!(ConditionalRequestConflict),
        Fault::Closed | Fault::AppliedThenClosed | Fault::Late => {
            let mut error = s3_error!(InternalError);
            error.set_headers(HeaderMap::from_iter([(HANG_UP, HeaderValue::from(1))]));
            error
        }
        _ => s3_error!(InternalError),
    }
}

async fn receive(
    body: Option<StreamingBlob>,
    len: Option<i64>,
    fate: Option<&Fate>,
) -> S3Result<Vec<Bytes>> {
    match (body, len) {
        (_, None) => Err(s3_error!(MissingContentLength)),
        (_, Some(len)) if len > OBJECT_BYTES_MAX => Err(s3_error!(EntityTooLarge)),
        (Some(body), _) => {
            let carried = body.and_then(|piece| async move {
                OptionFuture::from(fate.map(|fate| fate.carry(piece.len() as u64))).await;
                Ok(piece)
            });
            carried.try_collect().await.map_err(|_| s3_error!(IncompleteBody))
        }
        (None, _) => Ok(Vec::new()),
    }
}

fn paced_body(
    object: OpenObject,
    range: Range<u64>,
    fate: Fate,
    injector: Arc<Mutex<FaultInjector>>,
) -> StreamingBlob {
    let (object, Range { start, mut end }) = (Arc::new(object), range);
    let damaged = fate.damage.and_then(|draw| draw.checked_rem(end - start)).map(|at| start + at);
    let cut = (fate.fault == Some(Fault::CutShort)).then(|| Err(io::Error::other("cut short")));
    if cut.is_some() {
        end = start.midpoint(end);
    }
    let (piece_bytes, fate) = (fate.piece_bytes(), Arc::new(fate));
    let pieces = stream::iter((start..end).step_by(piece_bytes as usize)).then(move |from| {
        let (object, fate, injector) = (object.clone(), fate.clone(), injector.clone());
        let (file, to) = (object.clone(), end.min(from + piece_bytes));
        async move {
            let mut bytes = tokio::task::spawn_blocking(move || file.read(from..to)).await??;
            if let Some(at) = damaged.filter(|at| (from..to).contains(at)) {
                bytes[(at - from) as usize] ^= 0x10;
            }
            tokio::join!(fate.pace(to - start), fate.carry(to - from));
            injector.lock().stats.count_read(&object.header.key, 0, to - from);
            Ok(Bytes::from(bytes))
        }
    });
    StreamingBlob::wrap(pieces.chain(stream::iter(cut)))
}
