"""Python exports whatever the command line does."""

import os
from pathlib import Path

from harness import Cluster, promise, sh

LISTING = "find . -printf '%p %y %m %n %l %T@\\n' | sort"


def test_an_xattr_with_no_room_is_counted(cluster: Cluster) -> None:
    mount = cluster.resume()
    os.setxattr(mount.path / "file", "user.large", bytes(10_000))
    cluster.call("export", mount.session, "command")
    with cluster.client() as client:
        lost = client.export(mount.session, "python")
    # Some file systems do have room for it.
    promise(lost == (not os.listxattr("command/file")), lost)
    promise(sh(LISTING, Path("python")) == sh(LISTING, mount.path))


def test_a_path_past_the_kernels_limit_is_exported(cluster: Cluster) -> None:
    mount = cluster.resume()
    descend = "name=$(printf %0200d 1); for _ in $(seq 25); do mkdir -p $name; cd $name; done"
    sh(f"{descend}; echo deep > file; ln file hard; ln -s file soft; mkfifo pipe", mount.path)
    with cluster.client() as client:
        client.export(mount.session, "python")
    promise(sh(LISTING, Path("python")) == sh(LISTING, mount.path))
    promise(sh(f"{descend}; cat hard", Path("python")) == b"deep\n")


def test_a_linked_destination_gets_the_tops_attributes(cluster: Cluster) -> None:
    mount = cluster.resume()
    os.setxattr(mount.path, "user.note", b"1")
    sh("mkdir real; ln -s real link", Path())
    with cluster.client() as client:
        client.export(mount.session, "link")
    promise(os.listxattr("real") == ["user.note"])
    promise(sh(LISTING, Path("real")) == sh(LISTING, mount.path))
