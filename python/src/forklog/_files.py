"""Files in and out of a mounted workspace. The host resolves each link as a command would."""

import asyncio
import base64
import contextlib
import errno
import functools
import itertools
import os
import stat
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import IO, Any

from ._config import StrPath, key_or_fresh
from ._servers import PIECE_BYTES_MAX, Servers, encoded
from .errors import Invalid, KeyReused, NotFound, Unavailable

Entry = dict[str, Any]
Write = Callable[[bytes], Awaitable[object]]
Owner = tuple[int, int]

# In base64 a whole piece is 683 KiB, and a request may have 1 MiB.
BATCH_BYTES_MAX = 900 << 10
# JSON may spell one byte of a path in six, and the path is sent twice.
JSON_BYTES_PER_PATH_BYTE = 8
JSON_BYTES_PER_ENTRY = 128
# It ends the key of a call whose last file the next call carries on with.
GOES_ON = "+file-goes-on+"
# It ends the last key, so that neither of two requests can pass for the start of the other.
LAST_CALL = "+last-call+"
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


def entries_of_file(file: IO[bytes], path: StrPath, mode: int | None) -> Iterator[Entry]:
    """The file stays writable until its last piece, since a host need not be root."""
    offset, piece = 0, file.read(PIECE_BYTES_MAX)
    while True:
        following = file.read(PIECE_BYTES_MAX)
        bits = mode | stat.S_IWUSR if following and mode is not None else mode
        yield {**path_fields(path), "mode": bits, "offset": offset, "data_base64": encoded(piece)}
        if not following:
            return
        offset, piece = offset + len(piece), following


def entries_of(
    source: StrPath, path: StrPath, skipped: Collection[Path], *, keeps_top: bool
) -> Iterator[Entry]:
    """It follows `source` if that is a symlink, and none below it.

    With `keeps_top`, the directory at `path` keeps its mode.
    """
    top = path_fields(path)
    try:
        for entry in _walk(Path(source).resolve(strict=True), os.fspath(path), skipped):
            if keeps_top and entry["path_base64"] == top["path_base64"]:
                entry["mode"] = None
            yield entry
    except OSError as cause:
        kind = NotFound if isinstance(cause, FileNotFoundError) else Invalid
        raise kind(f"cannot put {source}: {cause}") from None


def _listing(top: Path, top_path: str, skipped: Collection[Path]) -> list[tuple[Path, str, int]]:
    """It is whole before anything is sent, so that a special file leaves nothing half done."""
    waiting, found = [(top, top_path)], []
    while waiting:
        source, path = waiting.pop()
        if source in skipped:
            continue
        kind = source.lstat().st_mode
        if stat.S_ISDIR(kind):
            children = sorted(source.iterdir(), reverse=True)
            waiting += [(child, str(Path(path, child.name))) for child in children]
        elif not (stat.S_ISREG(kind) or stat.S_ISLNK(kind)):
            raise Invalid(f"cannot put {source}: it is not a file, a directory or a symlink")
        found.append((source, path, kind))
    return found


def _walk(top: Path, top_path: str, skipped: Collection[Path]) -> Iterator[Entry]:
    read_only = []
    for source, path, kind in _listing(top, top_path, skipped):
        mode = stat.S_IMODE(kind)
        if stat.S_ISLNK(kind):
            target = encoded(os.readlink(bytes(source)))  # noqa: PTH115 (a Path drops a last slash)
            yield {**path_fields(path), "kind": "symlink", "data_base64": target}
        elif stat.S_ISREG(kind):
            with os.fdopen(os.open(source, os.O_RDONLY | os.O_NOFOLLOW), "rb") as file:
                yield from entries_of_file(file, path, mode)
        else:
            entry = {**path_fields(path), "kind": "directory"}
            yield {**entry, "mode": mode | stat.S_IRWXU}
            if mode | stat.S_IRWXU != mode:
                read_only.append({**entry, "mode": mode})
    yield from reversed(read_only)


def _batches(entries: Iterable[Entry]) -> Iterator[tuple[list[Entry], str]]:
    """With each comes the mark for its key."""
    batch: list[Entry] = []
    total = 0
    for entry in entries:
        size = JSON_BYTES_PER_ENTRY + len(entry.get("data_base64", ""))
        size += JSON_BYTES_PER_PATH_BYTE * len(entry["path_base64"])
        if batch and total + size > BATCH_BYTES_MAX:
            yield batch, GOES_ON if entry.get("offset") else ""
            batch, total = [], 0
        batch.append(entry)
        total += size
    yield batch, LAST_CALL


async def put_tree(
    servers: Servers,
    lease: str,
    source: StrPath,
    path: StrPath,
    owner: Owner | None,
    key: str | None,
    skipped: Collection[Path] = (),
) -> None:
    """A directory gives its mode only to one that it makes, and so not to such as `/tmp`."""
    key, exists = key_or_fresh(key), False
    try:
        if await asyncio.to_thread(Path(source).is_dir):
            mode = stat.S_IMODE((await asyncio.to_thread(Path(source).stat)).st_mode)
            exists = await _found_directory(servers, lease, path, mode | stat.S_IRWXU, owner, key)
    except Unavailable as error:
        error.key = key
        raise
    await put(servers, lease, entries_of(source, path, skipped, keeps_top=exists), owner, key)


async def _found_directory(
    servers: Servers, lease: str, path: StrPath, mode: int, owner: Owner | None, key: str
) -> bool:
    """Whether `path` was a directory when this key was first used. If not, it is now."""
    try:
        await servers.call("get", {"lease": lease, **path_fields(path)})
        exists = False
    except NotFound:
        exists = False
    except Invalid as error:
        exists = error.code != "link_or_special_file"  # A directory is no file to get.
    # The host keeps the finding, as the request of a key.
    made = [] if exists else [{**path_fields(path), "kind": "directory", "mode": mode}]
    body = {"lease": lease, "owner": owner_field(owner), "files": made, "key": f"{key}/top"}
    try:
        await servers.call("put", body)
    except KeyReused as error:
        if error.code == "partly_put":
            raise
        return not exists
    return exists


async def put(
    servers: Servers, lease: str, entries: Iterable[Entry], owner: Owner | None, key: str | None
) -> None:
    batches, key = _batches(entries), key_or_fresh(key)
    for number in itertools.count():
        files, mark = await asyncio.to_thread(lambda: next(batches, ([], "")))
        if not files:
            return
        body = {"lease": lease, "owner": owner_field(owner), "files": files}
        try:
            await servers.call("put", {**body, "key": f"{key}/{number}{mark}"})
        except Unavailable as error:
            error.key = key
            raise


async def pieces(
    servers: Servers, lease: str, path: StrPath, limit: int, first: Any = None
) -> AsyncIterator[bytes]:
    """One version of a file, less what is appended meanwhile, or else `Invalid` at some piece.

    `first` is the answer for its first piece, if the caller has that.
    """
    offset, size, body = 0, None, {"lease": lease, **path_fields(path)}
    while size is None or offset < size:
        reply, first = first or await servers.call("get", {**body, "offset": offset}), None
        if version := reply.get("version"):
            body["version"] = version
        piece = base64.b64decode(reply["data_base64"])
        size = reply["size"] if size is None else size
        if size > limit:
            raise Invalid(f"{path} has {size} bytes", f"pass a `limit` above {limit}")
        if not piece and offset < size:
            raise Invalid(f"{path} shrank while it was read")
        yield piece[: size - offset]
        offset += len(piece)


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
