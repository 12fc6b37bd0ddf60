//! Chooses an image among those that were saved, and reads which layers it has.
//!
//! A layout's `index.json` decides. The `manifest.json` that Docker and containerd write beside it
//! has only the platform of the machine that saved it, so that counts only where the index is silent.

use std::collections::BTreeSet;

use forklog_core::{Error, Result};
use forklog_tree::{ImageConfig, ImageDetails, ImageExtras, ImageSettings};

use super::documents::{Configuration, Descriptor, Documents, Manifest, Run, Saved};
use super::documents::{digest_in, parse_digest};
use super::platform::Platform;
use super::{Source, damaged, missing};
use crate::sharing::Digest;

/// Docker stops at 127, and overlayfs at 500.
const LAYERS_MAX: usize = 500;
/// Bounds the images that are compared, those of nested indexes included.
const ENTRIES_MAX: usize = 4096;
/// Labels change nothing that runs, so an image with more is imported without them.
const LABEL_BYTES_MAX: usize = 128 << 10;
const ARCHITECTURE_BYTES_MAX: usize = 32;
const NAMES_IN_HINT_MAX: usize = 20;

/// Which image to take, where there are several.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    pub tag: Option<String>,
    /// By default it is this machine's, or else the only one that there is.
    pub platform: Option<Platform>,
}

#[derive(Clone)]
pub struct Image {
    pub config_name: String,
    pub settings: ImageSettings,
    /// The lowest comes first.
    pub layers: Vec<Named>,
}

/// What an image claims of one layer.
#[derive(Clone)]
pub struct Named {
    pub name: String,
    /// The SHA-256 of the file, if its name gives one.
    pub digest: Option<Digest>,
    /// That of the tar archive, once it is decompressed.
    pub diff_id: Digest,
}

/// The names of an image's files.
struct Files {
    config: String,
    layers: Vec<String>,
}

/// An image that a layout lists.
struct Offer {
    tags: Vec<String>,
    platform: Platform,
    /// Whether an index gave its platform. Of such images for one platform, the first is to be used.
    is_declared: bool,
    location: Location,
}

enum Location {
    /// It is read only if it is chosen, since an archive often has the blobs of just one platform.
    Manifest(String),
    Files(Files),
}

pub async fn read(source: &impl Source, selection: &Selection) -> Result<Image> {
    let documents = &Documents::of(source);
    let offers = offers(documents, selection.tag.as_deref()).await?;
    let Files { config: config_name, layers: names } = match choose(offers, selection)?.location {
        Location::Files(files) => files,
        Location::Manifest(name) => {
            let manifest = documents.manifest(&name).await?.ok_or_else(|| {
                missing(&name)
                    .with_hint("if it was saved for another platform, name that with --platform")
            })?;
            files_of(&manifest)?.ok_or_else(|| damaged(format!("{name:?} is not an image")))?
        }
    };
    let Configuration { platform, config, rootfs } = documents.configuration(&config_name).await?;
    // Configurations often leave out the variant that their index gives.
    let is_other = |asked: &&Platform| {
        platform.architecture().is_some_and(|own| Some(own) != asked.architecture())
    };
    if !platform.is_linux() {
        return Err(damaged("it is not for Linux"));
    } else if let Some(asked) = selection.platform.as_ref().filter(is_other) {
        return Err(damaged(format!("it is for {platform}, and not for {asked}")));
    } else if rootfs.diff_ids.len() != names.len() || names.len() > LAYERS_MAX {
        return Err(damaged(format!("its lists of layers differ, or have over {LAYERS_MAX}")));
    }
    let named = |(name, diff_id): (String, &String)| {
        let diff_id = diff_id.strip_prefix("sha256:").and_then(parse_digest);
        Some(Named { digest: digest_in(&name), name, diff_id: diff_id? })
    };
    let layers = names.into_iter().zip(&rootfs.diff_ids).map(named).collect::<Option<_>>();
    let layers = layers.ok_or_else(|| damaged("a layer's digest is not a SHA-256"))?;
    Ok(Image { config_name, settings: settings(config, &platform)?, layers })
}

