"""A forwarded connection ends with its caller, whatever its program has done."""

from contextlib import suppress

from harness import TRIGGER, Cluster, known_issue, promise, within
from overlay.leases import compiled
from sessions.test_forward import connect
from sessions.test_forward_endings import listening

HALF_CLOSER = """#include <sys/socket.h>
#include <unistd.h>
int main(void) { return shutdown(1, SHUT_WR) || pause(); }"""


@known_issue(
    harm="other",
    text="A forwarded connection whose caller has died refuses every upgrade in place, if its"
    " program has ended its own side and leaves bytes unread.",
)
def test_a_dead_callers_half_closed_connection_refuses_no_upgrade(cluster: Cluster) -> None:
    mount = listening(cluster, "nc -ll -p 80 -e /program", setup=compiled(HALF_CLOSER))
    caller = cluster.start("forward", mount.lease, 80)
    assert caller.stdout
    with connect(caller.stdout.readline().decode().strip()) as connection:
        assert not connection.recv(1)
        connection.settimeout(2)
        with suppress(TimeoutError):
            while TRIGGER:
                connection.send(bytes(1 << 20))
        caller.kill()
        caller.wait()
    upgrade = ["cluster", "restart", "host-0", "--keep-mounts"]
    promise(within(5, lambda: cluster.run(*upgrade).code == 0))
