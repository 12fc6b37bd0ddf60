"""Files in and out of a trial's container, as `docker cp` moves them.

A download needs no room or packing tool in the container, and gives a directory as it was at one
moment. It reads the live mount, or a saved position if anything is changing or the directory is
large. It leaves out whatever could lead a framework astray on this machine: FIFOs, paths that are
too long, and symlinks that may point out of the destination. It also leaves out files that would
fill the disk, which would take the agent's score away.
"""

import asyncio
import contextlib
import errno
import os
import posixpath
import shutil
import stat
import tarfile
import tempfile
from collections import deque
from collections.abc import AsyncIterator, Iterator, Sequence
from decimal import Decimal
from pathlib import Path, PurePosixPath
from typing import IO, cast

from . import _archives, _files
from ._chores import do_chore
from ._disposable import DisposableSession
from ._disturbance import SMALL_BYTES
from ._exec import ExecOptions
from ._output import CompletedCommand, OutputFile
from ._transfers import Write
from .client import READ_BYTES_MAX
from .errors import Invalid, NotFound
from .models import FileInfo, Point

# Linux takes 4,095. The rest is for Harbor, which moves files and puts them into other containers.
PATH_BYTES_MAX = 3500
# What this machine says of a file that it cannot hold, with nothing wrong with the machine.
MISFITS = (errno.ENAMETOOLONG, errno.EILSEQ, errno.EINVAL, errno.EISDIR, errno.EFBIG, errno.EMLINK)
CONTAINERS_OWN = ("etc/hosts", "etc/hostname", "etc/resolv.conf")
# Harbor's own limit.
TAR_TIME_LIMIT = 600
TAR_MESSAGES_BYTES_MAX = 1 << 20
# However much a trial has downloaded, each download still gets enough for a reward.
LEAST_BYTES = 1 << 20
# A large download leaves this much of a disk to other trials.
RESERVE_BYTES = 2 * SMALL_BYTES
# Harbor packs and copies an artifact for a separate verifier. A download that leaves room for that
# also leaves some for each that follows, however many the agent has made large.
COPIES = 3
BLOCK_BYTES = 4096
# A live archive has no holes and is read twice, so past this size an export is surer.
LIVE_BYTES_MAX = 64 << 20
MEMBER_TYPES = {"file": tarfile.REGTYPE, "directory": tarfile.DIRTYPE, "symlink": tarfile.SYMTYPE}


class TooLarge(OSError):
    """As under Docker, a download that does not fit fails, and its trial goes on."""


