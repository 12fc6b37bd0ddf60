"""Reads the Compose file of an Inspect task, and refuses whatever one container cannot give."""

import os
import re
import shlex
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import yaml
from dotenv import dotenv_values
from inspect_ai.util import ComposeConfig, ComposeHealthcheck, ComposeService
from inspect_ai.util._sandbox.docker.service import parse_duration

from ._disposable import IDLE, Container
from .client import LimitOptions
from .models import Healthcheck

FOLLOWED = {
    *("image", "platform", "entrypoint", "command", "environment", "env_file", "user"),
    *("working_dir", "healthcheck", "network_mode", "cpus", "mem_limit", "deploy"),
}
# These change nothing that a command can see. A service with a `build` must also name its `image`.
HARMLESS = {
    *("build", "expose", "init", "mem_reservation", "pull_policy", "restart", "stdin_open"),
    *("stop_grace_period", "tty", "x_default"),
}
HARMLESS_OF_NETWORK = {"attachable", "labels", "name"}
NETWORKS = {None: "out", "bridge": "out", "none": "none"}
IDLE_COMMANDS = ("tail -f /dev/null", "sleep infinity")
# On a terminal a shell waits for ever.
SHELLS = ("sh", "bash", "/bin/sh", "/bin/bash")
VARIABLE = re.compile(r"\$(?:(\$)|([A-Za-z_]\w*)|\{(\w+)(?:(:?)([-+?])([^{}]*))?\}|(\{))")


def read(file: Path, metadata: Mapping[str, object]) -> ComposeConfig:
    """Fills in variables as Inspect has Docker do: from the sample, the environment and `.env`."""
    of_sample = {
        f"SAMPLE_METADATA_{key.replace(' ', '_').upper()}": str(value)
        for key, value in metadata.items()
    }
    variables = {**_read_variables(file.with_name(".env")), **os.environ, **of_sample}
    document = _filled(yaml.safe_load(file.read_bytes()), variables)
    if not isinstance(document, dict):
        raise ValueError(f"{file} is not a Compose file")
    # Docker takes these, and Inspect's types do not.
    for unused in ("name", "version"):
        document.pop(unused, None)
    for service in document.get("services", {}).values():
        for key in {"user", "mem_limit"} & service.keys():
            service[key] = _text(service[key])
        if isinstance(env := service.get("environment"), dict):
            service["environment"] = {name: _text(value) for name, value in env.items()}
    return ComposeConfig.model_validate(document)


def container(config: ComposeConfig, directory: Path) -> tuple[str, Container]:
    """The name of the one service, and what it asks for."""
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
    return name, Container(
        base=service.image,
        limits=limits,
        architecture=service.platform.split("/")[:2][-1] if service.platform else None,
        entrypoint=_words(service.entrypoint),
        command=_command(service),
        env=_environment(service, directory),
        user=service.user,
        workdir=service.working_dir,
        healthcheck=_healthcheck(service.healthcheck) if service.healthcheck else None,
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
    words = _words(service.command)
    idle = IDLE_COMMANDS + (SHELLS if service.tty or service.stdin_open else ())
    if words is None:
        return list(IDLE) if idle != IDLE_COMMANDS and service.entrypoint is None else None
    # An entrypoint of the task's own may take these words as anything.
    return list(IDLE) if " ".join(words) in idle and not service.entrypoint else words


def _words(given: list[str] | str | None) -> list[str] | None:
    return shlex.split(given) if isinstance(given, str) else given


def _environment(service: ComposeService, directory: Path) -> dict[str, str]:
    env = dict[str, str]()
    for file in [service.env_file] if isinstance(service.env_file, str) else service.env_file or []:
        if not (directory / file).is_file():
            raise ValueError(f"there is no env_file {directory / file}")
        env |= _read_variables(directory / file)
    given = service.environment or {}
    if isinstance(given, list):
        parts = (entry.partition("=") for entry in given)
        given = {name: value if has_value else None for name, has_value, value in parts}
    for name, value in given.items():
        if (value := os.environ.get(name) if value is None else value) is not None:
            env[name] = value
    return env


def _read_variables(file: Path) -> dict[str, str]:
    found = dotenv_values(file, encoding="utf-8-sig")
    return {name: value for name, value in found.items() if value is not None}


def _healthcheck(given: ComposeHealthcheck) -> Healthcheck | None:
    if given.test is None:
        return None
    times = given.model_dump(include={"interval", "timeout", "start_period"}, exclude_none=True)
    fields: dict[str, Any] = {name: parse_duration(it).seconds for name, it in times.items()}
    fields["retries"] = given.retries
    test = ["CMD-SHELL", given.test] if isinstance(given.test, str) else given.test
    return Healthcheck(test=test, **{name: value for name, value in fields.items() if value})


def _text(value: object) -> str | None:
    if isinstance(value, bool):
        return str(value).lower()
    return None if value is None else str(value)


def _filled(value: Any, variables: Mapping[str, str]) -> Any:
    def fill(found: re.Match[str]) -> str:
        dollar, bare, braced, colon, operator, other, malformed = found.groups()
        if malformed:
            raise ValueError(f"forklog cannot fill in the variables of {value!r}")
        own = dollar or variables.get(bare or braced)
        is_set = bool(own) if colon else own is not None
        if operator == "?" and not is_set:
            raise ValueError(f"the variable {braced} is not set: {other}")
        if operator == ("+" if is_set else "-"):
            return str(_filled(other, variables))
        return "" if operator == "+" else own or ""

    if isinstance(value, dict):
        return {key: _filled(it, variables) for key, it in value.items()}
    if isinstance(value, list):
        return [_filled(it, variables) for it in value]
    return VARIABLE.sub(fill, value) if isinstance(value, str) else value
