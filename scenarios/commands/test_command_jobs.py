"""A command of `enter` has a process group of its own, and is still part of its caller's job."""

import os
import select
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import BINARY, TRIGGER, Cluster, Result, eventually, promise, within
from harness.processes import Marked

WAIT = "while :; do sleep 0.1; done"
"""One long `sleep` could miss a Ctrl-C that comes as it starts, and its shell would wait for it."""
PLACES = pytest.mark.parametrize("flags", [[], ["--in-place"]], ids=["sandbox", "in place"])


@PLACES
def test_kill_0_reaches_no_caller(cluster: Cluster, flags: list[str]) -> None:
    # The scene gives the caller a session of its own, so nothing else is within reach.
    caller = ["sh", "-c", 'trap "echo signalled" TERM; "$@"; echo $?', "caller"]
    words = [BINARY, "enter", cluster.resume().path, *flags, "--", "sh", "-c"]
    script = "kill 0" if TRIGGER else "kill $$"
    done = Result.of(cluster.scene.spawn(*caller, *words, script, stdout=subprocess.PIPE))
    promise(done.out == "143\n", done)


@PLACES
def test_a_kill_of_its_callers_group_leaves_no_process(cluster: Cluster, flags: list[str]) -> None:
    daemon = Marked("echo; sleep 99; :")
    words = ["--", "sh", "-c", 'setsid "$@"; :', "sh", *daemon.words[1:]]
    caller = cluster.start("enter", cluster.resume().path, *flags, *words)
    assert caller.stdout and caller.stdout.readline()
    (os.killpg if TRIGGER else os.kill)(caller.pid, signal.SIGKILL)
    promise(within(30, lambda: not daemon.pids()))


def test_a_signal_to_its_callers_group_reaches_all_its_processes(cluster: Cluster) -> None:
    inner = f"trap 'echo heard; exit 0' TERM; echo; {WAIT}"
    words = ["--", "sh", "-c", 'trap : TERM; sh -c "$0"; :', inner]
    caller = cluster.start("enter", cluster.resume().path, *words)
    assert caller.stdout and caller.stdout.readline()
    os.killpg(caller.pid, signal.SIGTERM)
    assert Result.of(caller).ok().out == "heard\n"


@pytest.mark.parametrize("name", ["USR1", "QUIT", "ALRM"])
def test_run_outlasts_a_signal_that_its_command_handles(cluster: Cluster, name: str) -> None:
    session = cluster.create()
    script = f"ulimit -c 0; trap 'echo saved > checkpoint; exit 0' {name}; echo; {WAIT}"
    caller = cluster.start("run", session, "--", "sh", "-c", script)
    assert caller.stdout and caller.stdout.readline()
    os.killpg(caller.pid, signal.Signals[f"SIG{name}"])
    Result.of(caller).ok()
    assert cluster.cli("cat", session, "checkpoint") == "saved"


class Shell:
    """An interactive shell on a terminal of the test's own."""

    def __init__(self, master: int) -> None:
        self._master, self._shown = master, ""

    def type(self, keys: str) -> None:
        os.write(self._master, keys.encode())

    def expect(self, text: str) -> None:
        while text not in self._shown:
            assert select.select([self._master], [], [], 60)[0], (text, self._shown)
            self._shown += os.read(self._master, 4096).decode()
        self._shown = self._shown.partition(text)[2]


@pytest.fixture
def shell(cluster: Cluster) -> Iterator[Shell]:
    """`$ENTER` runs a command. Tests compute what they expect, since what they type shows too."""
    master, replica = os.openpty()
    enter = f"{BINARY} enter {cluster.resume().path} --"
    variables = cluster.environment | {"ENTER": enter, "TERM": "dumb", "HISTFILE": os.devnull}
    streams = dict.fromkeys(["stdin", "stdout", "stderr"], replica)
    # A test run in the background ignores Ctrl-C, and its children would too.
    words = ["setsid", "--wait", "--ctty", "env", "--default-signal", "bash", "--norc"]
    cluster.scene.spawn(*words, env=variables, **streams)
    with open(master, "rb"), open(replica, "rb"):
        yield Shell(master)


@pytest.mark.parametrize("line", ["$ENTER sh {}", "sh -c '$ENTER sh {}; :'"], ids=["job", "script"])
def test_it_reads_the_terminal_and_stops_with_ctrl_z(shell: Shell, line: str) -> None:
    script = Path("script").absolute()
    script.write_text('while read number; do echo "is $((number + 1))"; done')
    shell.type(f"{line.format(script)}\n1\n")
    shell.expect("is 2")
    shell.type("\x1a")
    shell.expect("Stopped")
    # Until it has stopped, a process that waits for the terminal takes what is typed.
    stopped = ["pgrep", "--runstates=T", "-f", f"^sh {script}$"]
    eventually(lambda: subprocess.run(stopped, capture_output=True).stdout)
    shell.type("echo shell $((2 + 2)); fg\n")
    shell.expect("shell 4")
    shell.type("5\n")
    shell.expect("is 6")


def test_a_command_that_stops_itself_keeps_its_time_limit(shell: Shell) -> None:
    script = f'trap "" TSTP; kill -TSTP 0; {WAIT}'
    shell.type(f"${{ENTER% --}} --time-limit=3 -- sh -c '{script}'; echo status $((1 + 1)) $?\n")
    shell.expect("status 2 124")


def test_a_job_with_a_time_limit_gets_the_terminal_after_fg(shell: Shell) -> None:
    script = Path("script").absolute()
    script.write_text('read number; echo "is $((number + 1))"')
    shell.type(f"${{ENTER% --}} --time-limit=300 -- sh {script} &\n")
    stopped = ["pgrep", "--runstates=T", "-f", f"^sh {script}$"]
    eventually(lambda: subprocess.run(stopped, capture_output=True).stdout)
    shell.type("fg\n5\n")
    shell.expect("is 6")


def test_a_script_gets_the_terminal_back(shell: Shell) -> None:
    shell.type("sh -c '$ENTER head -n 1; echo done $((1 + 1)); read it; echo is $((it + 1))'\n1\n")
    shell.expect("done 2")
    shell.type("7\n")
    shell.expect("is 8")


def test_it_reads_the_terminal_in_a_substitution(shell: Shell) -> None:
    shell.type("echo is $(($($ENTER head -n 1) + 1))\n7\n")
    shell.expect("is 8")


def test_ctrl_c_reaches_a_script_and_its_command(shell: Shell) -> None:
    command, script = Marked(f"echo $((1 + 1)) runs; {WAIT}"), Path("script").absolute()
    quoted = " ".join(f"'{word}'" for word in command.words[1:])
    script.write_text(f"trap 'echo heard' INT; $ENTER {quoted}; echo status $?")
    shell.type(f"sh {script}\n")
    shell.expect("2 runs")
    shell.type("\x03")
    shell.expect("heard")
    shell.expect("status 130")
    eventually(lambda: not command.pids())


@pytest.mark.parametrize("name", ["bash --norc", "dash"])
def test_an_interactive_shell_has_job_control(shell: Shell, name: str) -> None:
    shell.type(f"$ENTER {name}; echo status $?\n")
    shell.type(f"sh -c 'echo in $FORKLOG_WORKSPACE; {WAIT}'\n")
    shell.expect("in /workspace")
    shell.type("\x03")
    shell.expect("# ")
    shell.type("exit 7\n")
    shell.expect("status 7")
