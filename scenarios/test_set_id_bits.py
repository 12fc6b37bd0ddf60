"""Set-id bits and `trusted.` attributes behave in a mount as they do on ext4."""

import os
import subprocess

from harness import TRIGGER, Cluster, Mount, known_issue, promise, sh


def as_user(mount: Mount, script: str) -> str:
    ids = {"user": 1000, "group": 1000, "extra_groups": []}
    return subprocess.check_output(["sh", "-ec", script], cwd=mount.path, text=True, **ids).strip()


def test_stat_shows_that_a_write_dropped_set_id_bits(cluster: Cluster) -> None:
    mount = cluster.resume(None, "--owner=1000:1000")
    change = "echo more >> $name" if TRIGGER else "truncate -s 1 $name"
    # Anything that makes the kernel ask for the attributes again hides the fault.
    each = f"echo text > $name; chmod 4755 $name; {change}; stat -c %a $name"
    modes = as_user(mount, f"for name in $(seq 10); do {each}; done").split()
    promise(set(modes) == {"755"}, modes)


@known_issue(
    harm="other",
    text="A write by someone outside a file's group keeps its set-group-id bit if the group may"
    " not execute it, unlike on ext4.",
)
def test_an_outsiders_write_drops_set_group_id(cluster: Cluster) -> None:
    mount = cluster.resume()
    sh(f"touch shared; chmod {2666 if TRIGGER else 2676} shared", mount.path)
    as_user(mount, "echo more >> shared")
    mode = (mount.path / "shared").stat().st_mode
    promise(not mode & 0o2000, oct(mode))


@known_issue(harm="other", text="`chown(-1, -1)` keeps a file's set-id bits, unlike on ext4.")
def test_a_chown_to_the_same_owner_drops_set_id_bits(cluster: Cluster) -> None:
    path = cluster.resume().path / "file"
    path.chmod(0o4755)
    os.chown(path, -1 if TRIGGER else 0, -1)
    promise(not path.stat().st_mode & 0o4000, oct(path.stat().st_mode))


def test_a_user_lists_no_trusted_attributes(cluster: Cluster) -> None:
    mount = cluster.resume()
    for name in ["user.a", "trusted.a"] if TRIGGER else ["user.a"]:
        os.setxattr(mount.path / "file", name, b"1")
    names = as_user(mount, "getfattr --match=- file").split()
    assert "user.a" in names
    promise("trusted.a" not in names, names)
