"""Files in and out of a trial's container, as `docker cp` moves them.

A download reads a saved position, so it needs no room or packing tool in the container, and no
running program can change a file under it. It leaves out whatever could lead a framework astray on
this machine: FIFOs, paths that are too long, and symlinks that may point out of the destination.
"""

import asyncio
import contextlib
import errno
import os
import shlex
import stat
import tarfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path, PurePosixPath
from typing import IO

from . import _archives, _files
from ._disposable import DisposableSession
from ._exec import ExecOptions, Stream
from ._output import CompletedCommand
from .client import GET_BYTES_MAX, READ_BYTES_MAX
from .errors import Invalid
from .models import FileInfo, Point

# Well within the kernel's limit on arguments, even if each path is as long as it can be.
PATHS_PER_TOUCH = 100
# An agent chooses its files' times, and not every `touch` takes one before 1970 or after this.
SECONDS_MAX = (1 << 32) - 1
# Linux takes 4,095. The rest is for Harbor, which moves files and puts them into other containers.
PATH_BYTES_MAX = 3500
# What this machine says of a file that it cannot hold, with nothing wrong with the machine.
MISFITS = (errno.ENAMETOOLONG, errno.EILSEQ, errno.EINVAL, errno.EISDIR, errno.EFBIG, errno.EMLINK)
CONTAINERS_OWN = ("etc/hosts", "etc/hostname", "etc/resolv.conf")
# Harbor's own limit.
TAR_TIME_LIMIT = 600
TAR_MESSAGES_BYTES_MAX = 1 << 20


async def upload(session: DisposableSession, source: Path, target: str) -> None:
    """A directory `target` takes in a file, or a directory's files, and keeps its mode and time."""
    name, source = source.name, await asyncio.to_thread(source.resolve, strict=True)
    place, is_directory = PurePosixPath("/", target), await asyncio.to_thread(source.is_dir)
    if is_directory:
        await session.require("mkdir", "-p", "--", str(place), user=0, cwd="/")
    elif target.endswith("/") or await _real_directory(session, str(place)) is not None:
        place /= name
    # The agent may have put something in the way, which would stop Docker too.
    with session.disturbance.watching(Invalid):
        await session.workspace.put(source, f"{place}/" if is_directory else place)
    if script := await asyncio.to_thread(_touching, source, place):
        await session.require("/bin/sh", "-e", stdin=script, user=0, cwd="/")


def _touching(source: Path, target: PurePosixPath) -> bytes:
    """A script that gives the copies their times, in whole seconds as under Docker."""
    by_time = defaultdict[int, list[str]](list)
    for path in _below(source) if source.is_dir() else [source]:
        copy = target / path.relative_to(source)
        by_time[min(max(int(path.lstat().st_mtime), 0), SECONDS_MAX)].append(shlex.quote(str(copy)))
    lines = [
        f"touch -c -h -d @{seconds} {' '.join(paths[at : at + PATHS_PER_TOUCH])}\n"
        for seconds, paths in by_time.items()
        for at in range(0, len(paths), PATHS_PER_TOUCH)
    ]
    return os.fsencode("".join(lines))


def _below(top: Path) -> Iterator[Path]:
    """A directory comes before its files, and is opened only after it has been given."""
    waiting = [top]
    while waiting:
        for path in list(waiting.pop().iterdir()):
            is_directory = stat.S_ISDIR(path.lstat().st_mode)
            yield path
            if is_directory:
                waiting.append(path)


async def download_directory(session: DisposableSession, source: str, target: Path) -> None:
    at, real = await _saved(session, source)
    with session.disturbance.watching():
        async with session.client._exported(at, real, privileged=False) as (archive, _):
            copies = await asyncio.to_thread(_unpack, archive, target)
    for path in map(PurePosixPath, CONTAINERS_OWN):
        if path.is_relative_to(real) and (copy := target / path.relative_to(real)) in copies:
            await _fetch_own(session, str(path), copy)


def _unpack(archive: IO[bytes], target: Path) -> list[Path]:
    """Returns the regular files. The agent has chosen them, so none may fail its trial."""
    target.mkdir(parents=True, exist_ok=True)
    archive.seek(0)
    # Nothing is written but into these, so no link is followed.
    directories = dict[Path, tarfile.TarInfo]()
    firsts, copies = dict[str, tarfile.TarInfo](), dict[str, Path]()
    with tarfile.open(fileobj=archive, mode="r:") as members:
        for listed in members:
            name = PurePosixPath(listed.name)
            member = firsts[listed.linkname] if listed.islnk() else listed
            firsts[listed.name], copy = member, target / name
            has_parent = copy.parent == target or copy.parent in directories
            if not has_parent or name.name in ("", "..") or len(bytes(copy)) > PATH_BYTES_MAX:
                continue
            with _passing_over_misfits():
                if member.isdir():
                    if copy.is_symlink() or not copy.is_dir():
                        copy.unlink(missing_ok=True)
                        copy.mkdir()
                    directories[copy] = member
                elif member.isreg():
                    copy.unlink(missing_ok=True)
                    if member.name in copies:
                        copy.hardlink_to(copies[member.name])
                    else:
                        members.makefile(member, str(copy))
                        copies[member.name] = copy
                        _set_status(copy, member, stat.S_IRUSR)
                elif member.issym() and _stays_inside(Path(member.linkname), len(name.parts) - 1):
                    copy.unlink(missing_ok=True)
                    copy.symlink_to(member.linkname)
                    _archives.set_time(copy, member)
    for copy, member in directories.items():
        _set_status(copy, member, stat.S_IRWXU)
    return list(copies.values())


