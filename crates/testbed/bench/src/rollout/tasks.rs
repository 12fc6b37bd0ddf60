//! Task images, as forklog and its rival each get them.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use forklog_client::fresh_key;
use forklog_core::{Error, Result, Store, compute};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::archive::Archive;
use crate::crew::sandbox::Programs;
use crate::crew::steps::{PATH, PROJECT};
use crate::system::{Context, output};

const SUFFIX: &str = ".tar.zst";

#[derive(Clone)]
pub struct Task {
    pub name: String,
    pub base: String,
    /// The same files, for the rival.
    pub archive: Archive,
}

/// The images that `scripts/rollout-tasks` left in `dir`.
pub fn find(dir: &Path) -> Result<Vec<(String, PathBuf)>> {
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    let mut found = Vec::from_iter(files.filter_map(|file| {
        Some((file.file_name().to_str()?.strip_suffix(SUFFIX)?.to_owned(), file.path()))
    }));
    found.sort();
    if found.is_empty() {
        return Err(Error::invalid(format!("{} has no task image", dir.display()))
            .with_hint("make them with `scripts/rollout-tasks DIR`"));
    }
    Ok(found)
}

impl Task {
    pub async fn import(
        (name, file): (String, PathBuf),
        programs: &Programs,
        store: &Arc<dyn Store>,
        scratch: &Path,
    ) -> Result<Self> {
        let dir = tempfile::tempdir_in(scratch).doing("making a scratch directory")?;
        let (root, layout) = (dir.path().join("root"), dir.path().join("layout"));
        fs::create_dir(&root).doing(root.display())?;
        let mut unpack = Command::new("tar");
        unpack.args(["--zstd", "--numeric-owner", "-xf"]).arg(&file).arg("-C").arg(&root);
        let mut import = programs.forklog()?;
        import.args(["import", "--refresh-git-index", "--oci"]).arg(&layout);
        let base = compute(move || {
            output(&mut unpack)?;
            write_layout(&file, &layout).doing(file.display())?;
            output(&mut import)
        });
        let base = base.await?.trim().to_owned();
        Ok(Self { name, base, archive: Archive::save(store, &root, fresh_key()).await? })
    }
}

/// Writes an OCI layout whose one layer is the compressed archive `layer`.
pub fn write_layout(layer: &Path, layout: &Path) -> std::io::Result<()> {
    let blobs = layout.join("blobs/sha256");
    fs::create_dir_all(&blobs)?;
    let blob = |kind: &str, bytes: &[u8]| -> std::io::Result<Value> {
        let digest = sha256(bytes)?;
        fs::write(blobs.join(&digest), bytes)?;
        Ok(json!({
            "mediaType": format!("application/vnd.oci.image.{kind}"),
            "digest": format!("sha256:{digest}"),
            "size": bytes.len(),
        }))
    };
    let diff_id = sha256(zstd::Decoder::new(File::open(layer)?)?)?;
    let config = json!({
        "os": "linux",
        "architecture": if cfg!(target_arch = "aarch64") { "arm64" } else { "amd64" },
        "config": { "Env": [format!("PATH={PATH}")], "WorkingDir": PROJECT },
        "rootfs": { "type": "layers", "diff_ids": [format!("sha256:{diff_id}")] },
    });
    let manifest = json!({
        "schemaVersion": 2,
        "config": blob("config.v1+json", config.to_string().as_bytes())?,
        "layers": [blob("layer.v1.tar+zstd", &fs::read(layer)?)?],
    });
    let manifest = blob("manifest.v1+json", manifest.to_string().as_bytes())?;
    let index = json!({ "schemaVersion": 2, "manifests": [manifest] });
    fs::write(layout.join("index.json"), index.to_string())?;
    fs::write(layout.join("oci-layout"), r#"{"imageLayoutVersion": "1.0.0"}"#)
}

fn sha256(mut input: impl Read) -> std::io::Result<String> {
    let (mut hasher, mut buffer) = (Sha256::new(), vec![0; 1 << 20]);
    while let count @ 1.. = input.read(&mut buffer)? {
        hasher.update(&buffer[..count]);
    }
    Ok(hasher.finalize().iter().map(|byte| format!("{byte:02x}")).collect())
}
