"""A brief stall that no call has met costs no score."""

import os
import signal
import time

import pytest

from e2b import SandboxException, TimeoutException
from harness import TRIGGER, promise
from harness.fronts import Front, output


@pytest.mark.usefixtures("ahead_of_others")
def test_an_idle_sandboxs_brief_stall_voids_no_later_timeout(front: Front) -> None:
    """A busy machine can stretch the stall to 2 s, which is rightly told. It then tries again."""
    host = front.cluster.pid("host-0")
    for _ in range(5 if TRIGGER else 1):
        box = front.create()
        output(box, "true")
        if TRIGGER:
            os.kill(host, signal.SIGSTOP)
            time.sleep(1.4)
            os.kill(host, signal.SIGCONT)
        time.sleep(3)
        with pytest.raises(SandboxException) as raised:
            box.commands.run("sleep 1000", timeout=4)
        promise(raised.type is TimeoutException or "earlier" in str(raised.value), raised.value)
