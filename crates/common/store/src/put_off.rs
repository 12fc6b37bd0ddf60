//! The requests that the store has asked not to see again for a while, by `Retry-After`.
//!
//! Only a repeat of the same request is put off, since a store may limit one key and take all the rest.
//! It is refused here at once. If it waited, it would pass for a silence and be hedged.

use std::time::{Duration, Instant};

use forklog_core::retry::asked_wait;
use http::header::RETRY_AFTER;
use http::{Method, Uri};
use object_store::client::HttpResponse;
use quick_cache::sync::Cache;

use crate::http::Refusal;

/// More than a node has in flight. One that is pushed out is only repeated sooner.
const REQUESTS_MAX: usize = 4096;
/// A save or a commit may be waiting for that one request, and its caller has only some 30 s.
const WAIT_MAX: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct PutOff(Cache<(Method, Uri), (u16, Instant)>);

impl Default for PutOff {
    fn default() -> Self {
        Self(Cache::new(REQUESTS_MAX))
    }
}

impl PutOff {
    pub fn note(&self, request: &(Method, Uri), response: &HttpResponse) {
        let wait = response.headers().get(RETRY_AFTER).and_then(|it| asked_wait(it.as_bytes()));
        if let (status @ (429 | 503), Some(wait)) = (response.status().as_u16(), wait) {
            self.0.insert(request.clone(), (status, Instant::now() + wait.min(WAIT_MAX)));
        }
    }

    pub fn refusal(&self, request: &(Method, Uri)) -> Option<Refusal> {
        let (status, _) = self.0.get(request).filter(|(_, until)| Instant::now() < *until)?;
        Some(Refusal { status, code: "with a Retry-After that has not passed".into() })
    }
}