fn settings(run: Run, platform: &Platform) -> Result<ImageSettings> {
    let config = ImageConfig {
        env: run.env.unwrap_or_default(),
        working_dir: run.working_dir.unwrap_or_default(),
        user: run.user.unwrap_or_default(),
    };
    let details = ImageDetails {
        architecture: platform.architecture().map(str::to_owned),
        entrypoint: run.entrypoint.map(Vec::from).unwrap_or_default(),
        cmd: run.cmd.map(Vec::from).unwrap_or_default(),
        healthcheck: run.healthcheck,
    };
    let labels = run.labels.into_iter().flatten();
    let mut extras = ImageExtras {
        shell: run.shell.map(Vec::from).unwrap_or_default(),
        labels: labels.map(|(name, value)| (name, value.unwrap_or_default())).collect(),
        exposed_ports: run.exposed_ports.unwrap_or_default().into_keys().collect(),
        volumes: run.volumes.unwrap_or_default().into_keys().collect(),
        has_triggers: run.on_build.is_some_and(|it| !it.is_empty()),
    };
    if extras.labels.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
        > LABEL_BYTES_MAX
    {
        extras.labels.clear();
    }
    let settings = ImageSettings { config, details, extras };
    let is_malformed = |name: &str| {
        name.len() > ARCHITECTURE_BYTES_MAX || !name.bytes().all(|it| it.is_ascii_graphic())
    };
    if let Err(refusal) = settings.items() {
        return Err(damaged(&refusal.message));
    } else if platform.architecture().is_some_and(is_malformed) {
        return Err(damaged("its architecture is malformed"));
    }
    Ok(settings)
}

/// The images that have the tag, in the order in which they are listed.
async fn offers(documents: &Documents<'_, impl Source>, tag: Option<&str>) -> Result<Vec<Offer>> {
    let index: Option<Manifest> = documents.optional("index.json").await?;
    let has_index = index.is_some();
    let mut entries = index.map(|it| it.manifests).unwrap_or_default();
    entries.retain(Descriptor::may_lead_to_image);
    let tagged = with_tag(&entries, tag, Descriptor::tags);
    if !tagged.is_empty() {
        return offers_under(documents, tagged).await;
    }

    let saved: Option<Vec<Saved>> = documents.optional("manifest.json").await?;
    if !has_index && saved.is_none() {
        return Err(damaged("it has neither index.json nor manifest.json").with_hint(
            "give an OCI layout or the output of `docker save`; for plain files, import without --oci",
        ));
    }
    let (saved, mut offers) = (saved.unwrap_or_default(), Vec::new());
    let images = with_tag(&saved, tag, |it| it.repo_tags.clone());
    // The index may have the same image under a shorter tag, and with its other platforms.
    if let [image] = images[..] {
        for entry in entries.iter().filter(|it| is_ending_of(it, &image.repo_tags)) {
            let siblings = offers_under(documents, vec![entry]).await?;
            if has_configuration(documents, &siblings, &image.config).await? {
                return Ok(siblings);
            }
        }
    }
    for image in images.into_iter().take(ENTRIES_MAX) {
        let files = Files { config: image.config.clone(), layers: image.layers.clone() };
        offers.push(undeclared(documents, image.repo_tags.clone(), files).await?);
    }
    match tag.filter(|_| offers.is_empty()) {
        Some(tag) => {
            let tags = entries.iter().flat_map(Descriptor::tags);
            let tags = tags.chain(saved.into_iter().flat_map(|it| it.repo_tags));
            Err(with_tags_as_hint(damaged(format!("it has no image with the tag {tag:?}")), tags))
        }
        None => Ok(offers),
    }
}

/// Follows nested indexes, and passes over whatever is no image for Linux.
async fn offers_under(
    documents: &Documents<'_, impl Source>,
    entries: Vec<&Descriptor>,
) -> Result<Vec<Offer>> {
    let mut pending = Vec::from_iter(entries.into_iter().rev().map(|it| (it.tags(), it.clone())));
    let (mut offers, mut count) = (Vec::new(), pending.len());
    while let Some((tags, entry)) = pending.pop() {
        if count > ENTRIES_MAX {
            return Err(damaged(format!("its indexes have over {ENTRIES_MAX} entries")));
        }
        let name = entry.name()?;
        if let Some(platform) = entry.platform.clone().filter(|_| entry.is_image_manifest()) {
            let location = Location::Manifest(name);
            offers.push(Offer { tags, platform, is_declared: true, location });
            continue;
        }
        let mut manifest = documents.manifest(&name).await?.ok_or_else(|| missing(&name))?;
        if let Some(files) = files_of(&manifest)? {
            offers.push(undeclared(documents, tags.clone(), files).await?);
        }
        manifest.manifests.retain(Descriptor::may_lead_to_image);
        count += manifest.manifests.len();
        pending.extend(manifest.manifests.into_iter().rev().map(|it| (tags.clone(), it)));
    }
    Ok(offers)
}

