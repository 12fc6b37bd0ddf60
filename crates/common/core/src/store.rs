//! What forklog needs of an object store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Error, Result};

/// A starting server tries its store on keys under this. A store refuses to write one if it would
/// then expire by a rule of the bucket, as the cluster's other objects would.
pub const TRIAL_PREFIX: &str = "cluster/checks/";
/// A trial write to a key that ends so is first sent with a damaged body, and is `Invalid` if the
/// store takes that.
pub const DAMAGE_TRIAL_SUFFIX: &str = "-damaged";

tokio::task_local! {
    static READ_BACK: ();
}

/// Marks the reads by which a writer that got no yes finds its object stored after all. They confirm a
/// save, so a store fails them for an object that it will expire, as it does the write.
pub async fn read_back<T>(read: impl Future<Output = T>) -> T {
    READ_BACK.scope((), read).await
}

/// Whether this runs within [`read_back`].
pub fn is_read_back() -> bool {
    READ_BACK.try_with(|()| ()).is_ok()
}

/// An object's entity tag.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(pub String);

#[derive(Clone, Debug)]
pub struct Object {
    pub bytes: Bytes,
    pub version: Version,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub key: String,
    pub size: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    Always,
    Absent,
    Matches(Version),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutOutcome {
    Stored(Version),
    /// The condition failed or lost a race. Only a read tells what is there, if anything is.
    Refused,
}

/// Each method makes one attempt of bounded length. After an error, a write or a delete may have
/// happened, or may yet happen at any later time.
#[async_trait]
pub trait Store: Send + Sync + 'static {
    /// `None` proves nothing, since S3 may say so of a new object once versioning has been enabled.
    async fn get(&self, key: &str) -> Result<Option<Object>>;

    /// As [`Self::get`], but it is `None` only if [`Self::confirm_absent`] agrees.
    async fn get_confirmed(&self, key: &str) -> Result<Option<Object>> {
        match self.get(key).await? {
            None => self.confirm_absent(key).await.map(|()| None),
            found => Ok(found),
        }
    }

    /// `Unavailable` if a listing has an object that a read has just missed.
    async fn confirm_absent(&self, key: &str) -> Result<()> {
        match self.list(key).await?.iter().any(|object| object.key == key) {
            true => Err(Error::unavailable(format!("the store lists {key}, but does not give it"))),
            false => Ok(()),
        }
    }

    /// A range that passes the end of the object is cut short, to nothing if need be.
    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>>;

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome>;

    /// Every object whose key starts with `prefix`, in key order. Never a partial answer.
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>>;

    /// The part of that listing which follows the key `after`.
    async fn list_after(&self, prefix: &str, after: &str) -> Result<Vec<Listed>> {
        let mut listed = self.list(prefix).await?;
        listed.retain(|object| object.key.as_str() > after);
        Ok(listed)
    }

    /// One page of that listing, in no order, and the token for the next unless it is the last. A
    /// store whose listings fit in memory may give them as one page.
    async fn list_page(
        &self,
        prefix: &str,
        _token: Option<String>,
    ) -> Result<(Vec<Listed>, Option<String>)> {
        Ok((self.list(prefix).await?, None))
    }

    /// Whether any object lies under `prefix`. A real store answers without listing them all.
    async fn has_any(&self, prefix: &str) -> Result<bool> {
        Ok(!self.list(prefix).await?.is_empty())
    }

    /// Deleting what is not there succeeds.
    async fn delete(&self, keys: &[String]) -> Result<()>;
}
