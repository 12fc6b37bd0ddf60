"""What is left waiting for a front that was killed while it streamed a command's output."""

from e2b import CommandExitException, SandboxException
from harness import TRIGGER, Cluster, promise
from harness.fronts import Front, output

AWAITS_GO = "until [ -e go ]; do sleep 0.1; done"


def test_a_killed_front_holds_up_no_job_that_it_was_streaming(front: Front) -> None:
    other, box = front.another(), front.create()
    script = f"{AWAITS_GO}; seq 400000; touch done"
    job = other.connect(box).commands.run(script, background=True, timeout=0)
    if TRIGGER:
        assert other.process
        other.process.kill()
    else:
        job.disconnect()
    try:
        output(box, "touch go; timeout 8 sh -c 'until [ -e done ]; do sleep 0.1; done'")
    except SandboxException as error:
        promise(not isinstance(error, CommandExitException), error)


def test_a_caller_that_only_reads_late_stalls_nothing(front: Front) -> None:
    box = front.create()
    job = box.commands.run("head -c 64m /dev/zero; touch done", background=True, timeout=0)
    assert output(box, "sleep 5; ls") == ""
    assert len(job.wait().stdout) == 64 << 20
    assert output(box, "ls") == "done\n"


def test_a_late_question_does_not_bring_back_a_reader_that_has_left(cluster: Cluster) -> None:
    mount = cluster.container()
    job = {"lease": mount.lease, "key": "job"}
    script = f"{AWAITS_GO}; seq 400000; touch done"
    start = job | {"command": ["sh", "-c", script], "background": True, "keeps_asking": True}
    assert cluster.post("exec", json=start).json()["started"]
    for notice in "leaves", "stays":
        read = job | {"stdout_offset": 0, "stderr_offset": 0, "notice": notice}
        assert cluster.post("exec/read", json=read).is_success
    script = "touch go; timeout 25 sh -c 'until [ -e done ]; do sleep 0.1; done'"
    cluster.exec(mount, script).ok()
