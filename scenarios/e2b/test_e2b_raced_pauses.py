"""A pause tells of a process that was started after it had looked."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from test_e2b_lifetimes import watched

from e2b import SandboxException
from harness import PATIENCE
from harness.fronts import Front, output


@pytest.mark.parametrize("starts", [True, False])
def test_a_process_that_slips_into_a_pause_is_not_dropped_silently(
    front: Front, *, starts: bool
) -> None:
    box = front.create()
    output(box, "true")
    other, link, has_looked = watched(front, b'\\"paused\\"', holds=True)
    same = other.connect(box)
    with ThreadPoolExecutor() as pool:
        pausing = pool.submit(same.pause)
        assert has_looked.wait(PATIENCE)
        output(box, "sleep 1000 >/dev/null 2>&1 & until pidof sleep; do :; done" if starts else ":")
        link.to_server.set()
        assert pausing.result(PATIENCE)
    if starts:
        with pytest.raises(SandboxException, match=r"paused without its processes.*sleep"):
            box.connect()
    output(box.connect(on_resume="reboot") if starts else box.connect(), "true")
