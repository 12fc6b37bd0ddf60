//! Import and export, on real directories and against real git.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use forklog_core::{ErrorKind, Result, Snapshot};
use forklog_tree::testing::{MemoryPacks, upload};
use forklog_tree::*;
use rustix::fs::{XattrFlags, lsetxattr};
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

#[tokio::test(flavor = "multi_thread")]
async fn export_is_the_inverse_of_import() {
    let source = made_by(
        r#"mkdir -p a/b/c empty 'a b' read-only; : > zero; echo x > $'\xff\n\x01'; mkfifo fifo
        head -c 9000000 /dev/urandom > a/random; seq 900000 > a/b/text; cp a/b/text a/copy
        ln a/random a/b/c/hard; ln fifo a/fifo; ln -s /nowhere dangling; ln -s ../.. a/up
        truncate -s 40M sparse; echo data | dd of=sparse bs=1M seek=20 conv=notrunc status=none
        echo x > read-only/file; chmod 400 read-only/file; chmod 6755 a/copy; chmod 1777 empty
        touch -d '1960-01-01 00:00:00.123456789' zero; touch -hd '2200-01-01' dangling
        (for depth in $(seq 25); do mkdir $(printf '%0200d' 0); cd -P ./0*; done; echo x > deep)"#,
    );
    for path in ["zero", "a", "a/random", "a/b/text", "sparse"] {
        lsetxattr(source.path().join(path), "user.k", &[0; 300], XattrFlags::empty()).unwrap();
    }
    let tree = imported(source.path(), ImportOptions::default()).await.unwrap();
    let (ino, random) = inode_at(&tree, "a/random").await;
    assert_eq!((random.nlink, random.uid, tree.links(ino).await.unwrap().len()), (2, None, 2));
    assert_eq!(inode_at(&tree, "a").await.1.nlink, 3);

    let out = tempdir().unwrap();
    let options = ExportOptions { privileged: true, progress: None };
    export(&tree, Ino::ROOT, out.path(), options).await.unwrap();
    let listing = "find . -printf '%p %y %m %l %T@\\n' ! -type d -printf '%p %n %s\\n' | sort
        find . -maxdepth 9 -type f -print0 | sort -z | xargs -0 cksum; find . -name deep -execdir cat {} +";
    let listing = &format!("PATH=/usr/bin:/bin; {listing}");
    assert_eq!(sh(out.path(), listing), sh(source.path(), listing));
    assert!(out.path().join("sparse").metadata().unwrap().blocks() < 4096);
    let again = imported(out.path(), ImportOptions::default()).await.unwrap();
    for path in ["zero", "a", "a/random", "a/b/text", "sparse"] {
        let xattr = again.xattr(inode_at(&again, path).await.0, b"user.k").await.unwrap();
        assert_eq!(xattr.unwrap(), &[0; 300][..]);
    }
}

#[tokio::test]
async fn export_overwrites_nothing_and_grants_nothing() {
    let source = made_by("mkdir d; echo x > d/tool; chmod 4755 d/tool");
    let tree = imported(source.path(), ImportOptions::default()).await.unwrap();
    let out = made_by("mkdir outside full; ln -s ../outside full/d");
    let refusal = export(&tree, Ino::ROOT, &out.path().join("full"), Default::default()).await;
    assert_eq!(refusal.unwrap_err().kind, ErrorKind::Invalid);

    let (top, new) = (inode_at(&tree, "d").await.0, out.path().join("new"));
    assert_eq!(export(&tree, top, &new, Default::default()).await.unwrap().restricted, ["tool"]);
    assert_eq!(sh(out.path(), "find . -type f -printf '%p %m'"), "./new/tool 755");
}

#[tokio::test]
async fn a_later_import_stores_only_what_changed() {
    let source = made_by("head -c 3000000 /dev/urandom > a; head -c 3000000 /dev/urandom > b");
    let packs = MemoryPacks::new();
    let writer = |number| PackWriter::new(packs.chunks(), upload(number));
    let stored = || packs.packs.lock().values().map(|pack| pack.len()).sum::<usize>();
    let first = import(source.path(), &writer(1), ImportOptions::default()).await.unwrap();
    let before = stored();

    sh(source.path(), "mv a renamed; (echo prefix; cat b) > shifted");
    let options = ImportOptions { from: Some(first), ..Default::default() };
    let second = import(source.path(), &writer(2), options).await.unwrap();
    assert!(stored() - before < 1_000_000);
    let tree = Tree::open(packs.chunks(), &Snapshot::of_root(second));
    let shifted = tree.read(inode_at(&tree, "shifted").await.0, 0, 4 << 20).await.unwrap();
    assert!(shifted == std::fs::read(source.path().join("shifted")).unwrap());
}

