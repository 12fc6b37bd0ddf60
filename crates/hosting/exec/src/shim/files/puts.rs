//! `put`, which applies once for each key.

use std::collections::HashMap;
use std::sync::Arc;

use blake3::Hash;
use forklog_core::{Error, ErrorCode, ErrorKind, Result};
use forklog_protocol::api::{Done, Put, PutFile, PutKind};
use forklog_protocol::node::Refusal;
use forklog_protocol::stream::Stream;
use forklog_protocol::{Attempt, Attempted, Call};
use futures::executor::block_on;
use tokio::sync::{Mutex, Semaphore};

use super::blocking;
use super::paths::Paths;
use super::uploads::Uploads;
use super::writing::Writer;
use crate::shim::commands::{fingerprints, key_reused};
use crate::shim::refusals::Refusals;

/// Every key lasts as long as the lease. This many take some 80 MB.
const KEYS_MAX: usize = 1_000_000;
/// Bounds the calls that wait for a mount that is held up. Their callers may have given up long ago.
const WAITING_BYTES_MAX: usize = 32 << 20;
/// About what a call takes for each of its files, besides their text.
const FILE_OVERHEAD_BYTES: usize = 256;
/// Clients of 0.7 end a key with this if the call has only the start of a file.
const PART_OF_A_FILE: &str = "+file-goes-on+";

pub struct Puts {
    paths: Arc<Paths>,
    /// It has a permit for each byte.
    waiting: Semaphore,
    /// Its lock also keeps two copies of one `put` apart.
    done: Arc<Mutex<DonePuts>>,
    uploads: Arc<Uploads>,
}

#[derive(Default)]
struct DonePuts {
    /// The hash of each key's request.
    requests: HashMap<ShortHash, ShortHash>,
    refusals: Refusals,
    uploads: Arc<Uploads>,
}

type ShortHash = [u8; 16];

impl Puts {
    pub fn new(paths: Arc<Paths>) -> Arc<Self> {
        let (done, waiting) = (DonePuts::default(), Semaphore::new(WAITING_BYTES_MAX));
        Arc::new(Self {
            paths,
            waiting,
            uploads: done.uploads.clone(),
            done: Arc::new(done.into()),
        })
    }

    pub async fn put(self: Arc<Self>, copy: Attempted<Put>) -> Result<Done> {
        let Attempted { call, attempt } = copy;
        let bytes = Put::WIRE.encode(&call).len() + (call.files.len() + 1) * FILE_OVERHEAD_BYTES;
        let bytes = bytes.min(WAITING_BYTES_MAX) as u32;
        let busy = |_| Error::unavailable(format!("too many puts wait for lease {}", call.lease));
        let _waiting = self.waiting.try_acquire_many(bytes).map_err(busy)?;
        let (paths, mut done) = (self.paths.clone(), self.done.clone().lock_owned().await);
        blocking(move || done.put(&paths, &call, attempt, KEYS_MAX)).await.map(|()| Done {})
    }

    pub async fn refuse(self: Arc<Self>, Refusal { key, attempt, error }: Refusal) -> Result<bool> {
        let bytes = (FILE_OVERHEAD_BYTES + key.len() + error.message.len()).min(WAITING_BYTES_MAX);
        let busy = |_| Error::unavailable("too many puts wait for the lease");
        let _waiting = self.waiting.try_acquire_many(bytes as u32).map_err(busy)?;
        Ok(self.done.lock().await.refuse(&key, Some(attempt), error))
    }

    /// Whether one is being written, or its caller may yet bring more of its bytes.
    pub fn has_unfinished(&self) -> bool {
        self.done.try_lock().is_err() || self.uploads.has_unfinished()
    }

    /// Takes the bytes of a `put` that is `streamed`.
    pub async fn receive(&self, key: &str, stream: &mut Stream) -> Result<()> {
        let unknown = || Error::not_found(format!("no streamed put has the key {key:?}"));
        self.uploads.find(key).ok_or_else(unknown)?.receive(stream).await
    }
}

impl DonePuts {
    /// Returns whether a call has taken the key.
    fn refuse(&mut self, key: &str, attempt: Option<Attempt>, error: Error) -> bool {
        let key = blake3::hash(key.as_bytes());
        self.refusals.record(key, attempt, error);
        self.requests.contains_key(&shorten(key))
    }

