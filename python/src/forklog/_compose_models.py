"""The keys of a Compose file that forklog follows. Others are kept, to be refused by name."""

from collections.abc import Collection
from typing import Any

from pydantic import BaseModel, ConfigDict

Pairs = list[str] | dict[str, Any]


class Part(BaseModel):
    model_config = ConfigDict(extra="allow")

    def others(self, harmless: Collection[str] = ()) -> list[str]:
        """The keys that ask for something else."""
        asked = (key for key, value in (self.model_extra or {}).items() if value)
        return sorted(key for key in asked if key not in harmless and not key.startswith("x-"))


class Build(Part):
    context: str = "."
    dockerfile: str = "Dockerfile"
    args: Pairs | None = None
    target: str | None = None
    network: str | None = None


class Healthcheck(Part):
    test: list[str] | str | None = None
    interval: str | None = None
    timeout: str | None = None
    start_period: str | None = None
    retries: int | None = None
    disable: bool = False


class Amounts(Part):
    cpus: float | None = None
    memory: str | int | None = None


class Resources(Part):
    limits: Amounts = Amounts()
    reservations: Amounts = Amounts()


class Deploy(Part):
    resources: Resources = Resources()


class Service(Part):
    image: str | None = None
    build: Build | str | None = None
    platform: str | None = None
    entrypoint: list[str] | str | None = None
    command: list[str] | str | None = None
    environment: Pairs | None = None
    env_file: list[str] | str | None = None
    user: str | int | None = None
    working_dir: str | None = None
    healthcheck: Healthcheck | None = None
    network_mode: str | None = None
    cpus: float | None = None
    mem_limit: str | int | None = None
    deploy: Deploy | None = None
    stdin_open: bool | None = None
    init: bool | None = None
    tty: bool | None = None


class File(Part):
    services: dict[str, Service] = {}
    networks: dict[str, Any] | None = None
