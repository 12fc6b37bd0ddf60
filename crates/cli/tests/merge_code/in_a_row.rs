//! Builds after several merges in a row, and after a fork from between two of them.

use crate::common::Cluster;
use crate::{CODE, work};

/// `app` is ignored, and `out` is neither that nor tracked.
const PROJECT: &str = r"echo 0 | tee in > other; echo app > .gitignore
    printf 'out: in\n\tcp in out\napp: $(wildcard *.cfg) other\n\tcat $(sort $^) > $@\n' > Makefile
    git init -q; git add .; git commit -qm first";

fn merge(cluster: &Cluster, source: &str, target: &str) -> String {
    cluster.ok(&format!("merge {source} --into {target} {CODE}"))
}

#[test]
fn later_winners_put_their_untracked_files_first() {
    let cluster = Cluster::start();
    let parent = cluster.session(PROJECT);
    let winners = cluster.fork(&parent, 3);
    cluster.edit(&parent, "echo >> Makefile; make -s app");
    let scripts = ["echo 11 > in; touch first", "make -s out", "echo 222 > other; echo 3 > a.cfg"];
    for (winner, script) in winners.iter().zip(scripts) {
        cluster.edit(winner, script);
    }
    for winner in &winners {
        merge(&cluster, winner, &parent);
    }
    let order = "ls -rt app a.cfg out first Makefile in other | xargs";
    assert_eq!(cluster.edit(&parent, order), "app a.cfg out first Makefile in other");
    assert_eq!(cluster.edit(&parent, "make -s out app; cat out app | xargs"), "11 3 222");
}

#[test]
fn a_build_between_two_merges_is_done_again() {
    let cluster = Cluster::start();
    let start = cluster.session(PROJECT);
    for (builds_in_target, expected) in [(true, "3 11"), (false, "11")] {
        let [parent, first, second] = cluster.fork(&start, 3).try_into().unwrap();
        cluster.edit(&parent, "touch note");
        cluster.edit(&first, "echo 11 > other; touch first");
        cluster.edit(&second, if builds_in_target { "echo 3 > a.cfg" } else { "true" });
        merge(&cluster, &first, &parent);
        cluster.edit(if builds_in_target { &parent } else { &second }, "make -s app");
        merge(&cluster, &second, &parent);
        assert_eq!(cluster.edit(&parent, "make -s app; xargs < app"), expected);
    }
}

#[test]
fn a_session_may_descend_from_between_two_merges() {
    let cluster = Cluster::start();
    let start = cluster.session(PROJECT);
    for way in ["early fork", "late fork", "early merge", "late merge"] {
        let [parent, early, builder] = cluster.fork(&start, 3).try_into().unwrap();
        cluster.edit(&builder, "make -s out");
        work(&cluster, &parent, CODE, &["touch note", "echo 11 > in"]);
        let between = format!("{parent}@{}", cluster.json(&format!("show {parent}"))["position"]);
        let descend = || match way.ends_with("fork") {
            true => cluster.fork(&between, 1).remove(0),
            false => {
                merge(&cluster, &between, &early);
                early.clone()
            }
        };
        let middle = way.starts_with("early").then(descend);
        merge(&cluster, &builder, &parent);
        let middle = middle.unwrap_or_else(descend);
        cluster.edit(&middle, "touch own");
        merge(&cluster, &parent, &middle);
        assert_eq!(cluster.edit(&middle, "make -s out; cat out"), "11", "{way}");
    }
}
