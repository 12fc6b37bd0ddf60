"""An overlay leaves its session's later mounts as they would have been."""

from harness import TRIGGER, Cluster, known_issue, promise

from .leases import ON_OVERLAY


@known_issue(
    harm="other",
    text="Once a file has been made on an overlay, inode numbers no longer fit in 32 bits in any"
    " descendant, even on FUSE.",
)
def test_fuse_keeps_small_numbers_after_an_overlay(cluster: Cluster) -> None:
    first = cluster.resume(cluster.create(cluster.image(), *(ON_OVERLAY if TRIGGER else [])))
    cluster.exec(first, "touch old").ok()
    base = cluster.call("commit", first.lease, "--name=next")["base"]
    (new := cluster.resume(cluster.create(base)).path / "new").touch()
    promise(new.stat().st_ino < 1 << 32, new.stat().st_ino)
