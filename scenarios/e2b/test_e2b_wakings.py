"""A caller gets a sandbox that is ready and whole, or hears why not."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from e2b import SandboxException, Template
from harness import TRIGGER, eventually, promise
from harness.fronts import Front, output


@pytest.mark.usefixtures("ahead_of_others")
def test_a_repeated_create_waits_until_the_sandbox_is_ready(front: Front) -> None:
    start, ready = "sleep 8; touch /dev/shm/up; exec sleep 1000", "test -e /dev/shm/up"
    template = Template().from_template("base").set_start_cmd(start, ready)
    Template.build(template, "slow", **front.options)

    def is_mounted() -> bool:
        sessions = front.cluster.call("list")["sessions"]
        return any(it["holder"] and "e2b.end" in it["labels"] for it in sessions)

    with ThreadPoolExecutor() as pool:
        if TRIGGER:
            eventually(lambda: not is_mounted())
            pool.submit(front.create, "slow", idempotency_key="trial")
            eventually(is_mounted)
        box = front.create("slow", idempotency_key="trial")
        promise(output(box, f"{ready}; echo $?") == "0\n")


def test_a_pause_from_outside_drops_no_process_silently(front: Front) -> None:
    box = front.create()
    output(box, "sleep 1000 > /dev/null 2>&1 & until pidof sleep; do :; done")
    if TRIGGER:
        front.cluster.call("pause", front.session(box)["holder"]["lease"])
    with suppress(SandboxException):
        promise(output(front.connect(box), "pidof sleep || true"))