def _set_status(copy: Path, member: tarfile.TarInfo, owners_bits: int) -> None:
    copy.chmod(member.mode | owners_bits)
    _archives.set_time(copy, member)


@contextlib.contextmanager
def _passing_over_misfits() -> Iterator[None]:
    try:
        yield
    except OSError as cause:
        if cause.errno not in MISFITS:
            raise


async def download_excluding(
    session: DisposableSession, source: str, archive: IO[bytes], exclude: Sequence[str]
) -> CompletedCommand:
    """The image's `tar` decides what a pattern means, as under Docker, but needs no room."""

    def keep(stream: Stream, data: bytes) -> None:
        if stream == "stdout":
            archive.write(data)

    words = ["tar", "czf", "-", *(f"--exclude={it}" for it in exclude), "-C", source, "."]
    options = ExecOptions(user=0, cwd="/", on_output=keep, output_limit=TAR_MESSAGES_BYTES_MAX)
    options["time_limit"] = TAR_TIME_LIMIT
    return await session.exec(*words, **options)


def _stays_inside(link: Path, depth: int) -> bool:
    """It may go up only at its start, so no other such link can change how far that leads."""
    ups = link.parts.count("..")
    return not link.is_absolute() and ups <= depth and ".." not in link.parts[ups:]


async def download_file(session: DisposableSession, source: str, target: Path) -> None:
    """A symlink is not followed, since root could read through it what the agent cannot."""
    wanted = PurePosixPath("/", source)
    at, parent = await _saved(session, str(wanted.parent))
    if (path := str(PurePosixPath(parent, wanted.name))) in CONTAINERS_OWN:
        return await _fetch_own(session, path, target)
    with session.disturbance.watching():
        async for info in session.client.ls(at, parent):
            if PurePosixPath(info.path).name == wanted.name and info.kind == "file":
                return await _fetch(session, at, path, info, target)
    raise FileNotFoundError(errno.ENOENT, "No such regular file", source)


async def _fetch(
    session: DisposableSession, at: Point, path: str, info: FileInfo, target: Path
) -> None:
    if info.size > GET_BYTES_MAX:
        raise Invalid(f"/{path} has {info.size} bytes, and a download at most {GET_BYTES_MAX}")
    await asyncio.to_thread(target.parent.mkdir, parents=True, exist_ok=True)
    with _files.replacing(target) as file:
        for offset in range(0, info.size, READ_BYTES_MAX):
            piece = await session.client.read(at, path, offset=offset, length=READ_BYTES_MAX)
            await asyncio.to_thread(file.write, piece)
        file.flush()
        os.fchmod(file.fileno(), info.mode & 0o777 | stat.S_IRUSR)
        os.utime(file.fileno(), (info.mtime.seconds, info.mtime.seconds))


async def _fetch_own(session: DisposableSession, path: str, target: Path) -> None:
    """The workspace has only the empty file on which this one is mounted."""
    done = await session.exec("cat", f"/{path}", user=0, cwd="/")
    if done.returncode != 0 or done.truncated:
        raise OSError(f"cannot read /{path} whole: {done.stderr.decode(errors='replace')}")
    with session.disturbance.watching():
        await asyncio.to_thread(target.parent.mkdir, parents=True, exist_ok=True)
        with _files.replacing(target) as file:
            file.write(done.stdout)


async def _saved(session: DisposableSession, directory: str) -> tuple[Point, str]:
    """Saves the workspace, and finds where in it a directory of the container is."""
    if (real := await _real_directory(session, directory)) is None:
        raise FileNotFoundError(errno.ENOENT, "No such directory", directory)
    with session.disturbance.watching():
        return await session.workspace.sync(), real


async def _real_directory(session: DisposableSession, path: str) -> str | None:
    script = 'cd -P "$1" && pwd -P'
    words = ("/bin/sh", "-c", script, "sh", str(PurePosixPath("/", path)))
    found = await session.exec(*words, user=0, cwd="/")
    return os.fsdecode(found.stdout[:-1]).lstrip("/") if found.returncode == 0 else None
