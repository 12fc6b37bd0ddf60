"""A sandbox that is built from `enter --spec` keeps the promises of forklog's own."""

import json
from pathlib import Path
from subprocess import PIPE
from uuid import uuid4

from harness import TRIGGER, Cluster, Result, Scene, promise, sh
from images import busybox_layer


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


def test_a_spec_runs_only_where_sync_saves(scene: Scene) -> None:
    cluster, bundle = scene.up("--runtime=runsc"), Path("bundle")
    mount = cluster.resume()
    spec = cluster.call("enter", mount.lease, "--spec")
    bundle.mkdir()
    busybox_layer(bundle)
    sh("runc spec", bundle)
    config = json.loads((bundle / "config.json").read_text())
    config["root"] = {"path": "root", "readonly": False}
    config["mounts"] += spec["mounts"]
    config["process"] |= {"cwd": spec["cwd"], "terminal": False, "args": ["cat", "file"]}
    (bundle / "config.json").write_text(json.dumps(config))

    def run(*runtime: str) -> Result:
        words = [*cluster.inside, *runtime, "--root=state", "run", "--bundle=bundle", uuid4().hex]
        return Result.of(scene.spawn(*words, stdout=PIPE, stderr=PIPE))

    # crun refuses cgroups of both versions at once. Only this cluster's own namespace changes.
    scene.spawn(*cluster.inside, "umount", "--quiet", "/sys/fs/cgroup/unified").wait()
    for runtime in ("runc", "crun", "/opt/forklog-runc/bin/runc"):
        assert run(runtime).ok().out == "first\n"
    refused = run("runsc", "--network=none")
    promise(refused.code and "is not supported" in refused.err, refused)
