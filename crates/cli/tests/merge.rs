//! Merges through the command line and real mounts.

mod common;

use std::collections::BTreeSet;

use common::Cluster;
use serde_json::json;

const FILES: &str = "mkdir d; for name in a b d/x; do echo $name > $name; done";
/// Prints each file as `path:text`.
const SHOW: &str = "grep -r '' . | cut -c3- | sort | paste -sd' '";

fn family<const FORKS: usize>(cluster: &Cluster) -> (String, [String; FORKS]) {
    let parent = cluster.session(FILES);
    let forks = cluster.fork(&parent, FORKS as u32).try_into().unwrap();
    (parent, forks)
}

#[test]
fn conflicts_refuse_the_whole_merge_and_are_all_listed() {
    let cluster = Cluster::start();
    let (target, [source]) = family(&cluster);
    cluster.edit(&source, r"echo 1 > a; mv b moved; rm -r d; echo 1 > $'\xff'; echo 1 > fine");
    cluster.edit(&target, r"echo 2 > a; echo 2 > b; echo 2 > d/new; echo 2 > $'\xff'");
    let merge = format!("merge {source} --into {target}");
    let refusal = cluster.forklog(&format!("{merge} --json --key first"));
    let conflicts = json!([
        {"path": "a", "kind": "edit/edit"},
        {"path": "b", "kind": "rename/edit", "renamed_in_source": [{"path": "moved"}]},
        {"path": "d/new", "kind": "add/delete-directory"},
        {"path": "\u{fffd}", "path_base64": "/w==", "kind": "add/add"},
    ]);
    assert_eq!((refusal.code, &refusal.json()["applied"]), (4, &json!(false)));
    assert_eq!(refusal.json()["conflicts"], conflicts);
    assert_eq!(
        cluster.forklog(&merge).to_string(),
        "edit/edit: a\nrename/edit: b (moved in the source)\nadd/delete-directory: d/new\n\
         add/add: \"\\xff\"\n2> 4 conflicts; nothing changed\nexit: 4\n"
    );
    cluster.edit(&target, r"test ! -e fine; echo 1 > a; echo b > b; rm d/new $'\xff'");

    // The refusal is remembered, although the merge would now succeed.
    assert_eq!(cluster.forklog(&format!("{merge} --json --key first")).json(), refusal.json());
    cluster.ok(&merge);
    assert_eq!(cluster.edit(&target, &format!(r"rm $'\xff'; {SHOW}")), "a:1 fine:1 moved:b");
}

#[test]
fn a_mounted_source_syncs_and_a_mounted_target_is_held() {
    let cluster = Cluster::start();
    let (target, [source]) = family(&cluster);
    let merge = format!("merge {source} --into {target}");
    let (from, into) = (cluster.resume(&source, ""), cluster.resume(&target, ""));
    cluster.within(&from, "echo 1 > a; ln a twin; touch -d 2001-02-03 b");
    cluster.refused(&format!("{merge} --key k"), "held");
    let position = cluster.pause(&into);

    let dry = cluster.json(&format!("{merge} --dry-run"));
    assert_eq!(
        dry,
        json!({"applied": false, "position": position, "conflicts": [], "decided": []})
    );
    // The target has not changed, so it takes the source's times too.
    let merged = cluster.json(&format!("{merge} --key k"));
    assert_eq!((&merged["applied"], &merged["position"]), (&json!(true), &json!(position + 1)));
    assert_eq!(cluster.json(&merge), merged, "a merge with nothing new adds no position");
    let into = cluster.resume(&target, "");
    assert_eq!(cluster.listing(&into), cluster.listing(&from));
    cluster.within(&into, "test a -ef twin");
}

