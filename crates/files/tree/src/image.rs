//! How a container image says that its programs should run. It is kept in the tree, as the fixed
//! path is, so every fork and every base that is committed from one carries it along.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use forklog_core::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Key, Tree, WORKSPACE_INO};

const VERSION: u8 = 1;
const CONFIG: &[u8] = b"image";
const DETAILS: &[u8] = b"image-details";
const EXTRAS: &[u8] = b"image-extras";
const ITEM_BYTES_MAX: usize = 256 << 10;

/// What every command in the image starts with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageConfig {
    /// Each is `NAME=VALUE`.
    pub env: Vec<String>,
    /// It is empty if the image names none.
    pub working_dir: String,
    /// A user's name or number, and perhaps a colon and a group's. It is empty for root.
    pub user: String,
}

/// The rest of what the image says. It has a key of its own, which earlier releases pass over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageDetails {
    /// As OCI names it, such as `amd64` or `arm64`.
    pub architecture: Option<String>,
    pub entrypoint: Vec<String>,
    pub cmd: Vec<String>,
    pub healthcheck: Option<Healthcheck>,
}

/// What only builds and listings read. A tree has its key only if something in it is set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageExtras {
    pub shell: Vec<String>,
    pub labels: BTreeMap<String, String>,
    pub exposed_ports: BTreeSet<String>,
    pub volumes: BTreeSet<String>,
    /// Whether it has `ONBUILD` instructions, which a build from it would have to follow.
    pub has_triggers: bool,
}

/// All that an image says besides its files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ImageSettings {
    pub config: ImageConfig,
    pub details: ImageDetails,
    pub extras: ImageExtras,
}

impl ImageSettings {
    /// The keys and the values that hold it in a tree. It is `Invalid` if no container could take it.
    pub fn items(&self) -> Result<Vec<(Bytes, Bytes)>> {
        let Self { config, details, extras } = self;
        let mut items = vec![config.item(), details.item()];
        items.extend((*extras != ImageExtras::default()).then(|| item(EXTRAS, extras)));
        let has_zero = config
            .env
            .iter()
            .chain([&config.working_dir, &config.user])
            .any(|it| it.contains('\0'));
        if has_zero || items.iter().any(|(_, value)| value.len() > ITEM_BYTES_MAX) {
            return Err(Error::invalid(
                "its environment or command is too large, or has a zero byte",
            ));
        }
        Ok(items)
    }
}

/// Docker's `HEALTHCHECK`. Zero stands for Docker's default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct Healthcheck {
    /// `CMD` and a command, `CMD-SHELL` and a script, or `NONE`.
    pub test: Option<Vec<String>>,
    // These three are in nanoseconds.
    pub interval: i64,
    pub timeout: i64,
    pub start_period: i64,
    pub retries: i64,
}

impl ImageConfig {
    /// The key and the value that hold it in a tree.
    pub fn item(&self) -> (Bytes, Bytes) {
        item(CONFIG, self)
    }

    /// A variable that it has already keeps its place.
    pub fn set_variable(&mut self, name: &str, value: &str) {
        let new = format!("{name}={value}");
        match self.env.iter_mut().rfind(|it| it.split('=').next() == Some(name)) {
            Some(old) => *old = new,
            None => self.env.push(new),
        }
    }
}

impl ImageDetails {
    /// The key and the value that hold it in a tree.
    pub fn item(&self) -> (Bytes, Bytes) {
        item(DETAILS, self)
    }
}

impl Tree {
    /// It is `None` unless the tree comes from an image.
    pub async fn image(&self) -> Result<Option<ImageConfig>> {
        self.image_item(CONFIG).await
    }

    pub async fn is_image(&self) -> Result<bool> {
        Ok(self.raw().get(&key(CONFIG)).await?.is_some())
    }

    /// It is also `None` for an image that an earlier release imported.
    pub async fn image_details(&self) -> Result<Option<ImageDetails>> {
        self.image_item(DETAILS).await
    }

    /// It is `None` unless the tree comes from an image.
    pub async fn image_settings(&self) -> Result<Option<ImageSettings>> {
        let Some(config) = self.image().await? else { return Ok(None) };
        let details = self.image_details().await?.unwrap_or_default();
        let extras = self.image_item(EXTRAS).await?.unwrap_or_default();
        Ok(Some(ImageSettings { config, details, extras }))
    }

    pub fn set_image_settings(&mut self, settings: &ImageSettings) -> Result<()> {
        self.raw_mut().set(key(EXTRAS), None);
        for (key, value) in settings.items()? {
            self.raw_mut().set(key, Some(value));
        }
        Ok(())
    }

    /// The architecture that the tree's programs need, if that is known.
    pub async fn architecture(&self) -> Result<Option<String>> {
        Ok(self.image_details().await?.and_then(|details| details.architecture))
    }

    async fn image_item<T: DeserializeOwned>(&self, name: &'static [u8]) -> Result<Option<T>> {
        let malformed = || Error::corrupt("a stored image configuration is malformed");
        match self.raw().get(&key(name)).await?.as_deref() {
            None => Ok(None),
            Some([VERSION, rest @ ..]) => {
                postcard::from_bytes(rest).map(Some).map_err(|_| malformed())
            }
            Some([version, ..]) => Err(Error::unknown_version("an image configuration", *version)),
            Some([]) => Err(malformed()),
        }
    }
}

/// This machine's architecture, as OCI names it.
pub fn native_architecture() -> &'static str {
    oci_architecture(std::env::consts::ARCH)
}

/// OCI takes its names from Go, but some images and most people use those of `uname`.
pub fn oci_architecture(name: &str) -> &str {
    match name {
        "x86_64" | "x86-64" => "amd64",
        "aarch64" => "arm64",
        "x86" | "i386" | "i686" => "386",
        "powerpc64" => "ppc64le",
        "loongarch64" => "loong64",
        same => same,
    }
}

/// Whether programs for the architecture `needed` run on a `machine` with no emulator.
pub fn runs_on(needed: &str, machine: &str) -> bool {
    needed == machine || (needed, machine) == ("386", "amd64")
}

fn item(name: &'static [u8], value: &impl Serialize) -> (Bytes, Bytes) {
    (key(name), postcard::to_extend(value, vec![VERSION]).expect("its lengths are known").into())
}

fn key(name: &'static [u8]) -> Bytes {
    Key::Xattr { ino: WORKSPACE_INO, name: Bytes::from_static(name) }.encode()
}
