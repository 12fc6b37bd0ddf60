//! What `ADD` does beyond `COPY`: it downloads, and it decompresses archives.
//!
//! Both happen in a container of the step's parent, with that image's programs. So a URL reaches only
//! what the build's network allows, and no server decompresses a caller's file. Only the files that
//! were asked for are then copied out of it, so the container leaves no trace in the step's base.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use forklog_core::{Error, Result};
use forklog_server::{BaseFiles, StepName};
use forklog_tree::{Entry, Ino, Kind, Tree};
use percent_encoding::percent_decode_str;

use super::copy::{Copying, Item};
use super::paths::Way;
use super::run::Run;
use super::sources::{Files, LISTING_BYTES, Member};
use crate::builder::Builder;
use crate::dockerfile::Variables;

const INPUT: &str = "/.forklog-add-input";
const OUTPUT: &str = "/.forklog-add-output";

const DOWNLOAD: &str = r#"set -e
if command -v curl > /dev/null; then curl -fsSLRg -o "$2" "$1"
elif command -v wget > /dev/null; then wget -q -O "$2" "$1"
elif command -v python3 > /dev/null; then
    python3 -c 'import sys, urllib.request; urllib.request.urlretrieve(*sys.argv[1:])' "$1" "$2"
else echo 'ADD of a URL needs curl, wget or python3 in the image'; exit 127
fi
chmod 600 "$2""#;

/// It makes no output for a compressed file that is sound and is not an archive. The status 2 is
/// gzip's warning of bytes after the end, which BuildKit never reads.
const DECOMPRESS: &str = r#"set -e
for it in tar $3; do
    command -v $it > /dev/null || { echo "ADD of this file needs $it in the image"; exit 127; }
done
to=$2
$3 -dc < "$1" 2> /dev/null | tar -tf - 2> /dev/null | read -r first || to=/dev/null
$3 -dc < "$1" > "$to" || [ "$? $3" = '2 gzip' ] ||
    { echo 'ADD cannot decompress this file; COPY would take it as it is'; exit 1; }"#;

/// How each format starts, and the program that turns it into plain bytes.
const COMPRESSIONS: [(&[u8], &str); 4] = [
    (b"\x1f\x8b\x08", "gzip"),
    (b"BZh", "bzip2"),
    (b"\xfd7zXZ\0", "xz"),
    (b"\x28\xb5\x2f\xfd", "zstd"),
];
const TAR_HEADER_BYTES: usize = 512;

/// What a command has made, and the tree that has it.
type Output = (Tree, Member);

pub async fn download(
    builder: &Builder<'_>,
    parent: &BaseFiles,
    url: &str,
    env: &Variables,
    step: &StepName,
) -> Result<Output> {
    let run = Run::as_root(DOWNLOAD, &[url, OUTPUT], env.clone());
    let output = output_of(builder, parent, run, step).await?;
    let (tree, file) = output.ok_or_else(|| Error::invalid("the download left no file"))?;
    Ok((tree, Member { name: file_name(url), ..file }))
}

fn file_name(url: &str) -> Bytes {
    let path = url.split(['?', '#']).next().and_then(|it| it.splitn(4, '/').nth(3));
    let path = Vec::from_iter(percent_decode_str(path.unwrap_or_default()));
    let last = path.rsplit(|it| *it == b'/').find(|name| !name.is_empty());
    Bytes::copy_from_slice(last.unwrap_or(b"__unnamed__"))
}

/// Gives the plain form of each archive among the sources, by the source's inode.
pub async fn find_archives(
    builder: &Builder<'_>,
    parent: &BaseFiles,
    files: Files<'_>,
    sources: &[&str],
    env: &Variables,
    step: &StepName,
) -> Result<HashMap<Ino, Output>> {
    let (job, mut candidates) =
        (builder.bases.work().reserve(LISTING_BYTES).await?, BTreeMap::new());
    let mut archives = HashMap::new();
    for source in sources {
        for Member { entry, .. } in files.matches(source, &job).await? {
            if entry.kind == Kind::File {
                let start = files.tree.read(entry.ino, 0, TAR_HEADER_BYTES).await?;
                // As in Docker, a file's bytes decide, and not its name.
                if is_tar_header(&start) {
                    archives.insert(entry.ino, (files.tree.clone(), unnamed(entry)));
                } else if let Some(it) = COMPRESSIONS.iter().find(|it| start.starts_with(it.0)) {
                    candidates.insert(entry.ino, it.1);
                }
            }
        }
    }
    drop(job);
    let copying = Copying { destination: INPUT.into(), ..Copying::default() };
    for (ino, decoder) in candidates {
        let mut copier = copying.start(builder, parent).await?;
        copier.add(Item::Member(files, unnamed(Entry { ino, kind: Kind::File }))).await?;
        let with_archive = copier.publish(&builder.unique_name(step)).await?;
        builder.discard_later(with_archive.id);
        let run = Run::as_root(DECOMPRESS, &[INPUT, OUTPUT, decoder], env.clone());
        archives.extend(output_of(builder, &with_archive, run, step).await?.map(|it| (ino, it)));
    }
    Ok(archives)
}

/// The oldest format has no mark, but every header has the sum of its bytes.
fn is_tar_header(start: &[u8]) -> bool {
    let Some(header) = start.first_chunk::<TAR_HEADER_BYTES>() else { return false };
    let counted = [&header[..148], &[b' '; 8], &header[156..]].concat();
    let stated = String::from_utf8_lossy(&header[148..156]);
    // Some old programs took the bytes as signed.
    let sums = [i32::from, |it: u8| it.cast_signed().into()]
        .map(|value| counted.iter().copied().map(value).sum());
    i32::from_str_radix(stated.trim_matches([' ', '\0']), 8).is_ok_and(|sum| sums.contains(&sum))
}

fn unnamed(entry: Entry) -> Member {
    Member { name: Bytes::new(), path: Vec::new(), entry, depth: 0 }
}

async fn output_of(
    builder: &Builder<'_>,
    parent: &BaseFiles,
    run: Run,
    step: &StepName,
) -> Result<Option<Output>> {
    let base = run.perform(builder, parent, &builder.unique_name(step)).await?;
    builder.discard_later(base.id);
    let found = Way::to(&base.tree, OUTPUT.as_bytes()).await?.end();
    Ok(found.map(|entry| (base.tree, unnamed(entry))))
}
