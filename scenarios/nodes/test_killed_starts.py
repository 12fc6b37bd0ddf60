"""`cluster down` finds every node, whenever the command that started it was killed."""

from pathlib import Path

from harness import PATIENCE, TRIGGER, Scene, promise


def test_a_killed_start_leaves_no_node_without_a_record(scene: Scene) -> None:
    cluster = scene.up()
    cluster.call("cluster", "down")
    # Only a node's own record ends the command, just before that would get its name.
    record, trace = cluster.directory / "nodes/server-0/process.json", Path("trace").absolute()
    words = ["strace", "--follow-forks", "--daemonize", f"--output={trace}"]
    words += [f"--trace-path={record}", "--inject=/^rename:error=EIO:signal=KILL"]
    started = scene.cluster(inside=words * TRIGGER).start("cluster", "up")
    assert started.wait(PATIENCE) == -9 * TRIGGER, trace.read_text()
    cluster.call("cluster", "down")
    promise((again := cluster.run("cluster", "up")).code == 0, again)
    promise(all(it["pid"] for it in cluster.nodes().values()))
    promise(cluster.log("server-0").count("starting a server") == 3 - TRIGGER)
