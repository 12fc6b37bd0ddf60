"""Sends a Dockerfile and its context to the cluster, and follows the build."""

import asyncio
import contextlib
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from . import _archives, _logins, models
from ._servers import Servers
from .errors import ForklogError, Invalid, NotFound

OnEvent = Callable[[models.BuildEvent], object]


def read_files(directory: Path, file: Path | None) -> dict[str, str]:
    """The texts of the Dockerfile and of the `.dockerignore` that goes with it."""
    file = file or directory / "Dockerfile"
    if not directory.is_dir():
        raise NotFound(f"there is no directory {directory}")
    if (dockerfile := _read_if_there(file)) is None:
        raise NotFound(f"there is no {file}")
    if (ignore := _read_if_there(Path(f"{file}.dockerignore"))) is None:
        ignore = _read_if_there(directory / ".dockerignore")
    return {"dockerfile": dockerfile, "dockerignore": ignore or ""}


def _read_if_there(file: Path) -> str | None:
    try:
        return file.read_bytes().decode()
    except FileNotFoundError:
        return None
    except (OSError, UnicodeDecodeError) as cause:
        raise Invalid(f"cannot read {file}: {cause}") from None


def logins_for(images: Sequence[str]) -> dict[str, dict[str, str]]:
    found = {image: _logins.docker_login(image) for image in images}
    return {image: {"username": it[0], "password": it[1]} for image, it in found.items() if it}


def packer(rules: Sequence[Mapping[str, Any]]) -> Callable[[Path], Iterator[bytes]]:
    """The server has turned `.dockerignore` into `rules`, of which the last to match decides."""
    compiled = [(re.compile(rule["pattern"], re.DOTALL), rule) for rule in reversed(rules)]

    def is_sent(name: str, is_directory: bool) -> bool:
        for pattern, rule in compiled:
            if (is_directory or not rule["only_directories"]) and pattern.fullmatch(name):
                return bool(rule["send"])
        return True

    return lambda top: _archives.pack(top, is_sent)


async def follow(
    servers: Servers, request: Mapping[str, Any], on_event: OnEvent | None
) -> models.Built:
    after = None

    async def until_built(*, cancel: bool) -> models.Built:
        nonlocal after
        while True:
            body = {**request, "after": after, "cancel": cancel}
            answer = await servers.call("build", body, long=True)
            after = answer["next"]
            if on_event is not None and not cancel:
                for event in answer["events"]:
                    on_event(models.BuildEvent(**event))
            if answer["built"] is not None:
                return models.Built(**answer["built"])

    async def stop() -> None:
        with contextlib.suppress(ForklogError):
            await until_built(cancel=True)

    try:
        return await until_built(cancel=False)
    except (Exception, asyncio.CancelledError) as failure:
        if not isinstance(failure, ForklogError):
            await servers.finish(stop())
        raise
