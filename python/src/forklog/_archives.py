"""Directories as tar archives, which is how the API imports and exports them."""

# An export makes a few calls for each of 100,000 files, and pathlib would double their cost.
# ruff: noqa: PTH101, PTH102, PTH211

import contextlib
import errno
import io
import os
import stat
import tarfile
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, NamedTuple, cast

from .errors import Invalid, NotFound

PART_BYTES = 1 << 20
XATTR_PREFIX = "SCHILY.xattr."
ACLS = ("system.posix_acl_access", "system.posix_acl_default")
LINUX_PATH_BYTES = 4096
# A mount holds more than ext4 does, and some file systems hold none.
NO_ROOM_FOR_XATTR = (errno.ENOSPC, errno.E2BIG, errno.ERANGE, errno.ENOTSUP)
END = bytes(2 * tarfile.BLOCKSIZE)

# It is given a path from the top, and whether that is a directory's.
Filter = Callable[[str, bool], bool]


class _AtOnce(bytes):
    """A part that must not wait for more."""


def pack(top: Path, is_sent: Filter | None = None) -> Iterator[bytes]:
    """The archive, in parts of about a megabyte. It follows no symlink under `top`."""
    pending = bytearray()
    with _importing(top), tarfile.TarFile(fileobj=io.BytesIO(), mode="w") as describer:
        for part in _members(describer, top.resolve(strict=True), is_sent):
            pending += part
            if len(pending) >= PART_BYTES or isinstance(part, _AtOnce):
                yield bytes(pending)
                pending.clear()
    yield bytes(pending) + END


def pack_image(image: Path) -> Iterator[bytes]:
    """An image is a directory, or an archive already."""
    if image.is_dir():
        yield from pack(image)
        return
    with _importing(image):
        if not image.is_file() and image.exists():
            raise Invalid(f"cannot import {image}: a retry could not read it again", "give a file")
        with image.open("rb") as file:
            while part := file.read(PART_BYTES):
                yield part


@contextlib.contextmanager
def _importing(top: Path) -> Iterator[None]:
    try:
        yield
    except OSError as cause:
        kind = NotFound if cause.errno == errno.ENOENT else Invalid
        raise kind(f"cannot import {top}: {cause}") from None


def _members(describer: tarfile.TarFile, top: Path, is_sent: Filter | None) -> Iterator[bytes]:
    if not top.is_dir():
        raise Invalid(f"cannot import {top}: it is not a directory")
    paths, first_names = [top], dict[tuple[int, int], str]()
    listings, versions = dict[Path, int](), dict[Path, int]()
    while paths:
        path = paths.pop()
        name = str(path.relative_to(top))
        if is_sent and path != top and not is_sent(name, stat.S_ISDIR(path.lstat().st_mode)):
            continue
        before, info = path.lstat(), describer.gettarinfo(path, name)
        if info is None:
            continue  # A socket, which tar has no type for.
        versions[path] = _version(before)
        # tarfile finds the other names only of regular files.
        if before.st_nlink > 1 and (info.issym() or info.isfifo()):
            first = first_names.setdefault((before.st_dev, before.st_ino), info.name)
            if first != info.name:
                info.type, info.linkname = tarfile.LNKTYPE, first
        seconds, nanos = divmod(abs(before.st_mtime_ns), 10**9)
        sign = "-" if before.st_mtime_ns < 0 else ""
        info.pax_headers = {"mtime": f"{sign}{seconds}.{nanos:09}", **_xattrs(path)}
        yield info.tobuf(tarfile.PAX_FORMAT)
        if info.isdir():
            children = _listing(path)
            paths += children
            listings[path] = hash(children)
        elif info.isfile():
            yield from _contents(path, info.size, before)
    # A file that has moved to a directory that was already listed is in no listing.
    for path, listed in listings.items():
        if hash(_listing(path)) != listed:
            raise Invalid(f"cannot import {path}: its names changed while the tree was read")
    # Files may belong together, as a database and its log do, so all must be of one moment.
    for path, version in versions.items():
        if _version(path.lstat()) != version:
            raise Invalid(f"cannot import {path}: it changed while the tree was read")


