"""What a sandbox's programs and callers meet when one of its fronts goes."""

from concurrent.futures import ThreadPoolExecutor

from e2b import CommandExitException, SandboxException
from harness import PATIENCE, TRIGGER, eventually, promise
from harness.fronts import Front, output

AWAITS_GO = "until [ -e go ]; do sleep 0.1; done"


def test_a_stopped_front_holds_up_no_background_job(front: Front) -> None:
    other = front.another()
    box = other.create()
    job = f"{AWAITS_GO}; seq 300000; touch done"
    box.commands.run(job, background=True, timeout=0).disconnect()
    same = front.connect(box)
    if TRIGGER:
        assert other.process
        other.process.terminate()
        other.process.wait(PATIENCE)
    try:
        output(same, "touch go; timeout 10 sh -c 'until [ -e done ]; do sleep 0.1; done'")
    except SandboxException as error:
        promise(not isinstance(error, CommandExitException), error)


def test_a_killed_fronts_transfers_give_their_places_up(front: Front) -> None:
    other, box = front.another(), front.create()
    output(box, "mkfifo pipe")
    same = other.connect(box)
    with ThreadPoolExecutor(64) as pool:
        for _ in range(64):
            pool.submit(same.files.read, "pipe")
        lease = front.session(box)["holder"]["lease"]
        with front.cluster.client() as client:
            eventually(lambda: len(client.processes(lease)) >= 64)
        assert other.process
        other.process.kill() if TRIGGER else other.process.terminate()
    with front.cluster.client() as client:
        eventually(lambda: not client.processes(lease))
    output(box, "true")


def test_a_second_reader_breaks_no_first_ones_output(front: Front) -> None:
    box = front.create()
    script = f"{AWAITS_GO}; seq 4000000; touch done"
    first = box.commands.run(script, background=True, timeout=0)
    first.disconnect()
    reader = (front.another() if TRIGGER else front).connect(box)
    second = reader.commands.connect(first.pid, timeout=0)
    output(box, "touch go; timeout 8 sh -c 'until [ -e done ]; do sleep 0.1; done' || true")
    try:
        lines = second.wait().stdout.count("\n")
    except SandboxException as error:
        assert "are gone" in str(error)
        lines = 0
    promise(lines == 4_000_000, lines)
