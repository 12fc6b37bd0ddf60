//! Looking at files without a mount, and checking the store.

mod common;

use common::{Cluster, LISTING};
use forklog_core::SessionId;

#[test]
fn files_are_read_at_any_position() {
    let cluster = Cluster::start();
    let base = cluster
        .base("mkdir many; (cd many; seq 2500 | xargs touch); seq 2000000 > big; ln -s big link");
    let session = cluster.ok(&format!("create {base}"));
    let mount = cluster.resume(&session, "");
    cluster.within(&mount, r"echo one > $'odd\xff'; rm many/7");

    assert_eq!(cluster.ok(&format!(r"cat {session} $'odd\xff'")), "one");
    assert_eq!(cluster.ok(&format!("ls {session}@0")), "big\nlink\nmany");
    assert_eq!(cluster.ok(&format!("ls {session} many")).lines().count(), 2499);
    assert_eq!(cluster.json(&format!("ls {base} link"))["files"][0]["target"]["path"], "big");
    cluster.ok(&format!("cat {base} big | cmp - <(seq 2000000)"));
    assert_eq!(cluster.ok(&format!("cat {base} /big --offset 2 --length 3")), "2\n3");
    cluster.refused(&format!("cat {session}@0 absent"), "not_found");
    cluster.refused(&format!("ls {session}@99"), "not_found");
    cluster.refused(&format!("cat {session} link"), "invalid");
    cluster.refused(&format!("ls {session} many/.."), "invalid");

    cluster.ok(&format!("export {session} out"));
    assert_eq!(cluster.sh(&format!("cd out; {LISTING}")), cluster.listing(&mount));
    cluster.refused(&format!("export {session} out"), "invalid");

    cluster.within(&mount, "mv many few");
    assert_eq!(cluster.ok(&format!("diff {base} {session} -- few")).lines().count(), 2500);
}

#[test]
fn a_patch_applies_with_git() {
    let cluster = Cluster::start();
    let session = cluster.session(
        "mkdir d; seq 100 > d/edited; for f in gone mode same kind; do echo $f > $f; done; printf x > bare",
    );
    cluster.edit(
        &session,
        r"sed -i '1d; 5s/$/x/; 50d; $a end' d/edited; rm gone kind; ln -s mode kind; chmod +x mode
        touch same empty; printf 'x\n\xe9' > bare; echo new > $'a b\xff'",
    );
    insta::assert_snapshot!(cluster.ok(&format!("diff {session}")), @r#"
    A "a b\xff"
    M bare
    M d/edited
    A empty
    D gone
    M kind
    M mode
    "#);
    cluster.ok(&format!("export {session}@0 old"));
    cluster.ok(&format!("export {session} new"));
    cluster.ok(&format!("diff {session} --patch > patch"));
    cluster.sh("(cd old; git init -q; git apply ../patch; rm -rf .git; test -x mode); diff -r --no-dereference old new");
}

#[test]
fn a_family_token_reads_only_its_family() {
    let cluster = Cluster::start();
    let base = cluster.base("seq 1000 > file");
    let [own, other] = [(); 2].map(|()| cluster.ok(&format!("create {base}")));
    let token = cluster.ok(&format!("token --family {own}"));
    let run =
        |line: String| cluster.try_sh(&format!("FORKLOG_TOKEN={token} forklog {line} --json"));
    for line in [
        format!("ls {own}"),
        format!("diff {own}"),
        format!("export {own} out"),
        format!("check {own}"),
    ] {
        assert_eq!(run(line).code, 0);
    }
    cluster.sh("seq 1000 | cmp - out/file");
    for line in [
        format!("cat {other} file"),
        format!("diff {own} {other}"),
        format!("diff {base} {own}"),
        format!("export {base} no"),
        "check".into(),
    ] {
        assert_eq!(run(line).json()["error"]["kind"], "denied");
    }
}

#[tokio::test]
async fn check_names_what_is_damaged() {
    let cluster = Cluster::start();
    let base =
        cluster.base("head -c 5000 /dev/urandom > first; head -c 5000 /dev/urandom > second");
    let session = cluster.ok(&format!("create {base}"));
    cluster.edit(&session, "head -c 900000 /dev/urandom > added");
    let intact = cluster.json("check");
    assert!(intact["bytes"].as_u64().unwrap() > 910_000, "{intact}");

    let store = cluster.local().store_args().open().unwrap();
    let prefix = base.parse::<forklog_core::BaseId>().unwrap().0.pack_prefix();
    let key = store.list(&prefix).await.unwrap().remove(0).key;
    let mut pack = store.get(&key).await.unwrap().unwrap().bytes.to_vec();
    pack[7000] ^= 1;
    store.put(&key, pack.into(), forklog_core::Condition::Always).await.unwrap();
    let damaged = cluster.forklog("check --json");
    assert_eq!(damaged.code, 1);
    let problem = &damaged.json()["problems"][0];
    assert_eq!((&problem["at"], &problem["file"]["path"]), (&base.into(), &"second".into()));

    let prefix = session.parse::<SessionId>().unwrap().family.pack_prefix();
    let packs = store.list(&prefix).await.unwrap().into_iter().map(|pack| pack.key);
    store.delete(&packs.collect::<Vec<_>>()).await.unwrap();
    let lost = cluster.forklog(&format!("check {session}"));
    assert!(
        lost.code == 1 && lost.stdout.contains(&format!("damaged: {session}@")),
        "{}",
        lost.stdout
    );
}
