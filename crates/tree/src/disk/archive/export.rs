//! Writes a tree out as a pax archive.

use std::collections::HashMap;
use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Result, Timestamp};
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tar::{EntryType, Header};

use super::{BLOCK_BYTES, XATTR_PREFIX, padding};
use crate::disk::batches;
use crate::disk::export::{Exported, Planned, plan};
use crate::{Extent, Ino, Kind, Tree};

/// With the size of a batch, this bounds the file data in memory.
const FETCHES_AT_ONCE: usize = 8;
/// The most that a ustar header can say.
const USTAR_SIZE_MAX: u64 = (1 << 33) - 1;

/// The directory `top` of `tree`, as [`crate::export()`] writes it without privileges, less its
/// sockets. Only file data is still to be read when this returns.
pub async fn export_archive(tree: Tree, top: Ino) -> Result<BoxStream<'static, Result<Bytes>>> {
    let levels = plan(&tree, top, false, &mut Exported::default()).await?;
    let mut names = levels.concat();
    names.retain(|name| name.inode.kind != Kind::Socket);
    // GNU tar sets a directory's time when it leaves it, so it must never have to come back.
    names.sort_by(|a, b| components(&a.path).cmp(components(&b.path)));
    let by_path: HashMap<_, _> =
        names.iter().map(|name| (name.path.clone(), name.clone())).collect();
    let (mut parts, mut first_paths) = (Vec::new(), HashMap::new());
    for Planned { path, same_as, .. } in names.iter().map(Arc::as_ref) {
        // Of an inode's names, the plan describes one, which need not come first here.
        let file = &by_path[same_as.as_ref().unwrap_or(path)];
        let first = first_paths.entry(file.path.clone()).or_insert_with(|| path.clone());
        let first = (first != path).then_some(&*first);
        parts.push(Extent::Inline(headers(path, file, first).into()));
        if first.is_none() {
            parts.extend(file.extents.iter().map(|(_, extent)| extent.clone()));
            parts.push(zeros(padding(data_bytes(file))));
        }
    }
    parts.push(zeros(2 * BLOCK_BYTES));

    let read = move |parts: Vec<Extent>| {
        let chunks = tree.chunks().clone();
        async move {
            let reads = Vec::from_iter(parts.iter().map(|part| part.read(&chunks)));
            Ok(try_join_all(reads).await?.concat().into())
        }
    };
    Ok(stream::iter(batches(parts, Extent::len)).map(read).buffered(FETCHES_AT_ONCE).boxed())
}

fn components(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/')
}

fn zeros(len: usize) -> Extent {
    Extent::Inline(Bytes::from_static(&[0; 2 * BLOCK_BYTES]).slice(..len))
}

fn data_bytes(file: &Planned) -> u64 {
    file.extents.iter().map(|(_, extent)| extent.len()).sum()
}

/// Everything that comes before the data of `path`, which is a hard link if there is a `first`.
fn headers(path: &[u8], file: &Planned, first: Option<&Bytes>) -> Vec<u8> {
    let Planned { inode, xattrs, target, .. } = file;
    let path: &[u8] = if path.is_empty() { b"." } else { path };
    let (kind, link) = match (first, inode.kind) {
        (Some(first), _) => (EntryType::Link, Some(first)),
        (None, Kind::Symlink) => (EntryType::Symlink, Some(target)),
        (None, Kind::Directory) => (EntryType::Directory, None),
        (None, Kind::Fifo) => (EntryType::Fifo, None),
        (None, _) => (EntryType::Regular, None),
    };
    let mut pax = Vec::new();
    let mut put = |key: &[u8], value: &[u8]| add_record(&mut pax, key, value);
    put(b"mtime", decimal(inode.mtime).as_bytes());
    link.iter().for_each(|link| put(b"linkpath", link));
    for (xattr, value) in xattrs.iter().filter(|(xattr, _)| !xattr.contains(&b'=')) {
        put(&[XATTR_PREFIX, xattr].concat(), value);
    }
    // A workspace can have a terabyte of holes, which must not become a terabyte of zeros.
    let is_sparse = kind == EntryType::Regular && data_bytes(file) < inode.size;
    let map = if is_sparse { sparse_map(file) } else { Vec::new() };
    let size = if first.is_some() { 0 } else { map.len() as u64 + data_bytes(file) };
    if size > USTAR_SIZE_MAX {
        put(b"size", size.to_string().as_bytes());
    }
    if is_sparse {
        put(b"GNU.sparse.major", b"1");
        put(b"GNU.sparse.minor", b"0");
        put(b"GNU.sparse.name", path);
        put(b"GNU.sparse.realsize", inode.size.to_string().as_bytes());
    } else {
        put(b"path", path);
    }
    let extension = block(EntryType::XHeader, 0o644, pax.len() as u64, b"PaxHeader", b"");
    pax.resize(pax.len().next_multiple_of(BLOCK_BYTES), 0);
    let header = block(kind, inode.mode, size, path, link.map_or(&[], |link| link));
    [&extension.as_bytes()[..], &pax, header.as_bytes(), &map].concat()
}

/// Names are cut to fit. The pax header has them whole.
fn block(kind: EntryType, mode: u16, size: u64, path: &[u8], link: &[u8]) -> Header {
    let mut header = Header::new_ustar();
    header.set_entry_type(kind);
    header.set_mode(mode.into());
    header.set_size(size);
    header.set_uid(0);
    header.set_gid(0);
    let fields = header.as_old_mut();
    fields.name.iter_mut().zip(path).for_each(|(to, from)| *to = *from);
    fields.linkname.iter_mut().zip(link).for_each(|(to, from)| *to = *from);
    header.set_cksum();
    header
}

/// `LENGTH KEY=VALUE\n`, where the length counts its own digits.
fn add_record(pax: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    let rest = key.len() + value.len() + 3;
    let digits = |number: usize| number.ilog10() as usize + 1;
    let len = rest + digits(rest + digits(rest));
    pax.extend([format!("{len} ").as_bytes(), key, b"=", value, b"\n"].concat());
}

fn sparse_map(file: &Planned) -> Vec<u8> {
    let mut runs: Vec<Range<u64>> = Vec::new();
    for (start, extent) in &file.extents {
        match runs.last_mut() {
            Some(run) if run.end == *start => run.end += extent.len(),
            _ => runs.push(*start..start + extent.len()),
        }
    }
    // GNU tar takes the file's size from where the last run ends.
    runs.push(file.inode.size..file.inode.size);
    let mut map = format!("{}\n", runs.len());
    for Range { start, end } in runs {
        _ = write!(map, "{start}\n{}\n", end - start);
    }
    let mut map = map.into_bytes();
    map.resize(map.len().next_multiple_of(BLOCK_BYTES), 0);
    map
}

fn decimal(time: Timestamp) -> String {
    const NANOS: i128 = 1_000_000_000;
    let nanos = i128::from(time.seconds) * NANOS + i128::from(time.nanos);
    let sign = if nanos < 0 { "-" } else { "" };
    format!("{sign}{}.{:09}", nanos.abs() / NANOS, nanos.abs() % NANOS)
}
