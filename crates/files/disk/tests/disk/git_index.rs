use forklog_core::ErrorKind;
use proptest::prelude::*;
use proptest::test_runner::TestRunner;

use super::*;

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
        let trees = both_imports(source.path(), refreshing()).await;
        assert_eq!(sh(source.path(), "cksum .git/index"), before);
        for tree in trees.map(Result::unwrap) {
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
}

#[tokio::test]
async fn an_archives_tracked_files_share_their_reads() {
    // The ignored files lie between the tracked ones, and the last ones push those out of the writer.
    let source = made_by(
        "git init -q; mkdir a; for n in $(seq 200); do head -c 5000 /dev/urandom > a/$n; done
        git add a/*[02468]; echo edited >> a/2; head -c 1000000 /dev/urandom > b; git add b
        touch -d 2001-01-01 a/* b; head -c 40000000 /dev/urandom > z",
    );
    let (packs, archive) = (MemoryPacks::new(), tar(source.path(), "--sort=name ."));
    let writer = PackWriter::new(packs.chunks(), upload(1));
    let (root, _) = import_archive(&archive[..], &writer, refreshing(), &Reservation::unlimited())
        .await
        .unwrap();
    let reads = packs.reads.load(std::sync::atomic::Ordering::SeqCst);
    assert!((1..20).contains(&reads), "{reads} reads");

    let out = exported(&Tree::open(packs.chunks(), &Snapshot::of_root(root))).await;
    let unvouched = "git ls-files --debug | grep -B4 'ino: 0' | grep '^[ab]'";
    assert_eq!(sh(out.path(), unvouched), "a/2\n");
}

#[tokio::test]
async fn a_refreshed_index_vouches_for_no_file_that_git_would_convert() {
    let source = made_by(
        r"git init -q; mkdir dir; printf 'a\r\n' | tee text auto dir/text dir/other own > plain
        echo '$Id: x $' > ident; echo a | tee filtered > lf; git add .
        git -c user.name=a -c user.email=a@b commit -qm first; git config filter.up.clean 'tr a-z A-Z'
        printf '/text text\nlf text\nauto text=auto\nident ident\nfiltered filter=up\n' > .gitattributes
        echo 'text text' > dir/.gitattributes; echo 'own text' > .git/info/attributes
        touch -d 2001-01-01 * dir/*",
    );
    for tree in both_imports(source.path(), refreshing()).await.map(Result::unwrap) {
        let out = tempdir().unwrap();
        export(&tree, Ino::ROOT, out.path(), Default::default()).await.unwrap();
        let vouched =
            "git ls-files --debug | awk '/^[a-z]/ { name = $1 } /uid: 12/ { print name }' | xargs";
        assert_eq!(sh(out.path(), vouched), "auto dir/other lf plain\n");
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

#[test]
fn a_damaged_index_is_refreshed_or_refused() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for version in [2, 4] {
        let source = made_by(&format!(
            "git init -q --template=; mkdir d; echo x | tee a d/b d/c; touch -d 2001-01-01 a d/*
            git add .; git write-tree; git update-index --index-version {version}; rm -r .git/objects"
        ));
        let path = source.path().join(".git/index");
        let intact = std::fs::read(&path).unwrap();
        let body = &intact[..intact.len() - 20];
        let damage = prop::collection::vec((0..body.len(), any::<u8>()), 1..4);
        let outcome = TestRunner::default().run(&(damage, 0..2 * body.len()), |(damage, len)| {
            let mut bytes = body.to_vec();
            damage.into_iter().for_each(|(at, byte)| bytes[at] = byte);
            bytes.truncate(len);
            // Git takes zeros for a checksum, so the damage gets past it.
            std::fs::write(&path, [bytes, vec![0; 20]].concat()).unwrap();
            let error = runtime.block_on(imported(source.path(), refreshing())).err();
            prop_assert!(error.is_none_or(|error| error.kind == ErrorKind::Invalid));
            Ok(())
        });
        outcome.unwrap();
    }
}
