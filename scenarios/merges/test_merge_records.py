"""The record of what a merge left behind stands for those paths, and for no others."""

from harness import Cluster, promise
from merges.test_merged_units import CODE, forks
from merges.units import below, files_of, mounted


def test_an_ending_that_stayed_behind_brings_back_no_scratch_file(cluster: Cluster) -> None:
    parent = cluster.create(cluster.image("rm -r bin; echo '*.json' > work/.gitignore"))
    target, checkpoint = forks(cluster, parent, "touch work/own.json", "touch tmp/set.json")
    sources = forks(cluster, checkpoint, "rm tmp/set.json; touch work/{1..70}.json", "touch new")
    for source in sources:
        cluster.call("merge", source, "--into", target, CODE)
    assert "*.json" in cluster.cli("--json", "log", target)
    promise(not below(files_of(cluster, target), "tmp"))


def test_thousands_of_conflicts_in_tmp_stay_behind_and_can_be_brought(cluster: Cluster) -> None:
    source, target = forks(cluster, cluster.create(cluster.image("rm -r bin")), "touch tmp/result")
    for session in (source, target):
        with mounted(cluster, session) as top:
            for number in range(2500):
                (top / f"tmp/{number:064}").write_text(session)
    before = files_of(cluster, target)
    promise((done := cluster.run("merge", source, "--into", target, CODE)).code == 0, done)
    promise(files_of(cluster, target) == before)
    promise('"exclude":["/tmp"]' in "".join(cluster.cli("--json", "log", target).split()))
    cluster.call("merge", source, "--into", target, CODE, "--take-source=*")
    promise(files_of(cluster, target) == files_of(cluster, source))
