"""Partitions a cluster on this machine, with nftables in a network namespace of the checker's own.

Every node has a loopback address, so addresses cannot tell who is calling. A node that may be cut
off therefore runs under a group of its own, which the kernel knows for each of its sockets.
"""

import ctypes
import os
import re
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

EVERYWHERE = 61_000
"""The group of a client that reaches both sides. All other clients are with the majority."""
_CLONE_NEWNET = 0x40000000


class Network:
    def __init__(self, separable: list[str]) -> None:
        """Moves this process, and so all that it starts, to a namespace with only a loopback."""
        libc = ctypes.CDLL(None, use_errno=True)
        if libc.unshare(_CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), "unshare")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.groups = {node: EVERYWHERE + at for at, node in enumerate(separable, 1)}

    def cut(self, side: list[str], addresses: dict[str, str]) -> None:
        """Drops all that passes between the nodes of `side` and the others, the store included."""
        groups = ", ".join(str(self.groups[node]) for node in side)
        ports = {node: str(urlsplit(address).port) for node, address in addresses.items()}
        inner = ", ".join(ports.pop(node) for node in side)
        _nft(f"""table inet checker {{ chain cut {{
            type filter hook output priority 0
            meta skgid {EVERYWHERE} accept
            meta skgid {{ {groups} }} tcp dport {{ {", ".join(ports.values())} }} counter drop
            meta skgid != {{ {groups} }} tcp dport {{ {inner} }} counter drop
        }}
        }}""")

    def heal(self) -> int:
        """Returns how many packets were dropped."""
        listed = _nft("list table inet checker")
        _nft("delete table inet checker")
        return sum(map(int, re.findall(r"packets (\d+)", listed)))


def runc_in_roots_group(directory: Path) -> Path:
    """Under another group, runc needs `CAP_SYS_RESOURCE` even to lower a container's limits."""
    wrapper = directory / "runc"
    wrapper.write_text('#!/bin/sh\nexec setpriv --regid=0 --keep-groups runc "$@"\n')
    wrapper.chmod(0o755)
    return wrapper


def _nft(rules: str) -> str:
    return subprocess.check_output(["nft", "-f", "-"], input=f"{rules}\n", text=True)
