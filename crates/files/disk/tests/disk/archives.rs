use std::os::unix::fs::{FileExt, MetadataExt};

use forklog_core::{ErrorKind, WorkBudget};
use proptest::prelude::*;
use proptest::test_runner::{Config, TestRunner};
use rustix::fs::{XattrFlags, lsetxattr};

use super::*;

const SUMS: &str = "find . -type f | sort | xargs cksum";

/// It has more runs than one GNU header block holds.
const SPARSE: &str = "truncate -s 9M hole; echo x > tail; truncate -s 3M tail
    for at in $(seq 60); do echo $at | dd of=runs bs=64K seek=$at status=none; done";

fn unpacked(archive: &[u8], command: &str) -> TempDir {
    let out = made_by("mkdir files");
    std::fs::write(out.path().join("tar"), archive).unwrap();
    sh(&out.path().join("files"), &format!("{command} ../tar"));
    out
}

#[tokio::test]
async fn every_form_of_sparse_file_is_imported() {
    let source = made_by(SPARSE);
    let pax = ["0.0", "0.1", "1.0"].map(|version| format!("posix --sparse-version={version}"));
    for format in pax.iter().map(String::as_str).chain(["gnu", "oldgnu"]) {
        let tree = from_tar(&tar(source.path(), &format!("-S --format={format} ."))).await.unwrap();
        assert_eq!(sh(exported(&tree).await.path(), SUMS), sh(source.path(), SUMS), "{format}");
        assert!(inode_at(&tree, "runs").await.1.allocated < 1 << 20, "{format}");
    }
}

#[tokio::test]
async fn readers_agree_on_an_exported_sparse_file_or_refuse_it() {
    let source = made_by(&format!("{SPARSE}; echo x > a; truncate -s 100K a"));
    let tree = imported(source.path(), ImportOptions::default()).await.unwrap();
    // A mount makes extents that start and end anywhere.
    let (ino, inode) = inode_at(&tree, "hole").await;
    let file = std::fs::File::options().write(true).open(source.path().join("hole")).unwrap();
    let mut tree = tree;
    for offset in (1..3000).map(|number| number * 3001) {
        file.write_all_at(b"odd", offset).unwrap();
        let extent = Extent::Inline("odd".into()).encode();
        tree.raw_mut().set(Key::Extent { ino, offset }.encode(), Some(extent));
    }
    tree.raw_mut().set(Key::Inode(ino).encode(), Some(Inode { allocated: 8997, ..inode }.encode()));

    let archive = to_tar(&tree, ArchiveOptions::default()).await.unwrap();
    let sums = sh(source.path(), SUMS);
    for reader in ["tar -xf", "python3 -W ignore -m tarfile -e"] {
        let files = unpacked(&archive, reader);
        assert_eq!(sh(&files.path().join("files"), SUMS), sums, "{reader}");
        assert!(files.path().join("files/tail").metadata().unwrap().blocks() < 100, "{reader}");
    }
    assert_eq!(sh(exported(&from_tar(&archive).await.unwrap()).await.path(), SUMS), sums);

    // Busybox knows no holes. It gets small ones as zeros, and stops at the first large one.
    let files = unpacked(&archive, "! busybox tar -xf");
    assert_eq!(sh(&files.path().join("files"), SUMS), sh(source.path(), "cksum ./a"));
}

#[tokio::test]
async fn nothing_but_zeros_may_follow_the_end() {
    let source = made_by("echo x | tee a b c");
    let whole = tar(source.path(), "--format=ustar a b c");
    let with_zeros = |archive: &[u8], range: std::ops::Range<usize>| {
        let mut archive = archive.to_vec();
        archive[range].fill(0);
        archive
    };
    let after_pax = with_zeros(&tar(source.path(), "--format=posix a"), 1024..2048);
    for bad in
        [with_zeros(&whole, 1024..1536), with_zeros(&whole, 0..2048), whole.repeat(2), after_pax]
    {
        assert_eq!(from_tar(&bad).await.err().unwrap().kind, ErrorKind::Invalid);
    }
    let padded = from_tar(&tar(source.path(), "-b 2048 a b c")).await.unwrap();
    assert_eq!(padded.entries(Ino::ROOT, None, 9).await.unwrap().len(), 3);
}

