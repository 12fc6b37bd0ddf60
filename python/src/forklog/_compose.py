"""Reads a task's Compose file, and refuses whatever one container cannot give."""

import dataclasses
import os
import re
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

from pydantic import BaseModel

from ._compose_models import Build, Deploy, File, Healthcheck, Pairs, Service
from ._compose_values import Variables, filled, load, read_variables, seconds, text, words
from ._disposable import IDLE, Container, idling
from ._recipes import Recipe
from .client import LimitOptions

# These change nothing that a command can see.
HARMLESS = {"expose", "mem_reservation", "pull_policy", "restart", "stop_grace_period"}
HARMLESS_OF_FILE = {"name", "version", "volumes"}
HARMLESS_OF_BUILD = {"cache_from", "cache_to", "labels", "tags"}
HARMLESS_OF_NETWORK = {"attachable", "labels", "name"}
NETWORKS = {None: "out", "bridge": "out", "none": "none"}
IDLE_COMMANDS: dict[tuple[str, ...], tuple[str, ...]] = {
    ("tail", "-f", "/dev/null"): idling("tail", "-f", "/dev/null"),
    ("sleep", "infinity"): idling("sleep", "infinity"),
    ("sh", "-c", "sleep infinity"): IDLE,
}
ARCHITECTURES = {"x86_64": "amd64", "x86-64": "amd64", "aarch64": "arm64"}


def of_file(file: Path, metadata: Mapping[str, object]) -> tuple[str, Container]:
    """The name of the one service, and what it asks for."""
    source, of_sample = file.read_text(errors="replace"), dict[str, str]()
    for key, value in metadata.items():
        # Inspect gives Compose only those that the file names.
        if (name := f"SAMPLE_METADATA_{key.replace(' ', '_').upper()}") in source:
            of_sample[name] = str(value)
    if not isinstance(document := load(file), dict):
        raise ValueError(f"{file} is not a Compose file")
    name, container = of_document(document, file.parent, {**os.environ, **of_sample})
    return name, dataclasses.replace(container, written=source)


def of_object(config: BaseModel) -> tuple[str, Container]:
    """Inspect writes an object to a file for Compose, so its variables are filled in too."""
    document = config.model_dump(mode="json", by_alias=True, exclude_none=True)
    return of_document(document, Path.cwd(), os.environ)


def of_document(
    document: Any, directory: Path, variables: Variables, mounts: Collection[str] = ()
) -> tuple[str, Container]:
    """The caller copies the `mounts`, so a volume that puts one on itself is no loss."""
    if (directory / ".env").is_file():
        variables = {**read_variables(directory / ".env", variables), **variables}
    config = File.model_validate(filled(document, variables))
    if others := config.others(HARMLESS_OF_FILE):
        raise ValueError(f"forklog runs one container, and cannot follow {', '.join(others)}")
    if len(config.services) != 1:
        raise ValueError(
            f"forklog runs one container, and not {', '.join(config.services) or 'none'}"
        )
    ((name, service),) = config.services.items()
    volumes, copied = (service.model_extra or {}).get("volumes"), [f"{it}:{it}" for it in mounts]
    are_copied = isinstance(volumes, list) and all(it in copied for it in volumes)
    deploy = service.deploy or Deploy()
    deployed, reserved = deploy.resources.limits, deploy.resources.reservations
    refused = service.others(HARMLESS | {"volumes"} if are_copied else HARMLESS)
    for part in (
        deploy,
        deploy.resources,
        deployed,
        reserved,
        service.healthcheck or Healthcheck(),
    ):
        refused += part.others({"restart_policy", "start_interval"})
    if service.network_mode not in NETWORKS:
        refused.append(f"network_mode {service.network_mode}")
    if refused:
        raise ValueError(f"forklog cannot give the service {name!r} its {', '.join(refused)}")
    if not (service.image or service.build):
        raise ValueError(f"the service {name!r} has no `image` and no `build`")

    limits = LimitOptions(network=_network(config, service))
    if cpus := deployed.cpus or service.cpus:
        limits["cpus"] = cpus
    limits["memory"] = deployed.memory or service.mem_limit or None
    architecture = (service.platform or "").lower().split("/")[:2][-1]
    return name, Container(
        base=service.image or "",
        recipe=_recipe(service.build, directory, variables) if service.build else None,
        limits=limits,
        architecture=ARCHITECTURES.get(architecture, architecture) or None,
        entrypoint=words(service.entrypoint),
        command=_command(service),
        env=_environment(service, directory, variables),
        user=text(service.user),
        workdir=service.working_dir,
        healthcheck=_healthcheck(service.healthcheck) if service.healthcheck else {},
        tty=bool(service.tty),
        stdin_open=bool(service.stdin_open),
        has_init=bool(service.init),
    )


