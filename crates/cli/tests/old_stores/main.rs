//! Every later version must open the stores in `stores/`, and find in them what their writer did.
//!
//! `KEEP_STORE=NAME cargo test --test old_stores` adds one, written by this version. Do that when
//! a stored format changes, and leave the others as they are.

mod answers;
mod built;
#[path = "../common/mod.rs"]
mod common;
mod migration;

use std::fs;
use std::path::Path;

use bytes::Bytes;
use common::{LISTING, Shell};
use forklog_core::Condition;
use forklog_standin::{Args, StandIn};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tokio::runtime::Runtime;

const KEPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stores");

/// Leaves some of everything: small and folded records, a merge, a trim, a deleted ancestor, a
/// checkpoint with slots after it, remembered keys, a refusal, a lease that was taken over, and one
/// that was never released.
const HISTORY: &str = r#"
    mkdir -p tree/dir; cd tree; seq 9000 > large; echo small > dir/small; chmod 750 dir/small
    ln -s large link; ln dir/small twin; truncate -s 1M sparse; cd
    forklog import tree --name base --key import
    parent=$(forklog create base --label role=parent --key create)
    forklog run $parent -- sh -c 'echo 1 >> dir/small; sync .; seq 30000 > folded'
    middle=$(forklog fork $parent)
    forklog run $middle -- sh -c 'mv large dir/moved; rm link'
    child=$(forklog fork $middle --label role=child)
    forklog run $child -- sh -c 'echo child > answer'
    forklog merge $child --into $parent --key merge
    forklog delete $middle
    forklog trim $parent --before 1
    forklog resume $parent; forklog run $parent --takeover -- true
    ! forklog create absent --key refused
    started=$(forklog fork $parent --env A=b --workdir /w --user ann --service db=serve --key start)
    forklog label $started role=started
    forklog quota team --leases 3 --weight 2
    mkdir recipe; printf 'FROM scratch\nCOPY Dockerfile /\nEXPOSE 80\n' > recipe/Dockerfile
    forklog build recipe --name built
    limited=$(forklog create base --cpus 0.5 --network none --label role=limited --key limited)
    forklog merge $child --into $(forklog fork $limited --memory 64m --label role=larger --key larger) \
        --preset code --key preset
    forklog commit $child --name committed --key commit
    rolled=$(forklog fork $child --label role=rolled); lease=l-${rolled#s-}
    cd "$(forklog resume $rolled --ttl 1h)"; start=$(forklog sync); touch undone; forklog sync; cd
    forklog roll-back $lease-1 --to $start --same-session --key back; forklog pause $lease-2
    forklog gc
    cd "$(forklog resume $child)"; echo later >> answer; forklog sync; cd
    forklog cluster kill host-0
    forklog cluster down"#;

/// A one-node cluster on a stand-in that the test itself can fill and read.
struct Rig {
    shell: Shell,
    stand_in: StandIn,
    runtime: Runtime,
    _data: tempfile::TempDir,
}

impl Rig {
    fn new() -> Self {
        let (runtime, data) = (Runtime::new().unwrap(), tempfile::tempdir().unwrap());
        let stand_in = runtime.block_on(StandIn::start(&Args::in_dir(data.path()))).unwrap();
        Self { shell: Shell::new(), stand_in, runtime, _data: data }
    }

    fn up(&self) {
        self.shell.sh(&self.up_command());
    }

    /// Opens a store that was made at another address.
    fn adopt(&self) {
        self.shell.sh(&format!("{} --adopt", self.up_command()));
    }

    fn up_command(&self) -> String {
        let args = self.stand_in.store_args();
        let keys = args.store_credentials.unwrap();
        let up = format!(
            "forklog cluster up $AS_ANY_USER --servers 1 --hosts 1 --shards 2 --store {}",
            args.store
        );
        format!("FORKLOG_STORE_CREDENTIALS={} {up}", keys.display())
    }

    fn download(&self, to: &Path) {
        let store = self.stand_in.store_args().open().unwrap();
        for listed in self.runtime.block_on(store.list("")).unwrap() {
            let object = self.runtime.block_on(store.get(&listed.key)).unwrap().unwrap();
            let path = to.join(listed.key);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, object.bytes).unwrap();
        }
    }

    fn upload(&self, objects: impl IntoIterator<Item = (String, Bytes)>) {
        let store = self.stand_in.store_args().open().unwrap();
        let put = async |(key, bytes): (String, _)| store.put(&key, bytes, Condition::Absent).await;
        let puts = stream::iter(objects).map(put).buffer_unordered(32);
        self.runtime.block_on(puts.try_collect::<Vec<_>>()).unwrap();
    }

    fn labelled(&self, role: &str) -> String {
        let found = self.shell.json(&format!("list --label role={role}"));
        found["sessions"][0]["session"].as_str().unwrap().to_owned()
    }

    /// The files at each retained position, through a mount.
    fn contents(&self) -> String {
        let mut seen = String::new();
        for session in ["parent", "child"].map(|role| self.labelled(role)) {
            let info = self.shell.json(&format!("show {session}"));
            for position in info["oldest"].as_u64().unwrap()..=info["position"].as_u64().unwrap() {
                let fork = self.shell.ok(&format!("fork {session}@{position}"));
                let files =
                    format!("cd \"$(forklog resume {fork})\"; {LISTING}; stat -c '%n %i %h' *");
                seen += &format!("== {session}@{position}\n{}\n", self.shell.sh(&files));
            }
        }
        seen
    }
}

