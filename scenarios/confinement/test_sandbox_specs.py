"""A sandbox that is built from `enter --spec` keeps the promises of forklog's own."""

import json
from pathlib import Path

from harness import TRIGGER, Cluster, promise, sh


def test_a_spec_hides_a_token_below_a_shared_path(cluster: Cluster) -> None:
    sh("mkdir home other; install -m 600 cluster/token home/token", Path())
    token, shared = Path("home/token").resolve(), Path("home" if TRIGGER else "other").resolve()
    flags = [f"--url={cluster.url}", f"--token-file={token}", f"--share={shared}"]
    done = cluster.run("enter", cluster.resume().path, "--spec", *flags)
    if TRIGGER and done.code:
        return
    mounts = json.loads(done.ok().out)["mounts"]
    assert any(it["destination"] == str(shared) for it in mounts), mounts
    over = [it for it in mounts if token.is_relative_to(it["destination"])]
    promise(not over or over[-1]["source"] != str(shared), over)
