"""The key that signs tokens changes while servers and callers run."""

import shutil
from pathlib import Path

import pytest

from harness import TRIGGER, Result, Scene, eventually, promise


def test_a_command_outlasts_its_token(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    mount = cluster.container()
    script = "touch /work/begun; until [ -e /work/go ]; do sleep 0.1; done; echo a; sleep 1; exit 7"
    running = cluster.start("exec", mount.lease, "--", "sh", "-c", script)
    eventually((mount.path / "work/begun").exists)
    if TRIGGER:
        cluster.call("token", "--rotate-key")
        cluster.call("token", "--retire-keys")
    (mount.path / "work/go").touch()
    done = Result.of(running)
    promise((done.code, done.out) == (7, "a\n"), done)


@pytest.mark.parametrize("outdated", [["token"], ["token", "token-keys", "host-token"]])
def test_a_server_that_missed_a_rotation_denies_no_good_token(
    scene: Scene, outdated: list[str]
) -> None:
    cluster = scene.up(servers=3, shards=3)
    session, credentials = cluster.create(), cluster.directory / "nodes/server-0/credentials"
    shutil.copytree(credentials, "old")
    cluster.call("token", "--rotate-key")
    cluster.call("token", "--retire-keys")
    for name in outdated if TRIGGER else []:
        shutil.copy(Path("old", name), credentials)
    stale, sound = cluster.address("server-0"), cluster.address("server-1")

    def members() -> int:
        return len(cluster.call(*cluster.through(sound), "cluster", "status")["servers"])

    eventually(lambda: members() == (2 if TRIGGER else 3))
    for urls in [(stale, sound), (sound, stale)] * 3:
        shown = cluster.run(*cluster.through(*urls), "show", session)
        promise(shown.code == 0, shown)
    retired = [f"--url={stale},{sound}", "--token-file=old/token"]
    promise(cluster.run("--json", *retired, "show", session).kind == "denied")
