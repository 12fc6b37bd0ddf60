//! Merges in a row share their times, until something runs in the target or descends from it.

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
fn later_winners_date_nothing_again_and_put_their_untracked_files_first() {
    let cluster = Cluster::start();
    let parent = cluster.session(PROJECT);
    let winners = cluster.fork(&parent, 3);
    cluster.edit(&parent, "echo >> Makefile; make -s app");
    let scripts = ["echo 11 > in; touch first", "make -s out", "echo 222 > other; echo 3 > a.cfg"];
    for (winner, script) in winners.iter().zip(scripts) {
        cluster.edit(winner, script);
    }
    let points = Vec::from_iter(winners.iter().map(|it| merge(&cluster, it, &parent)));

    let times = |at: &str| cluster.edit(&cluster.fork(at, 1)[0], "stat -c %y Makefile in first");
    assert_eq!(times(&points[0]), times(&points[2]));
    let order = "ls -rt app a.cfg out first Makefile in other | xargs";
    assert_eq!(cluster.edit(&parent, order), "app a.cfg out first Makefile in other");
    assert_eq!(cluster.edit(&parent, "make -s out app; cat out app | xargs"), "11 3 222");
}

#[test]
fn a_build_in_the_target_or_a_later_one_in_the_source_ends_the_series() {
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
fn a_session_that_descends_from_the_middle_ends_the_series() {
    let cluster = Cluster::start();
    let start = cluster.session(PROJECT);
    for is_fork in [true, false] {
        let [parent, early, builder] = cluster.fork(&start, 3).try_into().unwrap();
        cluster.edit(&builder, "make -s out");
        work(&cluster, &parent, CODE, &["touch note", "echo 11 > in"]);
        let middle = if is_fork { cluster.fork(&parent, 1).remove(0) } else { early };
        if !is_fork {
            merge(&cluster, &parent, &middle);
        }
        merge(&cluster, &builder, &parent);
        cluster.edit(&middle, "touch own");
        merge(&cluster, &parent, &middle);
        assert_eq!(cluster.edit(&middle, "make -s out; cat out"), "11", "{is_fork}");
    }
}
