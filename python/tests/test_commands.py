import subprocess

import pytest
from rig import PATIENCE

import forklog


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


def test_a_command_past_its_time_limit_is_killed_with_its_children(client, session):
    with client.resume(session) as workspace:
        with pytest.raises(TimeoutError):
            workspace.run("flock", "file", "sh", "-c", "sleep 600 & wait", time_limit=1)
        assert workspace.run("flock", "file", "true", time_limit=PATIENCE).returncode == 0
