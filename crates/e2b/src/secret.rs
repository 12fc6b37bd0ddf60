//! The secret that a cluster's fronts share, and all that is made of it.

use std::path::Path;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use forklog_core::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

const BYTES_MIN: usize = 32;

pub struct Secret {
    signing: [u8; 32],
    cipher: LessSafeKey,
}

impl Secret {
    pub fn read(file: &Path) -> Result<Self> {
        let unusable = |cause: String| {
            Error::invalid(format!("cannot use the secret in {}: {cause}", file.display()))
                .with_hint("make one with `openssl rand -hex 32`")
        };
        let bytes = std::fs::read(file).map_err(|cause| unusable(cause.to_string()))?;
        // An editor may add these to one front's copy.
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).trim_ascii();
        if bytes.len() < BYTES_MIN {
            return Err(unusable(format!("it has fewer than {BYTES_MIN} bytes")));
        }
        Ok(Self::new(bytes))
    }

    fn new(bytes: &[u8]) -> Self {
        let key =
            UnboundKey::new(&AES_256_GCM_SIV, &blake3::derive_key("forklog e2b cipher", bytes));
        Self {
            signing: blake3::derive_key("forklog e2b tokens", bytes),
            cipher: LessSafeKey::new(key.expect("the key has the cipher's length")),
        }
    }

    /// 64 hex digits that only the fronts can compute.
    pub fn sign(&self, purpose: &str, subject: &str) -> String {
        blake3::keyed_hash(&self.signing, format!("{purpose} {subject}").as_bytes()).to_string()
    }

    /// For a value that is kept where others can read it. The text is safe in a URL. The cipher allows a
    /// `salt` to be used again, which shows only whether the values are the same.
    pub fn encrypt(&self, purpose: &str, salt: &str, value: &impl Serialize) -> String {
        let hash = blake3::keyed_hash(&self.signing, format!("nonce {salt}").as_bytes());
        let nonce: [u8; NONCE_LEN] = *hash.as_bytes().first_chunk().expect("a hash is longer");
        let mut data = serde_json::to_vec(value).expect("it is plain data");
        self.cipher
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(purpose),
                &mut data,
            )
            .expect("it is far below the cipher's limit");
        BASE64_URL_SAFE_NO_PAD.encode([&nonce[..], &data].concat())
    }

    /// `None` unless the text was made with this secret and this purpose.
    pub fn decrypt<T: DeserializeOwned>(&self, purpose: &str, text: &str) -> Option<T> {
        let mut bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (nonce, data) = bytes.split_first_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        serde_json::from_slice(self.cipher.open_in_place(nonce, Aad::from(purpose), data).ok()?)
            .ok()
    }
}

/// The time that it takes says nothing of where they differ.
pub fn are_equal(one: &str, other: &str) -> bool {
    blake3::hash(one.as_bytes()) == blake3::hash(other.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_secret_and_purpose_read_a_value() {
        let (own, other) = (Secret::new(b"one"), Secret::new(b"another"));
        let text = own.encrypt("settings", "salt", &"hidden");
        assert_eq!(own.decrypt::<String>("settings", &text).unwrap(), "hidden");
        assert_eq!(own.decrypt::<String>("upload", &text), None);
        assert_eq!(other.decrypt::<String>("settings", &text), None);
        assert_eq!(own.decrypt::<String>("settings", "AA"), None);
    }
}
