//! Tokens are Ed25519 JWTs, so a node can check one without being able to make one.

use std::time::Duration;

use forklog_core::{Error, Result};
use forklog_protocol::Caller;
use jsonwebtoken::{
    Algorithm, DecodingKey, EncodingKey, Header, Validation, get_current_timestamp,
};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

/// A signature costs more than most calls, so each token's is checked once.
const VERIFIED_TOKENS_MAX: usize = 16_384;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Claims {
    scope: Caller,
    #[serde(skip_serializing_if = "Option::is_none")]
    exp: Option<u64>,
}

pub fn sign(pkcs8_key: &[u8], scope: Caller, lifetime: Option<Duration>) -> Result<String> {
    let exp = lifetime.map(|lifetime| get_current_timestamp().saturating_add(lifetime.as_secs()));
    let key = EncodingKey::from_ed_der(pkcs8_key);
    jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &Claims { scope, exp }, &key)
        .map_err(|error| Error::invalid(format!("cannot sign with the token key: {error}")))
}

pub struct Verifier {
    keys: Vec<DecodingKey>,
    verified: Cache<String, Claims>,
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

    pub fn verify(&self, token: &str) -> Result<Caller> {
        let claims = self.verified.get_or_insert_with(token, || self.check_signature(token))?;
        if claims.exp.is_some_and(|exp| exp <= get_current_timestamp()) {
            return Err(Error::denied("the token has expired").with_hint("ask for a new token"));
        }
        Ok(claims.scope)
    }

    fn check_signature(&self, token: &str) -> Result<Claims> {
        let mut signature_only = Validation::new(Algorithm::EdDSA);
        signature_only.validate_exp = false;
        signature_only.required_spec_claims.clear();
        let decoded = |key| jsonwebtoken::decode(token, key, &signature_only).ok();
        let token = self.keys.iter().find_map(decoded).ok_or_else(|| {
            Error::denied("the token is not one of this cluster's")
                .with_hint("its signing key may have been retired; ask for a new token")
        })?;
        Ok(token.claims)
    }
}
