//! Between the plain file system and stored trees.

use std::collections::BTreeMap;

use bytes::Bytes;
use forklog_core::{Edits, Snapshot, Timestamp};
use forklog_tree::{Entry, Extent, ImageConfig, Ino, Inode, Key, KeyRange, Kind, PackWriter, Tree};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::fs::{Body, Fs, Node, Value, parent};

const XATTR: &[u8] = b"user.note";

fn kind(node: &Node) -> Kind {
    match node.value.body {
        Body::Dir => Kind::Directory,
        Body::File(_) => Kind::File,
        Body::Symlink(_) => Kind::Symlink,
    }
}

fn link_count(fs: &Fs, ino: u64) -> u32 {
    let names = fs.names_of(ino);
    let is_subdirectory =
        |it: &&String| !it.is_empty() && names.contains(parent(it)) && fs.is_dir(it);
    match kind(&fs.nodes[&ino]) {
        Kind::Directory => 2 + fs.names.keys().filter(is_subdirectory).count() as u32,
        _ => names.len() as u32,
    }
}

/// Every key but those of inodes and extents.
fn structure(fs: &Fs) -> BTreeMap<Bytes, Bytes> {
    let mut items = BTreeMap::new();
    let mut put = |key: Key, value: Bytes| items.insert(key.encode(), value);
    for (path, &ino) in fs.names.iter().skip(1) {
        let (dir, kind) = (Ino(fs.names[parent(path)]), kind(&fs.nodes[&ino]));
        let name = Bytes::from(path.rsplit('/').next().unwrap().to_owned());
        put(Key::Link { ino: Ino(ino), parent: dir, name: name.clone() }, Bytes::new());
        put(Key::Entry { dir, name }, Entry { ino: Ino(ino), kind }.encode());
    }
    for (&ino, Node { value, .. }) in &fs.nodes {
        if let Body::Symlink(target) = &value.body {
            put(Key::Target(Ino(ino)), target.clone().into());
        }
        if let Some(xattr) = &value.xattr {
            put(Key::Xattr { ino: Ino(ino), name: XATTR.into() }, xattr.clone().into());
        }
    }
    items.extend(fs.variables.clone().map(|env| ImageConfig { env, ..Default::default() }.item()));
    items
}

/// Stores `new` as a change of `old`, cutting the files that changed into extents at random.
pub async fn store(
    writer: &PackWriter,
    rng: &mut StdRng,
    old: Option<(&Fs, &Snapshot)>,
    new: &Fs,
) -> Snapshot {
    let mut items = structure(new);
    let tree = match old {
        Some((_, snapshot)) => Tree::open(writer.chunks().clone(), snapshot),
        None => Tree::empty(writer.chunks().clone(), &Inode::new(Kind::Directory, 0, at(0))),
    };
    for (&number, node) in &new.nodes {
        let ino = Ino(number);
        let mut inode = Inode::new(kind(node), node.value.mode, at(node.mtime));
        match &node.value.body {
            _ if old.is_some_and(|(old, _)| old.nodes.get(&number) == Some(node)) => {
                inode = tree.named_inode(ino).await.unwrap();
                items.extend(tree.raw().scan(&Key::extents_of(ino), usize::MAX).await.unwrap());
            }
            Body::File(bytes) => {
                inode.size = bytes.len() as u64;
                for (offset, extent) in cut(writer, rng, bytes).await {
                    inode.allocated += extent.len();
                    items.insert(Key::Extent { ino, offset }.encode(), extent.encode());
                }
            }
            Body::Symlink(target) => inode.size = target.len() as u64,
            Body::Dir => {}
        }
        inode.nlink = link_count(new, number);
        items.insert(Key::Inode(ino).encode(), inode.encode());
    }

    let mut before = everything(&tree).await;
    before.remove(&Key::NextNumber.encode());
    let removed =
        before.keys().filter(|key| !items.contains_key(*key)).map(|key| (key.clone(), None));
    let written = items.iter().filter(|(key, value)| before.get(*key) != Some(value));
    let edits: Edits = removed.chain(written.map(|(k, v)| (k.clone(), Some(v.clone())))).collect();
    match old.filter(|_| rng.random_bool(0.7)) {
        Some((_, old)) => Snapshot { root: old.root, tail: [&old.tail[..], &[edits]].concat() },
        None => Snapshot::of_root(tree.with(&edits).fold(writer).await.unwrap()),
    }
}