#[tokio::test]
async fn acls_and_odd_xattrs_survive_tar() {
    let source = made_by(
        "mkdir dir; touch file; setfacl -m u:54321:rw,g:54322:r file; setfacl -d -m u:54321:rx dir",
    );
    lsetxattr(source.path().join("file"), "user.a=b%3D", b"\n\0", XattrFlags::empty()).unwrap();
    let shown = "getfacl -n dir file; stat -c %a file";
    let (acls, xattrs) = (sh(source.path(), shown), sh(source.path(), "getfattr -d -e hex file"));
    for flags in ["--acls", "--xattrs", "--acls --xattrs"] {
        let tree =
            from_tar(&tar(source.path(), &format!("--format=posix {flags} ."))).await.unwrap();
        assert_eq!(sh(exported(&tree).await.path(), shown), acls, "{flags}");
    }
    let tree = imported(source.path(), ImportOptions::default()).await.unwrap();
    let archive = to_tar(&tree, ArchiveOptions::default()).await.unwrap();
    let by_tar = unpacked(&archive, "tar --acls --xattrs --no-same-owner -xpf");
    let by_us = exported(&from_tar(&archive).await.unwrap()).await;
    for copy in [&by_tar.path().join("files"), by_us.path()] {
        assert_eq!(
            (sh(copy, shown), sh(copy, "getfattr -d -e hex file")),
            (acls.clone(), xattrs.clone())
        );
    }

    sh(source.path(), "setfacl -m u:root:r file");
    let by_name = from_tar(&tar(source.path(), "--format=posix --acls .")).await;
    assert!(by_name.err().unwrap().message.contains("--xattrs"));
}

#[tokio::test]
async fn an_export_counts_what_it_leaves_out() {
    let source = made_by("touch plain capable");
    let mut tree = imported(source.path(), ImportOptions::default()).await.unwrap();
    let (ino, name) = (inode_at(&tree, "capable").await.0, "security.capability");
    let capability = [&[1, 0, 0, 2][..], &[0; 16]].concat();
    tree.raw_mut().set(Key::Xattr { ino, name: name.into() }.encode(), Some(capability.into()));
    for privileged in [false, true] {
        let (options, job) =
            (ArchiveOptions { privileged, owner: (0, 0) }, Reservation::unlimited());
        let plan = ArchivePlan::new(tree.clone(), Ino::ROOT, options, &job).await.unwrap();
        assert_eq!(plan.restricted, u64::from(!privileged));
        let again = from_tar(&to_tar(&tree, options).await.unwrap()).await.unwrap();
        let kept = again.xattr(inode_at(&again, "capable").await.0, name.as_bytes()).await.unwrap();
        assert_eq!(kept.is_some(), privileged);
    }
}

#[tokio::test]
async fn an_archive_with_more_names_than_the_budget_holds_is_refused() {
    let source = made_by("mkdir d; cd d; seq 2000 | xargs touch");
    let (archive, budget) = (tar(source.path(), "."), WorkBudget::new(1 << 20));
    let writer = PackWriter::new(MemoryPacks::new().chunks(), upload(1));
    let job = budget.reserve(0).await.unwrap();
    let refusal =
        import_archive(&archive[..], &writer, Default::default(), &job).await.unwrap_err();
    assert!(
        refusal.kind == ErrorKind::Invalid && refusal.message.contains("too many"),
        "{refusal}"
    );
}

/// Checksums are mended after the damage, so that it reaches every field.
#[test]
fn a_damaged_archive_is_refused_or_makes_a_tree_that_can_be_exported() {
    let source = made_by(
        "mkdir -p d/.git; echo 'gitdir: d/.git' > .git; ln -s ../$(printf %0120d 0) d/link; touch f
        ln f hard; setfacl -m u:54321:r f; truncate -s 2M s
        for at in 1 2 3 4 5 6; do echo x | dd of=s bs=64K seek=$at conv=notrunc status=none; done",
    );
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    for format in ["gnu", "posix --acls", "posix --xattrs --sparse-version=0.1"] {
        let intact = tar(source.path(), &format!("-S -b 1 --format={format} ."));
        let places = Vec::from_iter((0..intact.len()).filter(|&at| intact[at] != 0));
        let bytes = prop_oneof![any::<u8>(), prop::sample::select(&b"0179-\n=/.,SxL\x80\0"[..])];
        let damage = prop::collection::vec((prop::sample::select(places), bytes), 1..4);
        let cases = Config::default().cases * 4;
        let outcome = TestRunner::new(Config::with_cases(cases)).run(&damage, |damage| {
            let mut archive = intact.clone();
            damage.into_iter().for_each(|(at, byte)| archive[at] = byte);
            for (block, before) in archive.chunks_mut(512).zip(intact.chunks(512)) {
                if before[257..].starts_with(b"ustar") {
                    let mut header = tar::Header::from_byte_slice(block).clone();
                    header.set_cksum();
                    block.copy_from_slice(header.as_bytes());
                }
            }
            runtime.block_on(async {
                match from_tar(&archive).await {
                    Ok(tree) => {
                        let again = to_tar(&tree, ArchiveOptions::default()).await.unwrap();
                        from_tar(&again).await.unwrap();
                    }
                    Err(error) => {
                        assert_eq!(error.kind, ErrorKind::Invalid, "{error}");
                        assert!(!error.message.contains(char::is_control), "{error:?}");
                    }
                }
            });
            Ok(())
        });
        outcome.unwrap();
    }
}

