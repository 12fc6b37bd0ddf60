"""A container, its export, its forks and a plain directory all agree, on both data paths.

`TWIN_SEEDS=100` runs more seeds.
"""

import contextlib
import os
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

import pytest

from harness import Cluster, Mount, promise, sh
from harness.processes import Marked

from .leases import out, root_type

SEEDS = range(int(os.environ.get("TWIN_SEEDS", "1")))
GENERATIONS = ["overlay", "overlay", "commit", "overlay", "fuse", "overlay"]
# A storm is not repeatable, and may leave too few names to compare. More overlays then follow.
SPARE_GENERATIONS = 6


@dataclass(frozen=True)
class Shown:
    body: str
    """The mode, the size, the count of links, and a hash of the data and the attributes."""
    first_name: str
    """Of those that lead to the same inode."""
    owner: str
    mtime: str
    ctime: str
    """Only for a file with no xattr. An overlay copies the others up as it is mounted, which moves
    their ctimes and those of the directories above them."""
    number: int
    """Git compares only the low half."""


Listing = dict[str, Shown]


def parse(printed: str) -> Listing:
    firsts: dict[str, str] = {}
    return {
        path: Shown(body, firsts.setdefault(number, path), owner, mtime, ctime, int(number) % 2**32)
        for path, body, owner, mtime, ctime, number in sorted(map(str.split, printed.splitlines()))
    }


def agree(what: str, one: Listing, other: Listing, *ignored: str) -> None:
    blank = dict.fromkeys(ignored)
    one, other = (
        {path: replace(it, **blank) for path, it in side.items()} for side in (one, other)
    )
    wrong = [(it, one.get(it), other.get(it)) for it in one | other if one.get(it) != other.get(it)]
    assert not wrong, f"{what}: {len(wrong)} of {len(one)} differ, such as {wrong[:3]}"


def kept(listing: Listing) -> Listing:
    """The part that `twin` has no name for, and so never changes."""
    return {path: it for path, it in listing.items() if path.startswith("./kept")}


def start(cluster: Cluster, session: str, file_system: str) -> Mount:
    lease = cluster.call("resume", session)["lease"]
    mount = Mount(session, lease, Path("sealed"))
    assert (root_type(cluster, mount) == "overlay") == (file_system == "overlay")
    return mount


def fork(cluster: Cluster, at: str, file_system: str) -> Mount:
    return start(cluster, cluster.cli("fork", at, f"--file-system={file_system}"), file_system)


def evict(cluster: Cluster, mount: Mount) -> None:
    """Has the kernel drop all that it can of the container's cached names, inodes and pages."""
    probe = Marked("echo; read line; :")
    caller = cluster.start("exec", mount.lease, *probe.words, stdin=subprocess.PIPE)
    assert caller.stdout and caller.stdout.readline()
    lines = Path(f"/proc/{probe.pids()[0]}/cgroup").read_text().splitlines()
    groups = {kind: path for _, kind, path in (line.split(":", 2) for line in lines)}
    if "memory" in groups:
        Path(f"/sys/fs/cgroup/memory{groups['memory']}/memory.force_empty").write_text("1")
    else:
        # It says so when it has found less than this to drop.
        with contextlib.suppress(BlockingIOError):
            Path(f"/sys/fs/cgroup{groups['']}/memory.reclaim").write_text("1G")
    caller.communicate()


@pytest.fixture
def image(cluster: Cluster) -> str:
    sh(f"cc -O -static -o twin {Path(__file__).with_name('twin.c')}", Path())
    return cluster.image(f"cp {Path('twin').resolve()} bin; mkdir -p work")


