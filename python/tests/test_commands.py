import asyncio
import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from rig import PATIENCE

import forklog


def wait_until(condition):
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def lock_is_free(workspace):
    return workspace.run("flock", "--nonblock", "file", "true").returncode == 0


def test_a_command_sees_the_fixed_path_and_no_token(client, tree, monkeypatch):
    monkeypatch.setenv("FORKLOG_TOKEN", "a secret")
    session = client.create(client.import_dir(tree, at="/project"))
    with client.resume(session) as workspace:
        script = "pwd -P; cat file -; echo ${FORKLOG_TOKEN-none} >&2; exit 7"
        done = workspace.run("sh", "-c", script, stdin=b"second")
        assert done.returncode == 7
        assert (done.stdout, done.stderr) == (b"/project\nfirst\nsecond", b"none\n")
        in_place = subprocess.check_output(workspace.command("pwd", in_place=True), text=True)
        assert in_place.strip() == str(workspace.path)
    with pytest.raises(forklog.Invalid, match="not absolute"):
        client.import_dir(tree, at="project")


@pytest.mark.parametrize("code", [2, 124, 125, 137])
def test_no_exit_code_or_output_is_taken_for_an_error(client, session, code):
    script = f"""for fd in $(seq 2 9); do
        (eval "echo '{{\\"timed_out\\": true}}' >&$fd") 2>/dev/null; done; exit {code}"""
    with client.resume(session) as workspace:
        assert workspace.run("sh", "-c", script).returncode == code


@pytest.mark.parametrize("end", ["pause", "drain", "takeover", "kill"])
def test_a_command_that_its_lease_cut_short_is_fenced(own_cluster, tree, end):
    with own_cluster.client() as client, ThreadPoolExecutor() as threads:
        workspace = client.resume(client.create(client.import_dir(tree)), host="host-0")
        running = threads.submit(workspace.run, "sh", "-c", "touch started; sleep 600")
        wait_until((workspace.path / "started").exists)
        match end:
            case "pause":
                workspace.pause()
            case "drain":
                own_cluster.cli("cluster", "drain", "host-0", "--pause")
            case "takeover":
                client.resume(workspace.session, host="host-1", takeover=True)
            case "kill":
                own_cluster.cli("cluster", "kill", "host-0")
        with pytest.raises(forklog.Fenced):
            running.result(PATIENCE)
        with pytest.raises(forklog.Fenced):
            workspace.run("true")


def test_a_preempted_child_is_rolled_back_to_its_checkpoint(client, session):
    with client.spawn(session, 2, labels={"task": "7"}) as forks:
        forks[1].run("touch", "whole")
        checkpoint = forks[1].sync()
        forks[1].run("touch", "half")
        lost = forks[1]
        assert forks.roll_back(1, checkpoint).run("ls").stdout == b"file\nwhole\n"
    assert client.show(forks[1].session).labels == {"task": "7"}
    assert client.show(forks[1].session).holder is client.show(lost.session).holder is None


def test_a_roll_back_changes_neither_the_diff_nor_the_files(client, session):
    listing = ("find", ".", "-printf", "%p %i %T@ %C@\\n")
    with client.spawn(session, 2) as forks:
        for step in range(3):
            for fork in forks:
                fork.run("sh", "-c", f"echo {step} >>file; seq 99999 >step{step}")
            checkpoint, files, lost = forks[1].sync(), forks[1].run(*listing).stdout, forks[1]
            lost.run("touch", "half")
            assert forks.roll_back(1, checkpoint).run(*listing).stdout == files
            client.delete(lost.session, force=True)
    steady, preempted = (list(client.diff(fork.session, patch=True)) for fork in forks)
    assert [change.path for change in preempted] == ["file", "step0", "step1", "step2"]
    assert preempted == steady
    assert client.merge(forks[1].session, session).applied
    assert client.read(session, "step0") == client.read(forks[0].session, "step0")


@pytest.mark.parametrize("rest", ["yes", "timeout 600 sleep 600", "setsid sleep 600 & sleep 600"])
def test_a_time_limit_gives_the_output_so_far_and_ends_every_process(client, session, rest):
    with client.resume(session) as workspace:
        # On a busy machine a short limit can pass before the command starts.
        for limit in (0.5, 5, 50):
            with pytest.raises(forklog.TimedOut) as raised:
                workspace.run("flock", "file", "sh", "-c", f"echo so far; {rest}", time_limit=limit)
            if raised.value.stdout:
                break
        assert isinstance(raised.value, TimeoutError)
        assert raised.value.stdout.startswith(b"so far\n")
        assert len(raised.value.stdout) < 17 << 20
        assert lock_is_free(workspace)
        with pytest.raises(forklog.TimedOut):
            workspace.run("true", time_limit=0)


def test_cancelling_ends_every_process(cluster, session):
    async def cancel():
        client = forklog.AsyncClient(cluster=cluster.directory, timeout=PATIENCE)
        async with client, await client.resume(session) as workspace:
            script = "setsid sleep 600 & touch started; wait"
            running = asyncio.create_task(workspace.run("flock", "file", "sh", "-c", script))
            await asyncio.to_thread(wait_until, (workspace.path / "started").exists)
            running.cancel()
            with pytest.raises(asyncio.CancelledError):
                await running
            await workspace.run("flock", "file", "true", time_limit=PATIENCE)

    asyncio.run(cancel())


