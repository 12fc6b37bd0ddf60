"""Runs a command in a lease's container, from any machine.

The host knows a command by its key and its streams by offset, so each call here can be repeated
through any server, and none can start the command again.
"""

import asyncio
import base64
import contextlib
import os
import sys
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Literal, TypedDict

from ._config import StrPath, check_keywords, key_or_fresh
from ._output import OUTPUT_BYTES_MAX, CompletedCommand, Output, check_limits, conclude
from ._servers import PIECE_BYTES_MAX, Servers, encoded
from .errors import ForklogError, Invalid, Unavailable

Stream = Literal["stdout", "stderr"]
STREAMS: tuple[Stream, Stream] = ("stdout", "stderr")
# More input than this is sent apart, which leaves the first call room for long arguments.
INLINE_INPUT_BYTES_MAX = 64 << 10
# What a host takes the timeout to be. Leaving it out suits hosts that are not yet upgraded.
HOSTS_TIMEOUT = 30


class ExecOptions(TypedDict, total=False):
    """How a command runs in its lease's container. The defaults are the image's."""

    stdin: bytes
    env: Mapping[str, str] | None
    """Variables to add to the image's. None of this process's are passed on."""
    cwd: StrPath | None
    user: str | int | None
    """`USER` or `USER:GROUP`, by name or number."""
    image: str | None
    """The base to use as the root, if the workspace is no image. The first command fixes it."""
    time_limit: float | None
    output_limit: int
    """The bytes to keep of each stream, from its start and its end."""
    on_output: Callable[[Stream, bytes], object] | None
    """Gets all output as it arrives. It runs on the client's event loop, so it must not block."""
    key: str | None


async def execute(
    servers: Servers, lease: str, words: Sequence[StrPath], options: ExecOptions
) -> CompletedCommand:
    check_keywords(options, ExecOptions)
    time_limit, limit = options.get("time_limit"), options.get("output_limit", OUTPUT_BYTES_MAX)
    check_limits(time_limit, limit)
    command = _Command(servers, lease, key_or_fresh(options.get("key")))
    request, outputs = _request(words, options), {name: Output(limit) for name in STREAMS}
    if time_limit is not None and servers.timeout != HOSTS_TIMEOUT:
        request["timeout"] = min(servers.timeout, sys.float_info.max)
    try:
        outcome = await command.run(request, outputs, options)
    except Unavailable as error:
        error.key = command.names["key"]
        raise
    except ForklogError:
        # The key may be another command's, which must be left alone.
        raise
    except BaseException:
        await servers.finish(command.kill())
        raise
    return conclude(words, outcome, outputs["stdout"], outputs["stderr"], time_limit)


def _request(words: Sequence[StrPath], options: ExecOptions) -> dict[str, Any]:
    stdin, cwd, user = options.get("stdin", b""), options.get("cwd"), options.get("user")
    command, env = [os.fspath(word) for word in words], dict(options.get("env") or {})
    for text in [*command, *env, *env.values()]:
        try:
            text.encode()
        except UnicodeEncodeError:
            raise Invalid(f"{text!a} is not UTF-8", "send such bytes as `stdin`") from None
    is_inline = len(stdin) <= INLINE_INPUT_BYTES_MAX
    return {
        "command": command,
        "env": env,
        "cwd": None if cwd is None else os.fspath(cwd),
        "user": None if user is None else str(user),
        "image": options.get("image"),
        "time_limit": options.get("time_limit"),
        "stdin_base64": encoded(stdin if is_inline else b""),
        "stdin_open": not is_inline,
    }


class _Command:
    def __init__(self, servers: Servers, lease: str, key: str) -> None:
        self._servers = servers
        self.names = {"lease": lease, "key": key}

    async def run(
        self, request: dict[str, Any], outputs: dict[Stream, Output], options: ExecOptions
    ) -> Any:
        while not (progress := await self._call("exec", request))["started"]:
            pass  # The host waits before it answers, and is still fetching the image.
        reading = self._read(progress, outputs, options.get("on_output"))
        if not request["stdin_open"]:
            return await reading
        reader = asyncio.create_task(reading)
        writer = asyncio.create_task(self._write(options["stdin"]))
        try:
            await asyncio.wait([reader, writer], return_when=asyncio.FIRST_COMPLETED)
            if not reader.done():
                writer.result()
            return await reader
        finally:
            reader.cancel()
            writer.cancel()
            await asyncio.gather(reader, writer, return_exceptions=True)

    async def kill(self) -> None:
        with contextlib.suppress(ForklogError):
            await self._servers.call("exec/kill", self.names)

    async def _read(
        self,
        progress: Any,
        outputs: dict[Stream, Output],
        on_output: Callable[[Stream, bytes], object] | None,
    ) -> Any:
        while True:
            for name, output in outputs.items():
                data = base64.b64decode(progress[name]["data_base64"])
                output.skip_to(progress[name]["offset"])
                output.add(data)
                if data and on_output:
                    on_output(name, data)
            if progress["outcome"] is not None:
                return progress["outcome"]
            offsets = {f"{name}_offset": len(output) for name, output in outputs.items()}
            progress = await self._call("exec/read", offsets)

    async def _write(self, data: bytes) -> None:
        offset = 0
        while True:
            end = min(offset + PIECE_BYTES_MAX, len(data))
            piece = {"offset": offset, "data_base64": encoded(data[offset:end])}
            offset = (await self._call("exec/write", {**piece, "close": end == len(data)}))[
                "offset"
            ]
            if offset == end == len(data):
                return

    async def _call(self, name: str, body: Mapping[str, Any]) -> Any:
        return await self._servers.call(name, {**self.names, **body}, long=True)
