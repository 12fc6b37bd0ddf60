"""A sandbox that is built from `enter --spec` keeps the promises of forklog's own."""

import json
from pathlib import Path
from subprocess import PIPE
from uuid import uuid4

from harness import TRIGGER, Cluster, Result, Scene, known_issue, promise, sh, within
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


@known_issue(
    harm="loss",
    text="In a gVisor sandbox that is built from `enter --spec`, a bare `sync` saves nothing.",
)
def test_sync_saves_in_a_callers_own_gvisor(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc")
    Path("bundle").mkdir()
    busybox_layer(Path("bundle"))
    sh("runsc spec", Path("bundle"))
    path = Path("bundle/config.json")
    template = path.read_text()

    def is_saved(name: str) -> bool:
        mount, config = cluster.resume(), json.loads(template)
        spec = cluster.call("enter", mount.path, "--spec")
        config["root"]["path"] = "root"
        config["mounts"] += spec["mounts"]
        script = f"mv file moved && sync {'' if TRIGGER else '.'} && echo synced"
        config["process"] |= {"cwd": spec["cwd"], "terminal": False, "args": ["sh", "-c", script]}
        path.write_text(json.dumps(config))
        words = ["runsc", "--root=state", "--network=none", "--ignore-cgroups", "run"]
        # No save can finish meanwhile, so a `sync` that returns has saved nothing.
        with cluster.faults("--outage"):
            run = scene.spawn(*cluster.inside, *words, "--bundle=bundle", name, stdout=PIPE)
            has_returned = within(15, lambda: run.poll() is not None)
        assert Result.of(run).ok().out == "synced\n"
        return not has_returned

    promise(all(is_saved(uuid4().hex) for _ in range(3 if TRIGGER else 1)))
