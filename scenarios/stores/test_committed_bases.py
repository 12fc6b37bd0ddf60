"""What a committed base keeps of the bases before and after it."""

import os
from pathlib import Path

from buckets import Bucket
from harness import TRIGGER, Scene, promise
from stores.test_check_lists import packs_of, written


def test_imports_from_a_committed_base_let_earlier_ones_go(scene: Scene) -> None:
    cluster = scene.up(shards=2)
    first = cluster.base()
    while (session := cluster.create(first)).startswith("s-0-"):
        cluster.call("delete", session)
    written(cluster, session, "head -c 200K /dev/urandom > tool")
    committed = cluster.call("commit", session, "--name=tools")["base"]
    cluster.call("export", committed, "tree")
    flags, bases = [f"--from={committed}" if TRIGGER else "--no-share"], []
    for _ in range(3):
        Path("tree/data").write_bytes(os.urandom(2 << 20))
        bases.append(cluster.call("import", "tree", *flags)["base"])
        flags = [f"--from={bases[-1]}"]
    for base in bases[:-1]:
        cluster.call("delete", base)
    promise((stored := cluster.call("gc")["bytes_stored"]) < 4 << 20, stored)
    for name in (session, committed, first):
        cluster.call("delete", name)
    cluster.call("gc")
    cluster.call("check")
    cluster.call("delete", bases[-1])
    assert cluster.call("gc")["bytes_stored"] == 0


def test_gc_fails_only_for_what_check_names(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    old = cluster.base("head -c 900K /dev/urandom > first")
    session = written(cluster, cluster.create(old), "head -c 900K /dev/urandom > second")
    cluster.call("commit", session, "--name=new")
    cluster.call("delete", session)
    cluster.call("gc")
    bucket.delete(packs_of(bucket, old)[-1])
    assert old in cluster.run("check").out
    for base in [old] if TRIGGER else [old, "new"]:
        cluster.call("delete", base)
    cluster.call("cluster", "down")
    cluster.call("cluster", "up")
    promise(cluster.run("gc").code == 0 or cluster.run("check").code == 1)
    if TRIGGER:
        cluster.call("export", "new", "tree")
        cluster.call("delete", "new")
    assert cluster.call("gc")["bytes_stored"] == 0


def test_gc_passes_over_a_damaged_commit_that_is_deleted(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    root = cluster.base()
    source = written(cluster, cluster.create(root), "head -c 900K /dev/urandom > first")
    before = set(packs_of(bucket, source))
    old = cluster.call("commit", source, "--name=old")["base"]
    tree = max(set(packs_of(bucket, source)) - before)
    session = written(cluster, cluster.create(old), "head -c 900K /dev/urandom > second")
    cluster.call("commit", session, "--name=new")
    cluster.call("delete", session)
    cluster.call("gc")
    bucket.delete(tree)
    assert old in cluster.run("check").out
    for it in (old, source):
        cluster.call("delete", it)
    cluster.call("cluster", "down")
    cluster.call("cluster", "up")
    promise(cluster.run("gc").code == 0)
    cluster.call("export", "new", "tree")
    for it in ("new", root):
        cluster.call("delete", it)
    assert cluster.call("gc")["bytes_stored"] == 0


def test_imports_from_ever_new_commits_let_earlier_ones_go(scene: Scene) -> None:
    cluster, earlier = scene.up(shards=4 if TRIGGER else 1), []
    root = cluster.base()
    Path("tree").mkdir()
    Path("tree/unchanged").write_bytes(os.urandom(2 << 20))
    for _ in range(4):
        (tools := Path("tree/tools").absolute()).write_bytes(os.urandom(2 << 20))
        while (session := cluster.create(root)).startswith("s-0-") and TRIGGER:
            cluster.call("delete", session)
        committed = cluster.call(
            "commit", written(cluster, session, f"cp {tools} ."), "--name=tools"
        )["base"]
        imported = cluster.call("import", "tree", f"--from={committed}")["base"]
        for it in (session, committed, *earlier):
            cluster.call("delete", it)
        earlier, stored = [imported], cluster.call("gc")["bytes_stored"]
    promise(stored < 7 << 20, stored)
