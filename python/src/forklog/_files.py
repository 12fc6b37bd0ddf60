"""Files in and out of a mounted workspace. The host resolves each link as a command would."""

import asyncio
import base64
import contextlib
import errno
import functools
import os
import stat
import tarfile
import uuid
from collections.abc import AsyncGenerator, AsyncIterator, Collection, Iterator
from pathlib import Path
from typing import IO, Any

from . import _transfers
from ._config import StrPath, key_or_fresh
from ._servers import PIECE_BYTES_MAX, Servers, encoded
from ._transfers import PART_BYTES, Write
from .errors import Invalid, NotFound, Unavailable

Owner = tuple[int, int]

# The kernel follows no more.
LINKS_MAX = 40
# Nothing tells a writer that a FIFO has got a reader.
READER_POLL_INTERVAL = 0.02
ACL = "system.posix_acl_access"


def path_fields(path: StrPath) -> dict[str, str]:
    exact = os.fspath(path).encode(errors="surrogateescape")
    return {"path": exact.decode(errors="replace"), "path_base64": encoded(exact)}


def owner_field(owner: Owner | None) -> dict[str, int] | None:
    return None if owner is None else {"uid": owner[0], "gid": owner[1]}


async def write_file(
    servers: Servers,
    lease: str,
    path: StrPath,
    data: bytes,
    mode: int | None,
    owner: Owner | None,
    key: str | None,
) -> None:
    async def parts() -> AsyncGenerator[bytes]:
        yield data

    await _put(servers, lease, {**path_fields(path), "mode": mode}, parts(), owner, key)


async def put_tree(
    servers: Servers,
    lease: str,
    source: StrPath,
    path: StrPath,
    owner: Owner | None,
    key: str | None,
    *,
    tar: bool = False,
) -> None:
    """It follows `source` if that is a symlink, and none below it."""
    with _putting(source):
        top = await asyncio.to_thread(Path(source).resolve, strict=True)
        mode = (await asyncio.to_thread(top.stat)).st_mode
    file: dict[str, Any]
    if tar:
        file, parts = {"kind": "archive", "keeps_times": True}, _contents(top)
    elif stat.S_ISDIR(mode):
        file, parts = {"kind": "archive"}, archive_of(top, ".")
    else:
        _check_kind(top, mode)
        file, parts = {"mode": stat.S_IMODE(mode)}, _contents(top)
    await _put(servers, lease, {**path_fields(path), **file}, _read(source, parts), owner, key)


async def put_archive(
    servers: Servers, lease: str, source: Path, archive: Iterator[bytes], path: StrPath
) -> None:
    """Unpacks an archive of `source` in the directory `path`, with its times."""
    file = {**path_fields(path), "kind": "archive", "keeps_times": True}
    await _put(servers, lease, file, _read(source, archive), None, None)


async def _put(
    servers: Servers,
    lease: str,
    file: dict[str, Any],
    parts: AsyncGenerator[bytes],
    owner: Owner | None,
    key: str | None,
) -> None:
    names = {"lease": lease, "key": key_or_fresh(key)}
    body = {**names, "owner": owner_field(owner)}
    try:
        async with contextlib.aclosing(parts):
            upload = _transfers.Upload(parts)
            if (whole := await upload.whole_within(PIECE_BYTES_MAX)) is not None:
                await servers.call(
                    "put", {**body, "files": [{**file, "data_base64": encoded(whole)}]}
                )
            else:
                await servers.call("put", {**body, "files": [file], "streamed": True})
                await upload.send(servers, names)
    except Unavailable as error:
        error.key = names["key"]
        raise


@contextlib.contextmanager
def _putting(source: StrPath) -> Iterator[None]:
    try:
        yield
    except OSError as cause:
        kind = NotFound if isinstance(cause, FileNotFoundError) else Invalid
        raise kind(f"cannot put {source}: {cause}") from None


async def _read(source: StrPath, pieces: Iterator[bytes]) -> AsyncGenerator[bytes]:
    def gather() -> bytes:
        gathered, size = list[bytes](), 0
        with _putting(source):
            while size < PART_BYTES and (piece := next(pieces, None)) is not None:
                gathered.append(piece)
                size += len(piece)
        return b"".join(gathered)

    while part := await asyncio.to_thread(gather):
        yield part
        if len(part) < PART_BYTES:
            return