@pytest.mark.parametrize("seed", SEEDS)
def test_generations_agree_through_kills_and_evictions(
    cluster: Cluster, image: str, seed: int
) -> None:
    def on_machine(*words: object) -> str:
        command = [Path("twin").resolve(), *map(str, words)]
        return subprocess.check_output(command, cwd="plain", text=True)

    def listing() -> Listing:
        return parse(out(cluster, mount, "twin list"))

    def create(base: str) -> Mount:
        return start(cluster, cluster.create(base, "--sealed", "--file-system=overlay"), "overlay")

    mount, kind = create(image), "overlay"
    Path("plain").mkdir()
    for generation, following in enumerate([*GENERATIONS[1:], *["overlay"] * SPARE_GENERATIONS]):
        for step, count in enumerate([600, 40]):
            words = ["change", seed * 100 + generation * 10 + step, count]
            words += ["punch"] * (kind != "fuse")
            out(cluster, mount, f"twin {' '.join(map(str, words))}", "--sync")
            on_machine(*words)
            evict(cluster, mount)
        keep = f"umask 022; mkdir -p kept/{generation}; seq 30000 >kept/{generation}/file"
        out(cluster, mount, keep)
        sh(keep, Path("plain"))
        before = listing()
        agree("a plain directory", before, parse(on_machine("list")), "mtime", "ctime", "number")

        storm = cluster.start("exec", mount.lease, "--", "twin", "storm", seed + generation, 40)
        while storm.poll() is None:
            cluster.call("sync", mount.lease)
        assert storm.returncode == 0
        shown = listing()
        assert len(kept(shown)) == 3 + 2 * generation
        agree("what the storm left alone", kept(before), kept(shown))
        evict(cluster, mount)
        agree("after an eviction", shown, listing())

        cluster.call("pause", mount.lease)
        sh("rm -r plain", Path())
        cluster.call("export", mount.session, "plain", "--path=work", "--privileged")
        agree("the export", shown, parse(on_machine("list")), "ctime", "number")

        is_last = generation >= len(GENERATIONS) - 1 and len(shown) - len(kept(shown)) > 50
        if (kind := "fuse" if is_last else following) == "commit":
            mount = create(cluster.call("commit", mount.session, f"--name=twin-{seed}")["base"])
        else:
            mount = fork(cluster, mount.session, kind)
        agree(f"generation {generation + 1}", shown, listing())
        if is_last:
            break
    promise(is_last, len(shown))


@pytest.mark.parametrize(
    "sides", [("overlay", "fuse"), ("fuse", "overlay"), ("overlay", "overlay")]
)
def test_siblings_merge_alike_whatever_they_ran_on(
    cluster: Cluster, sides: tuple[str, str]
) -> None:
    script = "mkdir -p work/a work/b; cd work; seq 20 | tee a/file b/file edited >moved; cd .."
    parent = cluster.create(cluster.image(script), "--sealed")
    target, source, rival = (fork(cluster, parent, it) for it in (*sides, sides[1]))
    out(
        cluster, target, "mv a renamed; mv moved here; echo 1 >ours; ln ours link; sed -i 1d edited"
    )
    out(cluster, source, "echo 2 >theirs; mkdir made; echo 3 >made/file; rm -r b; echo 4 >>edited")
    out(cluster, rival, "echo 5 >>moved")
    for mount in (target, source, rival):
        cluster.call("pause", mount.lease)

    merge = ["--json", "merge", "--into", target.session, "--lines"]
    refused = cluster.run(*merge, rival.session).json
    assert [(it["kind"], it["path"]) for it in refused["conflicts"]] == [
        ("rename/edit", "work/moved")
    ]
    cluster.run(*merge, source.session).ok()
    for kind in sides:
        merged = fork(cluster, target.session, kind)
        assert (
            out(cluster, merged, "cat link theirs made/file; sed -n '1p;$p' edited")
            == "1\n2\n3\n2\n4\n"
        )
        numbers = out(cluster, merged, "find . -exec stat -c %i {} +").split()
        # Only `ours` and `link` are one inode, though each side's ext4 gave out the same numbers.
        assert (len(numbers), len(set(numbers))) == (10, 9)
