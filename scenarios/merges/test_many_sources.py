"""One call merges several sources as that many calls would, or changes nothing."""

from harness import Cluster, promise, sh
from merges.test_merge_limits import work

LISTING = "grep -r . | sort"


def test_several_sources_merge_as_they_would_in_turn(cluster: Cluster) -> None:
    base = cluster.base("echo first > file")
    parent, stranger = cluster.create(base), cluster.create(base)
    first, rival, large, mounted, idle, *targets = cluster.call("fork", parent, "-n", 8)["children"]
    work(cluster, first, "echo one > file; echo out > one.log")
    # It merges cleanly only if the call knows that the target has its parent by then.
    (heir,) = cluster.call("fork", first)["children"]
    work(cluster, heir, "echo heir > file")
    work(cluster, rival, "echo two > file; echo two > rival")
    # This is too much for a record, so the merges after it start from a new root.
    work(cluster, large, "for name in $(seq -f %0200g 200); do echo 1 > $name; done")
    work(cluster, stranger, "echo far > stranger")
    sh("echo unsaved > mounted", cluster.resume(mounted).path)
    sources = [first, rival, large, idle, heir, stranger, mounted, first]
    at_once, in_turn, by_python = targets

    def merge(*words: str) -> tuple[int, dict]:
        done = cluster.run("--json", "merge", "--exclude=*.log", *words)
        return done.code, done.json

    code, refused = merge(*sources, f"{idle}@9", "--into", at_once)
    promise(code == 3, refused)
    _, dry = merge(*sources, "--into", at_once, "--dry-run")
    promise(dry["position"] == cluster.call("show", at_once)["position"] == 0, dry)

    code, merged = merge(*sources, "--into", at_once, "--key=all")
    singles = [merge(source, "--into", in_turn)[1] for source in sources]
    promise([it["applied"] for it in singles] == [it != rival for it in sources], singles)
    promise((code, merged["merges"]) == (4, singles), merged)
    promise([it["conflicts"] for it in dry["merges"]] == [it["conflicts"] for it in singles], dry)
    promise(merge(*sources, "--into", at_once, "--key=all") == (4, merged))
    with cluster.client() as client:
        clean = [it for it in sources if it != rival]
        answer = client.merge_many(clean, by_python, exclude=["*.log"])
    promise(answer.applied and answer.position == merged["position"] and len(answer.merges) == 7)

    for source in large, stranger, heir:
        cluster.call("delete", source)
    cluster.call("gc")
    cluster.call("check")
    for target in targets:
        cluster.call("merge", first, "--into", target)
    (files,) = {work(cluster, target, LISTING) for target in targets}
    expected = ["file:heir", "mounted:unsaved", "one.log:out", "stranger:far"]
    promise(files.split()[200:] == expected, files)
    plain = cluster.run("merge", first, rival, "--into", parent)
    promise((plain.code, plain.out) == (4, f"{rival}: edit/edit: file\n"), plain)
    promise(cluster.run("--json", "merge", *[first] * 65, "--into", parent).kind == "invalid")
