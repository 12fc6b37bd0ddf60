"""The attempt that a timeout cuts short does not hide why the call kept failing."""

import socket
import threading

import pytest

import forklog


def test_a_timeout_also_names_the_first_failure() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        # It drops the first connection, and leaves all later ones unanswered.
        threading.Thread(target=lambda: listener.accept()[0].close(), daemon=True).start()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with (
            forklog.Client(url, token="unread", timeout=10) as client,
            pytest.raises(forklog.Unavailable, match="cannot reach"),
        ):
            client.status()
