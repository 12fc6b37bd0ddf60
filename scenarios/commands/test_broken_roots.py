"""Whatever a command has made of its root, the next container starts or is refused as invalid."""

import pytest

from harness import Scene, promise

DAMAGE = {
    "printf %100000s x >> etc/passwd": "ok",
    "truncate -s 2M etc/group": "ok",
    "ln -sf passwd etc/passwd": "ok",
    "ln -sf ../run/new/conf etc/resolv.conf": "ok",
    "mv etc conf; ln -s /conf etc": "ok",
    "ln -sf /dev/zero etc/passwd": "invalid",
    "ln -sf hosts etc/hosts": "invalid",
    "ln -sf /proc/version etc/hosts": "invalid",
    "ln -sf /new etc/hosts; ln -sf /new/conf etc/resolv.conf": "invalid",
    "rm -rf sys; touch sys": "invalid",
    "rm -rf proc; ln -s bin proc": "invalid",
    "rm -rf tmp; touch tmp": "ok",
    "rm -rf tmp; ln -s tmp tmp": "ok",
}


@pytest.mark.parametrize("runtime", ["runc", "crun", "runsc"])
def test_no_root_gives_an_internal_error(scene: Scene, runtime: str) -> None:
    cluster, wrong = scene.up(f"--runtime={runtime}"), {}
    for damage, kind in DAMAGE.items():
        mount = cluster.resume(
            cluster.create(cluster.image(f"echo root:x:0: > etc/group; {damage}"))
        )
        done = cluster.exec(mount, "test -s /etc/group && : >> /etc/group", "--json")
        if (done.kind, done.code) != (kind, 0 if kind == "ok" else 125):
            wrong[damage] = done.json.get("error", done)
        cluster.call("pause", mount.lease)
    promise(not wrong, wrong)
