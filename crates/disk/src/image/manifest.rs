//! Chooses an image among those that were saved, and reads which layers it has.

use bytes::Bytes;
use forklog_core::Result;
use forklog_git::{from_hex, to_hex};
use forklog_tree::ImageConfig;
use oci_spec::image::{
    ANNOTATION_REF_NAME, Arch, Descriptor, ImageConfiguration, ImageIndex, ImageManifest, Os,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use sha2::{Digest as _, Sha256};

use super::{Source, damaged, missing};
use crate::sharing::Digest;

/// Docker stops at 127, and overlayfs at 500.
const LAYERS_MAX: usize = 500;
const NESTED_INDEXES_MAX: usize = 4;
const CONFIG_BYTES_MAX: usize = 256 << 10;
/// Under this, containerd and Docker give an image's whole name.
const ANNOTATION_IMAGE_NAME: &str = "io.containerd.image.name";
const BLOBS: &str = "blobs/sha256/";

pub struct Image {
    pub config: ImageConfig,
    /// The lowest comes first.
    pub layers: Vec<Named>,
}

/// What an image claims of one layer.
pub struct Named {
    pub name: String,
    /// That of the file. The older format of `docker save` gives none.
    pub digest: Option<Digest>,
    /// That of the tar archive, once it is decompressed.
    pub diff_id: Digest,
}

/// One image in the `manifest.json` of `docker save`.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Saved {
    config: String,
    repo_tags: Option<Vec<String>>,
    layers: Vec<String>,
}

pub async fn read(source: &impl Source, tag: Option<&str>) -> Result<Image> {
    let (config_name, names) = match source.document("manifest.json").await? {
        Some(json) => {
            let all: Vec<Saved> = parse("manifest.json", &json)?;
            let saved = choose(all, tag, |it| it.repo_tags.clone().unwrap_or_default())?;
            (saved.config, saved.layers)
        }
        None => read_layout(source, tag).await?,
    };
    let image: ImageConfiguration = read_blob(source, &config_name).await?;
    let diff_ids = image.rootfs().diff_ids();
    if *image.os() != Os::Linux {
        return Err(damaged("it is not for Linux"));
    } else if diff_ids.len() != names.len() || names.len() > LAYERS_MAX {
        return Err(damaged(format!("its lists of layers differ, or have over {LAYERS_MAX}")));
    }
    let named = |(name, diff_id): (String, &String)| {
        let diff_id = diff_id.strip_prefix("sha256:").and_then(parse_digest);
        Some(Named { digest: digest_in(&name), name, diff_id: diff_id? })
    };
    let layers = names.into_iter().zip(diff_ids).map(named).collect::<Option<_>>();
    let layers = layers.ok_or_else(|| damaged("a layer's digest is not a SHA-256"))?;

    let run = image.config().clone().unwrap_or_default();
    let config = ImageConfig {
        env: run.env().clone().unwrap_or_default(),
        working_dir: run.working_dir().clone().unwrap_or_default(),
        user: run.user().clone().unwrap_or_default(),
    };
    let has_zero =
        config.env.iter().chain([&config.working_dir, &config.user]).any(|it| it.contains('\0'));
    if config.item().1.len() > CONFIG_BYTES_MAX || has_zero {
        return Err(damaged("its environment is too large, or has a zero byte"));
    }
    Ok(Image { config, layers })
}