def _version(file: os.stat_result) -> int:
    if stat.S_ISDIR(file.st_mode):
        # Its names are compared by themselves, since a file that came and went changes nothing.
        return hash((file.st_mode, file.st_uid, file.st_gid))
    return hash((file.st_dev, file.st_ino, file.st_size, file.st_mtime_ns, file.st_ctime_ns))


def _listing(directory: Path) -> tuple[Path, ...]:
    return tuple(sorted(directory.iterdir(), reverse=True))


def _xattr_names(path: Path) -> list[str]:
    try:
        return os.listxattr(path, follow_symlinks=False) if hasattr(os, "listxattr") else []
    except OSError as cause:
        if cause.errno != errno.ENOTSUP:
            raise
        return []


def _xattrs(path: Path) -> dict[str, str]:
    names = _xattr_names(path)
    for name in names:
        if os.fsencode(name).decode(errors="replace") != name:
            raise Invalid(f"cannot import {path}: the name of its attribute {name!a} is not UTF-8")
    read = {name: os.getxattr(path, name, follow_symlinks=False) for name in names}
    return {_xattr_key(name): os.fsdecode(value) for name, value in read.items()}


def _xattr_key(name: str) -> str:
    """A key ends at the first `=`, so GNU tar escapes that and its own escape."""
    return XATTR_PREFIX + name.replace("%", "%25").replace("=", "%3D")