    fn put(
        &mut self,
        paths: &Arc<Paths>,
        call: &Put,
        attempt: Option<Attempt>,
        keys_max: usize,
    ) -> Result<()> {
        let (key, request) = fingerprints(&call.key, call)?;
        match self.requests.get(&shorten(key)) {
            Some(first) if *first != shorten(request) => return Err(key_reused(&call.key)),
            // Its caller may have undone what was written, so the key must never pass for done.
            Some(_) if self.uploads.find(&call.key).is_some_and(|it| it.has_failed()) => {
                let message = format!("the put with the key {:?} was refused part way", call.key);
                return Err(Error::new(ErrorKind::KeyReused, message)
                    .with_hint("use a new key")
                    .with_code(ErrorCode::PartlyPut));
            }
            Some(_) => return Ok(()),
            None => {}
        }
        self.refusals.check(key, attempt)?;
        if self.requests.len() >= keys_max {
            return Err(Error::invalid(format!("a lease takes at most {keys_max} calls of put"))
                .with_hint("pause the session, and resume it"));
        }
        if call.key.ends_with(PART_OF_A_FILE) || call.files.iter().any(|it| it.offset > 0) {
            return Err(Error::invalid("a file can no longer be put in pieces")
                .with_hint("upgrade the client, or send the file as `streamed`"));
        }
        let writer = Writer::new(paths, call.owner)?;
        if call.streamed {
            let file = streamed_file(call)?;
            writer.check_path(file)?;
            self.uploads.begin(paths.clone(), &call.key, call.owner, file.clone())?;
        } else {
            let decoded = call.files.iter().map(|it| it.data_base64.bytes());
            for (file, data) in call.files.iter().zip(decoded.collect::<Result<Vec<_>>>()?) {
                block_on(writer.write(file, &data[..]))?;
            }
        }
        self.requests.insert(shorten(key), shorten(request));
        Ok(())
    }
}

fn streamed_file(call: &Put) -> Result<&PutFile> {
    match &call.files[..] {
        [file @ PutFile { kind: PutKind::File | PutKind::Archive, .. }]
            if file.data_base64.as_str().is_empty() =>
        {
            Ok(file)
        }
        _ => Err(Error::invalid("a streamed put has one file or archive, with no data")),
    }
}

fn shorten(hash: Hash) -> ShortHash {
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use forklog_protocol::api::{Base64, FilePath, PIECE_BYTES_MAX};

    use super::*;

    fn paths(dir: &Path) -> Arc<Paths> {
        Arc::new(Paths { workspace: dir.into(), seen_at: "/".into(), covered: Vec::new() })
    }

    /// A call that writes as much as it can to the file `f`.
    fn call(key: &str, byte: u8) -> Put {
        let (path, data_base64) = (FilePath::new(b"f"), Base64::new(&vec![byte; PIECE_BYTES_MAX]));
        let files = vec![PutFile { path, data_base64, ..PutFile::default() }];
        let lease = "l-0-1-1-1".parse().unwrap();
        Put { lease, key: key.into(), owner: None, files, streamed: false }
    }

    #[test]
    fn past_the_limit_a_new_key_is_refused_and_none_is_forgotten() {
        let (dir, mut done) = (tempfile::tempdir().unwrap(), DonePuts::default());
        let mut put = |key, byte| done.put(&paths(dir.path()), &call(key, byte), None, 2);
        put("first", 1).and(put("second", 2)).unwrap();
        assert_eq!(put("third", 3).unwrap_err().kind, ErrorKind::Invalid);
        assert_eq!(put("first", 3).unwrap_err().kind, ErrorKind::KeyReused);
        put("first", 1).unwrap();
        assert_eq!(fs::read(dir.path().join("f")).unwrap()[0], 2);
    }

    #[test]
    fn the_start_of_a_file_does_not_pass_for_the_whole() {
        let (dir, mut done) = (tempfile::tempdir().unwrap(), DonePuts::default());
        let refused = done.put(&paths(dir.path()), &call("k/0+file-goes-on+", 1), None, 9);
        assert_eq!(refused.unwrap_err().kind, ErrorKind::Invalid);
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[tokio::test]
    async fn calls_that_wait_for_the_mount_are_bounded() {
        let dir = tempfile::tempdir().unwrap();
        let puts = Puts::new(paths(dir.path()));
        let held_up = puts.done.lock().await;
        let mut calls = Vec::from_iter((0..64).map(|n| {
            let copy = Attempted { call: call(&n.to_string(), 1), attempt: None };
            Box::pin(futures::future::maybe_done(puts.clone().put(copy)))
        }));
        for call in &mut calls {
            _ = futures::poll!(call);
        }
        drop(held_up);
        futures::future::join_all(&mut calls).await;
        let outcomes = calls.iter_mut().map(|call| call.as_mut().take_output().unwrap());
        let (written, refused): (Vec<_>, Vec<_>) = outcomes.partition(Result::is_ok);
        assert!((32..64).contains(&written.len()), "{} waited", written.len());
        assert!(refused.into_iter().all(|it| it.unwrap_err().is_retryable()));
    }
}
