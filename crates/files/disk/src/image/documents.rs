//! The JSON documents of an image, with only the fields that an import uses.
//!
//! Go's tools write `null` for an empty list and leave out what they do not know, and runtimes take
//! such images. So every field may be absent, which a library's types of the specification refuse.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use forklog_core::Result;
use forklog_git::{from_hex, to_hex};
use forklog_tree::Healthcheck;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Deserializer};
use sha2::{Digest as _, Sha256, Sha512};

use super::platform::Platform;
use super::{Source, damaged, missing};
use crate::sharing::Digest;

/// The first is OCI's. Under the second, containerd and Docker give an image's whole name.
const TAG_ANNOTATIONS: [&str; 2] =
    ["org.opencontainers.image.ref.name", "io.containerd.image.name"];
/// Each image under a nested index gets a copy. No reference is half as long.
const TAG_BYTES_MAX: usize = 1024;
/// Indexes may list one document many times over, so this bounds all that one import parses.
const BYTES_MAX: usize = 32 << 20;
pub const INDEX_TYPES: [&str; 2] = [
    "application/vnd.oci.image.index.v1+json",
    "application/vnd.docker.distribution.manifest.list.v2+json",
];
pub const MANIFEST_TYPES: [&str; 2] = [
    "application/vnd.oci.image.manifest.v1+json",
    "application/vnd.docker.distribution.manifest.v2+json",
];
const CONFIG_TYPES: [&str; 2] =
    ["application/vnd.oci.image.config.v1+json", "application/vnd.docker.container.image.v1+json"];

#[derive(Clone, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Descriptor {
    #[serde(default, deserialize_with = "or_default")]
    media_type: String,
    #[serde(default, deserialize_with = "or_default")]
    artifact_type: String,
    pub digest: String,
    pub platform: Option<Platform>,
    #[serde(default, deserialize_with = "or_default")]
    annotations: BTreeMap<String, String>,
}

/// An index has only the first field, and an image's manifest has only the others.
#[derive(Deserialize)]
pub struct Manifest {
    #[serde(default, deserialize_with = "or_default")]
    pub manifests: Vec<Descriptor>,
    pub config: Option<Descriptor>,
    #[serde(default, deserialize_with = "or_default")]
    pub layers: Vec<Descriptor>,
}

/// One image in the `manifest.json` of `docker save`.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Saved {
    pub config: String,
    #[serde(default, deserialize_with = "or_default")]
    pub repo_tags: Vec<String>,
    #[serde(default, deserialize_with = "or_default")]
    pub layers: Vec<String>,
}

#[derive(Deserialize)]
pub struct Configuration {
    #[serde(flatten)]
    pub platform: Platform,
    #[serde(default, deserialize_with = "or_default")]
    pub config: Run,
    pub rootfs: RootFs,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct Run {
    pub env: Option<Vec<String>>,
    pub working_dir: Option<String>,
    pub user: Option<String>,
    pub entrypoint: Option<Words>,
    pub cmd: Option<Words>,
    pub healthcheck: Option<Healthcheck>,
    pub shell: Option<Words>,
    pub labels: Option<BTreeMap<String, Option<String>>>,
    pub exposed_ports: Option<BTreeMap<String, IgnoredAny>>,
    pub volumes: Option<BTreeMap<String, IgnoredAny>>,
    pub on_build: Option<Vec<IgnoredAny>>,
}

/// Docker takes a lone string for a list of one.
#[derive(Deserialize)]
#[serde(untagged)]
pub enum Words {
    One(String),
    Many(Vec<String>),
}

#[derive(Deserialize)]
pub struct RootFs {
    #[serde(default, deserialize_with = "or_default")]
    pub diff_ids: Vec<String>,
}

impl Descriptor {
    pub fn tags(&self) -> Vec<String> {
        let tags = TAG_ANNOTATIONS.iter().filter_map(|key| self.annotations.get(*key));
        tags.filter(|tag| tag.len() <= TAG_BYTES_MAX).cloned().collect()
    }