#[test]
fn bad_requests_are_refused() {
    let cluster = Cluster::start();
    let (target, [source]) = family(&cluster);
    let stranger = cluster.session("touch other");
    let refused = |from: &str, flags: &str, kind| {
        cluster.refused(&format!("merge {from} --into {target} {flags}"), kind)
    };
    assert!(refused(&stranger, "", "invalid").contains("no common ancestor"));
    assert!(refused(&target, "", "invalid").contains("itself"));
    assert!(refused(&source, "--exclude ./build", "invalid").contains("./build"));
    refused(&format!("{source}@99"), "", "not_found");
    refused(&format!("{source}ff"), "", "not_found");
    cluster.ok(&format!("merge {source} --into {target} --key k"));
    refused(&source, "--key k --lines", "key_reused");

    cluster.edit(
        &source,
        "name=$(printf %0250d 0); for _ in $(seq 40); do mkdir $name; cd -P $name; done",
    );
    cluster.edit(&target, "touch new");
    assert!(refused(&source, "", "invalid").contains("longer than 8192 bytes"));
}

#[test]
fn a_key_outlives_the_source_and_every_server() {
    let cluster = Cluster::start();
    let (target, [source]) = family(&cluster);
    cluster.edit(&source, "echo 1 > a; head -c 1M /dev/urandom > large");
    let checksum = cluster.edit(&source, "cksum large");
    cluster.edit(&target, "echo 2 > b");
    let merge = format!("merge {source} --into {target} --key k");
    let first = cluster.json(&merge);
    cluster.edit(&target, "echo later > a");

    cluster.sh(&format!("forklog delete {source}; forklog gc"));
    cluster.sh("for it in server-0 server-1; do forklog cluster kill $it; done
        for it in server-0 server-1 host-0 host-1; do forklog cluster restart $it --wipe; done");
    assert_eq!(cluster.json(&merge), first);
    assert_eq!(cluster.edit(&target, "cat a; cksum large"), format!("later\n{checksum}"));
}

#[test]
fn racing_merges_each_get_a_definite_answer() {
    let cluster = Cluster::start();
    let (target, forks) = family::<12>(&cluster);
    for (index, fork) in forks.iter().enumerate() {
        let contested = if index < 4 { "a" } else { "/dev/null" };
        cluster.edit(fork, &format!("echo {index} | tee new-{index} > {contested}"));
    }
    // Every merge is sent twice at once, under one key.
    let answers: Vec<_> = std::thread::scope(|scope| {
        let (cluster, target) = (&cluster, &target);
        let start = |fork| {
            scope.spawn(move || {
                cluster.forklog(&format!("merge {fork} --into {target} --key {fork} --json"))
            })
        };
        let running: Vec<_> = forks.iter().map(|fork| [start(fork), start(fork)]).collect();
        running.into_iter().map(|pair| pair.map(|it| it.join().unwrap())).collect()
    });
    let mut positions = BTreeSet::new();
    let mut winners = Vec::new();
    for (index, [first, second]) in answers.iter().enumerate() {
        assert_eq!(first.json(), second.json());
        assert!(first.code == 0 || (first.code == 4 && index < 4), "{first}");
        if first.code == 0 {
            positions.insert(first.json()["position"].as_u64().unwrap());
            winners.push(index.to_string());
        }
    }
    assert_eq!(positions, (1..=9).collect());
    assert_eq!(cluster.edit(&target, "cat new-* | sort -n"), winners.join("\n"));
    assert_eq!(cluster.edit(&target, "cat a"), winners[0]);
}

#[test]
fn merges_that_race_with_writers_of_the_target_lose_nothing() {
    let cluster = Cluster::on_stand_in("--profile s3");
    let (target, forks) = family::<8>(&cluster);
    for fork in &forks {
        cluster.edit(fork, &format!("seq 50000 > from-{fork}"));
    }
    let forks = forks.join(" ");
    cluster.sh(&format!(
        "for it in $(seq 8); do forklog run {target} -- sh -c \"echo $it >> a\"; done &
        for it in {forks}; do
            until forklog merge $it --into {target}; do test $? = 3; done
        done
        wait $!"
    ));
    cluster.edit(&target, &format!("for it in {forks}; do seq 50000 | cmp from-$it; done"));
    assert_eq!(cluster.edit(&target, "paste -sd' ' a"), "a 1 2 3 4 5 6 7 8");
}

#[test]
fn cousins_merge_after_their_ancestors_are_collected() {
    let cluster = Cluster::start();
    let (root, [grandparent]) = family(&cluster);
    cluster.edit(&grandparent, "seq 100000 > a; echo shared > b");
    let parents = cluster.fork(&grandparent, 2);
    cluster.edit(&parents[0], "echo left > a");
    cluster.edit(&parents[1], "echo right > b");
    let [left, right] = [0, 1].map(|side| cluster.fork(&parents[side], 1).remove(0));
    cluster.edit(&grandparent, "rm a b");
    cluster.sh(&format!("forklog delete {root} {grandparent} {}; forklog gc", parents.join(" ")));

    cluster.ok(&format!("merge {left} --into {right}"));
    assert_eq!(cluster.edit(&right, SHOW), "a:left b:right d/x:d/x");
}

#[test]
fn an_excluded_edit_survives_collection_and_a_merge_back() {
    let cluster = Cluster::start();
    let (root, [source, target]) = family(&cluster);
    cluster.edit(&source, "echo 1 > a; echo 1 > b");
    let merged = cluster.json(&format!("merge {source} --into {target} --exclude /a"));
    assert_eq!(merged["decided"], json!([{"path": "a", "rule": "exclude"}]));
    for session in [&source, &target] {
        let mount = cluster.resume(session, "");
        cluster.within(&mount, "echo 2 > d/x");
        cluster.ok(&format!("trim {session} --before {}", cluster.pause(&mount)));
    }
    cluster.sh(&format!("forklog delete {root}; forklog gc"));

    cluster.ok(&format!("merge {target} --into {source}"));
    assert_eq!(cluster.edit(&source, SHOW), "a:1 b:1 d/x:2");
}

#[test]
fn long_lists_of_exclusions_stop_no_collection() {
    let cluster = Cluster::start();
    let (root, [trunk]) = family(&cluster);
    let winners = cluster.fork(&root, 8);
    let long = r#"$(for it in $(seq 200); do printf -- '--exclude /%0240d/%0240d/%0240d/%0240d ' $it 0 0 0; done)"#;
    for winner in &winners {
        cluster.edit(winner, "echo 1 > a; echo 1 > b");
        cluster.ok(&format!("merge {winner} --into {trunk} --exclude /a {long}"));
    }
    let next = cluster.fork(&trunk, 1).remove(0);
    cluster.edit(&next, "echo 2 > b");
    cluster.sh(&format!("forklog delete {trunk}; forklog gc"));

    cluster.ok(&format!("merge {} --into {next}", winners[3]));
    assert_eq!(cluster.edit(&next, SHOW), "a:1 b:2 d/x:d/x");
}

#[test]
fn a_merge_that_brings_only_history_is_recorded() {
    let cluster = Cluster::start();
    for through_a_fork in [false, true] {
        let (_, [own, other, joint]) = family(&cluster);
        cluster.edit(&other, "echo 1 > a");
        let mount = cluster.resume(&own, "");
        cluster.within(&mount, "echo 1 > b");
        cluster.sync(&mount);
        cluster.within(&mount, "echo 1 > a");
        cluster.pause(&mount);
        // The joint session ends with the very files of `own`, and has as many records.
        cluster.ok(&format!("merge {own} --into {joint}"));
        let mut source = cluster.ok(&format!("merge {other} --into {joint}"));
        if through_a_fork {
            source = cluster.fork(&source, 1).remove(0);
        }
        cluster.ok(&format!("merge {source} --into {own}"));
        cluster.edit(&other, "echo a > a");
        cluster.ok(&format!("merge {other} --into {own}"));
        assert_eq!(cluster.edit(&own, SHOW), "a:a b:1 d/x:d/x");
    }
}

#[test]
fn families_of_one_base_merge_back_and_forth() {
    let cluster = Cluster::start();
    let base = cluster.base(FILES);
    // Enough of them that some share a shard and some do not.
    let sessions: Vec<_> = (0..6).map(|_| cluster.ok(&format!("create {base}"))).collect();
    let (target, sources) = sessions.split_first().unwrap();
    for (index, source) in sources.iter().enumerate() {
        cluster.edit(source, &format!("seq {index} 50000 > from-{index}"));
        cluster.ok(&format!("merge {source} --into {target}"));
        cluster.edit(target, &format!("echo target >> from-{index}"));
        cluster.ok(&format!("merge {target} --into {source}"));
        cluster.edit(source, &format!("echo source >> from-{index}"));
        cluster.ok(&format!("merge {source} --into {target}"));
    }
    cluster.sh(&format!("forklog delete {}; forklog gc", sources.join(" ")));
    cluster.ok("cluster restart host-0 --wipe");
    cluster.ok("cluster restart host-1 --wipe");
    cluster.edit(
        target,
        "for it in 0 1 2 3 4; do (seq $it 50000; echo target; echo source) | cmp from-$it; done",
    );
}

#[test]
fn a_target_that_is_only_merged_into_keeps_every_position() {
    let cluster = Cluster::start();
    let (target, [source]) = family(&cluster);
    cluster.edit(&target, "echo target > b");
    let mount = cluster.resume(&source, "");
    // Enough records, of enough bytes, to fill the target's tail several times over.
    cluster.within(
        &mount,
        &format!(
            "for round in $(seq 80); do
                mkdir $round; for it in $(seq 40); do echo $round > $round/$it; done
                seq $round 500 > a
                forklog merge {source} --into {target} >> ~/merged
            done"
        ),
    );
    cluster.pause(&mount);
    cluster.sh(&format!(
        "forklog delete {source}; forklog gc; forklog check; round=0
        for it in server-0 server-1; do forklog cluster restart $it --wipe; done
        for at in $(cat merged); do
            round=$((round + 1))
            forklog cat $at a | cmp - <(seq $round 500)
            test $(forklog ls $at | wc -l) = $((round + 3))
        done
        test $round = 80"
    ));
}

#[test]
fn a_fork_that_wrote_nothing_counts_as_its_parent_after_collection_and_between_families() {
    let cluster = Cluster::start();
    let base = cluster.base(FILES);
    let fork = |from: &str| cluster.fork(from, 1).remove(0);
    let root = cluster.ok(&format!("create {base}"));
    let parent = fork(&root);
    cluster.edit(&parent, "echo 0 > a");
    let (idle, sibling) = (fork(&parent), fork(&parent));
    let idler = fork(&idle);
    let (one, other) = (fork(&idler), fork(&idler));
    cluster.edit(&sibling, "echo 1 > a");
    for (session, edit) in [(&one, "echo 2 > a"), (&other, "echo 3 > b")] {
        cluster.ok(&format!("merge {sibling} --into {session}"));
        cluster.edit(session, edit);
    }
    cluster.ok(&format!("delete {root} {parent} {idle} {idler} {sibling}"));
    cluster.ok("gc");

    let creates = std::iter::repeat_with(|| cluster.ok(&format!("create {base}")));
    let abroad =
        creates.take(99).find(|it| it[..4] != root[..4]).expect("there are several shards");
    cluster.ok(&format!("merge {other} --into {abroad}"));
    for target in [&other, &abroad] {
        cluster.ok(&format!("merge {one} --into {target}"));
        assert_eq!(cluster.edit(target, SHOW), "a:2 b:3 d/x:d/x");
    }
}

#[test]
fn the_start_of_a_family_is_older_than_any_other_familys_work() {
    let cluster = Cluster::start();
    let base = cluster.base("echo 0 > f");
    let [root, fix] = [(); 2].map(|()| cluster.ok(&format!("create {base}")));
    let [idle, editor] = cluster.fork(&root, 2).try_into().unwrap();
    cluster.edit(&fix, "echo 1 > f");
    for target in [&idle, &editor] {
        cluster.ok(&format!("merge {fix} --into {target}"));
    }
    cluster.edit(&editor, "echo 2 > f");
    cluster.ok(&format!("merge {idle} --into {editor}"));
    assert_eq!(cluster.edit(&editor, "cat f"), "2");
}
