"""Reads the Compose file of an Inspect task, and refuses whatever one container cannot give."""

import dataclasses
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from inspect_ai.util import ComposeConfig, ComposeHealthcheck, ComposeService
from inspect_ai.util._sandbox.docker.service import parse_duration

from ._compose_values import Variables, filled, load, read_variables, text, words
from ._disposable import IDLE, Container
from .client import LimitOptions

FOLLOWED = {
    *("image", "platform", "entrypoint", "command", "environment", "env_file", "user"),
    *("working_dir", "healthcheck", "network_mode", "cpus", "mem_limit", "deploy"),
    *("stdin_open", "tty"),
}
# These change nothing that a command can see. A service with a `build` must also name its `image`.
HARMLESS = {
    *("build", "expose", "init", "mem_reservation", "pull_policy", "restart"),
    *("stop_grace_period", "x_default"),
}
HARMLESS_OF_NETWORK = {"attachable", "labels", "name"}
NETWORKS = {None: "out", "bridge": "out", "none": "none"}
IDLE_COMMANDS = (["tail", "-f", "/dev/null"], ["sleep", "infinity"])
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
    name, container = _of_document(document, file.parent, {**os.environ, **of_sample})
    return name, dataclasses.replace(container, written=source)


def of_object(config: ComposeConfig) -> tuple[str, Container]:
    """Inspect writes an object to a file for Compose, so its variables are filled in too."""
    document = config.model_dump(mode="json", by_alias=True, exclude_none=True)
    return _of_document(document, Path.cwd(), os.environ)


def _of_document(document: Any, directory: Path, variables: Variables) -> tuple[str, Container]:
    if (directory / ".env").is_file():
        variables = {**read_variables(directory / ".env", variables), **variables}
    document = filled(document, variables)
    # Docker takes these, and Inspect's types do not.
    for unused in ("name", "version"):
        document.pop(unused, None)
    for service in document.get("services", {}).values():
        for key in {"user", "mem_limit"} & service.keys():
            service[key] = text(service[key])
        if isinstance(env := service.get("environment"), dict):
            service["environment"] = {name: text(value) for name, value in env.items()}
    return _container(ComposeConfig.model_validate(document), directory, variables)


def _container(
    config: ComposeConfig, directory: Path, variables: Variables
) -> tuple[str, Container]:
    if len(config.services) != 1:
        raise ValueError(f"forklog runs one container, and not {', '.join(config.services)}")
    ((name, service),) = config.services.items()
    asked = {it for it in ComposeService.model_fields if getattr(service, it) not in (None, False)}
    refused = sorted(asked - FOLLOWED - HARMLESS)
    resources = service.deploy.resources if service.deploy else None
    if resources and resources.reservations and resources.reservations.devices:
        refused.append("devices")
    if service.network_mode not in NETWORKS:
        refused.append(f"network_mode {service.network_mode}")
    if refused:
        raise ValueError(f"forklog cannot give the service {name!r} its {', '.join(refused)}")
    if not service.image:
        raise ValueError("forklog builds no Dockerfile: build it, and name it as the `image`")

    limits = LimitOptions(network=_network(config, service))
    deployed = resources.limits if resources else None
    if cpus := float((deployed and deployed.cpus) or service.cpus or 0):
        limits["cpus"] = cpus
    limits["memory"] = (deployed and deployed.memory) or service.mem_limit or None
    architecture = (service.platform or "").lower().split("/")[:2][-1]
    return name, Container(
        base=service.image,
        limits=limits,
        architecture=ARCHITECTURES.get(architecture, architecture) or None,
        entrypoint=words(service.entrypoint),
        command=_command(service),
        env=_environment(service, directory, variables),
        user=service.user,
        workdir=service.working_dir,
        healthcheck=_healthcheck(service.healthcheck) if service.healthcheck else {},
        tty=bool(service.tty),
        stdin_open=bool(service.stdin_open),
    )


def _network(config: ComposeConfig, service: ComposeService) -> str:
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


def _command(service: ComposeService) -> list[str] | None:
    command = words(service.command)
    # An entrypoint of the task's own may take these words as anything. As one word they are a
    # script for the image's, such as `bash -c`.
    is_idle = command in IDLE_COMMANDS and not service.entrypoint
    return list(IDLE) if is_idle else command


def _environment(service: ComposeService, directory: Path, variables: Variables) -> dict[str, str]:
    given = service.environment or {}
    if isinstance(given, list):
        parts = (entry.partition("=") for entry in given)
        given = {name: value if has_value else None for name, has_value, value in parts}
    given = {name: variables.get(name) if it is None else it for name, it in given.items()}
    own, env = {name: it for name, it in given.items() if it is not None}, dict[str, str]()
    for file in [service.env_file] if isinstance(service.env_file, str) else service.env_file or []:
        if not (directory / file).is_file():
            raise ValueError(f"there is no env_file {directory / file}")
        env |= read_variables(directory / file, {**env, **own, **variables})
    # A name that is listed and has no value anywhere also unsets a file's.
    return {name: it for name, it in env.items() if name not in given} | own


def _healthcheck(given: ComposeHealthcheck) -> dict[str, Any]:
    """As in Docker, an empty or zero field counts as left out."""
    times = given.model_dump(include={"interval", "timeout", "start_period"}, exclude_none=True)
    fields: dict[str, Any] = {name: parse_duration(it).seconds for name, it in times.items()}
    fields["retries"] = given.retries
    fields["test"] = ["CMD-SHELL", given.test] if isinstance(given.test, str) else given.test
    return {name: value for name, value in fields.items() if value}
