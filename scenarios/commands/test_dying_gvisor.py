"""gVisor dies as a whole for a limit, and takes a moment over that."""

from concurrent.futures import ThreadPoolExecutor

from harness import TRIGGER, Scene, promise


def test_a_containers_own_death_voids_no_late_command(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc", "--host-arg=--container-processes=200")
    mount, hog = cluster.container("", "--memory=1g"), "while :; do sleep 99 & done"
    scripts = [":"] * 8 + [f"({hog}) > /dev/null 2>&1 &"] * TRIGGER + [":"] * 100
    with ThreadPoolExecutor(4) as pool:
        ends = list(pool.map(lambda it: cluster.exec(mount, it, "--json"), scripts))
    promise(not (voided := [it for it in ends if it.kind != "ok"]), voided)
