"""What the scenarios share. docs/testing.md says how to write one."""

from rig import BINARY, PATIENCE, eventually, sh

from .cluster import Cluster, Mount, Result
from .promises import TRIGGER, BrokenPromise, known_issue, promise, within
from .proxies import Link, Proxy, Reply, Request
from .scene import Scene, Store

__all__ = [
    "BINARY",
    "PATIENCE",
    "TRIGGER",
    "BrokenPromise",
    "Cluster",
    "Link",
    "Mount",
    "Proxy",
    "Reply",
    "Request",
    "Result",
    "Scene",
    "Store",
    "eventually",
    "known_issue",
    "promise",
    "sh",
    "within",
]
