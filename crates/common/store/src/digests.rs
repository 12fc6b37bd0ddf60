//! The hashes by which a store can refuse a body that was damaged on its way.
//!
//! Stores differ in which they check, and most ignore the others in silence. So a client sends two until
//! the start-up trial has shown the store to refuse a damaged body by one alone, and then only that one.

use base64::prelude::{BASE64_STANDARD, Engine};
use forklog_core::{Error, Result};
use md5::{Digest as _, Md5};
use object_store::ClientOptions;
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};

/// The request's signature covers each of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Digest {
    Crc64,
    Sha256,
    /// It is the only one that SeaweedFS checks, and S3 Express does not support it.
    Md5,
    Sha256AndMd5,
}

impl Digest {
    /// The cheapest comes first.
    pub const SINGLE: [Self; 3] = [Self::Crc64, Self::Sha256, Self::Md5];

    /// What a client sends that has made no trial, as no host does.
    pub fn untried(is_express: bool) -> Self {
        if is_express { Self::Sha256 } else { Self::Sha256AndMd5 }
    }
}

/// Clients that share their connections and keys.
pub struct Clients {
    /// It signs the SHA-256 of each body, and also makes every request that has none.
    pub usual: AmazonS3,
    with_crc: AmazonS3,
    builder: AmazonS3Builder,
}

impl Clients {
    pub fn new(builder: AmazonS3Builder) -> Result<Self> {
        let usual = build(builder.clone().with_unsigned_payload(false))?;
        let with_crc = builder.clone().with_checksum_algorithm(Checksum::CRC64NVME);
        Ok(Self { usual, with_crc: build(with_crc.with_unsigned_payload(true))?, builder })
    }

    /// The library takes further headers only for a whole client, so an MD5 needs one of its own.
    pub fn sending(&self, digest: Digest, body: &[u8]) -> Result<AmazonS3> {
        match digest {
            Digest::Crc64 => Ok(self.with_crc.clone()),
            Digest::Sha256 => Ok(self.usual.clone()),
            Digest::Md5 | Digest::Sha256AndMd5 => {
                let md5 = BASE64_STANDARD.encode(Md5::digest(body));
                let name = http::HeaderName::from_static("content-md5");
                let headers = [(name, md5.parse().expect("base64 is ASCII"))].into_iter().collect();
                let options = ClientOptions::new().with_default_headers(headers);
                let builder = self.builder.clone().with_client_options(options);
                build(builder.with_unsigned_payload(digest == Digest::Md5))
            }
        }
    }
}

fn build(builder: AmazonS3Builder) -> Result<AmazonS3> {
    builder.build().map_err(|error| Error::invalid(format!("cannot use the store: {error}")))
}
