"""The API's answers. `docs/openapi.json` describes each field.

Fields that a newer server adds are ignored, and kinds are plain strings for the same reason.
"""

import base64
from typing import Any

from pydantic import BaseModel, ConfigDict, model_validator


class Model(BaseModel):
    # `from_` stands for `from`.
    model_config = ConfigDict(frozen=True, alias_generator=lambda name: name.rstrip("_"))


def _with_exact(fields: Any, name: str) -> Any:
    """JSON text cannot hold bytes that are not UTF-8, so the API sends those in a second field."""
    if isinstance(fields, dict) and (exact := fields.get(f"{name}_base64")):
        return {**fields, name: base64.b64decode(exact).decode(errors="surrogateescape")}
    return fields


class FilePath(Model):
    path: str
    """From the workspace's root. Bytes that are not UTF-8 are escaped as `os` escapes them."""

    @model_validator(mode="before")
    @classmethod
    def _with_exact_path(cls, fields: Any) -> Any:
        return _with_exact(fields, "path")


class Point(Model):
    """A session at one position. As a string, it is what `at` and `source` arguments take."""

    session: str
    position: int

    def __str__(self) -> str:
        return f"{self.session}@{self.position}"


class Resumed(Model):
    session: str
    host: str
    path: str | None = None
    """A sealed lease has none."""
    lease: str
    epoch: int
    position: int
    ended: bool = False


class LeftBehind(Model):
    """What a lease has that no save keeps, and that its session would lack on another host."""

    processes: list[str] = []
    """The names of the live processes that commands have started."""
    services: list[str] = []
    """The services that have been started, apart from those that only idle."""
    files: list[str] = []
    """The places outside the workspace that have been written to."""
    interrupted: str | None = None
    """A failure that its processes have met, of which a new lease would not tell."""
    commands: int = 0
    """How many commands the lease has been given."""


class Moved(Model):
    """How the cluster has judged a move that its task must not notice."""

    cause: str
    left_behind: LeftBehind
    repeats: bool
    """Whether the commands that were under way may have begun, and have been undone."""
    outage_seconds: float
    """For how long the old lease was stalled in all, unless it went back to a checkpoint."""


class RolledBack(Resumed):
    parent: Point | None
    """What its session was forked from."""
    moved: Moved | None = None


class Move(Model):
    """A workspace has gone on by itself under a new lease."""

    cause: str
    """`"drained"`, `"host_lost"`, or with `carry_on` also `"interrupted"` or `"failed"`."""
    from_host: str
    to_host: str
    lease: str
    """The new one."""
    checkpoint: Point
    """What the new lease has mounted."""
    repeated_commands: int
    """How many commands were cut short, and ran again."""
    restarted_services: list[str]
    seconds: float


class Unsaved(Model):
    bytes: int
    uploaded_bytes: int
    merge_reads: int = 0


class Forked(Model):
    parent: str
    position: int
    children: list[str]


class Conflict(FilePath):
    kind: str
    renamed_in_source: list[FilePath] = []
    renamed_in_target: list[FilePath] = []


class Decision(FilePath):
    rule: str


class Merged(Model):
    applied: bool
    position: int
    conflicts: list[Conflict]
    decided: list[Decision]
    left_behind: list[FilePath] = []
    """Where the preset left the source's changes behind."""
    lost: list[FilePath] = []
    """The ignored files and directories that the preset removed from the target."""
    times_chosen: bool = False
    """Whether a tracked file that is built from an untracked one may be stale, and look current."""
    notes: list[str] = []
    """A line for a person about each of those three, with how to bring what stayed behind."""


class MergedMany(Model):
    applied: bool
    """Whether every source was merged."""
    position: int
    merges: list[Merged]


class MergePolicy(Model):
    exclude: list[str]
    keep_target: list[str]
    take_source: list[str]
    lines: bool
    preset: str | None


class HolderInfo(Model):
    host: str
    lease: str
    live: bool


class Limits(Model):
    """A session's containers. A default is `None` until the cluster has a host with a runtime."""

    cpus: float | None = None
    memory: int | None = None
    """In bytes."""
    network: str | None = None
    runtime: str | None = None
    architecture: str | None = None
    sealed: bool = False
    file_system: str = "fuse"