class Room:
    """How much may be written to `target`, and first to an archive in `staging`, if any."""

    def __init__(
        self, session: DisposableSession, target: Path, staging: Path | None = None
    ) -> None:
        places = (
            (_existing(it), n) for it, n in ((target, COPIES), (staging, 1)) if it is not None
        )
        size = min((shutil.disk_usage(it).free - RESERVE_BYTES) // n for it, n in places)
        self._session, self._staging = session, staging
        self._earlier = session.disturbance.downloaded_bytes
        self.size = max(size, SMALL_BYTES - self._earlier, LEAST_BYTES)

    @classmethod
    def with_best_staging(cls, session: DisposableSession, target: Path) -> "Room":
        rooms = (
            cls(session, target, it) for it in (Path(tempfile.gettempdir()), _existing(target))
        )
        return max(rooms, key=lambda it: it.size)

    def new_archive(self) -> IO[bytes]:
        return tempfile.TemporaryFile(dir=self._staging)

    def require(self, size: int) -> None:
        self._session.disturbance.downloaded_bytes = self._earlier + min(size, self.size)
        if size > self.size:
            raise TooLarge(errno.EFBIG, f"there is room for a download of {self.size} bytes")

    def require_to_unpack(self, archive: IO[bytes]) -> None:
        archive.seek(0)
        with tarfile.open(fileobj=archive) as members:
            size = 0
            for member in members:
                parts = cast("list[tuple[int, int]] | None", member.sparse)
                size += BLOCK_BYTES + (member.size if parts is None else sum(n for _, n in parts))
                self.require(size)


class Mirror:
    """This machine's copy of a directory that Docker would mount, and so not copy at all.

    Harbor uploads such a copy again. That must not replace a file which only came from there,
    since a program may still be writing to it.
    """

    def __init__(self, copy: Path) -> None:
        self._copy, self._downloaded = copy, dict[Path, tuple[int, ...]]()

    @contextlib.asynccontextmanager
    async def downloading(self) -> AsyncIterator[None]:
        before = await asyncio.to_thread(self._versions)
        try:
            yield
        finally:
            after = await asyncio.to_thread(self._versions)
            self._downloaded.update(after.items() - before.items())

    async def upload(self, session: DisposableSession, target: str) -> None:
        with tempfile.TemporaryDirectory() as changes:
            await asyncio.to_thread(self._copy_changes, Path(changes))
            await upload(session, Path(changes), target)

    def _copy_changes(self, changes: Path) -> None:
        for path, version in self._versions().items():
            if self._downloaded.get(path) != version:
                copy = changes / path.relative_to(self._copy)
                copy.parent.mkdir(parents=True, exist_ok=True)
                if stat.S_ISDIR(path.lstat().st_mode):
                    copy.mkdir(exist_ok=True)
                    shutil.copymode(path, copy)
                else:
                    shutil.copy2(path, copy, follow_symlinks=False)
        shutil.copymode(self._copy, changes)

    def _versions(self) -> dict[Path, tuple[int, ...]]:
        found = ((it, it.lstat()) for it in (_below(self._copy) if self._copy.is_dir() else ()))
        return {path: (it.st_ino, it.st_mtime_ns, it.st_ctime_ns) for path, it in found}


def _existing(path: Path) -> Path:
    return next(it for it in (path.absolute(), *path.absolute().parents) if it.is_dir())


async def upload(session: DisposableSession, source: Path, target: str) -> None:
    """A directory `target` takes in a file, or a directory's files, and keeps its mode and time.

    The image had the programs for that at its start, so only the agent can have made them fail.
    """
    name, source = source.name, await asyncio.to_thread(source.resolve, strict=True)
    place, is_directory = PurePosixPath("/", target), await asyncio.to_thread(source.is_dir)
    if is_directory:
        await do_chore(session, "mkdir", "-p", "--", str(place))
    elif target.endswith("/") or await _real_directory(session, str(place)) is not None:
        place /= name
    owns = await asyncio.to_thread(_containers_own, source, place)
    # The top of an archive replaces a file that has its name, which a file's parent must not.
    top, name = (place, ".") if is_directory else (PurePosixPath("/"), posixpath.normpath(place))

    async def send(lease: str) -> None:
        archive = _files.archive_of(source, name, as_docker=True, skipped=owns.values())
        await _files.put_archive(session.client._servers, lease, source, archive, f"{top}/")

    with session.watching():
        try:
            # The agent may have put something in the way, which would stop Docker too.
            await session.put(send)
        except NotFound as cause:
            # This fails too if what has gone is the session, and not a directory of the agent's.
            await session.client.show(session.workspace.session)
            raise FileNotFoundError(errno.ENOENT, cause.message) from cause
    for name, file in owns.items():
        text = await asyncio.to_thread(file.read_bytes)
        if await do_chore(session, "/bin/sh", "-c", f"cat > /{name}", stdin=text) is None:
            raise OSError(f"the container's `cat` cannot write /{name}")


def _containers_own(source: Path, target: PurePosixPath) -> dict[str, Path]:
    """The files whose place `put` refuses, since it is the container's and not the workspace's."""
    places = ((it, PurePosixPath("/", it)) for it in CONTAINERS_OWN)
    files = {it: source / at.relative_to(target) for it, at in places if at.is_relative_to(target)}
    return {name: it for name, it in files.items() if it.is_file() and not it.is_symlink()}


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
    real = await _find_directory(session, source)
    try:
        with session.watching():
            copies = await _copy_live(session, real, target)
    except (TooLarge, Invalid):
        at = await _saved(session, real)
        with session.watching():
            copies = await _copy_saved(session, at, real, target)
    for path in map(PurePosixPath, CONTAINERS_OWN):
        if path.is_relative_to(real) and (copy := target / path.relative_to(real)) in copies:
            await _fetch_own(session, str(path), copy)


async def _copy_live(session: DisposableSession, top: str, target: Path) -> list[Path]:
    """Raises `TooLarge` or `Invalid`, with nothing written, if a saved position must be read."""
    room = Room.with_best_staging(session, target)
    room.size = min(room.size, LIVE_BYTES_MAX)
    servers = session.client._servers
    with room.new_archive() as archive:

        async def fetch(lease: str) -> None:
            archive.seek(0)
            archive.truncate()
            await _files.get_archive(servers, lease, f"/{top}", room.size, _writer(archive))

        try:
            await session.get(fetch)
        except NotFound as gone:
            # If it is the session that has gone, the save says so.
            raise Invalid(gone.message) from gone
        await asyncio.to_thread(room.require_to_unpack, archive)
        return await asyncio.to_thread(_unpack, archive, target)


def _writer(file: IO[bytes]) -> Write:
    return lambda data: asyncio.to_thread(lambda: file.write(data))


async def _copy_saved(session: DisposableSession, at: Point, top: str, target: Path) -> list[Path]:
    room = Room(session, target, Path(tempfile.gettempdir()))
    try:
        exported = session.client._exported(at, top, privileged=False, on_size=room.require)
        async with exported as (archive, _):
            await asyncio.to_thread(room.require_to_unpack, archive.file)
            return await asyncio.to_thread(_unpack, archive.file, target)
    except (TooLarge, Invalid):
        # A server refuses a whole export for one long path. The directory may hold the reward,
        # so the rest of it must still come.
        room = Room.with_best_staging(session, target)
        with room.new_archive() as smaller:
            async for part in _smallest_as_archive(session, at, top, room.size):
                await asyncio.to_thread(smaller.write, part)
            return await asyncio.to_thread(_unpack, smaller, target)


async def _smallest_as_archive(
    session: DisposableSession, at: Point, top: str, room: int
) -> AsyncIterator[bytes]:
    """As many of the files below `top` as fit. The nearest come first among those of one size."""
    found, waiting = list[tuple[PurePosixPath, FileInfo]](), deque([PurePosixPath()])
    while waiting and len(found) * BLOCK_BYTES < room:
        directory = waiting.popleft()
        async for info in session.client.ls(at, PurePosixPath(top, directory)):
            name = directory / PurePosixPath(info.path).name
            if info.kind in MEMBER_TYPES and len(bytes(name)) <= PATH_BYTES_MAX:
                found.append((name, info))
                if info.kind == "directory":
                    waiting.append(name)
    for name, info in sorted(found, key=lambda it: _content_size(it[1]) // BLOCK_BYTES):
        member = _member(str(name), info)
        room -= member.size + BLOCK_BYTES
        if room < 0:
            break
        yield member.tobuf()
        async for piece in _pieces(session, at, str(top / name), member.size):
            yield piece
        yield bytes(-member.size % tarfile.BLOCKSIZE)
    yield bytes(2 * tarfile.BLOCKSIZE)


def _member(name: str, info: FileInfo) -> tarfile.TarInfo:
    member = tarfile.TarInfo(name)
    member.type, member.size = MEMBER_TYPES[info.kind], _content_size(info)
    member.mode = info.mode & 0o777
    mtime = Decimal(info.mtime.seconds) + Decimal(info.mtime.nanos).scaleb(-9)
    member.pax_headers = {"mtime": f"{mtime:.9f}"}
    member.linkname = info.target.path if info.target else ""
    return member


def _content_size(info: FileInfo) -> int:
    return info.size if info.kind == "file" else 0


async def _pieces(
    session: DisposableSession, at: Point, path: str, size: int
) -> AsyncIterator[bytes]:
    for offset in range(0, size, READ_BYTES_MAX):
        yield await session.client.read(at, path, offset=offset, length=READ_BYTES_MAX)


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
    session: DisposableSession, source: str, archive: IO[bytes], exclude: Sequence[str], room: Room
) -> CompletedCommand:
    """The image's `tar` decides what a pattern means, as under Docker, but needs no room."""
    keep = OutputFile(archive, room.size)
    words = ["tar", "czf", "-", *(f"--exclude={it}" for it in exclude), "-C", source, "."]
    options = ExecOptions(user=0, cwd="/", on_output=keep, output_limit=TAR_MESSAGES_BYTES_MAX)
    options["time_limit"] = TAR_TIME_LIMIT
    done = await session.exec(*words, **options)
    room.require(archive.tell())
    return done


def _stays_inside(link: Path, depth: int) -> bool:
    """It may go up only at its start, so no other such link can change how far that leads."""
    ups = link.parts.count("..")
    return not link.is_absolute() and ups <= depth and ".." not in link.parts[ups:]


async def download_file(session: DisposableSession, source: str, target: Path) -> None:
    """A symlink is not followed, since root could read through it what the agent cannot."""
    if await asyncio.to_thread(target.is_dir):
        # The agent has put a file where its task expects a directory, which is no disturbance.
        raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), str(target))
    wanted = PurePosixPath("/", source)
    with session.watching():
        if await _fetch_live(session, wanted, target):
            return
    parent = await _find_directory(session, str(wanted.parent))
    if (path := str(PurePosixPath(parent, wanted.name))) in CONTAINERS_OWN:
        return await _fetch_own(session, path, target)
    at = await _saved(session, parent)
    with session.watching():
        async for info in session.client.ls(at, parent):
            if PurePosixPath(info.path).name == wanted.name and info.kind == "file":
                async with _storing(
                    session, target, info.size, info.mode, info.mtime.seconds
                ) as write:
                    async for piece in _pieces(session, at, path, info.size):
                        await write(piece)
                return
    raise FileNotFoundError(errno.ENOENT, "No such regular file", source)