/// The names of the configuration and of the layers.
async fn read_layout(source: &impl Source, tag: Option<&str>) -> Result<(String, Vec<String>)> {
    let json = source.document("index.json").await?.ok_or_else(|| {
        damaged("it has neither index.json nor manifest.json")
            .with_hint("give an OCI layout or the output of `docker save`; for plain files, import without --oci")
    })?;
    let tags_of = |it: &Descriptor| {
        let keys = [ANNOTATION_REF_NAME, ANNOTATION_IMAGE_NAME];
        Vec::from_iter(keys.iter().filter_map(|key| it.annotations().as_ref()?.get(*key).cloned()))
    };
    let mut index: ImageIndex = parse("index.json", &json)?;
    for depth in 0..NESTED_INDEXES_MAX {
        let chosen =
            choose(for_this_machine(index.manifests()), tag.filter(|_| depth == 0), tags_of)?;
        let name = name_of(&chosen)?;
        let json: serde_json::Value = read_blob(source, &name).await?;
        let malformed = |cause| damaged(format!("{name:?} is malformed: {cause}"));
        if json.get("manifests").is_some() {
            index = serde_json::from_value(json).map_err(malformed)?;
        } else {
            let manifest: ImageManifest = serde_json::from_value(json).map_err(malformed)?;
            let layers = manifest.layers().iter().map(name_of).collect::<Result<_>>()?;
            return Ok((name_of(manifest.config())?, layers));
        }
    }
    Err(damaged("its indexes nest too deeply"))
}

/// Leaves out attestations, and other architectures if there is a choice.
fn for_this_machine(all: &[Descriptor]) -> Vec<Descriptor> {
    let mut all = all.to_vec();
    all.retain(|it| it.platform().as_ref().is_none_or(|platform| *platform.os() == Os::Linux));
    let is_native =
        |it: &Descriptor| it.platform().as_ref().map(|it| *it.architecture() == Arch::default());
    if all.iter().any(|it| is_native(it) == Some(true)) {
        all.retain(|it| is_native(it) != Some(false));
    }
    all
}

/// A tag may be given whole, or by its end: `debian:12` and `12` both stand for `docker.io/debian:12`.
fn choose<T>(mut all: Vec<T>, tag: Option<&str>, tags_of: impl Fn(&T) -> Vec<String>) -> Result<T> {
    let listed = Vec::from_iter(all.iter().flat_map(&tags_of).take(20));
    if let Some(tag) = tag {
        let is_exact = all.iter().flat_map(&tags_of).any(|it| it == tag);
        let fits = |own: &String| {
            own.strip_suffix(tag)
                .is_some_and(|rest| rest.is_empty() || !is_exact && rest.ends_with([':', '/']))
        };
        all.retain(|it| tags_of(it).iter().any(fits));
    }
    let cause = match (all.pop(), all.is_empty(), tag) {
        (Some(only), true, _) => return Ok(only),
        (None, _, Some(tag)) => format!("it has no image with the tag {tag:?}"),
        (None, _, None) => "it has no image for Linux".to_owned(),
        (Some(_), false, _) => "it has several images".to_owned(),
    };
    Err(damaged(cause).with_hint(format!("choose one as PATH:TAG; its tags are {listed:?}")))
}

/// A file whose name is a digest must match it.
async fn read_blob<T: DeserializeOwned>(source: &impl Source, name: &str) -> Result<T> {
    let json = source.document(name).await?.ok_or_else(|| missing(name))?;
    if digest_in(name).is_some_and(|digest| digest[..] != Sha256::digest(&json)[..]) {
        return Err(damaged(format!("{name:?} does not match its digest")));
    }
    parse(name, &json)
}

fn parse<T: DeserializeOwned>(name: &str, json: &Bytes) -> Result<T> {
    serde_json::from_slice(json).map_err(|cause| damaged(format!("{name:?} is malformed: {cause}")))
}

fn name_of(descriptor: &Descriptor) -> Result<String> {
    let digest = descriptor.as_digest_sha256().and_then(parse_digest);
    Ok(format!("{BLOBS}{}", to_hex(&digest.ok_or_else(|| damaged("a digest is not a SHA-256"))?)))
}

/// The digest that a file's name claims for it.
pub fn digest_in(name: &str) -> Option<Digest> {
    name.strip_prefix(BLOBS).or_else(|| name.strip_suffix(".json")).and_then(parse_digest)
}

fn parse_digest(hex: &str) -> Option<Digest> {
    from_hex(hex.as_bytes())?.try_into().ok()
}
