"""Odd files to store, and all that a program can see of a tree."""

import hashlib
import os
import stat
from pathlib import Path
from random import Random

Listing = dict[bytes, tuple[object, ...]]
_NUMBER_AT = 5
_LARGE_NUMBER = 1 << 30


def listing(top: Path) -> Listing:
    """Each name's kind and mode, owner, time, attributes, links, inode number and bytes."""
    found: Listing = {}
    root = bytes(top)
    for directory, directories, files in os.walk(root, onerror=_fail):
        for path in (os.path.join(directory, it) for it in directories + files):
            about = os.lstat(path)
            names = sorted(os.listxattr(path, follow_symlinks=False))
            attributes = [(it, os.getxattr(path, it, follow_symlinks=False)) for it in names]
            facts: list[object] = [about.st_mode, about.st_uid, about.st_gid, about.st_mtime_ns]
            facts += [attributes, about.st_ino]
            if stat.S_ISREG(about.st_mode):
                with open(path, "rb") as file:
                    facts += [about.st_nlink, hashlib.file_digest(file, "sha256").hexdigest()]
            elif stat.S_ISLNK(about.st_mode):
                facts.append(os.readlink(path))
            found[os.path.relpath(path, root)] = tuple(facts)
    return found


def with_large_numbers_of(old: Listing, seen: Listing) -> Listing:
    """Undoes the one change that the manual allows: a large inode number of 0.1's is replaced."""
    undone = dict(seen)
    for name in old.keys() & seen.keys():
        if isinstance(number := old[name][_NUMBER_AT], int) and number >= _LARGE_NUMBER:
            undone[name] = (*seen[name][:_NUMBER_AT], number, *seen[name][_NUMBER_AT + 1 :])
    return undone


def contents(seen: Listing) -> dict[bytes, object]:
    """What a copy or a merge must keep of each file and symlink."""
    return {
        name: (facts[0], facts[-1])
        for name, facts in seen.items()
        if isinstance(mode := facts[0], int) and (stat.S_ISREG(mode) or stat.S_ISLNK(mode))
    }


def write_odd_files(top: Path, random: Random) -> None:
    deep = top.joinpath(*["d"] * 40)
    deep.mkdir(parents=True)
    for name in "many", "empty":
        (top / name).mkdir()
    for name in "n" * 255, "two\nlines", " -*?\\", "é😀", os.fsdecode(b"\xff\xfe"):
        (deep / name).write_bytes(random.randbytes(random.randrange(9000)))
    for number in range(300):
        (top / f"many/{number}").write_bytes(random.randbytes(number))
    (top / "large").write_bytes(random.randbytes(3 << 20))
    (top / "lines").write_text("".join(f"{n}\n" for n in range(9000)))
    with (top / "sparse").open("wb") as file:
        file.seek(5 << 20)
        file.write(b"middle")
        file.truncate(9 << 20)
    (top / "twin").hardlink_to(top / "many/7")
    (top / "link").symlink_to("many/8")
    (top / "dangling").symlink_to("nowhere/" * 100)
    os.mkfifo(top / "pipe")
    for path, mode in ("many/1", 0o4755), ("many/2", 0), ("empty", 0o1777):
        (top / path).chmod(mode)
    os.setxattr(top / "many/3", "user.note", random.randbytes(900))
    os.utime(top / "many/4", ns=(0, -(10**18) - 1))
    os.utime(top / "many/5", ns=(0, 5 * 10**18 + 1))


def edit(top: Path, random: Random) -> None:
    """Changes what `write_odd_files` made, in place and by name."""
    with (top / "large").open("r+b") as file:
        file.seek(random.randrange(3 << 20))
        file.write(random.randbytes(random.choice([1, 5000, 200_000])))
    os.truncate(top / "sparse", random.randrange(9 << 20))
    with (top / "twin").open("ab") as file:
        file.write(random.randbytes(9))
    moved, removed = random.sample(sorted((top / "many").glob("???*")), 2)
    moved.rename(top / f"many/{random.getrandbits(40)}")
    removed.unlink()
    (top / f"many/{random.getrandbits(40)}").write_bytes(random.randbytes(3000))
    os.setxattr(top / "lines", "user.edit", random.randbytes(8))


def _fail(error: OSError) -> None:
    raise error