class Service(Model):
    """A service for which a shell command is not enough."""

    command: list[str]
    workdir: str | None = None
    tty: bool = False
    stdin_open: bool = False


class Startup(Model):
    env: dict[str, str]
    workdir: str | None
    user: str | None
    services: dict[str, Service]
    first: str | None = None
    """The service that is process 1."""


class ServiceInfo(Model):
    name: str
    exit: int | None
    """The status of its first process, once that has ended."""
    signal: int | None
    out_of_memory: bool
    interrupted: str | None = None
    """The list's `interrupted` when it ended. Without one, its end was the lease's own doing."""
    output: str
    """The last 16 KiB of both its streams."""


class ServiceList(Model):
    pending: bool = False
    """The client asks again while this holds, so it never returns such a list."""
    revision: int
    services: list[ServiceInfo]
    interrupted: str | None = None
    """The first failure of forklog's or of the machine's that the lease's processes have met."""
    lease_outage_seconds: float = 0.0


class ProcessInfo(Model):
    name: str
    service: str | None
    """The service that started it, directly or not. Any other is a command's."""


class ProcessList(Model):
    pending: bool
    processes: list[ProcessInfo]
    left_behind: LeftBehind = LeftBehind()


class BackgroundCommand(Model):
    exec: dict[str, Any]
    """The request that started it, without its input."""
    pid: int
    ended: bool
    answered: bool
    input_closed: bool
    taken: list[int]
    """The offsets in `stdout` and `stderr` before which its output has been taken or dropped."""
    written: list[int]


class SessionInfo(Model):
    session: str
    base: str
    namespace: str | None = None
    """The namespace that it belongs to, unless that is the caller's own."""
    parent: Point | None
    position: int
    oldest: int
    epoch: int
    holder: HolderInfo | None
    labels: dict[str, str]
    limits: Limits = Limits()
    default_network: str | None = None
    startup: Startup | None = None
    """How its commands start, if it adds anything to its image. Only `show` gives it."""
    created: int
    touched: int
    past_outage_seconds: float = 0.0


class LeaseEnd(Model):
    cause: str | None


class ExecOutcome(Model):
    exit: int | None = None
    signal: int | None = None
    timed_out: bool = False
    killed: bool = False
    out_of_memory: bool = False
    memory_kills: int = 0
    first_ended: bool = False
    output_open: bool = False
    waited_seconds: float = 0.0
    outage_seconds: float = 0.0
    lease_outage_seconds: float = 0.0
    cpu_seconds: float | None = None
    throttled_seconds: float | None = None
    read_seconds: float | None = None
    save_seconds: float | None = None
    peak_memory_bytes: int | None = None
    session: str | None = None
    position: int | None = None
    processes: int | None = None
    sync_seconds: float | None = None
    draining: bool = False


class CommandInfo(Model):
    """It is running if it has neither `outcome` nor `error`."""

    command: str
    started: int
    seconds: float
    outcome: ExecOutcome | None
    error: str | None


class LeaseActivity(Model):
    """`throttled`, `reading` and `saving` are shares of the time, from 0 to 1."""

    lease: str
    namespace: str | None
    host: str
    cpus: float
    throttled: float
    memory_bytes: int
    reading: float
    saving: float
    uploaded_bytes_per_second: int
    commands: int


class Top(Model):
    leases: list[LeaseActivity]
    silent_hosts: list[str]


class LeaseInfo(Model):
    lease: str
    session: str
    host: str | None
    position: int | None
    live: bool
    silent: bool = False
    """Whether it would have lapsed by now if it had the default host timeout."""
    draining: bool = False
    ended: LeaseEnd | None
    left_behind: LeftBehind | None = None
    """What a draining host found as it paused the lease."""
    commands: list[CommandInfo] | None = None
    """`None` if the lease has ended, or its host does not answer at once."""


class Pulled(Model):
    base: str
    digest: str
    """That of the manifest or the index that the reference stood for."""


class Healthcheck(Model):
    """Its times are in seconds, and its defaults are Docker's."""

    test: list[str]
    interval: float = 30
    timeout: float = 30
    start_period: float = 0
    retries: int = 3


