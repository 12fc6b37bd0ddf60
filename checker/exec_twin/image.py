"""The task image that both sides start from, and a description of the files that they leave."""

import hashlib
import os
import stat
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from ..images import write_image


@dataclass(frozen=True)
class Settings:
    """An image's `ENV`, `WORKDIR` and `USER`."""

    env: dict[str, str] = field(default_factory=dict)
    cwd: str = ""
    user: str = ""


SETTINGS = (
    Settings(),
    Settings({"PATH": "/opt/bin:/usr/sbin:/usr/bin", "LANG": "C.UTF-8", "A": "b=c d"}, "/repo"),
    Settings({"HOME": "/srv", "EMPTY": ""}, "/repo/src", "agent"),
    Settings({"HOSTNAME": "given"}, "/made/by/the/runtime"),
    Settings({}, "/repo", "1500:1600"),
)

_PREPARE = r"""
groupadd -g 1600 team; groupadd -g 1601 extra
useradd -m -u 1500 -G team,extra,sudo -s /bin/bash agent
echo 'agent ALL=(ALL) NOPASSWD: ALL' >/etc/sudoers.d/agent
mkdir -p /repo/src /opt/bin /closed /srv; chmod 700 /closed; cd /repo
seq 1000 >src/numbers; printf 'one\ntwo\n' >README
git init -q -b main --template= .; git add -A
GIT_AUTHOR_DATE='@1 +0000' GIT_COMMITTER_DATE='@1 +0000' git -c user.name=a -c user.email=a@b \
    commit -qm first
chown -R agent:team /repo; chmod -R a+rwX /repo
cd /opt/bin
printf '#!/bin/sh\necho "script $0 $*"\n' >script
printf '#!/missing/interpreter\n' >no-interpreter
printf '#!/bin/sh\r\necho crlf\r\n' >crlf
printf 'echo no first line\n' >no-shebang
printf '\177ELF\002\001\001' >damaged
: >empty; chmod 755 *
cp script unexecutable; chmod 644 unexecutable
cp script roots-only; chmod 700 roots-only
ln -s nowhere dangling; ln -s loop loop
cp /usr/bin/id set-id; chown agent:team set-id; chmod 6755 set-id
"""
_NOT_SAVED = {"dev", "proc", "sys", ".dockerenv"}
_NOT_SAVED |= {f"etc/{name}" for name in ("hosts", "hostname", "resolv.conf", "mtab")}
"""Docker keeps these in its init layer or in mounts, so `docker commit` leaves them out too."""


def prepare(debian: Path, root: Path) -> bytes:
    """Unpacks a Debian system, adds users and programs that fail to start, and packs it again."""
    root.mkdir()
    subprocess.run(["tar", "-xpf", debian, "--numeric-owner", "-C", root], check=True)
    variables = {"PATH": "/usr/sbin:/usr/bin"}
    subprocess.run(["chroot", root, "sh", "-ec", _PREPARE], env=variables, check=True)
    return subprocess.check_output(["tar", "-c", "--numeric-owner", "-C", root, "."])


def write_layout(directory: Path, layer: bytes, settings: Settings) -> None:
    variables = [f"{name}={value}" for name, value in settings.env.items()]
    config = {"Env": variables, "WorkingDir": settings.cwd, "User": settings.user}
    write_image(directory, [layer], config)


def describe(root: Path, below: str = "") -> dict[str, str]:
    """Every path with its mode, owner, links, xattrs and contents. Times differ, of course."""
    found = {}
    for entry in os.scandir(root / below):
        if (path := below + entry.name) in _NOT_SAVED:
            continue
        about = entry.stat(follow_symlinks=False)
        found[path] = f"{stat.filemode(about.st_mode)} {about.st_uid}:{about.st_gid}"
        if entry.is_symlink():
            found[path] += f" -> {os.readlink(entry)!r}"
            continue
        for name in sorted(os.listxattr(entry)):
            found[path] += f" {name}={os.getxattr(entry, name)!r}"
        if entry.is_dir():
            found |= describe(root, f"{path}/")
        # Git's index has inode numbers and times. Commands compare what it means.
        elif entry.is_file() and not path.endswith(".git/index"):
            with open(entry, "rb") as file:
                digest = hashlib.file_digest(file, "sha1").hexdigest()[:12]
            found[path] += f" {about.st_nlink} links, {about.st_size} bytes, {digest}"
    return found
