use std::sync::Arc;

use forklog_core::{ChunkRef, ErrorKind};
use forklog_git::to_hex;
use parking_lot::Mutex;
use proptest::prelude::*;
use proptest::test_runner::{Config, TestRunner};
use serde_json::json;
use sha2::{Digest as _, Sha256};
use tar::EntryType;

use super::*;

/// A member's type, its path, and its contents or where it links to.
type Member = (EntryType, String, String);

fn file(path: &str, text: &str) -> Member {
    (EntryType::Regular, path.into(), text.into())
}

fn link(kind: EntryType, path: &str, target: &str) -> Member {
    (kind, path.into(), target.into())
}

/// It writes the path into the header as it is, since the library refuses hostile ones.
fn layer(members: &[Member]) -> Vec<u8> {
    let mut archive = tar::Builder::new(Vec::new());
    for (kind, path, text) in members {
        let (mut header, is_file) = (tar::Header::new_ustar(), kind.is_file());
        let fields = header.as_old_mut();
        fields.name[..path.len()].copy_from_slice(path.as_bytes());
        let (data, target) = if is_file { (&text[..], "") } else { ("", &text[..]) };
        fields.linkname[..target.len()].copy_from_slice(target.as_bytes());
        header.set_entry_type(*kind);
        header.set_mode(if is_file { 0o644 } else { 0o755 });
        header.set_size(data.len() as u64);
        header.set_mtime(1);
        header.set_cksum();
        archive.append(&header, data.as_bytes()).unwrap();
    }
    archive.into_inner().unwrap()
}

fn blob_name(bytes: &[u8]) -> String {
    format!("blobs/sha256/{}", to_hex(&Sha256::digest(bytes)))
}

