"""Many calls at once, and archives to send with them."""

import io
import json
import resource
import select
import socket
import tarfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit
from uuid import uuid4

from h2.connection import H2Connection
from h2.events import DataReceived, StreamEnded, StreamReset

from rig import PATIENCE

from .cluster import Cluster


def tar_of(files: dict[str, bytes]) -> bytes:
    with tarfile.open(fileobj=(out := io.BytesIO()), mode="w", format=tarfile.GNU_FORMAT) as tar:
        for name, data in files.items():
            member = tarfile.TarInfo(name)
            member.size = len(data)
            tar.addfile(member, io.BytesIO(data))
    return out.getvalue()


def is_alive(cluster: Cluster, node: str) -> bool:
    return Path(f"/proc/{cluster.pid(node)}/cwd").exists()


def has_killed(group: Path) -> bool:
    (events,) = (it for name in ("oom_control", "events") for it in group.glob(f"memory.{name}"))
    return "oom_kill 0" not in events.read_text().splitlines()


def connect(cluster: Cluster, timeout: float = PATIENCE) -> socket.socket:
    server = urlsplit(cluster.url)
    return socket.create_connection((server.hostname, server.port), timeout)


def request(cluster: Cluster, name: str, body: dict | bytes) -> bytes:
    body = json.dumps(body).encode() if isinstance(body, dict) else body
    lines = [f"POST /v1/{name} HTTP/1.1", "host: server", f"content-length: {len(body)}"]
    lines += [f"authorization: Bearer {cluster.admin_token}", "", ""]
    return "\r\n".join(lines).encode() + body


class Storm(ExitStack):
    """Copies of one call, each on its own connection, that lack their last byte until `release`.

    They therefore arrive together however slow the test is. A server may hold back or drop any.
    """

    def __init__(self, cluster: Cluster, name: str, body: dict | bytes, count: int) -> None:
        super().__init__()
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        whole = memoryview(request(cluster, name, body))
        self._last, self._ready = whole[-1:], []
        with suppress(OSError):
            for _ in range(count):
                caller = self.enter_context(connect(cluster, 10))
                caller.sendall(whole[:-1])
                self._ready.append(caller)

    def release(self) -> None:
        for caller in self._ready:
            with suppress(OSError):
                caller.sendall(self._last)

    def wait(self, seconds: float) -> None:
        """Returns once every caller has an answer, or after this long. It reads none."""
        deadline = time.monotonic() + seconds
        for caller in self._ready:
            _is_readable(caller, max(deadline - time.monotonic(), 0))

    def statuses(self) -> Counter[int]:
        """Counts the answers by their status, which is 0 for a broken connection."""
        found: Counter[int] = Counter()
        for caller in self._ready:
            line = b""
            caller.settimeout(PATIENCE)
            with caller, suppress(ConnectionError):
                line = caller.recv(12)
            found[int(line[9:] or 0)] += 1
        return found


def import_over_http2(cluster: Cluster, archive: bytes, count: int) -> list[bytes]:
    """Sends `count` imports on one connection, as fast as flow control lets each of them go.

    It returns the answers that came before the connection broke.
    """
    peer, answers, ended = H2Connection(), {}, set()
    peer.initiate_connection()
    unsent = {stream: memoryview(archive) for stream in range(1, 2 * count, 2)}
    for stream in unsent:
        fields = {":method": "POST", ":scheme": "http", ":authority": "server"}
        fields[":path"] = f"/v1/import?no_share=true&key={uuid4().hex}"
        fields["authorization"] = f"Bearer {cluster.admin_token}"
        peer.send_headers(stream, list(fields.items()))

    def send_a_frame_of_each() -> bool:
        has_sent = False
        for stream, rest in unsent.items():
            if rest and stream not in ended:
                room = min(peer.local_flow_control_window(stream), peer.max_outbound_frame_size)
                if room > 0:
                    peer.send_data(stream, bytes(rest[:room]), end_stream=len(rest) <= room)
                    unsent[stream], has_sent = rest[room:], True
        return has_sent

    with suppress(ConnectionError), connect(cluster) as caller:
        while len(ended) < count:
            is_busy = send_a_frame_of_each()
            caller.sendall(peer.data_to_send())
            if is_busy and not _is_readable(caller):
                continue
            if not (data := caller.recv(1 << 16)):
                break
            for event in peer.receive_data(data):
                if isinstance(event, DataReceived):
                    answers[event.stream_id] = answers.get(event.stream_id, b"") + event.data
                elif isinstance(event, StreamEnded | StreamReset):
                    ended.add(event.stream_id)
    return list(answers.values())


def _is_readable(caller: socket.socket, seconds: float = 0) -> bool:
    poller = select.poll()
    poller.register(caller, select.POLLIN)
    return bool(poller.poll(1000 * seconds))
