"""A short relative name can be bound in any directory."""

import socket

from commands.test_gvisor_sockets import BINDS
from harness import TRIGGER, Scene, known_issue, promise


@known_issue(
    harm="wrong answer",
    text="Under gVisor, `bind` of a relative name fails with `EINVAL` if the whole path has over"
    " 107 bytes.",
)
def test_a_socket_can_be_bound_in_a_deep_directory(scene: Scene) -> None:
    cluster, deep = scene.up("--runtime=runsc"), "directory/" * (12 if TRIGGER else 1)
    script = f"mkdir -p {deep}; cd {deep}; /program {socket.SOCK_STREAM.value}"
    promise((done := cluster.exec(cluster.container(BINDS), script)).code == 0, done)