async fn cut(writer: &PackWriter, rng: &mut StdRng, bytes: &[u8]) -> Vec<(u64, Extent)> {
    let (mut extents, mut offset) = (Vec::new(), 0);
    let is_shredded = bytes.len() < 4096 && rng.random_bool(0.5);
    let piece_max = bytes.len().min(if is_shredded { 3 } else { 64 << 10 });
    while offset < bytes.len() {
        let end = bytes.len().min(offset + rng.random_range(1..=piece_max));
        let piece = Bytes::copy_from_slice(&bytes[offset..end]);
        let store = async |piece| Extent::whole(writer.put(vec![piece]).await.unwrap()[0]);
        let extent = match rng.random_range(0..4) {
            0 if piece.iter().all(|&byte| byte == 0) => None,
            0 | 1 => Some(Extent::Inline(piece)),
            2 => Some(store(piece).await),
            _ => Some(
                store([b"?", &piece[..]].concat().into()).await.slice(1..1 + piece.len() as u64),
            ),
        };
        extents.extend(extent.map(|extent| (offset as u64, extent)));
        offset = end;
    }
    extents
}

/// Reads a tree from its root, and checks that it holds no key more or less than it should.
pub async fn load(tree: &Tree) -> Fs {
    let mut fs = Fs { variables: tree.image().await.unwrap().map(|it| it.env), ..Fs::default() };
    let mut keys = everything(tree).await;
    keys.remove(&Key::NextNumber.encode());
    let mut numbered = BTreeMap::new();
    let mut unread = vec![(String::new(), Ino::ROOT)];
    while let Some((path, ino)) = unread.pop() {
        let inode = tree.named_inode(ino).await.unwrap();
        assert_eq!(*numbered.entry(inode.shown_number(ino)).or_insert(ino), ino, "{path}");
        let text = |bytes: Bytes| String::from_utf8(bytes.into()).unwrap();
        let body = match inode.kind {
            Kind::File => Body::File(tree.read(ino, 0, usize::MAX).await.unwrap().into()),
            Kind::Symlink => Body::Symlink(text(tree.target(ino).await.unwrap())),
            _ => {
                assert!(!fs.nodes.contains_key(&ino.0), "directory {path} has two names");
                for it in tree.entries(ino, None, usize::MAX).await.unwrap() {
                    let child = format!("{path}/{}", text(it.name));
                    unread.push((child.trim_start_matches('/').into(), it.entry.ino));
                }
                Body::Dir
            }
        };
        let extents = tree.extents(ino, 0..inode.size).await.unwrap();
        assert_eq!(inode.allocated, extents.iter().map(|it| it.1.len()).sum::<u64>(), "{path}");
        for key in
            extents.iter().map(|it| Key::Extent { ino, offset: it.0 }).chain([Key::Inode(ino)])
        {
            keys.remove(&key.encode());
        }
        let xattr = tree.xattr(ino, XATTR).await.unwrap().map(text);
        let value = Value { body, mode: inode.mode, xattr };
        fs.nodes.insert(ino.0, Node { value, mtime: inode.mtime.seconds });
        fs.names.insert(path, ino.0);
    }
    assert_eq!(keys, structure(&fs));
    for &ino in fs.nodes.keys() {
        let nlink = tree.named_inode(Ino(ino)).await.unwrap().nlink;
        assert_eq!(nlink, link_count(&fs, ino), "the link count of {:?}", fs.names_of(ino));
    }
    fs
}

async fn everything(tree: &Tree) -> BTreeMap<Bytes, Bytes> {
    tree.raw().scan(&KeyRange::prefix(Vec::new()), usize::MAX).await.unwrap().into_iter().collect()
}

pub fn at(seconds: i64) -> Timestamp {
    Timestamp { seconds, nanos: 0 }
}