async def _fetch_live(session: DisposableSession, path: PurePosixPath, target: Path) -> bool:
    """Copies a regular file that holds still, and so spares the agent's time a save of the rest."""
    servers = session.client._servers

    async def fetch(lease: str) -> bool:
        first = await servers.call("get", {"lease": lease, **_files.path_fields(path)})
        if status := first.get("status"):
            size = first["size"]
            async with _storing(session, target, size, status["mode"], status["mtime"]) as write:
                await _files.get(servers, lease, path, size, write, first)
        return bool(status)

    with contextlib.suppress(Invalid, NotFound):
        return await session.get(fetch)
    return False


@contextlib.asynccontextmanager
async def _storing(
    session: DisposableSession, target: Path, size: int, mode: int, mtime: int
) -> AsyncIterator[Write]:
    Room(session, target).require(size)
    await asyncio.to_thread(target.parent.mkdir, parents=True, exist_ok=True)
    with _files.replacing(target) as file:
        yield _writer(file)
        file.flush()
        os.fchmod(file.fileno(), mode & 0o777 | stat.S_IRUSR)
        os.utime(file.fileno(), (mtime, mtime))


async def _fetch_own(session: DisposableSession, path: str, target: Path) -> None:
    """The workspace has only the empty file on which this one is mounted."""
    if (text := await do_chore(session, "cat", f"/{path}")) is None:
        raise OSError(f"the container's `cat` cannot read /{path} whole")
    with session.watching():
        await asyncio.to_thread(target.parent.mkdir, parents=True, exist_ok=True)
        with _files.replacing(target) as file:
            file.write(text)


