//! What `ADD` does beyond `COPY`: it downloads, and it unpacks.
//!
//! Both happen in a container of the step's parent, with that image's programs. So a URL reaches only
//! what the build's network allows, and no server decompresses a caller's file. Only the files that
//! were asked for are then copied out of it, so the container leaves no trace in the step's base.

use bytes::Bytes;
use forklog_core::{Error, Result};
use forklog_server::{BaseFiles, StepName};
use forklog_tree::Kind;

use super::copy::{Copying, Item};
use super::paths::Way;
use super::run::Run;
use super::sources::{Files, Member};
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

/// It makes no output for a compressed file that is not an archive.
const UNPACK: &str = r#"set -e
for it in tar ${3% *}; do
    command -v $it > /dev/null || { echo "ADD of this file needs $it in the image"; exit 127; }
done
$3 < "$1" 2> /dev/null | tar -tf - 2> /dev/null | read -r first || exit 0
mkdir "$2"
umask 477
$3 < "$1" | tar -xpf - --numeric-owner -C "$2""#;

/// Under that script's umask, tar gives this to a directory that the archive does not list. The mark
/// keeps an archive of only `tmp/a` from changing the mode of the image's `/tmp`.
pub const IMPLIED_DIRECTORY_MODE: u16 = 0o300;

/// Where a format has its mark, and the command that turns it into plain bytes.
const FORMATS: [(usize, &[u8], &str); 5] = [
    (0, b"\x1f\x8b\x08", "gzip -dc"),
    (0, b"BZh", "bzip2 -dc"),
    (0, b"\xfd7zXZ\0", "xz -dc"),
    (0, b"\x28\xb5\x2f\xfd", "zstd -dc"),
    (257, b"ustar", "cat"),
];

pub async fn download(
    builder: &Builder<'_>,
    parent: &BaseFiles,
    url: &str,
    env: Variables,
    step: &StepName,
) -> Result<Item<'static>> {
    let (base, file) =
        output_of(builder, parent, Run::as_root(DOWNLOAD, &[url, OUTPUT], env), step).await?;
    let file = file.ok_or_else(|| Error::invalid("the download left no file"))?;
    let name = url.split(['?', '#']).next().and_then(|it| it.split('/').skip(3).last());
    let name = Bytes::from(name.filter(|it| !it.is_empty()).unwrap_or("download").to_owned());
    Ok(Item::InBase(base, Member { name, ..file }))
}

/// Gives the file itself, unless it is an archive. As in Docker, its bytes decide, and not its name.
pub async fn unpack<'a>(
    builder: &Builder<'_>,
    parent: &BaseFiles,
    files: Files<'a>,
    file: Member,
    env: &Variables,
    step: &StepName,
) -> Result<Item<'a>> {
    let itself = || Item::InContext(files, file.clone());
    if file.entry.kind != Kind::File {
        return Ok(itself());
    }
    let start = files.tree.read(file.entry.ino, 0, 512).await?;
    let has = |at: usize, mark| start.get(at..).is_some_and(|it| it.starts_with(mark));
    let Some((.., decoder)) = FORMATS.into_iter().find(|(at, mark, _)| has(*at, mark)) else {
        return Ok(itself());
    };
    let (copying, name) = (Copying::to(INPUT.into()), builder.unique_name(step));
    let with_archive = copying.place(builder, parent, vec![itself()], &name).await?;
    builder.discard_later(with_archive.id);
    let run = Run::as_root(UNPACK, &[INPUT, OUTPUT, decoder], env.clone());
    let (base, top) = output_of(builder, &with_archive, run, step).await?;
    Ok(top.map_or_else(itself, |top| Item::Unpacked(base, top)))
}

async fn output_of(
    builder: &Builder<'_>,
    parent: &BaseFiles,
    run: Run,
    step: &StepName,
) -> Result<(BaseFiles, Option<Member>)> {
    let base = run.perform(builder, parent, &builder.unique_name(step)).await?;
    builder.discard_later(base.id);
    let way = Way::to(&base.tree, OUTPUT.as_bytes()).await?;
    Ok((
        base,
        way.end().map(|entry| Member { name: Bytes::new(), path: way.path(), entry, depth: 0 }),
    ))
}
