"""`ADD` takes no archive that has lost its end."""

from harness import Cluster, promise
from harness.loads import tar_of

from .tools import build, context


def test_add_refuses_an_archive_that_is_cut_between_members(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    directory = context("FROM busybox\nADD files.tar /")
    whole = tar_of({"first": bytes(1024), "second": bytes(1024)})
    (directory / "files.tar").write_bytes(whole[:1536])
    done = build(cluster, directory)
    promise(done.code != 0 and "cut short" in done.out, done)