async fn undeclared(
    documents: &Documents<'_, impl Source>,
    tags: Vec<String>,
    files: Files,
) -> Result<Offer> {
    let Configuration { platform, .. } = documents.configuration(&files.config).await?;
    Ok(Offer { tags, platform, is_declared: false, location: Location::Files(files) })
}

/// It is `None` for an index, and for an artifact such as a signature.
fn files_of(manifest: &Manifest) -> Result<Option<Files>> {
    let files = |config: &Descriptor| {
        let layers = manifest.layers.iter().map(Descriptor::name).collect::<Result<_>>()?;
        Ok(Files { config: config.name()?, layers })
    };
    manifest.config.as_ref().filter(|it| it.is_image_configuration()).map(files).transpose()
}

async fn has_configuration(
    documents: &Documents<'_, impl Source>,
    offers: &[Offer],
    config: &str,
) -> Result<bool> {
    for offer in offers {
        let is_same = match &offer.location {
            Location::Files(files) => files.config == config,
            Location::Manifest(name) => {
                let manifest = documents.manifest(name).await?;
                let files = manifest.as_ref().map(files_of).transpose()?.flatten();
                files.is_some_and(|files| files.config == config)
            }
        };
        if is_same {
            return Ok(true);
        }
    }
    Ok(false)
}

fn choose(mut offers: Vec<Offer>, selection: &Selection) -> Result<Offer> {
    offers.retain(|it| it.platform.is_linux());
    let platforms = BTreeSet::from_iter(offers.iter().map(|it| it.platform.to_string()));
    let wanted = match (&selection.platform, offers.first()) {
        (_, None) => return Err(damaged("it has no image for Linux")),
        (Some(asked), _) => asked.clone(),
        (None, Some(only)) if platforms.len() == 1 => only.platform.clone(),
        (None, Some(_)) => Platform::native(),
    };
    let Some(least) = offers.iter().filter_map(|it| wanted.distance_to(&it.platform)).min() else {
        let listed = Vec::from_iter(platforms.into_iter().take(NAMES_IN_HINT_MAX)).join(", ");
        return Err(damaged(format!("it has no image for {wanted}"))
            .with_hint(format!("choose with --platform among {listed}")));
    };
    offers.retain(|it| wanted.distance_to(&it.platform) == Some(least));
    let first = &offers[0];
    let is_rival = |other: &Offer| {
        let is_alternative = first.is_declared && other.is_declared && first.tags == other.tags;
        !is_alternative && first.location.name() != other.location.name()
    };
    if offers.iter().any(is_rival) {
        let tags = offers.into_iter().flat_map(|it| it.tags);
        return Err(with_tags_as_hint(damaged("it has several images"), tags));
    }
    Ok(offers.swap_remove(0))
}

impl Location {
    /// Offers with the same name are one image.
    fn name(&self) -> &str {
        match self {
            Self::Manifest(name) | Self::Files(Files { config: name, .. }) => name,
        }
    }
}

/// A tag may be given whole, or by its end: `debian:12` and `12` both stand for `docker.io/debian:12`.
fn with_tag<'a, T>(
    all: &'a [T],
    tag: Option<&str>,
    tags_of: impl Fn(&T) -> Vec<String>,
) -> Vec<&'a T> {
    let Some(tag) = tag else { return all.iter().collect() };
    let is_exact = all.iter().flat_map(&tags_of).any(|it| it == tag);
    let fits = |own: &String| if is_exact { own == tag } else { ends_with_tag(own, tag) };
    all.iter().filter(|it| tags_of(it).iter().any(fits)).collect()
}

fn ends_with_tag(whole: &str, end: &str) -> bool {
    whole.strip_suffix(end).is_some_and(|rest| rest.is_empty() || rest.ends_with([':', '/']))
}

/// Whether the entry could stand for an image with these whole tags.
fn is_ending_of(entry: &Descriptor, whole_tags: &[String]) -> bool {
    entry.tags().iter().all(|end| whole_tags.iter().any(|whole| ends_with_tag(whole, end)))
}

fn with_tags_as_hint(error: Error, tags: impl Iterator<Item = String>) -> Error {
    let listed = Vec::from_iter(BTreeSet::from_iter(tags).into_iter().take(NAMES_IN_HINT_MAX));
    error.with_hint(format!("choose one as PATH:TAG; its tags are {listed:?}"))
}
