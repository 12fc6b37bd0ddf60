//! Serves each call at `POST /vN/NAME`, and their list at `GET /calls`.

use std::sync::Arc;

use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderValue};
use axum::routing::{get, post};
use bytes::Bytes;
use forklog_core::limits::MESSAGE_BYTES_MAX;
use forklog_core::{Error, ErrorKind, Result};
use forklog_protocol::version::{
    NO_SUCH_CALL, is_between_servers, refuse_older_caller, version_of,
};
use forklog_protocol::{
    Access, Author, Caller, Incoming, Referral, Router, Served, Wire, not_allowed,
};
use http_body_util::{BodyExt, LengthLimitError, Limited};

use crate::admission::{Admission, Lobby};
use crate::audit::Removal;
use crate::{Credentials, Refusal, Throttle};

/// It carries a [`Referral`], on the answer to a call that was passed on.
pub(crate) const LEADER: &str = "forklog-leader";
const JSON_BYTES_MAX: usize = 1 << 20;

struct Endpoint {
    name: &'static str,
    wire: Wire,
    access: Access,
    router: Arc<Router>,
    credentials: Credentials,
    throttle: Throttle,
    admission: Admission,
}

pub fn routes(router: Arc<Router>, credentials: &Credentials, throttle: &Throttle) -> axum::Router {
    routes_telling_delays(router, credentials, throttle, |_| ())
}

/// `on_delay` is given the name of a call at least once in each half second that one waits to be let in.
pub fn routes_telling_delays(
    router: Arc<Router>,
    credentials: &Credentials,
    throttle: &Throttle,
    on_delay: impl Fn(&str) + Send + Sync + 'static,
) -> axum::Router {
    let (mut routes, lobby) = (axum::Router::new(), Lobby::new(on_delay));
    for Served { name, wire, access } in router.calls() {
        let endpoint = Arc::new(Endpoint {
            name,
            wire,
            access,
            router: router.clone(),
            credentials: credentials.clone(),
            throttle: throttle.clone(),
            admission: Admission::new(name, &lobby),
        });
        let content_type = match wire {
            Wire::Json => "application/json",
            Wire::Binary => "application/octet-stream",
        };
        let handler = move |request| async move {
            let (reply, referral) = Referral::during(endpoint.answer(request)).await;
            let referral = referral.and_then(|it| HeaderValue::try_from(it.encode()).ok());
            let reply = reply.map(|reply| ([(CONTENT_TYPE, content_type)], reply));
            (referral.map(|it| [(LEADER, it)]), reply)
        };
        routes = routes.route(&format!("/v{}/{name}", version_of(name)), post(handler));
        for older in 1..version_of(name) {
            let credentials = credentials.clone();
            let refuse = async move |headers: HeaderMap| -> Result<(), Refusal> {
                authorize(&credentials, &headers, access, name)?;
                Err(refuse_older_caller(name, older).into())
            };
            routes = routes.route(&format!("/v{older}/{name}"), post(refuse));
        }
    }
    let (calls, credentials) = (Vec::from_iter(router.calls()), credentials.clone());
    let list = async move |headers: HeaderMap| {
        authorize(&credentials, &headers, Access::Admin, "calls").map(|_| axum::Json(calls))
    };
    routes.route("/calls", get(list)).fallback(async || Refusal::from(Error::invalid(NO_SUCH_CALL)))
}

impl Endpoint {
    async fn answer(&self, request: Request) -> Result<Bytes, Refusal> {
        let caller = authorize(&self.credentials, request.headers(), self.access, self.name)?;
        let admitted = self.admission.admit(request.body().size_hint().lower()).await;
        let _admitted = admitted.map_err(|error| Refusal { is_busy: true, ..error.into() })?;
        let removal = Removal::of(self.name, caller, request.headers());
        let author = author_of(caller, request.headers());
        let body = self.read_body(request).await?;
        self.throttle.received(body.len()).await;
        let answer =
            self.router.answer_to(author, Incoming { caller, name: self.name, body: &body });
        let reply = match removal {
            Some(removal) => removal.watch(&body, answer).await?,
            None => answer.await?,
        };
        self.throttle.sent(reply.len()).await;
        Ok(reply)
    }

    async fn read_body(&self, request: Request) -> Result<Bytes> {
        let limit = match self.wire {
            Wire::Json => JSON_BYTES_MAX,
            Wire::Binary => MESSAGE_BYTES_MAX,
        };
        let too_large = || Error::invalid(format!("the request is larger than {limit} bytes"));
        if request.body().size_hint().lower() > limit as u64 {
            return Err(too_large());
        }
        match Limited::new(request.into_body(), limit).collect().await {
            Ok(body) => Ok(body.to_bytes()),
            Err(error) if error.is::<LengthLimitError>() => Err(too_large()),
            Err(error) => Err(Error::unavailable(format!("the request was cut short: {error}"))),
        }
    }
}

/// Refuses the wrong scope before the request is read. Its families are checked afterwards.
pub fn authorize(
    credentials: &Credentials,
    headers: &HeaderMap,
    access: Access,
    name: &str,
) -> Result<Caller, Refusal> {
    let loaded = credentials.current();
    let caller = match loaded.verifier.admit_call(required_bearer(headers)?, name) {
        // A client takes `denied` for final, and another server may have the token's key.
        Err(no)
            if no.error.kind == ErrorKind::Denied
                && loaded.is_rejected()
                && !is_between_servers(name) =>
        {
            return Err(Error::unavailable("this server's keys are not those of its peers").into());
        }
        admitted => admitted?,
    };
    if caller.has(access) { Ok(caller) } else { Err(not_allowed(name).into()) }
}

/// Who the bearer token says is calling. The call counts against the token's rate.
pub fn authenticate(credentials: &Credentials, headers: &HeaderMap) -> Result<Caller, Refusal> {
    credentials.current().verifier.admit(required_bearer(headers)?)
}

/// The author of a request whose token has been found to be `caller`'s.
pub fn author_of(caller: Caller, headers: &HeaderMap) -> Author {
    Author::of(caller, || {
        let hash = blake3::hash(bearer(headers).unwrap_or_default().as_bytes());
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    })
}

fn required_bearer(headers: &HeaderMap) -> Result<&str> {
    bearer(headers).ok_or_else(|| {
        Error::denied("this call needs a token")
            .with_hint("set FORKLOG_TOKEN, or send `Authorization: Bearer TOKEN`")
    })
}

pub(crate) fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}
