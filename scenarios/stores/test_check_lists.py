"""`check` names all that is harmed, and one damaged family stops neither it nor `gc`."""

import os
from pathlib import Path

from buckets import Bucket, Node
from harness import Cluster, Scene, promise, sh


def packs_of(bucket: Bucket, name: str) -> list[str]:
    return bucket.keys("c/packs/{}/{}/".format(*name.split("-")[1:3]))


def written(cluster: Cluster, session: str, script: str) -> str:
    mount = cluster.resume(session)
    sh(script, mount.path)
    cluster.call("pause", mount.lease)
    return session


def test_check_names_every_harmed_session_and_says_what_it_left_out(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    base = cluster.base()
    large = "head -c 12M /dev/urandom > large"
    sessions = [written(cluster, cluster.create(base), large) for _ in range(2)]
    cluster.call("fork", f"{sessions[0]}@0")
    sessions += cluster.call("fork", sessions[0], "-n", 2)["children"]
    written(cluster, sessions[-1], "touch own")
    for key in {key for it in sessions for key in packs_of(bucket, it)}:
        bucket.delete(key)

    def named() -> list[str]:
        return [it["at"].split("@")[0] for it in cluster.run("--json", "check").json["problems"]]

    promise(set(named()) == set(sessions), named())
    many = cluster.base("for it in $(seq 150); do head -c 9000 /dev/urandom > $it; done")
    bucket.delete(max(packs_of(bucket, many), key=lambda it: len(bucket.get(it))))
    promise(set(named()) == {*sessions, many, "more"}, named())


def test_check_reads_the_steps_that_builds_have_cached(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    stages = "FROM scratch AS a\nCOPY data note /\nFROM scratch\nCOPY --from=a /note /\n"
    Path("context").mkdir()
    data = os.urandom(12 << 20)
    for name, text in {"Dockerfile": stages.encode(), "data": data, "note": b"1"}.items():
        Path("context", name).write_bytes(text)
    cluster.call("build", "context", "--name=task")
    for key in bucket.keys("c/packs/"):
        if data[6 << 20 :][:16] in bucket.get(key):
            bucket.delete(key)
    checked = cluster.run("check")
    promise(checked.code == 1 and "build-cache --free" in checked.out, checked)
    cluster.call("build-cache", "--free")
    cluster.call("check")


def test_one_gc_frees_a_base_beside_a_damaged_family(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c", "--server-arg=--gc-delay=1h", shards=4)
    harmed = written(cluster, cluster.create(), "touch $(seq -f %0200g 1500)")
    (child,) = cluster.call("fork", harmed)["children"]
    cluster.call("fork", child)
    base = cluster.base("head -c 1M /dev/urandom > large")
    sessions = [cluster.create(base) for _ in range(8)]
    cluster.call("cluster", "down")
    for key in packs_of(bucket, harmed):
        bucket.delete(key)
    cluster.call("cluster", "up")
    for name in [child, *sessions, base]:
        cluster.call("delete", name)
    assert packs_of(bucket, base) and cluster.run("--json", "gc").kind == "corrupt"
    promise(not packs_of(bucket, base))


def test_check_names_the_first_of_two_positions_with_the_same_data(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    steps = "head -c 200K /dev/urandom > a; sync a; touch b; sync b; cp a c"
    session = written(cluster, cluster.create(), steps)
    bucket.delete(max(packs_of(bucket, session), key=lambda it: len(bucket.get(it))))
    promise(f"{session}@1:" in cluster.run("check").out)


def test_check_finds_what_would_keep_two_buckets_from_opening(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c", f"--server-arg=--log-store={bucket.url('log')}")
    cluster.call("check")
    for key in bucket.keys("c/cluster/marks/"):
        bucket.delete(key)
    checked = cluster.run("check")
    promise(checked.code == 1 and "cluster/marks/" in checked.out, checked)


def test_a_damaged_shard_of_bases_hides_no_damage_of_a_session(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c", shards=2)
    base = cluster.base()
    while not (session := cluster.create(base)).startswith("s-1-"):
        pass
    written(cluster, session, "head -c 300K /dev/urandom > large")
    url = cluster.address("server-0")
    cluster.call("cluster", "down")
    bucket.delete(max(packs_of(bucket, session), key=lambda it: len(bucket.get(it))))
    bucket.put("c/log/0/head", b"damaged")
    Node.server(cluster, "server-0", bucket.url("c"), url)
    checked = cluster.run("check", session)
    promise(f"{session}@1" in checked.out, checked)


def test_a_shard_that_has_lost_its_checkpoint_hides_no_other_damage(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c", shards=2)
    harmed, sound = cluster.base("head -c 600K /dev/urandom > file"), cluster.base()
    while (session := cluster.create(sound)).startswith("s-0-"):
        pass
    for _ in range(3):
        cluster.call("fork", session, "-n", 300)
        cluster.call("gc")
    bucket.delete(packs_of(bucket, harmed)[0])
    packs = {key: bucket.get(key) for key in bucket.keys("c/packs/1/0/")}
    assert packs
    for key, pack in packs.items():
        bucket.delete(key)
        cluster.run("--timeout=10", "cluster", "restart", "server-0")
        named = {it["at"] for it in cluster.run("--json", "check").json.get("problems", [])}
        promise({harmed, "shard 1"} <= named, named)
        bucket.put(key, pack)


def test_a_session_that_has_replaced_its_bases_damage_can_be_exported(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    base = cluster.base("head -c 900K /dev/urandom > a; head -c 900K /dev/urandom > b")
    session = written(cluster, cluster.create(base), "touch $(seq -f %0200g 1500)")
    cluster.call("trim", session, "--before", cluster.call("show", session)["position"])
    cluster.call("gc")
    bucket.delete(packs_of(bucket, base)[-1])
    cluster.call("cluster", "restart", "server-0")
    assert cluster.run("check").code == 1 and cluster.run("check", session).code == 0
    cluster.call("export", session, "tree")


def test_check_needs_the_record_of_the_stores_address(scene: Scene) -> None:
    bucket, key = Bucket(scene), "c/cluster/addresses"
    cluster = bucket.up("c")
    cluster.call("check")
    for harm in (lambda: bucket.put(key, b"damaged"), lambda: bucket.delete(key)):
        harm()
        checked = cluster.run("check")
        promise(checked.code == 1 and "init --adopt" in checked.out, checked)
