"""How a session's commands start, and the services that its leases run."""

import os
from collections.abc import Mapping
from typing import Any, TypedDict

from ._config import StrPath, check_keywords
from ._servers import Servers
from .models import Service, ServiceList


class StartupOptions(TypedDict, total=False):
    """How a session's commands start. Each defaults to the parent's, or the image's."""

    env: Mapping[str, str] | None
    """Variables to add. A session stores and shows its own, so give it no secret."""
    workdir: StrPath | None
    """An absolute path, which is made if it is missing."""
    user: str | int | None
    """`USER` or `USER:GROUP`, by name or number."""
    services: Mapping[str, str | Service | None] | None
    """Shell commands by name, which each lease starts. `None` removes one that is inherited."""
    first: str | None
    """The service that is process 1, as an entrypoint is under Docker. `""` stands for none."""


def startup_field(options: StartupOptions) -> dict[str, Any]:
    workdir, user = options.get("workdir"), options.get("user")
    fields = {
        "env": dict(options.get("env") or {}),
        "workdir": None if workdir is None else os.fspath(workdir),
        "user": None if user is None else str(user),
        "services": {name: _described(it) for name, it in (options.get("services") or {}).items()},
        "first": options.get("first"),
    }
    given = {name: value for name, value in fields.items() if value not in (None, {})}
    return {"startup": given} if given else {}


def _described(service: str | Service | None) -> dict[str, Any]:
    if isinstance(service, Service):
        return service.model_dump()
    return {"command": ["/bin/sh", "-c", service] if service else []}


async def start_services(
    servers: Servers,
    lease: str,
    after: int | None,
    changes: StartupOptions,
    *,
    defer: bool = False,
) -> ServiceList:
    check_keywords(changes, StartupOptions)
    body = {"lease": lease, "after": after, **startup_field(changes)}
    if defer:
        body["defer"] = True
    while True:
        if not (found := ServiceList(**await servers.call("services", body))).pending:
            return found
