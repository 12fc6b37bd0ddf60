"""A command's caller gets all of its output, or is told that some is missing."""

from harness import TRIGGER, Cluster, eventually, promise, within
from harness.labs import with_programs


def test_a_terminal_says_that_its_output_is_still_open(cluster: Cluster) -> None:
    script = "trap '' HUP; setsid sleep 999 &"
    done = cluster.exec(cluster.container(), script, "--json", *["--tty"] * TRIGGER).ok()
    promise(done.json.get("output_open"), done)


def test_a_terminal_is_read_to_its_end_when_daemons_are_killed(cluster: Cluster) -> None:
    """Some of these sizes fill the host's buffer and its pipe, and end in the terminal."""
    mount, sizes = cluster.container(), range(560_000, 620_000, 4000)
    with cluster.client() as client:
        options = {"tty": True, "kills_daemons": TRIGGER}
        scripts = [f"head -c {it} /dev/zero; touch ended-{it}" for it in sizes]
        commands = [client.start(mount.lease, "sh", "-c", it, **options) for it in scripts]
        eventually((mount.path / f"work/ended-{sizes[0]}").exists)
        within(5, lambda: len(list(mount.path.glob("work/ended-*"))) == len(sizes))
        for size, end in zip(sizes, (it.wait() for it in commands), strict=True):
            promise(len(end.stdout) == size or end.truncated or end.output_open, size)


def test_a_pipe_in_packet_mode_loses_no_bytes(cluster: Cluster) -> None:
    """It prints a little more than the host's buffer holds, and its pipe takes the rest."""
    mount, flag = cluster.container(with_programs("dd")), "oflag=direct" * TRIGGER
    script = f"/bin/dd if=/dev/zero bs=3000 count=185 {flag}; touch ended"
    with cluster.client() as client:
        command = client.start(mount.lease, "sh", "-c", script)
        eventually((mount.path / "work/ended").exists)
        end = command.wait()
    assert end.returncode == 0, end.stderr
    promise(len(end.stdout) == 3000 * 185 or end.truncated or end.output_open, len(end.stdout))


def test_a_terminal_that_a_daemon_keeps_is_hung_up_after_the_outcome(cluster: Cluster) -> None:
    mount = cluster.container()
    cluster.exec(mount, "trap '' HUP; setsid sleep 999 &", "--tty").ok()
    eventually(lambda: cluster.exec(mount, "ls /dev/pts").ok().out == "ptmx\n")
