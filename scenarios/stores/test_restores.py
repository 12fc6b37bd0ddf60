"""Copies of a bucket or of a cluster's directory, and stores that have lost objects."""

import json
import os
import time
from pathlib import Path

import pytest

from buckets import Bucket
from harness import TRIGGER, Cluster, Mount, Reply, Request, Scene, promise, sh


def save(cluster: Cluster, session: str, text: str) -> Mount:
    mount = cluster.resume(session)
    (mount.path / "file").write_text(text)
    cluster.call("sync", mount.lease)
    return mount


def noise(size: int) -> str:
    return os.urandom(size // 2).hex()


def test_a_copy_of_a_stopped_bucket_is_a_whole_cluster(scene: Scene) -> None:
    """It follows "Backups and moves" in docs/operations.md."""
    bucket, texts = Bucket(scene), [noise(100), noise(1 << 20)]
    old = bucket.up("old", servers=2, shards=4)
    sessions = [save(old, old.create(), text).session for text in texts]
    old.call("cluster", "down")
    bucket.copy("old", "new")
    new = bucket.up("new", "--adopt", servers=2, shards=4)
    new.call("check")
    new.call("gc")
    promise([(new.resume(it).path / "file").read_text() for it in sessions] == texts)


def test_a_copy_whose_log_is_older_than_its_packs_is_refused(scene: Scene) -> None:
    bucket = Bucket(scene)
    live = bucket.up("live")
    for folder in ["cluster", "log"]:
        bucket.copy(f"live/{folder}", f"copy/{folder}")
    if TRIGGER:
        live.create()
    bucket.copy("live/packs", "copy/packs")
    live.call("cluster", "down")
    copy, packs = scene.cluster("copy"), bucket.keys("copy/packs/")
    copy.environment |= bucket.store.keys
    up = [
        "cluster",
        "up",
        "--adopt",
        "--servers=1",
        "--hosts=1",
        "--shards=1",
        f"--store={bucket.url('copy')}",
    ]
    opened = copy.run(*up)
    promise(("gone back in time" in opened.err) == TRIGGER, opened)
    promise(bucket.keys("copy/packs/") == packs)

    # The refusal says how to go on without the missing commits.
    assert not TRIGGER or "UPLOAD is above 0," in opened.err
    for pack in packs:
        bucket.delete(pack)
    copy.call(*up)
    copy.call("check")


def test_check_finds_a_base_that_is_not_kept_for_its_session(scene: Scene) -> None:
    bucket = Bucket(scene)
    live = bucket.up("live", shards=2)
    base = live.base()
    for folder in ["cluster", "log/0"] if TRIGGER else []:
        bucket.copy(f"live/{folder}", f"copy/{folder}")
    while not live.create(base).startswith("s-1-"):
        pass
    live.call("cluster", "down")
    for folder in ["log/1", "packs"] if TRIGGER else ["cluster", "log", "packs"]:
        bucket.copy(f"live/{folder}", f"copy/{folder}")
    checked = bucket.up("copy", "--adopt", shards=2).run("check")
    promise(("does not keep" in checked.out) == TRIGGER, checked)


def test_a_log_that_lost_its_newest_slots_is_refused(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    mount = save(cluster, cluster.create(), "older")
    earlier = set(bucket.keys("c/log/0/"))
    sh("echo newer > file; sync file", mount.path)
    cluster.call("cluster", "down")
    for slot_or_spare in set(bucket.keys("c/log/0/")) - earlier if TRIGGER else []:
        bucket.delete(slot_or_spare)
    opened = cluster.run("cluster", "up")
    promise(("gone back in time" in opened.err) == TRIGGER, opened)

    # The refusal says how to go on without the missing commits.
    for key in bucket.keys("c/cluster/ends/0"):
        bucket.delete(key)
    cluster.call("cluster", "up")
    assert cluster.cli("cat", f"{mount.session}@saved", "file") == ("older" if TRIGGER else "newer")


def test_a_slot_that_is_lost_just_after_a_crash_loses_no_commit(scene: Scene) -> None:
    bucket = Bucket(scene)
    proxy = scene.proxy(bucket.store.url)
    cluster = scene.up(f"--store={proxy.url}/forklog/c", env=bucket.store.keys)
    mount = save(cluster, cluster.create(), "older")
    earlier = set(bucket.keys("c/log/0/slots/"))
    # This keeps the server in the moment before its next record.
    proxy.rule = lambda it: Reply(503) if it.method == "PUT" and "/ends/" in it.path else None
    sh("echo newer > file; sync file", mount.path)
    for node in ["server-0", "host-0"]:
        cluster.call("cluster", "kill", node)
    for slot in set(bucket.keys("c/log/0/slots/")) - earlier if TRIGGER else []:
        bucket.delete(slot)
    cluster.call("cluster", "up")
    promise(cluster.cli("cat", f"{mount.session}@saved", "file") == "newer")


@pytest.mark.parametrize("lost", ["slot", "newest slot", "head", "node", "segment"])
def test_check_reads_the_log_from_the_store(scene: Scene, lost: str) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    mount = save(cluster, cluster.create(), noise(1200))
    cluster.call("pause", mount.lease)
    if lost in ["node", "segment"]:
        cluster.call("gc")
    cluster.call("check")
    slots, packs = bucket.keys("c/log/0/slots/"), bucket.keys("c/packs/0/0/")
    found = {"slot": slots[-3:], "newest slot": slots[-1:], "node": packs[-1:], "segment": packs}
    if TRIGGER:
        bucket.delete(found.get(lost, ["c/log/0/head"])[0])
    for checked in [cluster.run("check"), cluster.run("check", mount.session)]:
        promise(checked.code == TRIGGER and ("shard 0" in checked.out) == TRIGGER, checked)


def test_check_reads_the_merge_ancestors_in_a_family_with_no_session(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    base = cluster.base()
    source, target = cluster.create(base), cluster.create(base)
    cluster.call("pause", save(cluster, source, noise(1 << 20)).lease)
    cluster.call("merge", source, "--into", target)
    cluster.call("pause", save(cluster, target, "replaced").lease)
    cluster.call("trim", target, "--before", cluster.call("show", target)["position"])
    cluster.call("delete", source)
    cluster.call("gc")
    cluster.call("check")
    packs = bucket.keys(f"c/packs/0/{source.split('-')[2]}/")
    assert packs
    for pack in packs if TRIGGER else []:
        bucket.delete(pack)
    for checked in [cluster.run("check"), cluster.run("check", target)]:
        promise(checked.code == TRIGGER, checked)


@pytest.mark.parametrize("is_older", [False, True])
@pytest.mark.parametrize("is_running", [False, True])
def test_a_copied_directory_is_another_cluster(
    scene: Scene, is_running: bool, is_older: bool
) -> None:
    live, copy = scene.up(name="live"), scene.cluster("copy")
    session = live.create()
    if not is_running:
        live.call("cluster", "down")
    sh("mkdir copy; tar c -C live --exclude=mounts . | tar x -C copy || test $? = 1", Path())
    if is_older:
        layout = json.loads(Path("copy/cluster.json").read_text())
        layout.pop("home", None)
        Path("copy/cluster.json").write_text(json.dumps(layout))
    live.call("cluster", "up", "--hosts=2")
    mounts = [live.resume(host=host) for host in ["host-0", "host-1"]]
    if TRIGGER and not is_running and not is_older:
        promise(copy.run("cluster", "up").code == 0)
        copy.call("delete", session)
    if TRIGGER:
        copy.run("cluster", "down", "--purge")
    promise(all((mount.path / "file").exists() for mount in mounts))
    promise(live.run("show", session).code == 0 and copy.directory.exists() != TRIGGER)


def test_a_purge_enters_no_mount(scene: Scene) -> None:
    cluster, kept = scene.up(), Path("kept")
    sh("mkdir kept; touch kept/file; mkdir cluster/nodes/other", Path())
    sh("mount --bind kept cluster/nodes/other", Path())
    purged = cluster.run("cluster", "down", "--purge")
    sh("umount cluster/nodes/other", Path())
    promise((kept / "file").exists(), purged)


def test_a_cold_start_gets_past_a_page_whose_token_fails(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    session, asked = cluster.create(), []

    def give_one_bad_token(request: Request) -> Reply | None:
        if "continuation-token=bad" in request.path:
            asked.append(time.monotonic())
            return Reply(500)
        if "prefix=packs%2F0%2F" in request.path and not asked:
            token = b"<NextContinuationToken>bad</NextContinuationToken>"
            return Reply(200, b"<ListBucketResult>" + token + b"</ListBucketResult>")
        return None

    cluster.call("cluster", "kill", "server-0")
    proxy.rule = give_one_bad_token
    cluster.call("cluster", "restart", "server-0")
    cluster.call("show", session)
    promise(asked[-1] - asked[0] < 20)