#[test]
fn a_later_member_replaces_an_earlier_one_as_in_tar() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let makers =
        ["echo $RANDOM >", "mkdir -m 700", "mkfifo", "ln -s there", "ln first", "seq 999 >"];
    let steps = prop::collection::vec((prop::sample::select(makers.to_vec()), "a|b|d/c"), 1..8);
    let outcome = TestRunner::new(Config::with_cases(40)).run(&steps, |steps| {
        // Naming a file twice at once makes the second a hard link to its own name.
        let append = |(make, name): &(&str, String)| {
            format!("rm -rf {name}; {make} {name}; tar -rf ../tar first {name} {name}\n")
        };
        let appends = String::from_iter(steps.iter().map(append));
        let source = made_by(&format!("mkdir -p in/d; cd in; echo x > first; {appends}"));
        let archive = std::fs::read(source.path().join("tar")).unwrap();
        let ours = runtime.block_on(async {
            let tree = from_tar(&archive).await.unwrap();
            // A file that has lost its last name leaves nothing behind.
            for (key, _) in tree.raw().scan(&KeyRange::all(), usize::MAX).await.unwrap() {
                let ino = Key::decode(&key).unwrap().ino();
                assert!(ino == Ino::ROOT || !tree.links(ino).await.unwrap().is_empty());
            }
            exported(&tree).await
        });
        let theirs = unpacked(&archive, "umask 022; tar -xpf");
        prop_assert_eq!(sh(ours.path(), FILES), sh(&theirs.path().join("files"), FILES));
        Ok(())
    });
    outcome.unwrap();
}

#[tokio::test]
async fn labels_and_the_lists_of_a_dump_are_passed_over() {
    let source = made_by("mkdir -p in/d; cd in; echo x > d/f");
    let top = source.path().join("in");
    for flags in ["-V nightly", "-V nightly --format=posix", "-g ../state", "-G --format=posix"] {
        let tree = from_tar(&tar(&top, &format!("{flags} ."))).await.unwrap();
        assert_eq!(sh(exported(&tree).await.path(), FILES), sh(&top, FILES), "{flags}");
    }
}

#[tokio::test]
async fn xattrs_that_linux_cannot_hold_are_neither_stored_nor_exported() {
    let source = made_by("touch file; ln -s file link; mkfifo fifo");
    let acl = "user::rw-\nuser:5:r--\ngroup::r--\nmask::r--\nother::r--";
    let names =
        ["user.kept", "com.apple.quarantine", "user.", "system.nfs4_acl", "security.capability"];
    let records = names.map(|name| format!("--pax-option=SCHILY.xattr.{name}:=x")).join(" ");
    let flags =
        format!("--format=posix {records} '--pax-option=SCHILY.acl.default:={acl}' file link fifo");
    let mut tree = from_tar(&tar(source.path(), &flags)).await.unwrap();
    for (path, expected) in [("file", 1), ("link", 0), ("fifo", 0)] {
        let ino = inode_at(&tree, path).await.0;
        assert_eq!(tree.xattrs(ino).await.unwrap().len(), expected, "{path}");
        // Earlier releases stored them.
        for name in names {
            tree.raw_mut().set(Key::Xattr { ino, name: name.into() }.encode(), Some("x".into()));
        }
    }
    let (out, options) = (tempdir().unwrap(), ExportOptions { privileged: true, progress: None });
    export(&tree, Ino::ROOT, out.path(), options).await.unwrap();
    assert_eq!(
        sh(out.path(), "getfattr -h -m ^user file link fifo"),
        "# file: file\nuser.kept\n\n"
    );
}

#[tokio::test]
async fn an_archives_digest_starts_as_in_0_6() {
    let archive = crate::layouts::layer(&[crate::layouts::file("a", "hi")]);
    let digest = digest_archive(&archive[..], &Reservation::unlimited()).await.unwrap();
    // These are the path, type, mode, ids, device, link, size, runs and xattrs, and then the data.
    let old = blake3::hash(b"\x01a0\xa4\x03\0\0\0\0\x02\x01\0\x02\0hi");
    assert_eq!(digest[..16], old.as_bytes()[..16]);
}
