"""gVisor dies as a whole for a limit, and takes a moment over that."""

from concurrent.futures import ThreadPoolExecutor

from harness import TRIGGER, Scene, known_issue, promise


@known_issue(
    harm="wrong answer",
    text="Under gVisor, a command that starts while the task's own use of processes is"
    " ending the container is `interrupted`, and so has no score.",
    is_race=True,
)
def test_a_containers_own_death_voids_no_late_command(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc", "--host-arg=--container-processes=200")
    mount, hog = cluster.container("", "--memory=1g"), "while :; do sleep 99 & done"
    scripts = [":"] * 8 + [f"({hog}) > /dev/null 2>&1 &"] * TRIGGER + [":"] * 100
    with ThreadPoolExecutor(4) as pool:
        kinds = set(pool.map(lambda it: cluster.exec(mount, it, "--json").kind, scripts))
    promise(kinds == {"ok"}, kinds)