def test_long_output_keeps_its_start_and_end(client, session):
    data = b"".join(b"%09d\n" % number for number in range(100_000))
    with client.resume(session) as workspace:
        whole = workspace.run("cat", stdin=data, output_limit=len(data))
        assert (whole.stdout, whole.truncated) == (data, False)
        cut = workspace.run("sh", "-c", "cat >&2", stdin=data, output_limit=20)
        assert cut.stderr == b"000000000\n\n[forklog left out 999980 bytes]\n000099999\n"
        assert cut.truncated


def test_a_background_process_neither_holds_the_call_nor_dies_of_printing(client, session):
    script = "(until [ -e go ]; do sleep 0.01; done; seq 100000 && touch printed) & echo started"
    with client.resume(session) as workspace:
        assert workspace.run("sh", "-c", script).stdout == b"started\n"
        workspace.run("touch", "go")
        wait_until((workspace.path / "printed").exists)


def test_commands_leave_no_descriptor_open(client, session):
    with client.resume(session) as workspace:
        before = len(list(Path("/proc/self/fd").iterdir()))
        for _ in range(10):
            workspace.run("cat", stdin=b"in")
            with pytest.raises(forklog.Invalid):
                workspace.run("true", cwd="missing")
        assert len(list(Path("/proc/self/fd").iterdir())) <= before


def test_a_secret_is_passed_on_only_if_it_is_named(client, session, monkeypatch):
    monkeypatch.setenv("FORKLOG_TOKEN", "token")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "inherited")
    show = ("/bin/sh", "-c", "echo $FORKLOG_TOKEN $AWS_SECRET_ACCESS_KEY $OTHER")
    with client.resume(session) as workspace:
        assert workspace.run(*show, env={**os.environ, "OTHER": "x"}).stdout == b"x\n"
        assert workspace.run(*show, env={"AWS_SECRET_ACCESS_KEY": "own"}).stdout == b"own\n"
        for env in None, {}:
            named = workspace.run(*show, env=env, pass_env=["AWS_SECRET_ACCESS_KEY"])
            assert named.stdout == b"inherited\n"


def test_a_command_runs_in_its_directory_as_its_user(client, session):
    with client.resume(session) as workspace:
        workspace.run("mkdir", "--", "-d")
        assert workspace.run("pwd", cwd="-d").stdout == b"/workspace/-d\n"
        if os.geteuid() == 0:
            done = workspace.run("sh", "-c", "id -u >/dev/stdout", user="65534:65534")
            assert done.stdout == b"65534\n"
        else:
            with pytest.raises(forklog.Invalid):
                workspace.run("true", user=0)
        with pytest.raises(TypeError, match="cdw"):
            workspace.run("true", cdw="-d")


def test_the_machine_is_shared_only_on_request(client, session, tmp_path):
    (tmp_path / "outside").touch()
    with socket.create_server(("127.0.0.1", 0)) as server, client.spawn(session, 2) as forks:
        script = f"""test -e {tmp_path}/outside && echo file
            (exec 3<>/dev/tcp/127.0.0.1/{server.getsockname()[1]}) && echo port"""
        assert forks[0].run("bash", "-c", script).stdout == b""
        shared = forks[1].run("bash", "-c", script, share=[tmp_path], share_net=True)
        assert shared.stdout == b"file\nport\n"


def test_a_refused_write_is_explained_and_a_private_path_takes_it(client, session):
    file = Path(__file__).with_name(f"written-{os.getpid()}")
    with client.spawn(session, 2) as forks:
        with pytest.warns(RuntimeWarning, match=r"private=\[PATH\]"):
            refused = forks[0].run("touch", f"/usr/{file.name}", env={**os.environ, "LC_ALL": "C"})
        assert b"Read-only file system" in refused.stderr
        assert forks[1].run("touch", file, private=[file.parent]).returncode == 0
        assert forks[1].run("test", "-e", file).returncode == 0
        assert forks[0].run("test", "-e", file).returncode == 1
    assert not file.exists()


@pytest.mark.parametrize("named_by", ["FORKLOG_TOKEN_FILE", "AWS_CONFIG_FILE", "FORKLOG_CONFIG"])
def test_what_is_hidden_does_not_depend_on_env(client, session, tmp_path, monkeypatch, named_by):
    secret, settings = tmp_path / "secret", tmp_path / "settings"
    secret.write_text("secret")
    settings.write_text(f"token-file = '{secret}'")
    monkeypatch.setenv(named_by, str(settings if named_by == "FORKLOG_CONFIG" else secret))
    monkeypatch.setenv("INHERITED", "inherited")
    look, env = ("/bin/sh", "-c", f"cat {secret} && echo $INHERITED $OWN"), {"OWN": "own"}
    with client.spawn(session, 2) as forks:
        assert forks[0].run(*look, env=env, private=[tmp_path]).stdout == b"own\n"
        command = forks[1].command(*look, private=[tmp_path])
        assert subprocess.check_output(command, env=env) == b"own\n"
        assert [fork.run(*look).stdout for fork in forks] == [b"inherited\n"] * 2
        with pytest.raises(forklog.Invalid):
            forks[0].run("true", env={"A": "1\0B=2"})


def test_a_command_runs_on_a_python_that_conda_built(client, session, monkeypatch):
    for name in ["memfd_create", "pidfd_open"]:
        monkeypatch.delattr(os, name, raising=False)
    user = "65534:65534" if os.geteuid() == 0 else None
    with client.resume(session) as workspace:
        assert workspace.run("cat", "/dev/stdin", stdin=b"in", user=user).stdout == b"in"
        with pytest.raises(forklog.TimedOut):
            workspace.run("sleep", "600", time_limit=0.1)
