"""A session that is moving is still in use."""

from concurrent.futures import ThreadPoolExecutor

from harness import TRIGGER, Mount, Scene, promise

from .test_unnoticed_moves import move


def test_a_session_is_held_all_through_its_move(scene: Scene) -> None:
    """Several callers keep trying each session, and one that gets through is enough."""
    cluster = scene.up(hosts=2)
    base = cluster.base()
    mounts = [cluster.resume(cluster.create(base)) for _ in range(24)]
    cluster.call("cluster", "drain", "host-0", "--deadline=1h")

    def is_deleted_in_its_move(mount: Mount) -> bool:
        def keep_deleting() -> bool:
            while not cluster.post("delete", json={"session": mount.session}).is_success:
                if moving.done():
                    return False
            return True

        with ThreadPoolExecutor(7) as pool:
            moving = pool.submit(move if TRIGGER else lambda *_: None, cluster, mount)
            return any(it.result() for it in [pool.submit(keep_deleting) for _ in range(6)])

    with cluster.faults("--latency-ms=100"):
        for tried, mount in enumerate(mounts):
            promise(not is_deleted_in_its_move(mount), tried)
