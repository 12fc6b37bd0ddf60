//! Tokens are Ed25519 JWTs, so a node can check one without being able to make one.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Env, Error, Result};
use forklog_protocol::Caller;
use governor::clock::DefaultClock;
use jsonwebtoken::{
    Algorithm, DecodingKey, EncodingKey, Header, Validation, get_current_timestamp,
};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use crate::Refusal;
use crate::rate::{Allowance, DEFAULT_RATE};

/// A signature costs more than most calls, so each token's is checked once. A token that is pushed
/// out by this many others starts its allowance afresh.
const VERIFIED_TOKENS_MAX: usize = 16_384;

/// What a new token is to allow.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    pub scope: Caller,
    pub lifetime: Option<Duration>,
    /// Calls a second to each node, in place of the default.
    pub rate: Option<NonZeroU32>,
}

impl From<Caller> for Grant {
    fn from(scope: Caller) -> Self {
        Self { scope, lifetime: None, rate: None }
    }
}

#[derive(Serialize, Deserialize)]
struct Claims {
    scope: Caller,
    #[serde(skip_serializing_if = "Option::is_none")]
    exp: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rate: Option<NonZeroU32>,
    /// Signatures are deterministic, so without this equal grants would share one allowance.
    #[serde(default)]
    jti: String,
    /// Only for a family, whose id a restored cluster may give out again.
    #[serde(skip_serializing_if = "Option::is_none")]
    issued_ms: Option<u64>,
}

/// Nodes show the other scopes, and nothing may hold up their heartbeats and appends.
fn is_limited(scope: Caller) -> bool {
    !matches!(scope, Caller::Admin | Caller::Host)
}

pub fn sign(pkcs8_key: &[u8], Grant { scope, lifetime, rate }: Grant) -> Result<String> {
    if rate.is_some() && !is_limited(scope) {
        return Err(Error::invalid("admin and host tokens have no rate"));
    }
    let exp = lifetime.map(|lifetime| get_current_timestamp().saturating_add(lifetime.as_secs()));
    let issued_ms = matches!(scope, Caller::Family(_)).then(|| Env::real().now().millis());
    let jti = format!("{:016x}", rand::random::<u64>());
    let claims = Claims { scope, exp, rate, jti, issued_ms };
    let key = EncodingKey::from_ed_der(pkcs8_key);
    jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &key)
        .map_err(|error| Error::invalid(format!("cannot sign with the token key: {error}")))
}

/// What the log calls a token. It reveals nothing of it, and says nothing of whether it is valid.
pub fn token_id(token: &str) -> String {
    blake3::hash(token.trim().as_bytes()).to_hex()[..16].to_owned()
}

pub(crate) struct Verified {
    claims: Claims,
    allowance: Option<Allowance>,
    /// Renewals are counted apart, or a client that is past its rate would lose its mounts.
    renewals: Option<Allowance>,
}

pub struct Verifier {
    keys: Vec<DecodingKey>,
    verified: Cache<String, Arc<Verified>>,
}

impl Verifier {
    /// `keys` has one public key to a line. There are several while one replaces another.
    pub fn new(keys: &str) -> Result<Self> {
        let keys = keys.split_whitespace().map(DecodingKey::from_ed_components);
        let keys = keys
            .collect::<Result<_, _>>()
            .map_err(|error| Error::invalid(format!("malformed token key: {error}")))?;
        Ok(Self { keys, verified: Cache::new(VERIFIED_TOKENS_MAX) })
    }

    /// Counts one call by the holder of `token`.
    pub fn admit(&self, token: &str) -> Result<Caller, Refusal> {
        self.admit_call(token, "")
    }

    /// As [`Self::admit`], for the call with this name.
    pub(crate) fn admit_call(&self, token: &str, name: &str) -> Result<Caller, Refusal> {
        let verified = self.verified.get_or_insert_with(token, || self.verify(token))?;
        if verified.claims.exp.is_some_and(|exp| exp <= get_current_timestamp()) {
            let expired = Error::denied("the token has expired").with_hint("ask for a new token");
            return Err(expired.into());
        }
        let is_renewal = matches!(name, "renew" | "renew-many");
        if let Some(allowance) = if is_renewal { &verified.renewals } else { &verified.allowance } {
            allowance.spend().map_err(|wait| too_often(allowance.rate, wait))?;
        }
        Ok(verified.claims.scope)
    }

    pub(crate) fn verify(&self, token: &str) -> Result<Arc<Verified>> {
        let mut signature_only = Validation::new(Algorithm::EdDSA);
        signature_only.validate_exp = false;
        signature_only.required_spec_claims.clear();
        let decoded = |key| jsonwebtoken::decode::<Claims>(token, key, &signature_only).ok();
        let token = self.keys.iter().find_map(decoded).ok_or_else(|| {
            Error::denied("the token is not one of this cluster's")
                .with_hint("its signing key may have been retired; ask for a new token")
        })?;
        let mut claims = token.claims;
        if let Caller::Family(own) = &mut claims.scope {
            own.issued_ms = claims.issued_ms;
        }
        let rate = is_limited(claims.scope).then(|| claims.rate.unwrap_or(DEFAULT_RATE));
        let allowance = || rate.map(|rate| Allowance::new(rate, DefaultClock::default()));
        Ok(Arc::new(Verified { claims, allowance: allowance(), renewals: allowance() }))
    }
}

fn too_often(rate: NonZeroU32, wait: Duration) -> Refusal {
    let error = Error::unavailable(format!("the token is past its rate of {rate} a second"))
        .with_hint("retry later, or ask for a token with a higher --rate");
    Refusal { retry_after: Some(wait), ..error.into() }
}
