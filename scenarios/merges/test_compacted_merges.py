"""Compaction changes no merge's result."""

from harness import TRIGGER, Cluster, promise, sh

# An output that is older than its input, and of a size that is saved inside a record.
STALE = "seq 300 > main.o; echo new > main.c; touch -d @2000 main.o; touch -d @3000 main.c"


def work(cluster: Cluster, session: str, *scripts: str) -> int:
    """Saves after each script, and returns the last position."""
    mount = cluster.resume(session)
    for script in scripts:
        sh(script, mount.path)
        cluster.call("sync", mount.lease)
    return cluster.call("pause", mount.lease)["position"]


def is_output_stale(cluster: Cluster, session: str) -> bool:
    top = cluster.resume(session).path
    return (top / "main.o").stat().st_mtime_ns < (top / "main.c").stat().st_mtime_ns


def compact(cluster: Cluster, session: str, position: int) -> None:
    if TRIGGER:
        cluster.call("trim", session, f"--before={position}")
        cluster.call("gc")


def test_compaction_keeps_a_fast_forward(cluster: Cluster) -> None:
    target = cluster.create()
    (worker,) = cluster.call("fork", target)["children"]
    work(cluster, worker, "seq 300 > notes", "seq 400 > more")
    cluster.call("merge", worker, "--into", target)
    compact(cluster, worker, work(cluster, worker, STALE))
    cluster.call("merge", worker, "--into", target)
    promise(is_output_stale(cluster, target))


def test_compaction_touches_no_file(cluster: Cluster) -> None:
    repository = "git init -q; echo old > main.c; git add main.c"
    parent = cluster.create(
        cluster.base(f"{repository}; git -c user.name=a -c user.email=a commit -qm a")
    )
    work(cluster, parent, STALE)
    target, source = cluster.call("fork", parent, "-n", 2)["children"]
    work(cluster, target, "echo a > target.txt")
    compact(cluster, source, work(cluster, source, "echo b > source.txt"))
    cluster.call("merge", source, "--into", target, "--preset=code")
    promise(is_output_stale(cluster, target))
