"""Builds the image of a task of Harbor's or Inspect's."""

import asyncio
import dataclasses
import hashlib
import re
from collections.abc import Mapping
from pathlib import Path

from ._config import is_switched_on
from .client import AsyncClient, LimitOptions
from .errors import Denied, Invalid, NotFound

NAME_CHARACTERS_MAX = 100


class BuildFailed(RuntimeError):
    """The task's Dockerfile is refused, or one of its steps fails, so it must not be scored."""


@dataclasses.dataclass(frozen=True)
class Recipe:
    context: Path
    file: str = "Dockerfile"
    """From the context, or absolute."""
    args: Mapping[str, str] = dataclasses.field(default_factory=dict)
    target: str | None = None
    is_offline: bool = False


@dataclasses.dataclass
class _Build:
    task: asyncio.Task[str]
    waiters: int = 0


# The cluster would take each step once in any case. This also sends the context once.
_under_way: dict[tuple[AsyncClient, str], _Build] = {}


def refreshes_git_index() -> bool:
    """Without that, the first `git status` of each trial reads every file of its repository."""
    return is_switched_on("FORKLOG_REFRESH_GIT_INDEX", default=True)


async def build(
    client: AsyncClient, recipe: Recipe, architecture: str | None, limits: LimitOptions
) -> str:
    """Gives the base. The build is cancelled once no trial waits for it."""
    recipe = dataclasses.replace(recipe, context=recipe.context.resolve())
    refreshes = refreshes_git_index()
    digest = hashlib.sha256(ascii((recipe, architecture, limits, refreshes)).encode()).hexdigest()
    place = re.sub(r"[^\w./-]", "-", "/".join(recipe.context.parts[1:][-2:]), flags=re.ASCII)
    name = f"built/{place[-NAME_CHARACTERS_MAX:]}:{digest[:12]}"

    async def run() -> str:
        try:
            built = await client.build(
                recipe.context,
                name=name,
                file=recipe.context / recipe.file,
                build_args=recipe.args,
                target=recipe.target,
                platform=architecture and f"linux/{architecture}",
                refresh_git_index=refreshes,
                **limits,
            )
        except (Denied, Invalid, NotFound) as cause:
            raise BuildFailed(f"cannot build {recipe.context / recipe.file}: {cause}") from cause
        return built.base

    if (shared := _under_way.get((client, name))) is None:
        shared = _under_way[client, name] = _Build(asyncio.create_task(run()))
    shared.waiters += 1
    try:
        return await asyncio.shield(shared.task)
    finally:
        shared.waiters -= 1
        if not shared.waiters:
            del _under_way[client, name]
            shared.task.cancel()
            await asyncio.wait([shared.task])
