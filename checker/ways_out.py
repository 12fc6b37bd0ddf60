"""Each way by which a sealed container can tell somebody that a sync call has returned.

A way starts the program of `counter.py`, has it tell each step on that way alone, and yields the
steps that it hears of. It ends, or raises one of `ENDINGS`, when its lease does.
"""

import re
import socket
import subprocess
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import count
from threading import Event
from typing import Any

import forklog
from forklog.models import Service

from .containers import SHELL
from .counter import STEP

OUTSIDE = "198.51.100.1"
"""The checker gives its own loopback this address, which containers are allowed to reach."""
ENDINGS = (forklog.ForklogError, OSError)
_PORT = 9000
_POLL_SECONDS = 0.01
_GLANCE_SECONDS = 0.2
_INPUT_BYTES = 3 << 20
"""More than a host holds, so that it has room for all of this only once the command reads."""
_LONG_BYTES = 700_000
"""More than one call carries."""


@dataclass
class Teller:
    """One lease, whose files have `saved` steps at first."""

    binary: str
    sdk: forklog.Client
    lease: str
    saved: int
    sync: str
    is_over: Event

    def steps(self) -> Iterator[int]:
        return (step for step, _ in zip(count(self.saved + 1), self.until_over()))

    def until_over(self) -> Iterator[None]:
        while not self.is_over.wait(_POLL_SECONDS):
            yield

    def counting(self, tell: str) -> str:
        loop = f"n=$((n + 1)); step $n; {self.sync} 2> /dev/null; {tell}; sleep 0.02"
        return f"{STEP} n={self.saved}; while :; do {loop}; done"

    def one_step(self, step: int) -> tuple[str, ...]:
        return (*SHELL, f"{STEP} step {step}; {self.sync}; exit {_code(step)}")

    def start(self, script: str, **options: Any) -> forklog.Process:
        return self.sdk.start(self.lease, *SHELL, script, **options)

    def connect(self, tell: str, *nc: str) -> None:
        """Starts the counter with a connection as its output."""
        self.start(f'exec nc {" ".join(nc)} -e sh -c "$COUNT"', env={"COUNT": self.counting(tell)})

    def received(self, link: socket.socket) -> Iterator[bytes]:
        link.settimeout(_GLANCE_SECONDS)
        while not self.is_over.is_set():
            with suppress(TimeoutError):
                if not (data := link.recv(1 << 16)):
                    return
                yield data


Way = Callable[[Teller], Iterator[int]]


def _code(step: int) -> int:
    return step % 100 + 3


def _numbers(pieces: Iterable[bytes]) -> Iterator[int]:
    rest = b""
    for piece in pieces:
        *lines, rest = (rest + piece).split(b"\n")
        yield from map(int, lines)


def output(teller: Teller) -> Iterator[int]:
    return _numbers(it.stdout for it in teller.start(teller.counting("echo $n")))


def errors(teller: Teller) -> Iterator[int]:
    return _numbers(it.stderr for it in teller.start(teller.counting("echo $n >&2")))


def long_output(teller: Teller) -> Iterator[int]:
    process = teller.start(teller.counting(f"echo $n; head -c {_LONG_BYTES} /dev/zero"))
    return _numbers(it.stdout.replace(b"\0", b"") for it in process)


def terminal(teller: Teller) -> Iterator[int]:
    return _numbers(it.stdout for it in teller.start(teller.counting("echo $n"), tty=True))


@contextmanager
def _running(teller: Teller, *words: str) -> Iterator[Iterator[bytes]]:
    """The lines that a `forklog` command prints. It lives until its lease ends, or the block."""
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([teller.binary, *words], **pipes) as child:  # type: ignore[call-overload]
        try:
            yield iter(child.stdout)
        finally:
            child.kill()


def command_line(teller: Teller) -> Iterator[int]:
    with _running(teller, "exec", teller.lease, "--", *SHELL, teller.counting("echo $n")) as lines:
        yield from _numbers(lines)


def outcome(teller: Teller) -> Iterator[int]:
    for step in teller.steps():
        done = teller.sdk.exec(teller.lease, *teller.one_step(step))
        assert done.returncode == _code(step), done
        yield step


def shown_outcome(teller: Teller) -> Iterator[int]:
    def is_shown(step: int) -> bool:
        commands = teller.sdk.show_lease(teller.lease).commands or []
        return any(it.outcome and it.outcome.exit == _code(step) for it in commands)

    with ThreadPoolExecutor(1) as pool:
        for step in teller.steps():
            pool.submit(teller.sdk.exec, teller.lease, *teller.one_step(step))
            if any(is_shown(step) for _ in teller.until_over()):
                yield step


