"""Set-id bits and `trusted.` attributes behave in a mount as they do on ext4."""

import itertools
import os
import subprocess
import sys
from pathlib import Path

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


def test_an_outsiders_write_drops_set_group_id(cluster: Cluster) -> None:
    mount = cluster.resume()
    sh(f"touch shared; chmod {2666 if TRIGGER else 2676} shared", mount.path)
    as_user(mount, "echo more >> shared")
    mode = (mount.path / "shared").stat().st_mode
    promise(not mode & 0o2000, oct(mode))


def test_a_chown_to_the_same_owner_drops_set_id_bits(cluster: Cluster) -> None:
    path = cluster.resume().path / "file"
    path.chmod(0o4755)
    os.chown(path, -1 if TRIGGER else 0, -1)
    promise(not path.stat().st_mode & 0o4000, oct(path.stat().st_mode))


def test_every_call_leaves_the_set_id_bits_that_the_local_disk_does(cluster: Cluster) -> None:
    calls = ["os.chown(name, -1, -1)", "os.truncate(name, 1)", "open(name, 'ab').write(b'more')"]
    users = [(0, []), (1000, []), (1000, [2000]), (1001, []), (1001, [2000])]
    # The file may bind to any port.
    capabilities = bytes.fromhex("0100000200040000") + bytes(12)

    def modes(place: Path) -> dict[str, str]:
        found = {}
        for number, (call, (user, groups)) in enumerate(itertools.product(calls, users)):
            # The local disk refuses a stranger's `chown`, where a mount passes over it.
            if user == 1001 and "chown" in call:
                continue
            names = {}
            for mode, is_capable in itertools.product([0o6666, 0o6676], [False, "open" in call]):
                path = place / f"{number}-{mode:o}-{is_capable}"
                path.write_text("text")
                os.chown(path, 1000, 2000)
                path.chmod(mode)
                if is_capable:
                    os.setxattr(path, "security.capability", capabilities)
                names[path.name] = path
            # Only root may be able to start this Python.
            become = f"os.setgroups({groups}); os.setgid({user}); os.setuid({user})"
            program = f"import os, sys; {become}\nfor name in sys.argv[1:]: {call}"
            subprocess.check_call([sys.executable, "-c", program, *names], cwd=place)
            found |= {name: oct(path.stat().st_mode) for name, path in names.items()}
        return found

    Path("local").mkdir()
    Path("local").chmod(0o755)
    assert modes(cluster.resume().path) == modes(Path("local").absolute())


def test_a_user_lists_no_trusted_attributes(cluster: Cluster) -> None:
    mount = cluster.resume()
    for name in ["user.a", "trusted.a"] if TRIGGER else ["user.a"]:
        os.setxattr(mount.path / "file", name, b"1")
    names = as_user(mount, "getfattr --match=- file").split()
    assert "user.a" in names
    promise("trusted.a" not in names, names)


@known_issue(
    harm="other",
    text="A stranger's `chown(-1, -1)` of a set-user-id file succeeds and changes nothing, where"
    " ext4 refuses it.",
)
def test_a_strangers_empty_chown_is_refused(cluster: Cluster) -> None:
    mount = cluster.resume(None, "--owner=1000:1000")
    sh("chown 0 file; chmod 4777 file", mount.path)
    call = f"perl -e 'print chown {-1 if TRIGGER else 0}, -1, \"file\"'"
    promise(as_user(mount, call) == "0")