/// On one thread, a batch is read only after the progress of the one before has been reported.
#[tokio::test]
async fn a_file_that_changes_fails_the_import() {
    for change in ["echo more >> d/z", "rm d/z", "mv d ../moved; ln -s ../moved d"] {
        let scratch = made_by("mkdir -p in/d; head -c 5000000 /dev/zero > in/a; echo z > in/d/z");
        let dir = scratch.path().join("in");
        let (once, changed) = (std::sync::Once::new(), dir.clone());
        let progress = Arc::new(move |_| once.call_once(|| drop(sh(&changed, change))));
        let options = ImportOptions { progress: Some(progress), ..Default::default() };
        let error = imported(&dir, options).await.err().expect(change);
        assert_eq!(error.kind, ErrorKind::Invalid);
        assert!(error.message.contains("in/d/z"), "{error}");
    }
    let absent = imported(&tempdir().unwrap().path().join("no"), Default::default()).await;
    assert_eq!(absent.err().unwrap().kind, ErrorKind::NotFound);
}

fn refreshing() -> ImportOptions {
    ImportOptions { refresh_git_index: Some(GitOwner { uid: 12, gid: 34 }), ..Default::default() }
}

#[tokio::test]
async fn a_refreshed_index_vouches_only_for_clean_files() {
    let variants = [
        "git init -q",
        "git init -q --object-format=sha256",
        "git init -q; git config index.version 4; git config core.untrackedCache true",
        "git init -q; git config index.skipHash true; git config index.threads 2",
    ];
    for init in variants {
        // `racy` is edited within its recorded time and size, and `touched` only looks edited.
        let source = made_by(&format!(
            "{init}; mkdir dir; for f in dir/clean dir/touched racy gone; do echo old > $f; done
            ln -s racy link; git add .; git -c user.name=a -c user.email=a@b commit -qm first
            echo x > intended; git add -N intended; git status > /dev/null
            touch -r racy .git/time; echo new > racy; touch -r .git/time racy .git/index
            touch -d 2001-01-01 dir/touched; rm gone"
        ));
        let before = sh(source.path(), "cksum .git/index");
        let tree = imported(source.path(), refreshing()).await.unwrap();
        assert_eq!(sh(source.path(), "cksum .git/index"), before);

        let out = tempdir().unwrap();
        export(&tree, Ino::ROOT, out.path(), Default::default()).await.unwrap();
        let index_time = inode_at(&tree, ".git/index").await.1.mtime;
        for path in ["dir/clean", "dir/touched", "link"] {
            let (ino, Inode { ctime, mtime, size, .. }) = inode_at(&tree, path).await;
            let shown = sh(out.path(), &format!("echo $(git ls-files --debug {path})"));
            let expected = format!(
                "{path} ctime: {}:{} mtime: {}:{} dev: 0 ino: {ino} uid: 12 gid: 34 size: {size} ",
                ctime.seconds, ctime.nanos, mtime.seconds, mtime.nanos
            );
            assert!(shown.starts_with(&expected), "{init}: {shown}");
            assert!(mtime.seconds < index_time.seconds);
        }
        assert!(index_time <= forklog_core::Env::real().now());
        let status = "git fsck --no-progress; git -c core.checkStat=minimal -c core.trustctime=false status -s";
        assert_eq!(sh(out.path(), status), " D gone\n A intended\n M racy\n", "{init}");
    }
}

#[tokio::test]
async fn an_index_that_cannot_be_refreshed_is_refused() {
    let cases = [
        ("true", "no .git/index"),
        ("git init -q; echo x > f; git add f; git update-index --split-index", "is split"),
        ("git init -q; echo x > f; git add f; truncate -s -3 .git/index", "not a git index"),
    ];
    for (script, cause) in cases {
        let error = imported(made_by(script).path(), refreshing()).await.err().unwrap();
        assert!(error.kind == ErrorKind::Invalid && error.message.contains(cause), "{error}");
    }
}
