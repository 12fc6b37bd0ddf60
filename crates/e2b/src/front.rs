//! What all requests share.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use forklog_client::{Client, Endpoint};
use forklog_core::{BaseId, SessionId};
use quick_cache::sync::Cache;
use tokio::sync::watch;

use crate::FrontArgs;
use crate::envd::Standstills;
use crate::http::header;
use crate::refusal::{Refusal, Result};
use crate::sandbox::{Clock, Live, Preparations, Schedule};
use crate::secret::Secret;
use crate::templates::Followers;

/// Each has its own connections to the servers, which close once they are idle.
const CALLERS_MAX: usize = 1024;
/// A sandbox or a base that is pushed out costs its next request one more read.
const CACHED_MAX: usize = 1 << 16;

pub struct Front {
    pub args: FrontArgs,
    pub secret: Secret,
    /// It has the front's own token, and acts for callers who have shown a sandbox's.
    pub client: Client,
    pub live: Cache<SessionId, Arc<Live>>,
    pub default_users: Cache<BaseId, &'static str>,
    pub clock: Clock,
    pub schedule: Schedule,
    pub preparations: Preparations,
    pub standstills: Standstills,
    /// Each open call that could pass for a timeout has a receiver.
    pub is_stopping: watch::Sender<bool>,
    pub builds: Followers,
    endpoint: Endpoint,
    callers: Cache<String, Client>,
}

impl Front {
    pub fn new(
        args: FrontArgs,
        endpoint: Endpoint,
        timeout: Duration,
    ) -> forklog_core::Result<Self> {
        Ok(Self {
            secret: Secret::read(&args.secret_file)?,
            client: endpoint.connect()?.with_timeout(timeout),
            live: Cache::new(CACHED_MAX),
            default_users: Cache::new(CACHED_MAX),
            clock: Clock::default(),
            schedule: Schedule::default(),
            preparations: Preparations::default(),
            standstills: Standstills::default(),
            is_stopping: watch::Sender::default(),
            builds: Followers::default(),
            callers: Cache::new(CALLERS_MAX),
            args,
            endpoint,
        })
    }

    /// The token is not checked until the caller's first call.
    pub fn caller(self: &Arc<Self>, token: &str) -> Result<Caller> {
        let connect =
            || self.endpoint.connect_as(token).map(|it| it.with_timeout(self.client.timeout()));
        let client = self.callers.get_or_insert_with(token, connect)?;
        Ok(Caller { front: self.clone(), client, token: token.to_owned() })
    }
}

/// Whoever has sent an API key. The cluster decides what that may do.
#[derive(Clone)]
pub struct Caller {
    pub front: Arc<Front>,
    pub client: Client,
    pub token: String,
}

impl FromRequestParts<Arc<Front>> for Caller {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, front: &Arc<Front>) -> Result<Self> {
        let bearer = || header(&parts.headers, "authorization")?.strip_prefix("Bearer ");
        let token = header(&parts.headers, "x-api-key").or_else(bearer);
        front.caller(
            token.ok_or_else(|| Refusal::unauthorized("give a forklog token as the API key"))?,
        )
    }
}