def _recipe(build: Build | str, directory: Path, variables: Variables) -> Recipe:
    build = Build(context=build) if isinstance(build, str) else build
    refused = build.others(HARMLESS_OF_BUILD)
    if build.network not in (None, "default", "none"):
        refused.append(f"network {build.network}")
    if re.match(r"\w+://|git@", build.context):
        refused.append("remote context")
    if refused:
        raise ValueError(f"forklog cannot give the build its {', '.join(refused)}")
    args = {name: it for name, it in _values(build.args, variables).items() if it is not None}
    context, is_offline = directory / Path(build.context).expanduser(), build.network == "none"
    return Recipe(context, build.dockerfile or "Dockerfile", args, build.target or None, is_offline)


def _network(config: File, service: Service) -> str:
    """A service that names no network and no mode joins the file's `default`, and no other."""
    if service.network_mode is not None:
        return NETWORKS[service.network_mode]
    default = dict((config.networks or {}).get("default") or {})
    internal = str(default.pop("internal", False)).lower()
    if default.get("driver") == "bridge":
        del default["driver"]
    refused = [key for key in default if key not in HARMLESS_OF_NETWORK and key[:2] != "x-"]
    if internal not in ("true", "false"):
        refused.append(f"internal: {internal}")
    if refused:
        raise ValueError(f"forklog cannot give the default network its {', '.join(refused)}")
    return "none" if internal == "true" else "out"


def _command(service: Service) -> list[str] | None:
    command = words(service.command)
    # An entrypoint of the task's own may take these words as anything. As one word they are a
    # script for the image's, such as `bash -c`.
    idle = IDLE_COMMANDS.get(tuple(command or ()))
    return list(idle) if idle and not service.entrypoint else command


def _values(pairs: Pairs | None, variables: Variables) -> dict[str, str | None]:
    """A name with no value of its own has that of the variable."""
    if isinstance(pairs, list):
        parts = (entry.partition("=") for entry in pairs)
        pairs = {name: value if has_value else None for name, has_value, value in parts}
    given = (pairs or {}).items()
    return {name: variables.get(name) if it is None else text(it) for name, it in given}


def _environment(service: Service, directory: Path, variables: Variables) -> dict[str, str]:
    given = _values(service.environment, variables)
    own, env = {name: it for name, it in given.items() if it is not None}, dict[str, str]()
    for file in [service.env_file] if isinstance(service.env_file, str) else service.env_file or []:
        if not (directory / file).is_file():
            raise ValueError(f"there is no env_file {directory / file}")
        env |= read_variables(directory / file, {**env, **own, **variables})
    # A name that is listed and has no value anywhere also unsets a file's.
    return {name: it for name, it in env.items() if name not in given} | own


def _healthcheck(given: Healthcheck) -> dict[str, Any]:
    """As in Docker, an empty or zero field counts as left out."""
    if given.disable:
        return {"test": ["NONE"]}
    times = given.model_dump(include={"interval", "timeout", "start_period"}, exclude_none=True)
    fields: dict[str, Any] = {name: seconds(it) for name, it in times.items()}
    fields["retries"] = given.retries
    fields["test"] = ["CMD-SHELL", given.test] if isinstance(given.test, str) else given.test
    return {name: value for name, value in fields.items() if value}
