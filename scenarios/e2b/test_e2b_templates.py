"""Templates, through E2B's own SDK."""

from pathlib import Path

import pytest

from e2b import BuildException, Template, wait_for_file
from harness import eventually
from harness.fronts import Front, output


def test_a_template_gives_its_sandboxes_files_settings_and_a_service(front: Front) -> None:
    Path("context/src/deep").mkdir(parents=True)
    Path("context/src/deep/a.txt").write_text("a")
    Path("context/it's $one").write_text("one")
    template = (
        Template(file_context_path="context")
        .from_image("base")
        .copy("src/**/*.txt", "sources")
        .set_envs({"GREETING": 'say "hi" \\', "PATH": "/opt/bin:$PATH"})
        .set_workdir("/work/my $app")
        .copy("it's $one", "./", mode=0o600)
        .run_cmd("id -u > built-by\necho $GREETING >> built-by")
        .run_cmd("id -u > /root/built-by", user="root")
        .set_start_cmd(
            "sleep 0.3; touch /dev/shm/up; exec sleep 1000", wait_for_file("/dev/shm/up")
        )
    )
    assert not Template.exists("task", **front.options)
    built = Template.build(template, "task", tags=["default", "v1"], memory_mb=256, **front.options)
    tags = {it.tag: it.build_id for it in Template.get_tags("task", **front.options)}
    assert tags == dict.fromkeys(["default", "v1"], built.build_id)

    box = front.create(f"task:{built.build_id}", metadata={"forklog.drop_processes": "true"})
    script = "ls /dev/shm; pwd; cat built-by ~/sources/deep/a.txt; stat -c ' %a %U %n' it*"
    expected = """up\n/work/my $app\n1001\nsay "hi" \\\na 600 user it's $one\n"""
    assert [output(it, script) for it in (box, *box.fork(timeout=3600))] == [expected] * 2
    assert (box.files.read("/root/built-by"), box.get_info().memory_mb) == ("0\n", 256)
    assert output(box, "echo $PATH") == "/opt/bin:/bin\n"

    with pytest.raises(BuildException, match="no good"):
        failing = Template().from_template("task").run_cmd("echo no' 'good; exit 1")
        Template.build(failing, "broken", **front.options)
    assert not Template.exists("broken", **front.options)


def test_a_build_goes_on_through_another_front(front: Front) -> None:
    other, template = (
        front.another(),
        Template().from_template("base").run_cmd("sleep 2; touch made"),
    )
    build = Template.build_in_background(template, "slow", **front.options)
    front.cluster.call("cluster", "kill", "e2b")

    def status() -> str:
        return Template.get_build_status(build, **other.options).status.value

    eventually(lambda: status() != "building")
    assert status() == "ready"
    assert other.create("slow").files.exists("made")
