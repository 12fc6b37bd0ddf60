//! Import and export, on real directories and against real tar and git.

mod archives;
mod directories;
mod git_index;
mod git_links;
mod images;
mod indexes;
mod layouts;
mod venvs;

use std::path::Path;
use std::process::Command;

use forklog_core::{Reservation, Result, Snapshot};
use forklog_disk::*;
use forklog_tree::testing::{MemoryPacks, upload};
use forklog_tree::*;
use futures::TryStreamExt;
use tempfile::{TempDir, tempdir};

fn sh(dir: &Path, script: &str) -> String {
    let mut command = Command::new("bash");
    command.args(["-euc", script]).current_dir(dir);
    command.envs([("GIT_CONFIG_GLOBAL", "/dev/null"), ("GIT_CONFIG_SYSTEM", "/dev/null")]);
    let output = command.output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout.escape_ascii().to_string().replace("\\n", "\n")
}

fn made_by(script: &str) -> TempDir {
    let dir = tempdir().unwrap();
    sh(dir.path(), script);
    dir
}

async fn imported(dir: &Path, options: ImportOptions) -> Result<Tree> {
    let packs = MemoryPacks::new();
    let root = import(dir, &PackWriter::new(packs.chunks(), upload(1)), options).await?;
    Ok(Tree::open(packs.chunks(), &Snapshot::of_root(root)))
}

async fn inode_at(tree: &Tree, path: &str) -> (Ino, Inode) {
    let ino = tree.resolve(path.as_bytes()).await.unwrap().unwrap().ino;
    (ino, tree.named_inode(ino).await.unwrap())
}

async fn from_tar(archive: &[u8]) -> Result<Tree> {
    from_tar_with(archive, ImportOptions::default()).await
}

/// The import of `top` as a directory, and as an archive.
async fn both_imports(top: &Path, options: ImportOptions) -> [Result<Tree>; 2] {
    [
        imported(top, options.clone()).await,
        from_tar_with(&tar(top, "--format=posix ."), options).await,
    ]
}

fn at(path: &Path) -> ImportOptions {
    ImportOptions { at: Some(path.to_str().unwrap().parse().unwrap()), ..Default::default() }
}

async fn from_tar_with(archive: &[u8], options: ImportOptions) -> Result<Tree> {
    let (packs, job) = (MemoryPacks::new(), Reservation::unlimited());
    let writer = PackWriter::new(packs.chunks(), upload(1));
    let (root, _) = import_archive(archive, &writer, options, &job).await?;
    Ok(Tree::open(packs.chunks(), &Snapshot::of_root(root)))
}

/// What GNU tar makes of `dir` with these flags.
fn tar(dir: &Path, flags: &str) -> Vec<u8> {
    let out = tempdir().unwrap();
    sh(dir, &format!("tar -cf {}/tar {flags}", out.path().display()));
    std::fs::read(out.path().join("tar")).unwrap()
}

async fn to_tar(tree: &Tree, options: ArchiveOptions) -> Result<Vec<u8>> {
    let plan =
        ArchivePlan::new(tree.clone(), Ino::ROOT, options, &Reservation::unlimited()).await?;
    Ok(plan.write().try_collect::<Vec<_>>().await?.concat())
}

async fn exported(tree: &Tree) -> TempDir {
    let out = tempdir().unwrap();
    export(tree, Ino::ROOT, out.path(), ExportOptions::default()).await.unwrap();
    out
}

/// Prints every name with its kind, mode, links and contents.
const FILES: &str =
    r"find . -mindepth 1 -printf '%p %y %m %n %l\n' | sort; find . -type f | sort | xargs -r cksum";
