"""Merges that are refused, or leave a build stale, where git's would not."""

from harness import TRIGGER, Cluster, known_issue, promise, sh


def work(cluster: Cluster, session: str, script: str) -> str:
    mount = cluster.resume(session)
    output = sh(script, mount.path).decode()
    cluster.call("pause", mount.lease)
    return output


@known_issue(
    harm="wrong answer",
    text="If a base has a stale output that git tracks, and a source writes an untracked file and"
    " then restores that output, a merge dates it after its input and `make` keeps it.",
)
def test_a_restored_output_stays_older_than_an_input_of_the_base(cluster: Cluster) -> None:
    project = r"""printf 'out: in\n\tcp in out\n' > Makefile; echo old > out; echo new > in
        touch -d @1000 out; git init -q; git add .
        git -c user.name=a -c user.email=a commit -qm a"""
    target = cluster.create(cluster.base(project))
    (source,) = cluster.call("fork", target)["children"]
    work(cluster, target, "touch own")
    work(cluster, source, "touch note; " * TRIGGER + "make -s; git checkout -q out")
    cluster.call("merge", source, "--into", target, "--preset=code")
    promise(work(cluster, target, "make -s; cat out") == "new\n")


@known_issue(
    harm="other",
    text="After two sessions have merged each other's earlier positions, a file that only one of"
    " them edits, before and after that, is a conflict.",
)
def test_a_file_that_one_side_edits_merges_after_a_crossing(cluster: Cluster) -> None:
    one = cluster.create()
    (other,) = cluster.call("fork", one)["children"]
    work(cluster, one, "echo 1 > file")
    work(cluster, other, "echo 1 > own")
    earlier = f"{other}@{cluster.call('show', other)['position']}"
    cluster.call("merge", one, "--into", other)
    if TRIGGER:
        cluster.call("merge", earlier, "--into", one)
    work(cluster, one, "echo 2 > file")
    done = cluster.run("merge", one, "--into", other)
    assert done.code in (0, 4), done
    promise(done.code == 0, done)


@known_issue(
    harm="other",
    text="A merge that by itself takes longer than `--timeout` is dropped at each try, although it"
    " was making progress.",
)
def test_a_slow_merge_outlasts_the_timeout(cluster: Cluster) -> None:
    files = "for it in $(seq 300); do head -c 60000 /dev/urandom | od -An -tx1 > $it; done"
    target = cluster.create(cluster.base(files))
    (source,) = cluster.call("fork", target)["children"]
    work(cluster, target, "sed -i 1s/^/target/ *")
    work(cluster, source, "sed -i '$s/^/source/' *")
    with cluster.faults("--latency-ms=600"):
        timeout = f"--timeout={3 if TRIGGER else 600}"
        done = cluster.run(timeout, "merge", source, "--into", target, "--lines")
    promise(done.code == 0, done)
