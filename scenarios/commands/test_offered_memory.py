"""A host takes only the sessions to which it can give all their limits."""

import pytest

from harness import TRIGGER, Scene, promise


@pytest.mark.heavy
def test_a_lone_container_is_blamed_for_passing_its_limit(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    session = cluster.create(cluster.image(), "--memory=1000m")
    group = scene.cap_memory(1200 if TRIGGER else 2000)
    cluster.inside = ["sh", "-c", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh"]
    cluster.call("cluster", "restart", "host-0")
    cluster.inside = []
    done = cluster.run("--json", "--timeout=20", "resume", session, "--host=host-0")
    if done.code == 0:
        hog = ["dd", "if=/dev/zero", "of=/dev/null", "bs=1500M", "count=1"]
        done = cluster.run("--json", "exec", done.json["lease"], "--", *hog)
        promise(done.json.get("out_of_memory"), done)
    else:
        assert TRIGGER and "memory" in done.out, done


@pytest.mark.heavy
def test_a_small_hosts_default_limit_is_one_that_a_container_can_reach(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    image, group = cluster.image(), scene.cap_memory(1200) / "host"
    group.mkdir()
    cluster.call("cluster", "kill", "host-0")
    cluster.inside = ["sh", "-c", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh"]
    cluster.call("cluster", "restart", "host-0")
    cluster.inside = []
    mount = cluster.resume(cluster.create(image))
    hog = "dd if=/dev/zero of=/dev/null bs={}M count=1"
    promise(cluster.exec(mount, hog.format(700)).code == 0)
    done = cluster.exec(mount, hog.format(1500), "--json")
    promise(done.json.get("out_of_memory"), done)
