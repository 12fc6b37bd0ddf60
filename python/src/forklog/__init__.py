"""Pause, resume, fork and merge forklog workspaces.

`Client` blocks, and `AsyncClient` has the same methods for asyncio. Their answers are in `models`.
"""

from . import models
from ._exec import AsyncProcess, Printed
from ._output import CompletedCommand
from ._ports import AsyncForward
from ._queue import Wait
from .blocking import Client, Forward, Process, Workspace, Workspaces
from .client import AsyncClient
from .errors import (
    Corrupt,
    Denied,
    Fenced,
    ForklogError,
    Held,
    Internal,
    Interrupted,
    Invalid,
    KeyReused,
    NotFound,
    TimedOut,
    Trimmed,
    Unavailable,
)
from .workspace import AsyncWorkspace, AsyncWorkspaces

__all__ = [
    "AsyncClient",
    "AsyncForward",
    "AsyncProcess",
    "AsyncWorkspace",
    "AsyncWorkspaces",
    "Client",
    "CompletedCommand",
    "Corrupt",
    "Denied",
    "Fenced",
    "ForklogError",
    "Forward",
    "Held",
    "Internal",
    "Interrupted",
    "Invalid",
    "KeyReused",
    "NotFound",
    "Printed",
    "Process",
    "TimedOut",
    "Trimmed",
    "Unavailable",
    "Wait",
    "Workspace",
    "Workspaces",
    "models",
]
