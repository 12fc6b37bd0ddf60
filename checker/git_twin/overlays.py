"""What a seed needs to have its repository in a container on an overlay, at `TOP`."""

import ctypes
import os
import socket
import struct
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ..images import write_image
from ..local_cluster import Cluster
from ..record import Answer

TOP = "work"
_DEBIAN = Path("/opt/forklog-labs/debian.tar")
_SHIMS_ROOT = b"/tmp/workspace"
_OPEN_TREE, _MOVE_MOUNT = 428, 429
_CWD, _CLONE, _FROM_DESCRIPTOR = -100, 1, 4


@contextmanager
def layout(twin: Path, git: Path) -> Iterator[Path]:
    """An image of Debian that has this git and this repository."""
    layers = [_DEBIAN.read_bytes()]
    if (prefix := git.parents[1]) != Path("/usr"):
        layers.append(subprocess.check_output(["tar", "-cC", "/", prefix.relative_to("/")]))
    renamed = f"--transform=flags=rh;s,^{twin.name},{TOP},"
    pack = ["tar", "-c", "--format=posix", renamed, "-C", str(twin.parent), twin.name]
    with tempfile.TemporaryDirectory() as directory:
        write_image(Path(directory), [*layers, subprocess.check_output(pack)])
        yield Path(directory)


@contextmanager
def shown(cluster: Cluster, mount: Answer) -> Iterator[Path]:
    """Mounts a running container's work tree here too, for the libraries and the comparisons."""
    libc = ctypes.CDLL(None)
    registration = cluster.directory / "mounts" / mount["host"] / ".sandboxes" / mount["lease"]
    with socket.socket(socket.AF_UNIX) as link:
        # The whole path may be too long for a socket's address.
        path = os.open(registration / "shim", os.O_PATH)
        link.connect(f"/proc/self/fd/{path}")
        os.close(path)
        shim = struct.unpack("3i", link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
    cwd = Path.cwd()
    with open("/proc/self/ns/mnt") as own, open(f"/proc/{shim}/ns/mnt") as shims:
        assert libc.setns(shims.fileno(), 0) == 0
        tree = libc.syscall(_OPEN_TREE, _CWD, _SHIMS_ROOT, _CLONE | os.O_CLOEXEC)
        assert libc.setns(own.fileno(), 0) == 0
    os.chdir(cwd)
    place = tempfile.mkdtemp()
    assert libc.syscall(_MOVE_MOUNT, tree, b"", _CWD, place.encode(), _FROM_DESCRIPTOR) == 0
    os.close(tree)
    try:
        yield Path(place, TOP)
    finally:
        subprocess.run(["umount", "--lazy", place], check=True)
        os.rmdir(place)
