"""Commands that stay open, and what an outcome says beside its exit code."""

import asyncio
import random
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import PATIENCE, eventually, running

import forklog


@pytest.fixture(scope="module")
def cluster():
    with running("--runtime", "runc") as started:
        yield started


@pytest.fixture
def workspace(client, busybox):
    session = client.create(client.import_image(busybox), memory="256m")
    with client.resume(session, host="any") as mounted:
        yield mounted


def read_until(process, wanted):
    seen = b""
    while wanted not in seen:
        assert not process.ended, seen
        seen += process.read(PATIENCE).stdout
    return seen


def test_a_shell_answers_each_line_as_it_comes(workspace):
    with workspace.start("sh") as shell:
        assert shell.read(0.05) == (b"", b"")
        shell.write(b"cd /tmp; a=1; echo ready\n")
        assert shell.read().stdout == b"ready\n"
        shell.write(b"echo $PWD $a >&2; exit 3\n", close=True)
        assert b"".join(printed.stderr for printed in shell) == b"/tmp 1\n"
        assert shell.ended
        done = shell.wait()
        assert (done.returncode, done.stdout, done.stderr) == (3, b"ready\n", b"/tmp 1\n")
        with pytest.raises(forklog.Invalid, match="closed"):
            shell.write(b"more")


def test_one_thread_reads_while_another_writes(workspace):
    data = random.Random(0).randbytes(3 << 20)
    with ThreadPoolExecutor() as pool, workspace.start("cat") as cat:
        writing = pool.submit(cat.write, data, close=True)
        assert b"".join(printed.stdout for printed in cat) == data
        writing.result()


def test_a_terminal_has_a_size_an_owner_and_job_control(workspace):
    with workspace.start("sh", tty=(30, 100), user="ann", env={"PS1": ""}) as shell:
        shell.write(b"echo $TERM $(stty size) $(stat -c %U $(tty)) > /dev/tty\n")
        read_until(shell, b"xterm 30 100 ann\r\n")
        shell.resize(40, 120)
        shell.write(b"sh -c 'stty size >&2; exec sleep 600'\n")
        read_until(shell, b"40 120\r\n")
        shell.write(b"\x03")
        read_until(shell, b"^C")
        shell.write(b"exit $?\n")
        done = shell.wait()
        assert (done.returncode, done.stderr, done.output_open) == (130, b"", False)
    assert workspace.exec("wc", "-c", tty=True, stdin=b"no end").stdout.endswith(b"6\r\n")
    assert workspace.exec("seq", "200000", tty=True).stdout.count(b"\r\n") == 200000


def test_a_process_is_signalled_found_by_its_key_and_killed_with_its_block(cluster, workspace):
    words = ["sh", "-c", "trap 'echo heard' USR1; echo ready; sleep 9999 & while :; do wait; done"]

    async def drive():
        async with forklog.AsyncClient(cluster=cluster.directory, timeout=PATIENCE) as client:
            first = await client.start(workspace.lease, *words)
            assert (await first.read()).stdout == b"ready\n"
            async with await client.start(workspace.lease, *words, key=first.key) as again:
                assert (await again.read()).stdout == b"ready\n"
                await again.send_signal(signal.SIGUSR1)
                assert (await again.read()).stdout == b"heard\n"
                with pytest.raises(forklog.Invalid):
                    await again.send_signal(65)
            with pytest.raises(forklog.Interrupted):
                await first.wait()
            return await again.wait()

    done = asyncio.run(drive())
    assert (done.returncode, done.signal, done.stdout) == (137, 9, b"ready\nheard\n")
    eventually(lambda: b"9999" not in workspace.exec("ps").stdout)


def test_a_second_handle_adds_to_the_input_of_the_first(workspace):
    first = workspace.start("cat")
    first.write(b"one ")
    second = workspace.start("cat", key=first.key)
    second.write(b"two", close=True)
    assert second.wait().stdout == b"one two"


def test_an_outcome_names_a_kill_for_memory_and_has_its_usage(workspace):
    done = workspace.exec("dd", "if=/dev/zero", "of=/dev/null", "bs=1G", "count=1")
    assert (done.returncode, done.signal, done.out_of_memory) == (137, 9, True)
    assert done.peak_memory_bytes > 200 << 20
    assert done.memory_kills == 1
    own = workspace.exec("sh", "-c", "exit 137")
    assert (own.signal, own.out_of_memory, own.waited_seconds) == (None, False, 0)
    assert own.memory_kills == 0
    with pytest.raises(forklog.TimedOut) as raised:
        workspace.exec("sh", "-c", "while :; do :; done", time_limit=1)
    assert raised.value.cpu_seconds > 0


@pytest.mark.parametrize("way", ["exec", "run"])
def test_late_output_is_kept_or_marked(client, busybox, tree, way):
    base = client.import_image(busybox) if way == "exec" else client.import_dir(tree)
    with client.resume(client.create(base)) as workspace:
        launch = getattr(workspace, way)
        late = launch("sh", "-c", "(while kill -0 $$; do :; done 2>&-; echo late) &")
        assert (late.stdout, late.output_open) == (b"late\n", False)
        assert launch("sh", "-c", "sleep 600 &").output_open
