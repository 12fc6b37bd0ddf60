"""What a command of `enter` must not get from its caller."""

import os
import select
import tty
from pathlib import Path
from subprocess import PIPE

import pytest

from harness import BINARY, TRIGGER, Cluster, Result, Scene, eventually, known_issue, promise, sh

PROBE = r"""
#include <errno.h>
#include <linux/keyctl.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int count, char **words) {
    char text[32] = "#";
    long key;
    switch (words[1][0]) {
    case 'l': /* Logs in, as PAM does, and stores a key. */
        syscall(SYS_keyctl, KEYCTL_JOIN_SESSION_KEYRING, NULL);
        if (syscall(SYS_add_key, "user", "name", "secret", 6, KEY_SPEC_SESSION_KEYRING) < 0)
            return 1;
        return execvp(words[2], words + 2);
    case 'r':
        key = syscall(SYS_request_key, "user", "name", NULL, 0);
        syscall(SYS_keyctl, KEYCTL_READ, key, text, 31);
        return puts(text) < 0;
    default: /* The kernel ignores the upper half of the request. */
        syscall(SYS_ioctl, 0, TIOCSTI | 1ul << 32, text);
        return printf("%d\n", ioctl(0, TIOCSTI, text) < 0 ? errno : 0) < 0;
    }
}
"""


@pytest.fixture
def probe(scene: Scene) -> Path:
    (scene.directory / "probe.c").write_text(PROBE)
    sh("cc probe.c -o probe; chmod 755 probe", scene.directory)
    return scene.directory / "probe"


@pytest.mark.parametrize("flags", [[], ["--user=nobody"], ["--user=nobody", "--in-place"]])
def test_it_cannot_type_on_its_callers_terminal(
    probe: Path, cluster: Cluster, flags: list[str]
) -> None:
    mount = cluster.resume(None, "--owner=65534:65534")
    master, replica = os.openpty()
    with open(master, "rb"), open(replica, "rb"):
        tty.setraw(replica)
        # The terminal is the test's own, and no shell reads it.
        caller = ["setsid", "--wait", "--ctty", BINARY, "enter", mount.path, *flags, "--"]
        streams = {"stdin": replica, "stdout": PIPE, "stderr": PIPE}
        ran = Result.of(
            cluster.scene.spawn(*caller, probe, "type" if TRIGGER else "read", **streams)
        ).ok()
        is_typed = bool(select.select([replica], [], [], 0.5)[0])
    promise(not is_typed and ran.out != "0\n", ran)


@pytest.mark.parametrize("flags", [[], ["--user=nobody"]])
def test_it_cannot_read_its_callers_keys(probe: Path, cluster: Cluster, flags: list[str]) -> None:
    mount = cluster.resume(None, "--owner=65534:65534")
    login = [probe, "login"] if TRIGGER else []

    def read(*through: object) -> str:
        return Result.of(cluster.scene.spawn(*through, probe, "read", stdout=PIPE)).ok().out

    assert read(probe, "login") == "secret\n"
    seen = read(*login, BINARY, "enter", mount.path, *flags, "--")
    promise(seen == "#\n", seen)


replaced = known_issue(
    harm="security",
    text="If the machine replaces one of forklog's own directories, or a secret's directory below a"
    " `--share`, a sandbox's processes can read it until `enter` or `run` ends the sandbox.",
)


@pytest.mark.parametrize(
    ("renewed", "is_shared"),
    [("team/keys", False), ("team", False), pytest.param("team", True, marks=replaced)],
)
def test_a_daemon_cannot_read_a_secret_whose_directory_is_replaced(
    scene: Scene, renewed: str, is_shared: bool
) -> None:
    make = "mkdir -p team/keys; echo key > team/keys/token"
    sh(make, scene.directory)
    token = scene.directory / "team/keys/token"
    cluster = scene.up(f"--host-arg=--hide={token}")
    mount, flags = cluster.resume(), [f"--share={scene.directory}"] * is_shared
    daemon = f"until [ -e go ]; do sleep 0.1; done; cat {token} > seen; touch done"
    script = f"cat {token}; ({daemon}) > /dev/null 2>&1 &"
    assert not cluster.enter(mount, script, *flags).ok().out
    sh(f"rm -r {renewed if TRIGGER else token}; {make}", scene.directory)
    (mount.path / "go").touch()
    eventually((mount.path / "done").exists)
    promise(not (mount.path / "seen").read_text())