/// An OCI layout with one image, whose tag is `it`.
fn layout(layers: &[Vec<u8>]) -> TempDir {
    let dir =
        made_by(r#"mkdir -p blobs/sha256; echo '{"imageLayoutVersion":"1.0.0"}' > oci-layout"#);
    let put = |kind: &str, bytes: &[u8]| {
        std::fs::write(dir.path().join(blob_name(bytes)), bytes).unwrap();
        let digest = blob_name(bytes).replace("blobs/sha256/", "sha256:");
        json!({ "mediaType": format!("application/vnd.oci.image.{kind}"), "digest": digest, "size": bytes.len() })
    };
    let layers = Vec::from_iter(layers.iter().map(|it| put("layer.v1.tar", it)));
    let rootfs = json!({ "type": "layers", "diff_ids": Vec::from_iter(layers.iter().map(|it| &it["digest"])) });
    let run = json!({ "Env": ["A=b"], "WorkingDir": "/app", "User": "agent" });
    let config = json!({ "architecture": "amd64", "os": "linux", "rootfs": rootfs, "config": run });
    let config = put("config.v1+json", config.to_string().as_bytes());
    let manifest = json!({ "schemaVersion": 2, "config": config, "layers": layers });
    let mut manifest = put("manifest.v1+json", manifest.to_string().as_bytes());
    manifest["annotations"] = json!({ "org.opencontainers.image.ref.name": "it" });
    let index = json!({ "schemaVersion": 2, "manifests": [manifest] });
    std::fs::write(dir.path().join("index.json"), index.to_string()).unwrap();
    dir
}

/// A store, and a catalog of every tree that was imported into it.
struct Store {
    packs: Arc<MemoryPacks>,
    bases: Mutex<Vec<(Vec<Digest>, ChunkRef)>>,
    offered: Mutex<Vec<Digest>>,
}

#[async_trait::async_trait]
impl Catalog for Store {
    async fn pin(&self, digests: Vec<Digest>, bases_max: u32) -> Vec<ChunkRef> {
        let bases = self.bases.lock();
        let found = bases.iter().rev().filter(|(own, _)| digests.iter().any(|it| own.contains(it)));
        found.map(|(_, root)| *root).take(bases_max as usize).collect()
    }

    fn offer(&self, digests: Vec<Digest>) {
        *self.offered.lock() = digests;
    }
}

enum Input<'a> {
    Image(&'a Path),
    ImageStream(&'a [u8]),
    Directory(&'a Path),
    Archive(&'a [u8]),
}

impl Store {
    fn new() -> Arc<Self> {
        Arc::new(Self {
            packs: MemoryPacks::new(),
            bases: Mutex::default(),
            offered: Mutex::default(),
        })
    }

    /// Also gives the bytes that it stored.
    async fn import(self: &Arc<Self>, input: Input<'_>) -> Result<(Tree, u64)> {
        let number = self.packs.packs.lock().len() + self.bases.lock().len();
        let writer = PackWriter::new(self.packs.chunks(), upload(number as u32));
        let options = ImportOptions { catalog: Some(self.clone()), ..Default::default() };
        let job = Reservation::unlimited();
        let root = match input {
            Input::Image(path) => import_image(path, None, &writer, options).await?,
            Input::ImageStream(tar) => {
                import_image_archive(tar, None, &writer, options, &job).await?
            }
            Input::Directory(path) => import(path, &writer, options).await?,
            Input::Archive(tar) => import_archive(tar, &writer, options, &job).await?,
        };
        self.bases.lock().push((std::mem::take(&mut self.offered.lock()), root));
        Ok((Tree::open(self.packs.chunks(), &Snapshot::of_root(root)), writer.stored_bytes()))
    }
}

/// The imports of a layout as a directory, as a file and as a stream, each into an empty store.
async fn every_import(dir: &Path) -> Vec<Result<Tree>> {
    let (archive, scratch) = (tar(dir, "."), tempdir().unwrap());
    let file = scratch.path().join("image.tar");
    std::fs::write(&file, &archive).unwrap();
    let mut trees = Vec::new();
    for input in [Input::Image(dir), Input::Image(&file), Input::ImageStream(&archive)] {
        trees.push(Store::new().import(input).await.map(|(tree, _)| tree));
    }
    trees
}

async fn text_at(tree: &Tree, path: &str) -> Option<String> {
    let ino = tree.resolve(path.as_bytes()).await.unwrap()?.ino;
    Some(String::from_utf8(tree.read(ino, 0, 1 << 24).await.unwrap().into()).unwrap())
}

/// Text that does not compress well.
fn noise(seed: u32, len: usize) -> String {
    (0..len / 64).map(|at| to_hex(&Sha256::digest(format!("{seed} {at}")))).collect()
}

/// Each layer is the difference that umoci finds between two states of a directory.
#[test]
fn layers_unpack_as_umoci_unpacks_them() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    // The link leads to no name that is made, since umoci cannot unpack a whiteout below a loop.
    let makers =
        ["echo $RANDOM >", "mkdir -m 700", "mkfifo", "ln -s /c", "ln first", "true", "seq 999 >"];
    let step = (prop::sample::select(makers.to_vec()), "(a|b)(/(a|b)){0,2}");
    let layers = prop::collection::vec(prop::collection::vec(step, 1..5), 1..4);
    let outcome = TestRunner::new(Config::with_cases(12)).run(&layers, |layers| {
        let mut script = "umoci init --layout oci; umoci new --image oci:it".to_owned();
        for steps in layers {
            script += "; umoci unpack --rootless --image oci:it out; cd out/rootfs; echo x >> first";
            for (make, path) in steps {
                script += &format!("; for dir in {0} {1}; do [ -d $dir -a ! -L $dir ] || rm -f $dir; mkdir -p $dir; done", &path[..1], &path[..path.len().min(3)]);
                script += &format!("; rm -rf {path}; {make} {path}");
            }
            script += "; cd ../..; umoci repack --image oci:it out; rm -rf out";
        }
        let dir = made_by(&format!("{script}; umoci gc --layout oci; umoci unpack --rootless --image oci:it out"));
        let expected = sh(&dir.path().join("out/rootfs"), FILES);
        runtime.block_on(async {
            for tree in every_import(&dir.path().join("oci")).await {
                assert_eq!(sh(exported(&tree.unwrap()).await.path(), FILES), expected, "{script}");
            }
        });
        Ok(())
    });
    outcome.unwrap();
}

#[tokio::test]
async fn whiteouts_hide_only_lower_layers_and_links_stay_inside() {
    let lower = layer(&[
        file("d/old", "1"),
        file("usr/lib/kept", "1"),
        file("gone", "1"),
        link(EntryType::Symlink, "lib", "usr/lib"),
        link(EntryType::Symlink, "again", "usr/lib"),
        link(EntryType::Symlink, "up", "../../../etc"),
        link(EntryType::Symlink, "usr/root", "/"),
    ]);
    let mut upper = layer(&[
        file("d/new", "2"),
        file("d/.wh..wh..opq", ""),
        file("gone", "2"),
        file(".wh.gone", ""),
        link(EntryType::Directory, "again", ""),
        file("again/.wh..wh..opq", ""),
        file("lib/added", "2"),
        file("/up/passwd", "2"),
        file("usr/root/top", "2"),
        link(EntryType::Link, "hard", "lib/kept"),
    ]);
    // Some tools write no end-of-archive block.
    upper.truncate(upper.len() - 1024);
    for tree in every_import(layout(&[lower, upper]).path()).await {
        let (tree, mut found) = (tree.unwrap(), Vec::new());
        for path in
            ["d/old", "d/new", "gone", "usr/lib/kept", "usr/lib/added", "etc/passwd", "top", "hard"]
        {
            found.push(text_at(&tree, path).await.unwrap_or_default());
        }
        assert_eq!(found, ["", "2", "2", "1", "2", "2", "2", "1"]);
        assert_eq!(inode_at(&tree, "etc").await.1.uid, Some(0));
        let ImageConfig { env, working_dir, user } = tree.image().await.unwrap().unwrap();
        assert_eq!([env.concat(), working_dir, user], ["A=b", "/app", "agent"]);
    }
}

#[tokio::test]
async fn a_hostile_or_damaged_image_is_refused() {
    let sound = layer(&[file("a", "sound")]);
    let layers = [
        layer(&[file("a/../../b", "")]),
        layer(&[link(EntryType::Link, "a", "../etc/passwd")]),
        layer(&[link(EntryType::Symlink, "a", "a"), file("a/b", "")]),
        layer(&[file("a", ""), file("a/b", "")]),
        layer(&[file("a/.wh...", "")]),
        layer(&[file(".", "x")]),
        sound[..514].to_vec(),
        b"\x1f\x8b\x08 not gzip".repeat(99),
        b"\x28\xb5\x2f\xfd not zstd".repeat(99),
    ];
    let mut images = Vec::from_iter(layers.map(|layer| layout(&[layer])));
    let name = blob_name(&sound);
    for damage in [
        format!("sed -i s/sound/wound/ {name}"),
        format!("rm {name}"),
        format!("mv {name} ../$$; ln -s $PWD/../$$ {name}"),
        format!("rm {name}; mkfifo {name}"),
        "sed -i s/amd64/arm64/ blobs/sha256/*".into(),
        "sed -i 's,sha256:,sha256:../../,' index.json".into(),
        "truncate -s 5M index.json".into(),
        "rm index.json".into(),
        r#"echo '[{"Config": "../../etc/passwd", "Layers": []}]' > manifest.json"#.into(),
    ] {
        let (image, outer) = (layout(std::slice::from_ref(&sound)), tempdir().unwrap());
        sh(outer.path(), &format!("cp -r {} in; cd in; {damage}", image.path().display()));
        images.push(outer);
    }
    for (number, image) in images.iter().enumerate() {
        let inner = Some(image.path().join("in")).filter(|it| it.exists());
        for outcome in every_import(inner.as_deref().unwrap_or(image.path())).await {
            let error = outcome.err().unwrap_or_else(|| panic!("image {number} was imported"));
            assert_eq!(error.kind, ErrorKind::Invalid, "image {number}: {error}");
        }
    }
}

#[tokio::test]
async fn a_known_layer_is_neither_read_nor_stored_again() {
    let files = (0..3000).map(|at| file(&format!("d{}/{at}", at % 50), &noise(at, 512)));
    let lower = layer(&Vec::from_iter(files.chain([file("hidden", &noise(0, 1 << 20))])));
    let (hiding, other) = (layer(&[file(".wh.hidden", "")]), layer(&[file("other", "x")]));
    let store = Store::new();
    let (_, whole) =
        store.import(Input::Image(layout(&[lower.clone(), hiding]).path())).await.unwrap();

    // The first image hid a file that these show, and the second has the layer in another place.
    for (layers, share) in [([lower.clone(), other.clone()], 25), ([other, lower.clone()], 4)] {
        let image = layout(&layers);
        std::fs::write(image.path().join(blob_name(&lower)), "it is not read").unwrap();
        for input in [Input::Image(image.path()), Input::ImageStream(&tar(image.path(), "."))] {
            let (tree, stored) = store.import(input).await.unwrap();
            assert!(stored < whole / share, "{stored} of {whole} bytes");
            assert!(text_at(&tree, "hidden").await == Some(noise(0, 1 << 20)));
        }
    }
}

#[tokio::test]
async fn a_tree_that_is_stored_already_adds_almost_nothing() {
    let dir = made_by("for n in $(seq 60); do head -c 100K /dev/urandom > $n; done");
    let archive = tar(dir.path(), ".");
    for is_archive in [false, true] {
        let store = Store::new();
        let input =
            || if is_archive { Input::Archive(&archive) } else { Input::Directory(dir.path()) };
        assert!(store.import(input()).await.unwrap().1 > 6_000_000);
        assert_eq!(store.import(input()).await.unwrap().1, 0);

        let copy = made_by(&format!("cp -r {}/. .; seq 999 > 7", dir.path().display()));
        let archive = tar(copy.path(), ".");
        let input =
            if is_archive { Input::Archive(&archive) } else { Input::Directory(copy.path()) };
        let (tree, stored) = store.import(input).await.unwrap();
        assert!(stored < 20_000, "{stored}");
        assert_eq!(sh(exported(&tree).await.path(), FILES), sh(copy.path(), FILES));
    }
}
