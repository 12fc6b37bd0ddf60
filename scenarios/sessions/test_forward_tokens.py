"""A forwarded connection lasts for as long as its caller has a good token."""

import socket

from clients.test_ending_tokens import retire_tokens
from harness import TRIGGER, Cluster, known_issue, promise, within
from sessions.test_forward import echoing
from sessions.test_forward_endings import by_command, listening


@known_issue(
    harm="other",
    text="A forwarded connection ends when the token that opened it does, although the caller's"
    " token file has a good one.",
)
def test_a_forwarded_connection_outlasts_its_token(cluster: Cluster) -> None:
    address = by_command(cluster, listening(cluster, "nc -ll -p 80 -e cat"), 80)
    with echoing(address) as connection:
        if TRIGGER:
            retire_tokens(cluster)
        # A server looks at a stream's token every 2 s.
        is_reset = within(10, lambda: connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
        echoing(address).close()
    promise(not is_reset)
