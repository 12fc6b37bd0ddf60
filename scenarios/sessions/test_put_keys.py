"""A key of `put` that is used for a second request."""

from pathlib import Path

import pytest

import forklog
from harness import Cluster, promise, sh

SOURCES = """echo small > small; head -c 2000000 /dev/urandom > large; mkdir -m 700 tree
    mkdir -m 755 one two; head -c 400000 /dev/urandom | tee one/a two/a > two/b"""


@pytest.mark.parametrize("caller", ["command", "python"])
def test_another_request_under_a_used_key_changes_nothing(cluster: Cluster, caller: str) -> None:
    sh(SOURCES, Path())
    mount = cluster.resume()

    def put(source: str, key: str) -> str:
        if caller == "command":
            return cluster.run("--json", "put", mount.lease, source, key, f"--key={key}").kind
        with cluster.client() as client:
            try:
                client.put(mount.lease, source, key, key=key)
            except forklog.KeyReused:
                return "key_reused"
        return "ok"

    pairs = ["small large", "large small", "small tree", "tree small", "one two", "two one"]
    for pair in pairs:
        (first, second), key = pair.split(), pair.replace(" ", "-")
        assert put(first, key) == "ok"
        promise(put(second, key) == "key_reused", pair)
        promise(put(first, key) == "ok", pair)
        promise(not sh(f"diff -r {first} {mount.path}/{key} || true", Path()), pair)