def _check_kind(source: Path, mode: int) -> None:
    if not (stat.S_ISDIR(mode) or stat.S_ISREG(mode) or stat.S_ISLNK(mode)):
        raise Invalid(f"cannot put {source}: it is not a file, a directory or a symlink")


def _opened_source(source: Path) -> IO[bytes]:
    return os.fdopen(os.open(source, os.O_RDONLY | os.O_NOFOLLOW), "rb", buffering=0)


def _contents(source: Path) -> Iterator[bytes]:
    with _opened_source(source) as file:
        yield from iter(functools.partial(file.read, PART_BYTES), b"")


def archive_of(
    top: Path, name: str, *, as_docker: bool = False, skipped: Collection[Path] = ()
) -> Iterator[bytes]:
    """A tar archive in which `top` has this name. `as_docker` keeps hard links and times."""
    waiting, listed = [(top, name)], []
    # The listing is whole before anything is sent, so that a special file leaves nothing half done.
    while waiting:
        source, name = waiting.pop()
        if source in skipped:
            continue
        _check_kind(source, (found := source.lstat()).st_mode)
        if stat.S_ISDIR(found.st_mode):
            waiting += [(it, f"{name}/{it.name}") for it in sorted(source.iterdir(), reverse=True)]
        listed.append((source, name, found))
    firsts = dict[tuple[int, int], str]()
    for source, name, found in listed:
        member = tarfile.TarInfo(name)
        member.mode, member.mtime = stat.S_IMODE(found.st_mode), int(found.st_mtime) * as_docker
        if stat.S_ISDIR(found.st_mode):
            member.type = tarfile.DIRTYPE
        elif stat.S_ISLNK(found.st_mode):
            # A `Path` would drop a last slash.
            member.type, member.linkname = tarfile.SYMTYPE, os.readlink(source)  # noqa: PTH115
        elif as_docker and (first := firsts.setdefault((found.st_dev, found.st_ino), name)) != name:
            member.type, member.linkname = tarfile.LNKTYPE, first
        else:
            yield from _file_member(member, source)
            continue
        yield _header(member)
    yield bytes(2 * tarfile.BLOCKSIZE)


def _header(member: tarfile.TarInfo) -> bytes:
    return member.tobuf(tarfile.PAX_FORMAT, "utf-8", "surrogateescape")


def _file_member(member: tarfile.TarInfo, source: Path) -> Iterator[bytes]:
    with _opened_source(source) as file:
        left = member.size = os.fstat(file.fileno()).st_size
        yield _header(member)
        while left:
            if not (piece := file.read(min(left, PART_BYTES))):
                raise Invalid(f"cannot put {source}: it shrank while it was read")
            left -= len(piece)
            yield piece
    yield bytes(-member.size % tarfile.BLOCKSIZE)


async def get(
    servers: Servers, lease: str, path: StrPath, limit: int, write: Write, first: Any = None
) -> None:
    """Writes one version of a file, less what is appended meanwhile, or else raises `Invalid`.

    `first` is the answer to its `get`, if the caller has that.
    """
    first = first or await servers.call("get", {"lease": lease, **path_fields(path)})
    if first["size"] > limit:
        raise Invalid(f"{path} has {first['size']} bytes", f"pass a `limit` above {limit}")
    await write(start := base64.b64decode(first["data_base64"]))
    if version := first.get("version"):
        await _transfers.download(servers, {"lease": lease, "key": version}, len(start), write)


async def read_file(servers: Servers, lease: str, path: StrPath, limit: int) -> bytes:
    parts = list[bytes]()

    async def keep(part: bytes) -> None:
        parts.append(part)

    await get(servers, lease, path, limit, keep)
    return b"".join(parts)