class ImageInfo(Model):
    """The first four are `None` if the release that imported the image did not keep them."""

    architecture: str | None
    entrypoint: list[str] | None
    cmd: list[str] | None
    healthcheck: Healthcheck | None
    env: list[str]
    working_dir: str
    user: str
    shell: list[str] = []
    labels: dict[str, str] = {}
    exposed_ports: list[str] = []
    volumes: list[str] = []


class BuildEvent(Model):
    step: int
    steps: int
    kind: str
    """`started`, `output`, `note`, `done` or `cached`."""
    text: str


class BuiltStep(Model):
    instruction: str
    cached: bool


class Built(Model):
    base: str
    steps: list[BuiltStep]


class CachedStep(Model):
    base: str
    instruction: str
    created: int


class BaseInfo(Model):
    base: str
    name: str | None
    namespace: str | None = None
    """The namespace that it belongs to, unless that is the caller's own."""
    from_: str | None
    created: int
    image: ImageInfo | None = None
    """Only `show_base` gives it, for a base that comes from an image."""


class RecordInfo(Model):
    position: int
    kind: str
    time: int
    from_: Point | None
    epoch: int | None
    policy: MergePolicy | None


class Edge(Model):
    from_: Point
    to: Point
    kind: str


class Family(Model):
    sessions: list[SessionInfo]
    edges: list[Edge]


class Timestamp(Model):
    seconds: int
    nanos: int


class FileInfo(FilePath):
    kind: str
    mode: int
    size: int
    links: int
    mtime: Timestamp
    target: FilePath | None


class FileChange(FilePath):
    change: str
    kind: str
    patch: str | None = None
    """Bytes that are not UTF-8 are escaped as in `path`. `patch_bytes` is the patch to apply."""
    patch_base64: str | None = None

    @model_validator(mode="before")
    @classmethod
    def _with_exact_patch(cls, fields: Any) -> Any:
        return _with_exact(fields, "patch")

    @property
    def patch_bytes(self) -> bytes | None:
        return None if self.patch is None else self.patch.encode(errors="surrogateescape")


class Problem(Model):
    at: str
    file: FilePath | None
    message: str


class Checked(Model):
    families: int
    chunks: int
    bytes: int
    problems: list[Problem]


class Collected(Model):
    bytes_freed: int
    bytes_stored: int
    bytes_live: int


class UsageGroup(Model):
    name: str | None
    bytes: int
    sessions: int


class Usage(Model):
    groups: list[UsageGroup]
    bytes: int


class ServerState(Model):
    name: str
    address: str
    silent: bool = False


class ShardState(Model):
    shard: int
    leader: str | None
    damage: str | None = None


class ClusterState(Model):
    server: str
    ready: bool
    lost_store: bool = False
    servers: list[ServerState]
    gone: list[ServerState] = []
    shards: list[ShardState]


class HostInfo(Model):
    name: str
    machine: str
    address: str
    run: int
    live: bool
    draining: bool
    capacity: int
    containers: Limits | None = None
    """The most that it gives a container. `None` if it has no runtime."""
    leases: list[str]


class Backlog(Model):
    calls: int
    leases: int
    longest_seconds: float


class Quota(Model):
    namespace: str | None
    leases: int | None
    """The most that it may have, or `None` for no limit."""
    weight: int
    used: int
    waiting: Backlog


class HostLoad(Model):
    name: str
    machine: str
    state: str
    leases: int
    capacity: int
    memory_bytes: int | None
    available_memory_bytes: int | None


class HostSummary(Model):
    known: int
    live: int
    ready: int = 0
    """How many of the live ones reach the store and are not draining."""
    listed: list[HostLoad]
    """At most 100: those in trouble, and then the fullest."""


class RecentEnding(Model):
    lease: str
    namespace: str | None
    host: str
    cause: str
    time: int


class Overview(Model):
    capacity: int
    used: int
    kept: int
    waiting: Backlog
    hosts: HostSummary
    teams: list[Quota]
    endings: list[RecentEnding]
    endings_since: int | None = None
    """No ending after this time has been forgotten. `None` while a server is out of touch."""


class Draining(Model):
    host: str
    draining: bool
    deadline_ms: int | None = None
    """The time that is left until it pauses its leases."""
    leases: list[str]