def _contents(path: Path, size: int, before: os.stat_result) -> Iterator[bytes]:
    with os.fdopen(os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file:
        left, last, sent, again = size, b"", 0, 0
        while left and (part := file.read(left % PART_BYTES or PART_BYTES)):
            yield last
            left, last, sent = left - len(part), part, zlib.crc32(part, sent)
        # A write through a mapping moves none of a file's times, so only a second read shows it.
        file.seek(0)
        for number in range(1, -(-size // PART_BYTES) + 1):
            again = zlib.crc32(file.read(PART_BYTES), again)
            # The server would give up an upload that stood still meanwhile.
            if number % 64 == 0 and last:
                yield _AtOnce(last[:1])
                last = last[1:]
        after = os.fstat(file.fileno())
    if left or again != sent or _version(after) != _version(before) or after.st_size != size:
        raise Invalid(f"cannot import {path}: it changed while it was read")
    yield last + bytes(-size % tarfile.BLOCKSIZE)


def check_empty(directory: Path) -> None:
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise Invalid(f"{directory} is not an empty directory", "an export overwrites nothing")


class Archive(NamedTuple):
    file: IO[bytes]
    members: list[tarfile.TarInfo]
    """Reading their headers takes longer than unpacking them, so it is done once."""


def read_whole(archive: IO[bytes]) -> Archive | None:
    """Gives `None` unless the archive is whole.

    tarfile takes one that stops between two members, or in a header, for a whole one.
    """
    archive.seek(0)
    try:
        with tarfile.open(fileobj=archive, mode="r:") as reader:
            members = reader.getmembers()
            archive.seek(reader.offset)
    except (tarfile.TarError, ValueError):
        return None
    return Archive(archive, members) if archive.read(len(END)) == END else None


def unpack(archive: Archive, directory: Path) -> int:
    """Returns the number of paths that lose an owner or an xattr which cannot be set here.

    tarfile's own extraction sets no xattrs, sets times only as floats, and follows symlinks.
    """
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    directory = directory.resolve()
    # Whatever is made in it would inherit these, as it may have.
    for name in set(ACLS).intersection(_xattr_names(directory)):
        os.removexattr(directory, name)
    restricted = 0
    with contextlib.closing(_Paths(directory)) as paths:
        for member in archive.members:
            try:
                restricted += not _make(archive.file, member, paths)
            except FileExistsError:
                message = f"cannot export {member.name!r}: an earlier file has taken its name"
                raise Invalid(message) from None
        # A directory's mode may shut us out, so go upwards.
        for member in reversed(archive.members):
            if member.isdir():
                restricted += not _set_attributes(paths.to(member.name), member)
    return restricted


class _Paths:
    """Gives paths that the kernel takes however deep they lie, with no symlink on the way.

    An unpacking replaces no name, so a directory that has been checked once stays sound.
    """

    def __init__(self, top: Path) -> None:
        self.top = top
        self._way: list[str] = []
        self._parent = os.open(top, os.O_RDONLY | os.O_DIRECTORY)

    def to(self, name: str) -> str:
        """The path is good until the next call."""
        steps = [it for it in name.split("/") if it not in ("", ".")]
        if name.startswith("/") or ".." in steps:
            raise Invalid(f"the archive's member {name!r} lies outside it")
        if steps[:-1] != self._way:
            self._enter(steps[:-1])
        path = "/".join([str(self.top), *steps])
        is_short = len(os.fsencode(path)) < LINUX_PATH_BYTES
        return path if is_short else f"/proc/self/fd/{self._parent}/{steps[-1]}"

    def close(self) -> None:
        os.close(self._parent)

    def _enter(self, way: list[str]) -> None:
        if way[: len(self._way)] != self._way:
            self._open(self.top)
            self._way = []
        for step in way[len(self._way) :]:
            self._open(step)
            self._way.append(step)

    def _open(self, name: Path | str) -> None:
        inner = os.open(name, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=self._parent)
        os.close(self._parent)
        self._parent = inner


def _make(archive: IO[bytes], member: tarfile.TarInfo, paths: _Paths) -> bool:
    """Never replaces a name, or writes through one. Says whether it has lost no attribute."""
    path = paths.to(member.name)
    if member.isdir():
        if path != str(paths.top):
            os.mkdir(path, 0o700)
        return True
    if member.islnk():
        with contextlib.closing(_Paths(paths.top)) as others:
            os.link(others.to(member.linkname), path, follow_symlinks=False)
        return True
    if member.isreg():
        _write(archive, member, path)
    elif member.issym():
        os.symlink(member.linkname, path)
    elif member.isfifo():
        os.mkfifo(path, 0o600)
    elif member.isdev():
        kind = stat.S_IFBLK if member.isblk() else stat.S_IFCHR
        os.mknod(path, kind | 0o600, os.makedev(member.devmajor, member.devminor))
    else:
        raise Invalid(f"cannot export {member.name!r}: its type is unknown")
    return _set_attributes(path, member)


def _write(archive: IO[bytes], member: tarfile.TarInfo, path: str) -> None:
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        # The stubs give `sparse` the wrong type. It has each run's offset and length.
        runs = cast(list[tuple[int, int]] | None, member.sparse)
        source = member.offset_data
        for offset, left in [(0, member.size)] if runs is None else runs:
            while left:
                if not (part := os.pread(archive.fileno(), min(left, PART_BYTES), source)):
                    raise Invalid(f"cannot export {member.name!r}: the archive ends within it")
                written = os.pwrite(file, part, offset)
                source, offset, left = source + written, offset + written, left - written
        if runs is not None:
            os.ftruncate(file, member.size)
    finally:
        os.close(file)


def _set_owner(path: str, member: tarfile.TarInfo) -> bool:
    try:
        os.chown(path, member.uid, member.gid, follow_symlinks=False)
    except OSError as cause:
        # The second is for an id that this user namespace lacks.
        if cause.errno not in (errno.EPERM, errno.EINVAL):
            raise
        return False
    return True


def _set_attributes(path: str, member: tarfile.TarInfo) -> bool:
    """Says whether it has set the owner and every xattr."""
    has_all = _set_owner(path, member)
    # An ACL may take away this user's right to set the others.
    for key, value in sorted(member.pax_headers.items(), key=lambda it: it[0].endswith(ACLS)):
        if key.startswith(XATTR_PREFIX):
            name = key.removeprefix(XATTR_PREFIX).replace("%3D", "=").replace("%25", "%")
            try:
                os.setxattr(path, name, os.fsencode(value), follow_symlinks=False)
            except OSError as cause:
                # The others carry rights. Without its ACL, a file's group has those of the mask.
                if not name.startswith("user.") or cause.errno not in NO_ROOM_FOR_XATTR:
                    raise
                has_all = False
    set_time(path, member)
    if not member.issym():
        os.chmod(path, member.mode)
    return has_all


def set_time(path: Path | str, member: tarfile.TarInfo) -> None:
    exact = member.pax_headers.get("mtime")
    mtime = int(exact.replace(".", "")) if exact else int(member.mtime) * 10**9
    os.utime(path, ns=(mtime, mtime), follow_symlinks=False)