async def get_archive(
    servers: Servers, lease: str, path: StrPath, limit: int, write: Write
) -> None:
    """As `get`, for a tar archive of a directory as it was at one moment."""
    size = 0

    async def write_within_limit(part: bytes) -> None:
        nonlocal size
        if (size := size + len(part)) > limit:
            raise Invalid(f"the archive of {path} has over {limit} bytes", "pass a higher `limit`")
        await write(part)

    first = await servers.call("get", {"lease": lease, **path_fields(path), "archive": True})
    await get(servers, lease, path, limit, write_within_limit, first)


def is_stream(name: Path) -> bool:
    """Whether it is a FIFO, a device or a descriptor, whose bytes pass only once."""
    try:
        mode = name.stat().st_mode
    except OSError:
        return False
    return not (stat.S_ISREG(mode) or stat.S_ISDIR(mode)) or _is_descriptor(name)


@contextlib.contextmanager
def replacing(destination: Path) -> Iterator[IO[bytes]]:
    """A file that takes the place of `destination` only once it is whole."""
    partial = destination.with_name(f".forklog-{uuid.uuid4().hex}")
    try:
        with partial.open("xb") as file:
            yield file
        partial.replace(destination)
    finally:
        partial.unlink(missing_ok=True)


@contextlib.asynccontextmanager
async def overwriting(destination: Path) -> AsyncIterator[Write]:
    """As `replacing`, but it follows a link, and the new file has the old one's rights."""
    try:
        old = await asyncio.to_thread(destination.stat)
    except FileNotFoundError:
        old = None
    if old is not None and stat.S_ISFIFO(old.st_mode):
        pipe = await _open_pipe(destination)
        try:
            yield functools.partial(_write_pipe, pipe)
        finally:
            os.close(pipe)
        return
    with _opened(destination, old) as file:

        def write(data: bytes) -> None:
            file.write(data)
            file.flush()

        yield lambda data: asyncio.to_thread(write, data)


async def _open_pipe(name: Path) -> int:
    """To wait in `open` would stop the client's renewals, or take a thread that nothing can end."""
    while True:
        try:
            return os.open(name, os.O_WRONLY | os.O_NONBLOCK)
        except OSError as cause:
            if cause.errno != errno.ENXIO:
                raise
        await asyncio.sleep(READER_POLL_INTERVAL)


async def _write_pipe(pipe: int, data: bytes) -> None:
    loop, rest = asyncio.get_running_loop(), memoryview(data)
    while rest:
        try:
            rest = rest[os.write(pipe, rest) :]
        except BlockingIOError:
            has_room = asyncio.Event()
            loop.add_writer(pipe, has_room.set)
            try:
                await has_room.wait()
            finally:
                loop.remove_writer(pipe)


@contextlib.contextmanager
def _opened(destination: Path, old: os.stat_result | None) -> Iterator[IO[bytes]]:
    if old is not None and (not stat.S_ISREG(old.st_mode) or _is_descriptor(destination)):
        # A device or a descriptor has no name that could be taken over.
        with destination.open("wb") as stream:
            yield stream
        return
    real = destination.resolve()
    if old is not None and not os.access(real, os.W_OK):
        raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(destination))
    with replacing(real) as file:
        if old is not None:
            _give_rights(file.fileno(), real, old)
        yield file


def _is_descriptor(name: Path) -> bool:
    """Whether its links lead through `/proc`, whose links stand for open files."""
    for _ in range(LINKS_MAX):
        if not name.is_symlink():
            break
        if name.parent.resolve().is_relative_to("/proc"):
            return True
        name = name.parent / name.readlink()
    return False


def _give_rights(new: int, path: Path, old: os.stat_result) -> None:
    # Only root can give a file away, but a member can keep its group.
    for ids in ((-1, old.st_gid), (old.st_uid, -1)):
        with contextlib.suppress(OSError):
            os.fchown(new, *ids)
    # With an ACL, a mode's bits for the group are only a mask. The new file may inherit another.
    if hasattr(os, "listxattr"):
        try:
            if ACL in os.listxattr(path):
                os.setxattr(new, ACL, os.getxattr(path, ACL))
            elif ACL in os.listxattr(new):
                os.removexattr(new, ACL)
        except OSError as cause:
            if cause.errno != errno.ENOTSUP:
                raise
    os.fchmod(new, old.st_mode & 0o777)
