"""A program that its host cannot see, as in another pod, is treated like any other."""

import subprocess
import sys
from pathlib import Path

from harness import BINARY, TRIGGER, Cluster, Scene, eventually, promise, within

# Python would repeat an interrupted call, so this makes it through libc.
PROGRAM = """import ctypes, os, signal, sys
file = os.open(sys.argv[1], os.O_WRONLY)
signal.signal(signal.SIGALRM, lambda *_: None)
print(flush=True)
input()
os.write(file, b"new")
signal.setitimer(signal.ITIMER_REAL, 1, 1)
libc = ctypes.CDLL(None, use_errno=True)
print(libc.fsync(file) and os.strerror(ctypes.get_errno()))"""


def start_apart(scene: Scene, cluster: Cluster) -> subprocess.Popen:
    """Starts the program in a mount whose host has a PID namespace of its own."""
    words = Path(f"/proc/{cluster.pid('host-0')}/cmdline").read_text().split("\0")[1:-1]
    words[words.index("--name") + 1] = "apart"
    cluster.call("cluster", "kill", "host-0")
    apart = ["--pid", "--mount-proc"] * TRIGGER
    pod = scene.spawn("unshare", "--mount", "--kill-child", *apart, BINARY, *words, is_service=True)
    session = cluster.create()
    eventually(lambda: cluster.run("resume", session, "--host=apart", "--key=k").code == 0)
    mount = cluster.resume(session, "--key=k", host="apart")
    beside = ["nsenter", "--mount", f"--target={pod.pid}", sys.executable, "-c", PROGRAM]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    program = scene.spawn(*beside, mount.path / "file", **pipes)
    assert program.stdin and program.stdout and program.stdout.readline()
    return program


def test_a_handled_signal_interrupts_no_call(scene: Scene) -> None:
    cluster = scene.up()
    program = start_apart(scene, cluster)
    with cluster.faults("--outage"):
        print(file=program.stdin, flush=True)
        within(50, lambda: program.poll() is not None)
    said = program.communicate()[0].strip()
    assert said in ("0", "Interrupted system call"), said
    promise(said == "0", said)


def test_an_unseen_program_that_is_killed_dies_when_the_outage_ends(scene: Scene) -> None:
    cluster = scene.up()
    program = start_apart(scene, cluster)
    with cluster.faults("--outage"):
        print(file=program.stdin, flush=True)
        assert not within(5, lambda: program.poll() is not None)
        program.kill()
        has_died = within(10, lambda: program.poll() is not None)
    eventually(lambda: program.poll() is not None)
    promise(has_died != TRIGGER)
