"""A program has a write lease, from `F_SETLEASE`, on a file of a mount."""

import signal
import subprocess
import sys

from harness import TRIGGER, Cluster, Mount, Scene, known_issue, promise, within

HOLD = """
import fcntl, os, signal, sys
signal.signal(signal.SIGIO, signal.Handlers(int(sys.argv[2])))
file = os.open(sys.argv[1], os.O_RDWR)
if sys.argv[3] == "True":
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
print(flush=True)
input()
"""


def hold(scene: Scene, mount: Mount, on_break: signal.Handlers) -> subprocess.Popen:
    words = [sys.executable, "-c", HOLD, mount.path / "file", on_break.value, TRIGGER]
    program = scene.spawn(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert program.stdout and program.stdout.readline()
    return program


@known_issue(
    harm="crash or hang",
    text="Outside sandboxes and containers, which refuse `F_SETLEASE`, a host breaks a program's"
    " write lease with `SIGIO` when it opens the file: in a save or a command's start before Linux"
    " 6.18 or as an ordinary user, and otherwise in a pause or after a killed call. Such a save"
    " waits up to 45 s for a program that keeps its lease.",
)
def test_a_save_breaks_no_file_lease(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--hear-syncfs-by-doorbell")
    mount = cluster.resume()
    program = hold(scene, mount, signal.SIG_DFL)
    (mount.path / "other").write_text("new")
    cluster.call("sync", mount.lease)
    program.communicate(b"\n")
    assert program.returncode in (0, -signal.SIGIO)
    promise(program.returncode == 0)


def test_a_sandbox_grants_no_file_lease(cluster: Cluster) -> None:
    mount = cluster.resume()
    words = ["python3", "-c", HOLD, "file", signal.SIG_DFL.value]
    cluster.run("enter", mount.path, "--", *words, False, given=b"\n").ok()
    done = cluster.run("enter", mount.path, "--", *words, True, given=b"\n")
    promise("BlockingIOError" in done.err, done)


def test_a_pause_waits_for_no_file_lease(scene: Scene, cluster: Cluster) -> None:
    mount = cluster.resume()
    hold(scene, mount, signal.SIG_IGN)
    pause = cluster.start("pause", mount.lease)
    # The kernel gives a holder 45 s.
    promise(within(35, lambda: pause.poll() == 0))


@known_issue(
    harm="other",
    text="A program of the machine's that keeps a write lease on a container's `/etc/group`"
    " makes `exec` there `unavailable` for 45 s.",
)
def test_a_file_lease_from_outside_holds_up_no_command(scene: Scene, cluster: Cluster) -> None:
    mount = cluster.container("touch etc/group; ln -s etc/group file")
    hold(scene, mount, signal.SIG_IGN)
    done = cluster.exec(mount, "exit 3", "--timeout=3" if TRIGGER else "--timeout=120")
    promise(done.code == 3, done)


WRITE_BACK = """
import fcntl, os, signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
file = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND)
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
print(flush=True)
signal.sigwait([signal.SIGIO])
time.sleep(4)
os.write(file, b"late:x:77:root\\n")
"""


def test_a_command_sees_what_a_leases_holder_had_kept_back(scene: Scene, cluster: Cluster) -> None:
    mount = cluster.container("touch etc/group")
    words = [sys.executable, "-c", WRITE_BACK, mount.path / "etc/group"]
    holder = scene.spawn(*words, stdout=subprocess.PIPE)
    assert holder.stdout and holder.stdout.readline()
    promise("77" in cluster.exec(mount, "id -G").ok().out.split())
