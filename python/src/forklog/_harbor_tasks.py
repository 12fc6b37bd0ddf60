"""Finds the container that a Harbor task's environment directory describes."""

import dataclasses
import os
from collections.abc import Mapping, Sequence
from pathlib import Path, PurePosixPath
from typing import Any

from . import _compose
from ._compose_values import load
from ._disposable import IDLE, Container
from ._recipes import Recipe

DOCKERFILE, COMPOSE_FILE, MAIN = "Dockerfile", "docker-compose.yaml", "main"


def container(directory: Path, plain: Container, mounts: Sequence[str]) -> Container:
    """`plain` is what the task's settings ask for. If it has no base, the Dockerfile is built."""
    if (directory / COMPOSE_FILE).exists():
        return _of_compose_file(directory.resolve(), plain, mounts)
    if plain.base:
        return plain
    if not (directory / DOCKERFILE).exists():
        raise ValueError(f"the task names no docker_image, and {directory} has no {DOCKERFILE}")
    return dataclasses.replace(plain, recipe=Recipe(directory))


def _of_compose_file(directory: Path, plain: Container, mounts: Sequence[str]) -> Container:
    """Harbor lays the task's file over one of its own, which has the service `main`."""
    document = load(directory / COMPOSE_FILE) or {}
    services = (document.get("services") or {}) if isinstance(document, dict) else None
    if not isinstance(services, dict) or not isinstance(main := services.get(MAIN) or {}, dict):
        raise ValueError(f"{directory / COMPOSE_FILE} is not a Compose file")
    harbors: dict[str, Any] = {"image": "$PREBUILT_IMAGE_NAME"} if plain.base else {"build": "."}
    harbors["command"] = [word.replace("$", "$$") for word in IDLE]
    document["services"] = {**services, MAIN: harbors | main}
    variables = {**os.environ, **plain.env, **_harbors_variables(directory, plain, mounts)}
    _, asked = _compose.of_document(document, directory, variables, mounts)

    limits = plain.limits.copy()
    limits["cpus"] = asked.limits.get("cpus") or limits.get("cpus")
    limits["memory"] = asked.limits.get("memory") or limits.get("memory")
    # The file can take the network away, and never gives more than the task's settings do.
    if asked.limits["network"] == "none":
        limits["network"] = "none"
    # Harbor builds nothing for a task that names an image, so Compose's own rule decides.
    policy = main.get("pull_policy") if asked.recipe else None
    base = asked.base if plain.base and policy != "build" else ""
    return dataclasses.replace(
        asked,
        base=base,
        pulls_first=bool(base) and policy != "never",
        volumes=plain.volumes,
        limits=limits,
        env={**asked.env, **plain.env},
        commands_workdir=plain.commands_workdir,
        written=f"{plain.written}\n{(directory / COMPOSE_FILE).read_text(errors='replace')}",
    )


def _harbors_variables(
    directory: Path, plain: Container, mounts: Sequence[str]
) -> Mapping[str, str]:
    variables = {"CONTEXT_DIR": str(directory), "MAIN_IMAGE_NAME": plain.base}
    given = {"CPUS": plain.limits.get("cpus"), "MEMORY": plain.limits.get("memory")}
    given["PREBUILT_IMAGE_NAME"] = plain.base
    variables |= {name: str(value) for name, value in given.items() if value}
    # Older tasks mount the directories for logs themselves. Here those are copied in any case.
    for target in mounts:
        name = PurePosixPath(target).name.upper()
        name = name if name == "ARTIFACTS" else f"{name}_LOGS"
        variables[f"HOST_{name}_PATH"] = variables[f"ENV_{name}_PATH"] = target
    return variables
