//! Makes a tree of a container image: an OCI layout, or what `docker save` writes.
//!
//! Each layer is a tar archive, which becomes a [`Layer`]: a list of its members, with their data
//! stored as chunks. The layers are then unpacked over one another in memory. The tree also keeps
//! each layer's list, so a later image with the same layer reads that list and not the layer.

mod documents;
mod layer;
mod layout;
mod manifest;
mod platform;
mod remote;
mod stored;
mod stream;
mod zstd_frames;

use std::path::Path;

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, Reservation, Result};
use forklog_tree::PackWriter;
use tokio::io::AsyncRead;

pub use self::documents::{INDEX_TYPES, MANIFEST_TYPES};
pub(crate) use self::layer::decompressed;
use self::layer::{Layer, Layers};
use self::layout::Layout;
pub use self::manifest::Selection;
use self::manifest::{Image, Named};
pub use self::platform::Platform;
pub use self::remote::{Claims, RemoteImage, Repository};
use self::stream::Received;
use crate::archive::{FilesDigest, Unpacked};
use crate::{Digest, ImportOptions, Progress};

/// Bounds an index, a manifest or a configuration. Registries have the same limit.
pub const DOCUMENT_BYTES_MAX: u64 = 4 << 20;

/// The files of a saved image, by their paths in it.
trait Source {
    /// It is `None` if there is no such file.
    async fn document(&self, name: &str) -> Result<Option<Bytes>>;

    /// A registry keeps indexes and manifests apart from its other blobs.
    async fn manifest(&self, name: &str) -> Result<Option<Bytes>> {
        self.document(name).await
    }

    async fn layer(&mut self, name: &str, layers: &mut Layers<'_>) -> Result<Layer>;
}

/// `path` is a directory, or a tar archive, which may be compressed or be a pipe. Returns
/// the tree's root once all of it is durable.
pub async fn import_image(
    path: &Path,
    selection: &Selection,
    writer: &PackWriter,
    options: ImportOptions,
) -> Result<ChunkRef> {
    let (writer, job) = (&writer.in_bulk(), &Reservation::unlimited());
    match Layout::open(path).await? {
        Ok(layout) => {
            let image = manifest::read(&layout, selection).await?;
            let digest = digest_of(&layout, &image).await?;
            options.files_read.get_or_init(|| digest);
            build(layout, image, Layers::new(&options, writer, job).await?, &options).await
        }
        Err(stream) => {
            let files_read = options.files_read.clone();
            let (root, files) =
                import_image_archive(stream, selection, writer, options, job).await?;
            files_read.get_or_init(|| files);
            Ok(root)
        }
    }
}

/// What [`import_image`] would give as [`ImportOptions::files_read`], in each release that recorded
/// one. It stores nothing.
pub async fn digests_of_image(path: &Path, selection: &Selection) -> Result<Vec<Digest>> {
    match Layout::open(path).await? {
        Ok(layout) => {
            let image = manifest::read(&layout, selection).await?;
            Ok(vec![digest_of(&layout, &image).await?, digest_of_names(&image)])
        }
        Err(stream) => Ok(vec![crate::digest_archive(stream, &Reservation::unlimited()).await?]),
    }
}

/// A saved image may give its configuration any name, so its bytes count too.
async fn digest_of(layout: &Layout, image: &Image) -> Result<Digest> {
    let configuration = layout.document(&image.config_name).await?.unwrap_or_default();
    Ok(blake3::keyed_hash(&digest_of_names(image), &configuration).into())
}

/// This is all that 0.6 recorded.
fn digest_of_names(image: &Image) -> Digest {
    let mut hasher = blake3::Hasher::new();
    for layer in &image.layers {
        hasher.update(&layer.diff_id);
    }
    hasher.update(image.config_name.as_bytes()).finalize().into()
}

/// As [`import_image`], from a tar stream. It charges `job` for what grows with the image.
/// Beside the root, it gives what [`crate::digest_archive`] would.
pub async fn import_image_archive(
    input: impl AsyncRead + Unpin + Send,
    selection: &Selection,
    writer: &PackWriter,
    options: ImportOptions,
    job: &Reservation,
) -> Result<(ChunkRef, Digest)> {
    let (mut layers, mut files) =
        (Layers::new(&options, writer, job).await?, FilesDigest::default());
    let received = Received::from(input, &mut layers, &mut files).await?;
    let image = manifest::read(&received, selection).await?;
    Ok((build(received, image, layers, &options).await?, files.finish()))
}

async fn build(
    mut source: impl Source,
    image: Image,
    mut layers: Layers<'_>,
    options: &ImportOptions,
) -> Result<ChunkRef> {
    let Image { settings, layers: named, .. } = image;
    layers.find(&Vec::from_iter(named.iter().map(|it| it.diff_id))).await?;
    let (mut unpacked, mut all) = (Unpacked::for_image(), Vec::<Layer>::new());
    for Named { name, digest, diff_id } in &named {
        let layer = match all.iter().find(|it| it.diff_id == *diff_id) {
            Some(repeated) => repeated.clone(),
            None if let Some(stored) = layers.stored(diff_id).await? => stored,
            None => {
                let layer = source.layer(name, &mut layers).await?;
                if layer.diff_id != *diff_id || digest.is_some_and(|it| it != layer.digest) {
                    return Err(damaged(format!("the layer {name:?} does not match its digest")));
                }
                layer
            }
        };
        unpacked.add_layer(&layer.members, layers.job).await?;
        all.push(layer);
        if let Some(report) = &options.progress {
            let (files, files_total) = (all.len() as u64, named.len() as u64);
            report(Progress { files, files_total, ..Progress::default() });
        }
    }
    let (like, writer, job) = (layers.nearest(&all), layers.writer, layers.job);
    let mut items = unpacked.into_items(&layers.shared.known, writer, options, job).await?;
    items.extend(layers.keep(&all, &items).await?);
    items.extend(settings.items()?);
    layers.shared.store(items, like.as_ref(), writer).await
}

fn damaged(cause: impl std::fmt::Display) -> Error {
    Error::invalid(format!("cannot import the image: {cause}"))
}

fn missing(name: &str) -> Error {
    damaged(format!("it has no file {name:?}"))
}