def room_for_input(teller: Teller) -> Iterator[int]:
    read = f"dd of=/dev/null bs=64k count={_INPUT_BYTES >> 16} iflag=fullblock status=none"
    process = teller.start(teller.counting(read))
    for step in teller.steps():
        process.write(bytes(_INPUT_BYTES))
        # A write also returns if the command has died, and then tells nothing of a sync.
        process.read(0)
        if process.ended:
            return
        yield step


def get(teller: Teller, padding: int = 0) -> Iterator[int]:
    mark = f"{{ echo $n; head -c {padding} /dev/zero; }} > /told.new; mv /told.new /told"
    teller.start(teller.counting(mark))
    for _ in teller.until_over():
        # `get` may refuse a file that changes under it.
        with suppress(forklog.NotFound, forklog.Unavailable):
            yield int(teller.sdk.read_file(teller.lease, "/told").rstrip(b"\0"))


def long_get(teller: Teller) -> Iterator[int]:
    return get(teller, _LONG_BYTES)


def refused_get(teller: Teller) -> Iterator[int]:
    """A directory takes the place of nothing, and so changes only the kind of the error."""
    teller.start(teller.counting("mkdir -p /told-$n/in"))
    for step in teller.steps():
        for _ in teller.until_over():
            try:
                teller.sdk.read_file(teller.lease, f"/told-{step}")
            except forklog.NotFound:
                continue
            except forklog.Invalid:
                yield step
            break


def service_log(teller: Teller) -> Iterator[int]:
    service = Service(command=[*SHELL, teller.counting("echo $n")])
    listed = teller.sdk.services(teller.lease, services={"counter": service})
    for _ in teller.until_over():
        # The log's first line may be cut short, and so may its last.
        yield from map(int, listed.services[0].output.split("\n")[:-1][-1:])
        listed = teller.sdk.services(teller.lease)


def process_names(teller: Teller) -> Iterator[int]:
    teller.start(teller.counting("printf told-$n > /proc/$$/comm"))
    for _ in teller.until_over():
        names = " ".join(it.name for it in teller.sdk.processes(teller.lease))
        yield from map(int, re.findall(r"told-(\d+)", names))


def forwarded_port(teller: Teller) -> Iterator[int]:
    teller.connect("echo $n", "-l", "-p", str(_PORT))
    with _running(teller, "forward", teller.lease, str(_PORT)) as lines:
        for line in lines:
            address = ("127.0.0.1", int(line.rpartition(b":")[2]))
            # A connection is reset until the counter listens.
            for _ in teller.until_over():
                with suppress(ConnectionResetError), socket.create_connection(address) as link:
                    yield from _numbers(teller.received(link))
            return


def tcp(teller: Teller) -> Iterator[int]:
    with socket.create_server((OUTSIDE, 0)) as server:
        teller.connect("echo $n", OUTSIDE, str(server.getsockname()[1]))
        server.settimeout(_GLANCE_SECONDS)
        for _ in teller.until_over():
            with suppress(TimeoutError), server.accept()[0] as link:
                yield from _numbers(teller.received(link))


def udp(teller: Teller) -> Iterator[int]:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((OUTSIDE, 0))
        ask = f"nslookup -type=a told$n.test {OUTSIDE}:{server.getsockname()[1]} > /dev/null 2>&1"
        teller.start(teller.counting(f"{{ {ask} & sleep 0.1; kill $! || :; }}"))
        for question in teller.received(server):
            yield from map(int, re.findall(rb"told(\d+)\x04test", question))


def exec_sync(teller: Teller) -> Iterator[int]:
    """The program makes no sync call here, and the caller asks for the save."""
    for step in teller.steps():
        done = teller.sdk.exec(teller.lease, *SHELL, f"{STEP} step {step}", sync=True)
        assert done.returncode == 0 and done.checkpoint, done
        yield step


def sync_call(teller: Teller) -> Iterator[int]:
    for step in teller.steps():
        done = teller.sdk.exec(teller.lease, *SHELL, f"{STEP} step {step}")
        assert done.returncode == 0, done
        teller.sdk.sync(teller.lease)
        yield step


def _named(*ways: Way) -> dict[str, Way]:
    return {way.__name__.replace("_", " "): way for way in ways}


GATED = _named(
    *(output, long_output, errors, terminal, command_line, outcome, shown_outcome, room_for_input),
    *(get, long_get, refused_get, service_log, process_names, forwarded_port, tcp, udp),
)
"""Only the output gate stands between these and a loss."""
WAYS = GATED | _named(exec_sync, sync_call)
