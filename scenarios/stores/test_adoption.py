"""A copy of a store is served only once it is adopted, and never with half of its original."""

import json
import shutil
from pathlib import Path

import pytest

from buckets import Bucket, Node
from harness import Cluster, Result, Scene, eventually, promise, sh


def serves(cluster: Cluster, store: str, log: str | None = None) -> bool:
    """Says whether a further server starts on these buckets, and stops it again."""
    server = Node.server(cluster, "added", store, log=log)
    eventually(lambda: server.process.poll() is not None or server.is_ready())
    code = server.stop()
    assert code == 0 or "another copy" in Path("added.log").read_text()
    return code == 0


def adopt(cluster: Cluster, store: str, log: str | None = None, *flags: str) -> Result:
    buckets = [f"--store={store}", *([f"--log-store={log}"] if log else [])]
    return cluster.run("init", "--adopt", *buckets, *flags)


def test_a_copy_is_served_only_once_it_is_adopted(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster, copy = bucket.up("live"), bucket.url("copy")
    bucket.copy("live", "copy")
    before = {key: bucket.get(key) for key in bucket.keys("copy/")}
    cluster.call("init", f"--store={copy}")
    promise(not serves(cluster, copy))
    promise({key: bucket.get(key) for key in bucket.keys("copy/")} == before)
    adopt(cluster, copy).ok()
    promise(serves(cluster, f"{copy}/"))


def test_a_new_route_needs_a_member_and_an_adoption_forgets_it(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    first, second = (f"{scene.proxy(bucket.store.url).url}/forklog/c" for _ in range(2))
    promise(serves(cluster, first))
    cluster.call("cluster", "down")
    promise(serves(cluster, first) and not serves(cluster, second))
    adopt(cluster, second).ok()
    promise(serves(cluster, second) and not serves(cluster, first))


def test_a_store_with_no_address_on_record_has_to_be_adopted(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    session = cluster.create()
    cluster.call("cluster", "down")
    bucket.delete("c/cluster/addresses")
    promise(not serves(cluster, bucket.url("c")))
    promise("--adopt" in cluster.run("cluster", "up").err)
    # The directory of an earlier release is itself the record.
    file = cluster.directory / "cluster.json"
    layout = json.loads(file.read_text())
    del layout["is_address_recorded"]
    file.write_text(json.dumps(layout))
    cluster.call("cluster", "up")
    promise(cluster.cli("cat", session, "file") == "first")


def test_an_adoption_mends_a_damaged_record(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    cluster.call("cluster", "down")
    bucket.put("c/cluster/addresses", b"damaged")
    promise("--adopt" in cluster.run("cluster", "up").err)
    cluster.call("cluster", "up", "--adopt")


class Drill:
    """A running cluster with two buckets, and a snapshot of both on another service."""

    def __init__(self, scene: Scene) -> None:
        self.live = Bucket(scene)
        self.cluster = self.live.up("c", f"--server-arg=--log-store={self.live.url('log')}")
        mount = self.cluster.resume()
        sh("echo saved > file", mount.path)
        self.cluster.call("pause", mount.lease)
        self.session = mount.session
        self.credentials = f"--credentials={self.cluster.directory}/nodes/server-0/credentials"
        # A server has one set of keys for both of its buckets.
        shutil.copy(self.live.store.keys_file, "backup.keys")
        self.backup = Bucket(scene, "backup")
        for prefix in ("c", "log"):
            self.live.copy(prefix, prefix, self.backup)

    def mixed(self, shared: str, route: str) -> tuple[str, str]:
        """The live bucket `shared`, reached by `route`, with the copy of the other."""
        store, log = (
            f"{route}/forklog/{it}" if it == shared else self.backup.url(it) for it in ("c", "log")
        )
        return store, log

    def check_original(self) -> None:
        self.cluster.call("cluster", "down")
        self.cluster.call("cluster", "up")
        promise(self.cluster.cli("cat", self.session, "file") == "saved")


@pytest.mark.parametrize("shared", ["c", "log"])
def test_a_running_originals_bucket_is_not_adopted_by_any_route(scene: Scene, shared: str) -> None:
    drill = Drill(scene)
    pair = drill.mixed(shared, scene.proxy(drill.live.store.url).url)
    token = f"--token-file={drill.cluster.directory}/token"
    for flags, said in [
        ([], "cannot ask server server-0"),
        ([token], "server server-0 runs on this"),
        ([drill.credentials, "--original-is-retired"], "server server-0 runs on this"),
    ]:
        adopted = adopt(drill.cluster, *pair, *flags)
        promise(adopted.code == 2 and said in adopted.err, adopted)
    promise(not serves(drill.cluster, *pair))
    drill.check_original()


@pytest.mark.parametrize("shared", ["c", "log"])
def test_a_stopped_originals_bucket_is_adopted_only_once_it_is_retired(
    scene: Scene, shared: str
) -> None:
    drill = Drill(scene)
    cluster, pair = drill.cluster, drill.mixed(shared, drill.live.store.url)
    cluster.call("cluster", "down")
    for prefix in ("c", "log"):
        drill.live.copy(prefix, prefix, drill.backup)
    adopted = adopt(cluster, *pair)
    promise(adopted.code == 2 and "--original-is-retired" in adopted.err, adopted)
    promise(not serves(cluster, *pair))

    adopt(cluster, *pair, "--original-is-retired").ok()
    retired = drill.live.url("c"), drill.live.url("log")
    promise(not serves(cluster, *retired) and adopt(cluster, *retired).code == 2)
    promise(serves(cluster, *pair))


def test_a_drill_on_both_copies_runs_beside_its_original(scene: Scene) -> None:
    drill = Drill(scene)
    pair = drill.backup.url("c"), drill.backup.url("log")
    adopt(drill.cluster, *pair, drill.credentials).ok()
    promise(serves(drill.cluster, *pair))
    drill.check_original()


def test_an_adoption_takes_no_address_from_the_settings(scene: Scene) -> None:
    bucket, cluster = Bucket(scene), scene.cluster()
    cluster.environment |= bucket.store.keys
    store, log = bucket.url("c"), bucket.url("log")
    Path("config.toml").write_text(f'[server]\nstore = "{store}"\nlog-store = "{log}"\n')
    cluster.call("init", "--config=config.toml")
    for flag, missing in [(f"--store={store}", "--log-store"), (f"--log-store={log}", "--store")]:
        adopted = cluster.run("--json", "init", "--adopt", "--config=config.toml", flag)
        promise(adopted.kind == "invalid" and f"give {missing} on the" in adopted.out, adopted)
    adopt(cluster, store, log, "--config=config.toml").ok()