/// The objects that are kept in `dir`, with their keys.
fn objects_in(dir: &Path) -> Vec<(String, Bytes)> {
    let (root, mut objects) = (dir.join("objects"), Vec::new());
    let mut unread = vec![root.clone()];
    while let Some(path) = unread.pop() {
        if path.is_dir() {
            unread.extend(fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            let key = path.strip_prefix(&root).unwrap().to_str().unwrap().to_owned();
            objects.push((key, fs::read(&path).unwrap().into()));
        }
    }
    objects
}

fn write_store(dir: &Path) {
    let rig = Rig::new();
    rig.up();
    rig.shell.sh(HISTORY);
    rig.download(&dir.join("objects"));
    rig.up();
    fs::write(dir.join("contents.txt"), rig.contents()).unwrap();
}

fn check_store(dir: &Path) {
    let rig = Rig::new();
    rig.upload(objects_in(dir));
    rig.adopt();
    let (shell, parent, child) = (&rig.shell, rig.labelled("parent"), rig.labelled("child"));
    assert_eq!(rig.contents(), fs::read_to_string(dir.join("contents.txt")).unwrap());

    let head = shell.json(&format!("show {parent}"))["position"].clone();
    assert_eq!(shell.ok("create base --label role=parent --key create"), parent);
    assert_eq!(shell.json(&format!("merge {child} --into {parent} --key merge"))["position"], head);

    // These stores were written before their history had a startup, a quota and a build.
    if !["0.1.0", "0.1.0-merges", "format-4"].iter().any(|name| dir.ends_with(name)) {
        let (started, flags) = (rig.labelled("started"), "--env A=b --workdir /w --user ann");
        assert_eq!(
            shell.ok(&format!("fork {parent} {flags} --service db=serve --key start")),
            started
        );
        let startup = &shell.json(&format!("show {started}"))["startup"];
        assert_eq!(startup["services"]["db"]["command"][2], "serve");
        assert_eq!(shell.json("quota team")["leases"], 3);
        assert!(shell.ok("cat built Dockerfile").starts_with("FROM scratch"));
    }

    // These were written before it had limits, a preset and a commit.
    if !["0.1.0", "format-4", "0.6.0"].iter().any(|name| dir.ends_with(name)) {
        check_limits_and_their_keys(&rig, &child);
    }

    // These were written before it had a roll-back.
    if !["0.1.0", "format-4", "0.6.0", "0.7.0"].iter().any(|name| dir.ends_with(name)) {
        check_roll_back(&rig);
    }

    shell.ok(&format!("run {child} --takeover -- sh -c 'echo now >> answer'"));
    shell.sh(&format!("forklog merge {child} --into {parent}; forklog gc; forklog check"));
    assert_eq!(shell.ok(&format!("cat {parent} answer")), "child\nlater\nnow");
}

fn check_roll_back(rig: &Rig) {
    let (shell, session) = (&rig.shell, rig.labelled("rolled"));
    let lease = |epoch: u8| format!("l-{}-{epoch}", &session["s-".len()..]);
    let start = &shell.json(&format!("show {session}"))["parent"]["position"];
    let repeat = format!("roll-back {} --to {session}@{start} --same-session --key back", lease(1));
    assert!(shell.refused(&repeat, "fenced").contains(&lease(2)));
    assert_eq!(shell.json(&format!("show {}", lease(1)))["ended"]["cause"], "rolled_back");

    let path = shell.ok(&format!("roll-back {0} --to {0} --same-session", lease(2)));
    assert_eq!(shell.sh(&format!("cd {path}; test ! -e undone; cat answer")), "child");
    assert_eq!(shell.json(&format!("renew {}", lease(3)))["ttl_ms"], 3_600_000);
    shell.ok(&format!("pause {}", lease(3)));
}

fn check_limits_and_their_keys(rig: &Rig, child: &str) {
    let (shell, limited, larger) = (&rig.shell, rig.labelled("limited"), rig.labelled("larger"));
    let create = "create base --cpus 0.5 --network none --label role=limited --key limited";
    assert_eq!(shell.ok(create), limited);
    let fork = format!("fork {limited} --memory 64m --label role=larger --key larger");
    assert_eq!(shell.ok(&fork), larger);

    let shown = shell.json(&format!("show {larger}"));
    let expected = json!({
        "cpus": 0.5, "memory": 64 << 20, "network": "none", "runtime": null, "architecture": null,
    });
    assert_eq!(shown["limits"], expected);
    let merged = shell.json(&format!("merge {child} --into {larger} --preset code --key preset"));
    assert_eq!(merged["position"], shown["position"]);
    // The child has been written since, so a second commit would differ.
    let base = shell.ok(&format!("commit {child} --name committed --key commit"));
    assert_eq!(shell.ok(&format!("cat {base} answer")), "child");
}

#[test]
fn a_store_written_now_opens_from_a_copy_of_its_objects() {
    let scratch = tempfile::tempdir().unwrap();
    let kept = std::env::var("KEEP_STORE").map(|name| Path::new(KEPT).join(name));
    let dir = kept.unwrap_or(scratch.path().join("store"));
    fs::create_dir(&dir).unwrap();
    write_store(&dir);
    check_store(&dir);
}

#[test]
fn the_stores_of_earlier_versions_open() {
    let stores = fs::read_dir(KEPT).unwrap().map(|entry| entry.unwrap().path());
    // The others come with questions of their own, which `answers` asks.
    let stores = Vec::from_iter(stores.filter(|dir| !dir.join("questions.sh").exists()));
    assert!(!stores.is_empty());
    stores.iter().for_each(|dir| check_store(dir));
}

#[test]
fn an_old_store_that_has_lost_objects_is_refused_by_name() {
    for lost in ["cluster/roster", "log/0/head", "log/0/slots/"] {
        let rig = Rig::new();
        let objects = objects_in(&Path::new(KEPT).join("0.1.0"));
        rig.upload(objects.into_iter().filter(|(key, _)| !key.starts_with(lost)));
        let output = rig.shell.try_sh(&format!("{} --adopt", rig.up_command()));
        assert!(output.code == 1 && output.stderr.contains(lost), "{output}");
    }
}
