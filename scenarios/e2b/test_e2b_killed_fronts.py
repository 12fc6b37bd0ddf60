"""What is left waiting for a front that was killed while it streamed a command's output."""

from e2b import CommandExitException, SandboxException
from harness import TRIGGER, known_issue, promise
from harness.fronts import Front, output

AWAITS_GO = "until [ -e go ]; do sleep 0.1; done"


@known_issue(
    harm="wrong answer",
    text="If an E2B front is killed while it streams a job's output, that job can stand still for"
    " 30 s. This counts as no stall, so commands that wait for the job are scored.",
)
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
