"""System calls on a mount, or on a plain directory."""

import ctypes
import mmap
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from .model import BLOCK, Step, Tree, decode, encode

_LIBC = ctypes.CDLL(None, use_errno=True)


class Directory:
    """Works through a descriptor, so that a mount that goes away fails and cannot look empty."""

    def __init__(self, path: str) -> None:
        self._root = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        self._kept: ExitStack | None = None

    def close(self) -> None:
        os.close(self._root)

    def lease(self) -> str:
        return os.getxattr(self._root, "user.forklog.lease").decode()

    def touch(self) -> None:
        """Makes a change that the model does not see."""
        os.utime(self._root)

    @contextmanager
    def _opened(self, path: str, flags: int) -> Iterator[int]:
        descriptor = os.open(path, flags, 0o644, dir_fd=self._root)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    @contextmanager
    def keeping_files_open(self) -> Iterator[None]:
        """Puts off closing written files, since a close could be what keeps writes in order."""
        with ExitStack() as self._kept:
            try:
                yield
            finally:
                self._kept = None

    def read(self, under: str = "") -> Tree:
        tree: Tree = {}
        with self._opened(under or ".", os.O_RDONLY) as directory:
            entries = [(entry.name, entry.is_dir()) for entry in os.scandir(directory)]
        for name, is_directory in entries:
            if is_directory:
                tree |= self.read(f"{under}{name}/")
                continue
            with self._opened(under + name, os.O_RDONLY) as file:
                tree[under + name] = decode(b"".join(iter(lambda: os.read(file, 1 << 20), b"")))
        return tree

    def take(self, step: Step, saving: str | None = None) -> None:
        """Takes a step. `saving` is `O_SYNC` or `O_DSYNC` for a write, or `msync` for a store."""
        match step.op:
            case "create":
                with self._opened(step.path, os.O_WRONLY | os.O_CREAT | os.O_EXCL):
                    pass
            case "delete":
                os.unlink(step.path, dir_fd=self._root)
            case "rename":
                os.rename(step.path, step.to, src_dir_fd=self._root, dst_dir_fd=self._root)
            case "truncate":
                with self._opened(step.path, os.O_WRONLY) as file:
                    os.ftruncate(file, step.blocks * BLOCK)
            case "write":
                self._write(step, getattr(os, saving) if saving else 0)
            case "store":
                self._store(step, msync=saving is not None)

    def _write(self, step: Step, flags: int) -> None:
        data = memoryview(encode(step.tag, step.offset, step.blocks))
        with ExitStack() as briefly:
            opening = self._opened(step.path, os.O_WRONLY | flags)
            file = (self._kept or briefly).enter_context(opening)
            done = 0
            while done < len(data):
                done += os.pwrite(file, data[done:], step.offset * BLOCK + done)

    def _store(self, step: Step, msync: bool) -> None:
        start, end = step.offset * BLOCK, (step.offset + step.blocks) * BLOCK
        with (
            open(os.memfd_create("store"), "r+b", buffering=0) as source,
            self._opened(step.path, os.O_RDWR) as file,
            mmap.mmap(file, end) as mapping,
        ):
            source.write(encode(step.tag, step.offset, step.blocks))
            # The kernel does the copy, so that a dead mount gives EFAULT and not SIGBUS.
            with memoryview(mapping) as whole, whole[start:end] as part:
                os.preadv(source.fileno(), [part], 0)
            if msync:
                mapping.flush()
        if not msync:
            # Nothing can refuse a store, even in a mount that is being paused. It has finished
            # only if the mount still took changes once the page was written back.
            self.touch()

    def save(self, how: str, path: str) -> None:
        """Calls `fsync`, `fdatasync` or `syncfs` on a file or a directory."""
        with self._opened(path, os.O_RDONLY) as file:
            if how != "syncfs":
                getattr(os, how)(file)
            elif _LIBC.syncfs(file) != 0:
                raise OSError(ctypes.get_errno(), "syncfs failed")
