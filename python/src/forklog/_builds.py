"""Sends a Dockerfile and its context to the cluster, and follows the build."""

import asyncio
import contextlib
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from . import _archives, _logins, models
from ._patterns import Filter, Rules
from ._servers import Servers
from .errors import Denied, ForklogError, Invalid, NotFound, Unavailable

OnEvent = Callable[[models.BuildEvent], object]
LINKS_MAX = 1000
"""Past this many symlinks in all, as in a loop of them, the whole context is sent."""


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


async def env_of(
    servers: Servers, images: Sequence[str], build: Mapping[str, Any]
) -> dict[str, list[str]]:
    """The variables of these images. One that the cluster lacks is pulled, as `build` would."""
    found = {}
    for image in images:
        # The build tells of any failure here, with its line.
        with contextlib.suppress(ForklogError):
            try:
                shown = await servers.call("show-base", {"base": image})
            except NotFound:
                pull = {"reference": image, "name": image, "login": build["logins"].get(image)}
                pull |= {"spares_name": True, "refresh_git_index": build["refresh_git_index"]}
                await servers.call("pull", pull)
                shown = await servers.call("show-base", {"base": image})
            if shown.get("image"):
                found[image] = shown["image"]["env"]
    return found


def packer(rules: Rules, sources: Rules | None) -> Callable[[Path], Iterator[bytes]]:
    """The server has made `rules` of `.dockerignore`, and `sources` of what the steps name."""

    def pack(top: Path) -> Iterator[bytes]:
        kept, named = Filter(rules), None
        # What cannot be read here may be ignored, and packing reports it if it is not.
        with contextlib.suppress(OSError):
            named = _Named(top, Filter(sources)) if sources else None

        def sends(path: str, is_directory: bool) -> bool:
            return kept.sends(path, is_directory) and (named is None or named.sends(path))

        yield from _archives.pack(top, sends)

    return pack


class _Named:
    """The paths that the sources name, or that symlinks among those lead to."""

    def __init__(self, top: Path, sources: Filter) -> None:
        self._top, self._links_followed = top, 0
        self._on_the_way: set[Path] = set()
        self._whole: set[Path] = set()
        # Each directory has the path by which a source names it, and the one with no symlink.
        unread = [("", Path())]
        while unread:
            prefix, directory = unread.pop()
            for entry in (top / directory).iterdir():
                if sources.names(written := prefix + entry.name):
                    real = self._follow(directory, entry.name)
                    if sources.sends(written, False):
                        self._whole.add(real)
                    if (top / real).is_dir():
                        unread.append((f"{written}/", real))

    def sends(self, text: str) -> bool:
        path = Path(text)
        return path in self._on_the_way or not self._whole.isdisjoint([path, *path.parents])

    def _follow(self, at: Path, name: str) -> Path:
        """Where `name` leads from the directory `at`, if the context's top is the root."""
        rest = [name]
        while rest:
            part = rest.pop()
            at = Path() if part.startswith("/") else at.parent if part == ".." else at / part
            self._on_the_way.add(at)
            if at.name and (self._top / at).is_symlink():
                self._links_followed += 1
                if self._links_followed > LINKS_MAX:
                    raise OSError("the sources lead through too many symlinks")
                rest += reversed((self._top / at).readlink().parts)
                at = at.parent
        return at


async def follow(
    servers: Servers, request: Mapping[str, Any], on_event: OnEvent | None
) -> models.Built:
    after, may_be_named = "", False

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
