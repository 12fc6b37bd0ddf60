"""Sends a Dockerfile and its context to the cluster, and follows the build."""

import asyncio
import contextlib
import os
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from . import _archives, _logins, models
from ._patterns import Filter, Rules
from ._servers import Servers
from .errors import Denied, ForklogError, Invalid, NotFound, Unavailable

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
        # The server lets a zero byte pass in a comment, and refuses any other with its line.
        return re.sub("[\udc80-\udcff]", "\0", file.read_bytes().decode(errors="surrogateescape"))
    except FileNotFoundError:
        return None
    except OSError as cause:
        raise Invalid(f"cannot read {file}: {cause}") from None


async def logins_for(servers: Servers, images: Sequence[str]) -> dict[str, dict[str, str]]:
    logins = {}
    for image in images:
        try:
            if found := await asyncio.to_thread(_logins.docker_login, image):
                logins[image] = {"username": found[0], "password": found[1]}
        except ForklogError as unreadable:
            # An image that the cluster has is not pulled, and so needs no login.
            try:
                await servers.call("show-base", {"base": image})
            except NotFound:
                raise unreadable from None
    return logins


def packer(rules: Rules, sources: Rules | None) -> Callable[[Path], Iterator[bytes]]:
    """The server has made `rules` of `.dockerignore`, and `sources` of what the steps name."""

    def pack(top: Path) -> Iterator[bytes]:
        kept, named = Filter(rules), Filter(sources or [])
        if _may_name_a_symlink(top, named):
            named = Filter([])
        yield from _archives.pack(top, lambda *path: kept.sends(*path) and named.sends(*path))

    return pack


def _may_name_a_symlink(top: Path, sources: Filter) -> bool:
    unread = [""]
    while unread:
        prefix = unread.pop()
        try:
            with os.scandir(top / prefix) as entries:
                named = [it for it in entries if sources.names(prefix + it.name)]
            if any(it.is_symlink() for it in named):
                return True
            unread += [f"{prefix}{it.name}/" for it in named if it.is_dir()]
        except OSError:
            return True
    return False


async def follow(
    servers: Servers, request: Mapping[str, Any], on_event: OnEvent | None
) -> models.Built:
    after, may_be_named = None, False

    async def until_built(*, cancel: bool) -> models.Built:
        nonlocal after, may_be_named
        while True:
            body = {**request, "after": after, "cancel": cancel}
            try:
                answer = await servers.call("build", body, long=True)
            except Denied as refusal:
                if may_be_named:
                    raise Unavailable(f"the build may have given its name: {refusal}") from None
                raise
            after, may_be_named = answer["next"], may_be_named or answer["naming"]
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