async def _find_directory(session: DisposableSession, directory: str) -> str:
    """Where in the workspace a directory of the container is."""
    if (real := await _real_directory(session, directory)) is not None:
        return real
    if await _real_directory(session, "/") != "":
        # The agent has broken the shell, which a download under Docker does not need.
        return directory.strip("/")
    raise FileNotFoundError(errno.ENOENT, "No such directory", directory)


async def _saved(session: DisposableSession, directory: str) -> Point:
    """Saves the workspace, which must then have that directory. Docker would need no save."""
    with session.watching():
        with session.disturbance.clock.stopped():
            at = await session.workspace.sync()
        # It may just have been removed, or lie in `/dev`, from where Docker copies nothing.
        with contextlib.suppress(Invalid, NotFound):
            await anext(session.client.ls(at, directory, page_size=1), None)
            return at
        # This fails too if what has gone is the session.
        await anext(session.client.ls(at, page_size=1), None)
    raise FileNotFoundError(errno.ENOENT, "No such directory", f"/{directory}")


async def _real_directory(session: DisposableSession, path: str) -> str | None:
    script = 'cd -P "$1" && pwd -P'
    words = ("/bin/sh", "-c", script, "sh", str(PurePosixPath("/", path)))
    found = await do_chore(session, *words) or b""
    is_path = found.startswith(b"/") and b"\0" not in found and len(found) <= PATH_BYTES_MAX
    return os.fsdecode(found[:-1]).lstrip("/") if is_path else None
