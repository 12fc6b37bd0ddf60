"""A save ends, however busy the programs' mappings are."""

import shutil
import subprocess
from pathlib import Path

import pytest

from buckets import Bucket
from harness import BINARY, TRIGGER, Scene, eventually, known_issue, promise, sh, within

NOBODY = ["setpriv", "--reuid=65534", "--regid=65534"]
# It keeps every other page of a file dirty, so that each is a request of its own.
SCATTERER = """#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **words) {
    int file = open(words[1], O_RDWR | O_CREAT, atoi(words[3])), size = atoi(words[2]) * 8192;
    if (ftruncate(file, size) || fchown(file, -1, atoi(words[4]))) return 1;
    volatile char *bytes = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int round = 0;; round++) {
        for (int at = 0; at < size; at += 8192) bytes[at]++;
        if (!round && write(1, "\\n", 1) < 0) return 1;
    }
}"""


def saves_end(scene: Scene, mode: int, group: int = -1) -> bool:
    """Whether they do beside three scattering programs, whose new files have these."""
    nobody = [*NOBODY, "--clear-groups" if group < 0 else f"--groups={group}"]
    bucket, own = Bucket(scene), Path("own").absolute()
    cluster = bucket.up("c")
    shutil.copytree(cluster.directory / "nodes/host-0/credentials", own / "credentials")
    shutil.copy(BINARY, own / "forklog")
    (own / "scatter.c").write_text(SCATTERER)
    sh("cc scatter.c -o scatter; chown -R 65534:65534 .", own)
    # A host that cannot read the kernel's limit, as in a container, asks for a queue of only 256.
    blind = ["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs none /sys/module; exec "$@"', "sh"]
    words = ["host", "--name=own", "--listen=127.0.0.1:0", "--allow-unheard-syncfs"]
    words += [f"--credentials={own}/credentials", f"--mount-dir={own}/mounts"]
    words += [f"--servers={cluster.url}", f"--store={bucket.url('c')}"]
    host = scene.spawn(*blind, *nobody, own / "forklog", *words, env=cluster.environment)
    resume = ["resume", cluster.create(), "--host=own", "--key=k"]
    eventually(lambda: cluster.run(*resume).code == 0)
    mount, pages = cluster.call(*resume), 2048 if TRIGGER else 8
    beside = ["nsenter", "--mount", f"--target={host.pid}", *nobody, own / "scatter"]
    programs = [
        scene.spawn(*beside, f"{mount['path']}/{name}", pages, mode, group, stdout=subprocess.PIPE)
        for name in "abc"
    ]
    saves = []

    def a_save_ends() -> bool:
        saves.append(cluster.start("sync", mount["lease"]))
        return within(15 if TRIGGER else 120, lambda: saves[-1].poll() is not None)

    try:
        assert all(it.stdout and it.stdout.readline() for it in programs)
        # A save slips through if a stall of the machine holds all three programs up.
        have_ended = all(a_save_ends() for _ in range(10))
        assert all(it.poll() is None for it in programs)
    finally:
        for program in programs:
            program.kill()
    assert not any(it.wait() for it in saves)
    host.terminate()
    host.wait()
    return have_ended


@pytest.mark.heavy
def test_a_save_ends_beside_many_dirty_ranges(scene: Scene) -> None:
    promise(saves_end(scene, 0o644))


@pytest.mark.heavy
def test_a_save_ends_beside_dirty_ranges_of_unreadable_files(scene: Scene) -> None:
    promise(saves_end(scene, 0o200))


@pytest.mark.heavy
def test_a_save_ends_beside_dirty_ranges_of_another_groups_files(scene: Scene) -> None:
    promise(saves_end(scene, 0o200, group=1))


@pytest.mark.heavy
@known_issue(
    harm="crash or hang",
    text="Beside a mapped file that an ordinary user's host may neither read nor write, a save does"
    " not end while programs keep hundreds of separate ranges dirty, if the file has another group"
    " or the machine allows no user namespaces.",
)
def test_a_save_ends_beside_dirty_ranges_of_another_groups_shut_files(scene: Scene) -> None:
    promise(saves_end(scene, 0, group=1))