    /// An index may also list signatures, attestations and types of the future, which are no error.
    pub fn may_lead_to_image(&self) -> bool {
        is_among(&self.media_type, [INDEX_TYPES, MANIFEST_TYPES].as_flattened())
            && is_among(&self.artifact_type, &CONFIG_TYPES)
            && self.platform.as_ref().is_none_or(Platform::is_linux)
    }

    pub fn is_image_manifest(&self) -> bool {
        MANIFEST_TYPES.contains(&&self.media_type[..])
    }

    pub fn is_image_configuration(&self) -> bool {
        is_among(&self.media_type, &CONFIG_TYPES)
    }

    /// The path of its blob in a layout.
    pub fn name(&self) -> Result<String> {
        let bytes = |hex: &str| from_hex(hex.as_bytes()).unwrap_or_default();
        match self.digest.split_once(':').map(|(algorithm, hex)| (algorithm, bytes(hex))) {
            Some((algorithm, hash))
                if matches!((algorithm, hash.len()), ("sha256", 32) | ("sha512", 64)) =>
            {
                Ok(format!("blobs/{algorithm}/{}", to_hex(&hash)))
            }
            _ => Err(damaged("a digest is neither a SHA-256 nor a SHA-512")),
        }
    }
}

impl From<Words> for Vec<String> {
    fn from(words: Words) -> Self {
        match words {
            Words::One(word) => vec![word],
            Words::Many(words) => words,
        }
    }
}

/// Reads and checks the documents of one source.
pub(super) struct Documents<'a, S> {
    source: &'a S,
    bytes_read: AtomicUsize,
}

impl<'a, S: Source> Documents<'a, S> {
    pub fn of(source: &'a S) -> Self {
        Self { source, bytes_read: 0.into() }
    }

    pub async fn optional<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        self.source.document(name).await?.map(|json| self.parse(name, &json)).transpose()
    }

    pub async fn configuration(&self, name: &str) -> Result<Configuration> {
        self.optional(name).await?.ok_or_else(|| missing(name))
    }

    pub async fn manifest(&self, name: &str) -> Result<Option<Manifest>> {
        self.source.manifest(name).await?.map(|json| self.parse(name, &json)).transpose()
    }

    fn parse<T: DeserializeOwned>(&self, name: &str, json: &[u8]) -> Result<T> {
        if self.bytes_read.fetch_add(json.len(), Relaxed) > BYTES_MAX {
            return Err(damaged(format!("its documents have over {BYTES_MAX} bytes")));
        }
        parse(name, json)
    }
}

/// A file whose name is a digest must match it.
fn parse<T: DeserializeOwned>(name: &str, json: &[u8]) -> Result<T> {
    let is_sound = match name.strip_prefix("blobs/sha512/") {
        Some(hex) => hex == to_hex(&Sha512::digest(json)),
        None => digest_in(name).is_none_or(|digest| digest[..] == Sha256::digest(json)[..]),
    };
    if !is_sound {
        return Err(damaged(format!("{name:?} does not match its digest")));
    }
    serde_json::from_slice(without_byte_order_mark(json))
        .map_err(|cause| damaged(format!("{name:?} is malformed: {cause}")))
}

pub fn without_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

/// The SHA-256 that a file's name claims for it.
pub fn digest_in(name: &str) -> Option<Digest> {
    name.strip_prefix("blobs/sha256/").or_else(|| name.strip_suffix(".json")).and_then(parse_digest)
}

pub fn parse_digest(hex: &str) -> Option<Digest> {
    from_hex(hex.as_bytes())?.try_into().ok()
}

/// A type that is left out rules nothing out.
fn is_among(media_type: &str, known: &[&str]) -> bool {
    media_type.is_empty() || known.contains(&media_type)
}

fn or_default<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    from: D,
) -> Result<T, D::Error> {
    Option::deserialize(from).map(Option::unwrap_or_default)
}
