"""`top` and metrics tell nothing that a sealed container has done after an unsaved sync."""

from harness import PATIENCE, Cluster, Result, Scene, eventually, promise

from .slow_saves import SAVE, SlowSaves

HELD_BYTES = 48 << 20
ENDED = 'commands_total{outcome="exit"}'


def metric(cluster: Cluster, name: str) -> float:
    page = cluster.request("GET", f"{cluster.address('host-0')}/metrics", cluster.admin_token)
    lines = page.text.splitlines()
    return sum(float(it.split()[-1]) for it in lines if it.startswith(f"forklog_{name} "))


def memory(cluster: Cluster) -> list[float]:
    (row,) = cluster.call("top")["leases"]
    return [row["memory_bytes"], metric(cluster, "container_memory_bytes")]


def test_no_figure_tells_of_an_unsaved_sync(scene: Scene) -> None:
    saves = SlowSaves.start(scene, "--sealed", "--network=none")
    cluster, saves.delay = saves.cluster, 4 * PATIENCE
    eventually(lambda: metric(cluster, ENDED) == 1)
    assert all(0 < it < HELD_BYTES for it in memory(cluster))
    script = f"{SAVE}; head -c {HELD_BYTES} /dev/zero > /dev/shm/sign; touch done"
    caller = cluster.start("exec", saves.mount.lease, "--timeout=300", "--", "sh", "-c", script)
    eventually(lambda: saves.has("done"))
    promise(all(it < HELD_BYTES for it in memory(cluster)))
    promise(metric(cluster, "containers") == 1 and metric(cluster, ENDED) == 1)
    saves.released.set()
    Result.of(caller).ok()
    eventually(lambda: all(it > HELD_BYTES for it in memory(cluster)))
    eventually(lambda: metric(cluster, ENDED) == 2)
