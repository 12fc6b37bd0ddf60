"""Nothing that a command does to its supervisor or its init gains it time, or voids a score."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import forklog
from harness import BINARY, TRIGGER, Cluster, Result, Scene, eventually, promise
from harness.processes import Marked, child_of, kill_and_await, listening_shim

# It stands for a shell, and says whether the program that it has started in its terminal stops.
SHELL = """import os, pty, signal, subprocess, sys
shell, _terminal = pty.fork()
if shell == 0:
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)
    if (job := os.fork()) == 0:
        os.setpgid(0, 0)
        os.tcsetpgrp(0, os.getpid())
        for it in (signal.SIGTTOU, signal.SIGTTIN, signal.SIGTSTP):
            signal.signal(it, signal.SIG_DFL)
        os._exit(subprocess.run(sys.argv[1:], input=b"", capture_output=True).returncode)
    status = os.waitpid(job, os.WUNTRACED)[1]
    if os.WIFSTOPPED(status):
        os.killpg(job, signal.SIGKILL)
    os._exit(99 if os.WIFSTOPPED(status) else os.WEXITSTATUS(status))
sys.exit(os.WEXITSTATUS(os.waitpid(shell, 0)[1]))"""


@pytest.fixture
def gvisor(scene: Scene) -> Cluster:
    return scene.up("--runtime=runsc")


def test_an_exit_that_is_reported_late_is_not_scored(cluster: Cluster) -> None:
    late = Marked("echo; sleep 8; :")
    caller = cluster.start("enter", cluster.resume().path, "--time-limit=4", *late.words)
    assert caller.stdout and caller.stdout.readline()
    joiner = child_of(caller.pid, "forklog join")
    held = [joiner, child_of(joiner, "forklog join")] * TRIGGER
    for pid in held:
        os.kill(pid, signal.SIGSTOP)
    eventually(lambda: not late.pids())
    if TRIGGER:
        os.kill(joiner, signal.SIGCONT)
    done = Result.of(caller)
    promise(done.code == 124, done)


@pytest.mark.parametrize(
    ("attack", "code"), [("prlimit --pid $PPID --nofile=0:0", 124), ("kill -9 $PPID", 137)]
)
def test_no_process_outlives_a_disabled_parent(cluster: Cluster, attack: str, code: int) -> None:
    child = "(ulimit -m unlimited; touch ready; sleep 999; :) > /dev/null 2>&1"
    script = f"{child} & until [ -e ready ]; do sleep 0.1; done; {attack if TRIGGER else ':'}"
    command = Marked(f"{script}; exec >&- 2>&-; wait")
    done = cluster.run("enter", cluster.resume().path, "--time-limit=8", *command.words)
    promise((done.code, command.pids()) == (code if TRIGGER else 124, []), done)


def test_no_command_sets_a_limit_of_its_sandboxs_init(cluster: Cluster) -> None:
    mount = cluster.resume()
    cluster.enter(mount, f"prlimit --pid {1 if TRIGGER else '$$'} --nofile=0:0")
    done = cluster.enter(mount, "prlimit --pid 1 && exit 7", "--time-limit=60")
    promise(done.code == 7, done)


def test_an_interrupted_command_chooses_nothing_for_the_next_sandbox(cluster: Cluster) -> None:
    mount, results = cluster.resume(), Path("results").absolute()
    results.mkdir()
    daemon, share = Marked("(sleep 999; :) > /dev/null 2>&1 &"), f"--share={results}"
    cluster.run("enter", mount.path, share, *daemon.words).ok()
    kill_and_await(int(subprocess.check_output(["ps", "-o", "ppid=", str(daemon.pids()[0])])))
    assert cluster.enter(mount, ":", "--json", *[share] * (not TRIGGER)).kind == "interrupted"
    done = cluster.enter(mount, f"touch {results}/file", share)
    promise(done.code == 0, done)


def test_no_command_inherits_what_another_did_to_the_inits_scheduling(cluster: Cluster) -> None:
    mount = cluster.container()
    look = "cut -d' ' -f19,41 /proc/self/stat; grep Cpus_allowed: /proc/self/status; ionice -p $$"
    before = cluster.exec(mount, look).ok().out
    if TRIGGER:
        core = f"{1 << min(os.sched_getaffinity(0)):x}"
        for change in ("renice 19 -p 1", f"taskset -p {core} 1", "ionice -c3 -p 1"):
            done = cluster.exec(mount, change)
            assert done.code == 0 or "not permitted" in done.err, done
    after = cluster.exec(mount, look).out
    promise(after == before, after)


def test_a_stopped_init_of_gvisor_starts_the_next_command(gvisor: Cluster) -> None:
    mount, name = gvisor.container(), "STOP" if TRIGGER else "CONT"
    script = f"until [ -e /go ]; do sleep 0.1; done; kill -{name} 1; touch /sent"
    gvisor.exec(mount, f"({script}) > /dev/null 2>&1 &").ok()
    Path("empty").touch()
    gvisor.call("put", mount.lease, "empty", "/go")
    eventually(lambda: gvisor.run("get", mount.lease, "/sent", "sent").code == 0)
    done = gvisor.exec(mount, "echo ran", "--time-limit=20")
    promise(done.out == "ran\n", done)


@pytest.mark.parametrize("is_running", [True, False])
def test_the_death_of_gvisors_file_server_is_not_scored(gvisor: Cluster, is_running: bool) -> None:
    mount = gvisor.container()
    shim = listening_shim(mount)
    if is_running:
        caller = gvisor.start("--json", "exec", mount.lease, "--", "sh", "-c", "echo; sleep 999")
        assert caller.stderr and caller.stderr.readline()
    kernel = child_of(shim, "runsc-sandbox")
    kill_and_await(child_of(shim, "runsc-gofer") if TRIGGER else kernel)
    eventually(lambda: not Path(f"/proc/{kernel}").exists())
    done = Result.of(caller) if is_running else gvisor.exec(mount, ":", "--json")
    promise(done.kind == "interrupted", done)
    promise(gvisor.exec(mount, "kill -9 1; sleep 999").code == 137)


@pytest.mark.heavy
def test_a_busy_timeout_under_gvisor_voids_no_later_command(gvisor: Cluster) -> None:
    count, image = 150 if TRIGGER else 1, gvisor.image()
    spin = f"for _ in $(seq {count}); do (read line <&3; while :; do :; done) & done 3<&0; wait"
    # A killed container dies within its quota, and the next command must come before it has.
    with gvisor.client() as client, client.resume(client.create(image, cpus=0.5)) as workspace:
        with pytest.raises(forklog.TimedOut):
            workspace.exec("sh", "-c", f"sleep 6 | ({spin})", time_limit=8)
        try:
            workspace.exec("true")
        except forklog.Interrupted as void:
            promise(False, void)


def test_a_command_that_moves_its_root_keeps_its_exit_code(cluster: Cluster) -> None:
    move = "pivot_root /tmp/new /tmp/new/old" if TRIGGER else ":"
    script = f"mkdir /tmp/new && mount -t tmpfs new /tmp/new && mkdir /tmp/new/old && {{ {move}"
    promise(cluster.enter(cluster.resume(), f"{script}; exit 7; }}").code == 7)
    mount = cluster.resume()
    done = cluster.enter(mount, f"mount --make-rprivate / && {script} && exit 7; }}")
    assert done.code in (7, 125), done
    promise(done.code == 7, done)
    promise(cluster.enter(mount, "cat file").out == "first\n")


def test_a_private_mount_lasts_as_long_as_the_sandbox(cluster: Cluster) -> None:
    mount, first = cluster.resume(), "mount --make-rprivate / &&" * TRIGGER
    cluster.enter(mount, f"{first} mkdir /tmp/new && mount -t tmpfs new /tmp/new").ok()
    promise(cluster.enter(mount, "mountpoint /tmp/new").code == 0)


def test_a_mount_below_a_bind_leaves_the_workspace_alone(cluster: Cluster) -> None:
    mount, cover = cluster.resume(), "mount -t tmpfs new /tmp/view/out" if TRIGGER else ":"
    cluster.enter(mount, f"mkdir /tmp/view out && mount --bind . /tmp/view && {cover}").ok()
    cluster.enter(mount, "touch out/file").ok()
    promise((mount.path / "out/file").exists())


def test_a_mount_can_be_moved_and_keeps_its_flags(cluster: Cluster) -> None:
    mount = cluster.resume()
    script = """set -e; cd /tmp; mkdir first moved all; mount -t tmpfs new first; touch first/file
        mount --move first moved; mount --rbind / all; umount -l all
        mount -o remount,bind,ro moved"""
    promise(cluster.enter(mount, script).code == 0)
    promise(cluster.enter(mount, "test -e /tmp/moved/file && ! touch /tmp/moved/file").code == 0)


def test_a_mount_reaches_earlier_and_later_commands(cluster: Cluster) -> None:
    mount, wait = cluster.resume(), "until [ -e /tmp/new/file ]; do sleep 0.1; done; touch seen"
    cluster.enter(mount, f"mkdir /tmp/new; ({wait}) > /dev/null 2>&1 &").ok()
    cluster.enter(mount, "mount -t tmpfs new /tmp/new && touch /tmp/new/file").ok()
    eventually((mount.path / "seen").exists)
    cluster.enter(mount, "test -e /tmp/new/file && umount /tmp/new").ok()
    cluster.enter(mount, "test ! -e /tmp/new/file").ok()


def test_a_command_cannot_stop_its_caller(scene: Scene, cluster: Cluster) -> None:
    script = "trap '' TTIN TSTP; for _ in $(seq 20); do kill -TTIN 0; sleep 0.5; kill -TSTP 0"
    script = f"{script}; sleep 0.5; done" if TRIGGER else ":"
    words = [BINARY, "enter", cluster.resume().path, "--", "sh", "-c", script]
    done = Result.of(scene.spawn(sys.executable, "-c", SHELL, *words, env=cluster.environment))
    assert done.code in (0, 99), done
    promise(done.code == 0)
