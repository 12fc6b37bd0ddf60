"""System calls on a mount, or on a plain directory."""

import ctypes
import errno
import mmap
import os
import stat
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from .contents import GARBAGE, code_of
from .model import (
    DIRECTORY,
    FILE,
    RECENT,
    SET_TIMES,
    SYMLINK,
    Node,
    Stamps,
    Step,
    Tree,
    linked,
    names,
)

UMASK = 0o022
"""What the model takes the process's to be."""

_LIBC = ctypes.CDLL(None, use_errno=True)
_XATTR = "user.checker"


def _libc(call: str, *args: object) -> None:
    if getattr(_LIBC, call)(*args) != 0:
        raise OSError(ctypes.get_errno(), f"{call} failed")


class Directory:
    """Works through a descriptor, so that a mount that goes away fails and cannot look empty."""

    def __init__(self, path: str) -> None:
        self._root = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        self._kept: ExitStack | None = None
        self._reusable: dict[tuple[str, int], int] = {}

    def close(self) -> None:
        os.close(self._root)

    def lease(self) -> str:
        return os.getxattr(self._root, "user.forklog.lease").decode()

    def touch(self) -> None:
        """Makes a change that the model does not see."""
        os.utime(self._root)

    @contextmanager
    def _opened(self, path: str, flags: int = os.O_RDONLY) -> Iterator[int]:
        descriptor = os.open(path, flags | os.O_NOFOLLOW, 0o644, dir_fd=self._root)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    @contextmanager
    def keeping_files_open(self) -> Iterator[None]:
        """Reuses descriptors, since an open or a close could be what keeps writes in order."""
        with ExitStack() as self._kept:
            try:
                yield
            finally:
                self._kept = None
                self._reusable.clear()

    def read(self) -> tuple[Tree, Stamps]:
        found = dict(self._walk(""))
        tree = linked({path: self._node(path, about) for path, about in found.items()})
        for path, about in found.items():
            if tree[path].kind != DIRECTORY and about.st_nlink != len(names(tree, path)):
                tree[path] = tree[path]._replace(kind=f"a file with {about.st_nlink} links")
        return tree, {path: [s.st_mtime_ns, s.st_ctime_ns, s.st_ino] for path, s in found.items()}

    def _walk(self, under: str) -> Iterator[tuple[str, os.stat_result]]:
        with self._opened(under or ".") as directory:
            paths = [under + name for name in os.listdir(directory)]
        for path in paths:
            about = os.lstat(path, dir_fd=self._root)
            yield path, about
            if stat.S_ISDIR(about.st_mode):
                yield from self._walk(f"{path}/")

    def _node(self, path: str, about: os.stat_result) -> Node:
        mode, inode = stat.S_IMODE(about.st_mode), str(about.st_ino)
        if stat.S_ISLNK(about.st_mode):
            return Node([], SYMLINK, mode, os.readlink(path, dir_fd=self._root), inode=inode)
        with self._opened(path) as file:
            xattr = ",".join(
                os.getxattr(file, name).decode() if name == _XATTR else name
                for name in os.listxattr(file)
                if name.startswith("user.")
            )
            if stat.S_ISDIR(about.st_mode):
                return Node([], DIRECTORY, mode, xattr=xattr, inode=inode)
            data = b"".join(iter(lambda: os.read(file, 1 << 20), b""))
        runs = code_of(path).decode(data) if len(data) == about.st_size else [[GARBAGE, 1]]
        mtime = about.st_mtime_ns if about.st_mtime_ns < SET_TIMES.stop else RECENT
        return Node(runs, FILE, mode, "", xattr, mtime, inode)

    def take(self, step: Step, saving: str | None = None) -> None:
        """Takes a step. `saving` is a flag such as `O_SYNC` for a write, or how to save a store."""
        match step.op:
            case "write" | "append":
                self._write(step, getattr(os, saving) if saving else 0)
            case "store":
                self._store(step, saving)
            case "truncate":
                with self._opened(step.path, os.O_WRONLY) as file:
                    os.ftruncate(file, step.length * code_of(step.path).unit)
            case "chmod":
                os.chmod(step.path, step.value, dir_fd=self._root)
            case "utime":
                os.utime(step.path, ns=(step.value, step.value), dir_fd=self._root)
            case "xattr":
                with self._opened(step.path) as file:
                    if step.text:
                        os.setxattr(file, _XATTR, step.text.encode())
                    else:
                        os.removexattr(file, _XATTR)
            case _:
                self._reusable.clear()
                self._change_names(step)

    def _change_names(self, step: Step) -> None:
        root = self._root
        match step.op:
            case "create":
                with self._opened(step.path, os.O_WRONLY | os.O_CREAT | os.O_EXCL):
                    pass
            case "mkdir":
                os.mkdir(step.path, 0o755, dir_fd=root)
            case "symlink":
                os.symlink(step.text, step.path, dir_fd=root)
            case "link":
                os.link(step.path, step.text, src_dir_fd=root, dst_dir_fd=root)
            case "rename":
                os.rename(step.path, step.text, src_dir_fd=root, dst_dir_fd=root)
            case "delete":
                os.unlink(step.path, dir_fd=root)
            case "rmdir":
                os.rmdir(step.path, dir_fd=root)

    def _write(self, step: Step, flags: int) -> None:
        code, appending = code_of(step.path), step.op == "append"
        data = memoryview(code.encode(step.value, step.offset, step.length))
        key = (step.path, flags | os.O_WRONLY | (os.O_APPEND if appending else 0))
        with ExitStack() as briefly:
            file = self._reusable.get(key)
            if file is None:
                file = (self._kept or briefly).enter_context(self._opened(*key))
            if self._kept:
                self._reusable[key] = file
            done = 0
            while done < len(data):
                if appending:
                    done += os.write(file, data[done:])
                else:
                    done += os.pwrite(file, data[done:], step.offset * code.unit + done)

    def _store(self, step: Step, saving: str | None) -> None:
        code = code_of(step.path)
        start, end = step.offset * code.unit, (step.offset + step.length) * code.unit
        with (
            open(os.memfd_create("store"), "r+b", buffering=0) as source,
            self._opened(step.path, os.O_RDWR) as file,
            mmap.mmap(file, end) as mapping,
        ):
            source.write(code.encode(step.value, step.offset, step.length))
            # The kernel does the copy, so that a dead mount gives EFAULT and not SIGBUS.
            with memoryview(mapping) as whole, whole[start:end] as part:
                if os.preadv(source.fileno(), [part], 0) < len(part):
                    raise OSError(errno.EFAULT, "the mount ended in the middle of a store")
            if saving == "msync":
                mapping.flush()
            elif saving:
                self.save("fsync", ".")

    def save(self, how: str, path: str) -> None:
        """Calls `fsync`, `fdatasync` or `syncfs` on a file or a directory."""
        with self._opened(path) as file:
            if how == "syncfs":
                _libc(how, file)
            else:
                getattr(os, how)(file)


def without_mount(stamps: Stamps) -> Stamps:
    """What a copy of the files keeps: only their mtimes."""
    return {path: stamp[:1] for path, stamp in stamps.items()}
