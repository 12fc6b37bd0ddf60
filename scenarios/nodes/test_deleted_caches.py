"""A host whose cache is deleted under it makes a new one."""

import shutil

from harness import TRIGGER, Cluster, known_issue, promise, within


@known_issue(
    harm="other",
    text="After its cache directory is deleted, a host caches only in memory until it starts"
    " again.",
)
def test_a_deleted_cache_fills_again(cluster: Cluster) -> None:
    cache = cluster.directory / "nodes/host-0/disk"
    mount = cluster.resume(cluster.create(cluster.base("head -c 16M /dev/urandom > file")))
    if TRIGGER:
        shutil.rmtree(cache)
    (mount.path / "file").read_bytes()

    def cached() -> int:
        return sum(it.stat().st_blocks * 512 for it in cache.rglob("*") if it.is_file())

    promise(within(10, lambda: cached() >= 8 << 20))
