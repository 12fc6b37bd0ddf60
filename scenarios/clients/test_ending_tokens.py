"""A token ends while its command or its transfer is under way."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import forklog
from harness import PATIENCE, Cluster, Result, eventually, promise


def retire_tokens(cluster: Cluster) -> str:
    """Returns an admin token that no server takes any more."""
    old = shutil.copy(cluster.directory / "token", "old")
    cluster.call("token", "--rotate-key")
    cluster.call("token", "--retire-keys")
    eventually(lambda: cluster.run("--json", f"--token-file={old}", "list").kind == "denied")
    return old


def test_a_command_that_has_started_is_never_denied(cluster: Cluster) -> None:
    mount, token = cluster.container(), cluster.admin_token
    script = "touch /work/began-$$; while sleep 0.1; do echo; done"
    environment = cluster.environment | {"FORKLOG_TOKEN": token}
    caller = cluster.start("--json", "exec", mount.lease, "--", "sh", "-c", script, env=environment)
    with cluster.client(cluster.url, token=token) as client, ThreadPoolExecutor() as pool:
        waited = pool.submit(client.exec, mount.lease, "sh", "-c", script, key="own")
        eventually(lambda: len(list(mount.path.glob("work/began-*"))) == 2)
        retire_tokens(cluster)
        failure, done = waited.exception(PATIENCE), Result.of(caller)
        promise(isinstance(failure, forklog.Unavailable) and failure.key == "own", failure)
        promise(done.kind == "unavailable", done)
        with pytest.raises(forklog.Denied):
            client.exec(mount.lease, "true")


def test_a_transfer_outlasts_its_token(cluster: Cluster) -> None:
    mount, size = cluster.container(), 64 << 20
    cluster.exec(mount, f"truncate -s {size} /work/large").ok()
    os.mkfifo("pipe")
    with cluster.client() as client, ThreadPoolExecutor() as pool:
        getting = pool.submit(client.get, mount.lease, "/work/large", "pipe")
        with Path("pipe").open("rb") as pipe:
            count = len(pipe.read(4 << 20))
            retire_tokens(cluster)
            # A server looks at a stream's token every 2 s, and tells only its reader.
            time.sleep(5)
            count += len(pipe.read())
        promise(getting.exception(PATIENCE) is None and count == size, getting.exception())


def test_a_token_file_that_is_typed_beats_the_variable(cluster: Cluster) -> None:
    cluster.create()
    Path("red").write_text(cluster.token("--namespace=red"))
    environment = cluster.environment | {"FORKLOG_TOKEN": cluster.admin_token}
    typed = cluster.run("--json", "--token-file=red", "list", env=environment)
    inherited = cluster.run("--json", "list", env=environment | {"FORKLOG_TOKEN_FILE": "red"})
    promise([len(it.json["sessions"]) for it in (typed, inherited)] == [0, 1], (typed, inherited))
