"""A call applies whole and to what it names, or not at all."""

import socket
from urllib.parse import urlsplit

import pytest

from e2b import BuildException, SandboxException, Template
from harness import PATIENCE, eventually
from harness.fronts import Front, output


def test_an_upload_that_its_caller_gives_up_touches_no_file(front: Front) -> None:
    box, url = front.create(), urlsplit(front.url)
    box.files.write("note", "confirmed")
    head = (
        "POST /files?path=note HTTP/1.1\r\nHost: localhost\r\nContent-Length: 70000000\r\n"
        f"E2b-Sandbox-Id: {box.sandbox_id}\r\nX-Access-Token: {box._envd_access_token}\r\n\r\n"
    )
    with socket.create_connection((url.hostname, url.port), PATIENCE) as caller:
        # No socket holds this much, so the front has read most of it.
        caller.sendall(head.encode() + bytes(60_000_000))
        assert output(box, "head -c 20 note") == "confirmed"
        caller.shutdown(socket.SHUT_WR)
        while caller.recv(1 << 16):
            pass
    assert output(box, "head -c 20 note") == "confirmed"


def test_a_path_names_the_file_that_it_would_under_e2b(front: Front) -> None:
    box = front.create()
    output(box, "mkdir -p /tmp/a/b dir; touch /tmp/a/note note dir/work; ln -s /tmp/a/b link")
    box.files.remove("link/../note")
    assert box.files.exists(box.files.write("~/link/../new", "").path)
    for path in ("/home/user/dir/.", "/home/user/dir/../"):
        with pytest.raises(SandboxException, match="Invalid argument"):
            box.files.remove(path)
    found = output(box, "find . /tmp/a -type f | sort").split()
    assert found == ["./dir/work", "./new", "/tmp/a/note"]
    assert box.files.get_info("../../../..").path == "/"


def test_a_refused_delete_leaves_every_tag(front: Front) -> None:
    template = Template().from_template("base")
    Template.build(template, "task", tags=["a", "default", "z"], **front.options)
    for name in ("task:a", "task:z"):
        box = front.create(name)
        with pytest.raises(Exception, match="409"):
            Template.delete("task", **front.options)
        assert len(Template.get_tags("task", **front.options)) == 3
        box.kill()
    Template.delete("task", **front.options)
    assert not Template.exists("task", **front.options)


def test_one_build_gives_all_its_tags_the_same_files_or_gives_none(front: Front) -> None:
    def build(parent: str, step: str, name: str, *tags: str) -> None:
        template = Template().from_image(parent).run_cmd(f"echo {step} >> /tmp/log")
        Template.build(template, name, tags=list(tags), **front.options)

    build("base", "one", "task", "default", "v1")
    assert [front.create(it).kill() for it in ("task", "task:v1")] == [True, True]
    build("task", "two", "task", "default", "v1", "v1")
    logs = [front.create(it).files.read("/tmp/log") for it in ("task", "task:v1")]
    assert logs == ["one\ntwo\n"] * 2
    with pytest.raises(BuildException, match="no build made it"):
        build("base", "one", "base", "v1", "default")
    assert not Template.exists("base:v1", **front.options)


def test_an_earlier_build_takes_no_name_from_a_later_one(front: Front) -> None:
    def recipe(script: str) -> object:
        return Template().from_template("base").run_cmd(script)

    def waiting_step() -> str | None:
        sessions = front.cluster.call("list")["sessions"]
        return next((it["holder"]["lease"] for it in sessions if it["holder"]), None)

    slow = recipe("until [ -e /tmp/go ]; do sleep 0.1; done; echo old > version")
    first = Template.build_in_background(slow, "task", **front.options)
    eventually(waiting_step)
    step = waiting_step()
    Template.build(recipe("echo new > version"), "task", **front.options)
    front.cluster.run("exec", step, "--", "touch", "/tmp/go")
    eventually(lambda: Template.get_build_status(first, **front.options).status.value == "ready")
    versions = [front.create(it).files.read("version") for it in ("task", f"task:{first.build_id}")]
    assert versions == ["new\n", "old\n"]


def test_steps_and_commands_have_the_variables_that_e2b_gives(front: Front) -> None:
    variables = {"PATH": "$HOME/bin:${HOME}/more:$PATH", "WHO": "$USER$HOMELESS"}
    template = Template().from_template("base").set_envs(variables)
    Template.build(template.run_cmd("echo $USER $LOGNAME > step"), "task", **front.options)
    box = front.create("task")
    said = output(box, "cat step; echo $PATH $WHO $E2B_SANDBOX $E2B_SANDBOX_ID $E2B_TEMPLATE_ID")
    assert said == f"user user\n/root/bin:/root/more:/bin root true {box.sandbox_id} task\n"
