import ctypes
import subprocess
from collections.abc import Iterator

import pytest

from .slow_saves import NEAR

CLONE_NEWNET = 0x4000_0000


@pytest.fixture
def own_network() -> Iterator[None]:
    """The test and all that it starts get a loopback of their own, which also has `NEAR`.

    Name it before `scene`, whose clusters must still be in reach when it ends.
    """
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as machines:
        assert libc.unshare(CLONE_NEWNET) == 0
        try:
            script = f"ip link set lo up; ip address add {NEAR}/32 dev lo"
            subprocess.run(["sh", "-ec", script], check=True)
            yield
        finally:
            assert libc.setns(machines.fileno(), CLONE_NEWNET) == 0
