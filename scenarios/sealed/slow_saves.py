"""A cluster whose saves can be held up while its servers go on confirming leases."""

import threading
from dataclasses import dataclass, field
from pathlib import Path

from harness import PATIENCE, Cluster, Mount, Request, Scene

NEAR = "198.51.100.1"
# This is too much to ride in a record, so its save needs a pack.
SIZE = 300 << 10
WRITE = f"dd if=/dev/urandom of=/work/saved bs={SIZE} count=1 iflag=fullblock status=none"
SAVE = f"{WRITE} conv=fsync"


@dataclass
class SlowSaves:
    cluster: Cluster
    mount: Mount
    delay: float = PATIENCE
    """For how long each pack is held, unless `released` is set."""
    released: threading.Event = field(default_factory=threading.Event)
    has_pack: threading.Event = field(default_factory=threading.Event)

    @classmethod
    def start(
        cls, scene: Scene, *limits: str, runtime: str = "runc", fsync: str = "wait"
    ) -> "SlowSaves":
        network = [] if runtime == "runsc" else ["--container-network"]
        cluster, proxy = scene.up_behind_proxy(f"--runtime={runtime}", *network, hosts=2)
        session = cluster.create(cluster.image(), *limits)
        lease = cluster.call("resume", session, "--host=host-0", f"--fsync={fsync}")["lease"]
        files = cluster.directory / "mounts" / "host-0" / lease / "files"
        made = cls(cluster, Mount(session, lease, files))
        cluster.exec(made.mount, "true", "--no-services").ok()
        cluster.call("sync", lease)
        proxy.rule = made._hold
        scene.cleanup.callback(made.released.set)
        return made

    def _hold(self, request: Request) -> None:
        if request.method == "PUT" and "/packs/" in request.path:
            self.has_pack.set()
            self.released.wait(self.delay)

    def has(self, name: str) -> bool:
        """Looks past the gate, as only the host's own user can."""
        words = [*self.cluster.inside, "test", "-e", Path(self.mount.path, "work", name)]
        return self.cluster.scene.spawn(*words).wait() == 0

    def survives_takeover(self) -> bool:
        """Whether the next holder has what `SAVE` wrote."""
        self.released.set()
        self.cluster.call("resume", self.mount.session, "--host=host-1", "--takeover")
        files = self.cluster.call("ls", self.mount.session, "work")["files"]
        return SIZE in [it["size"] for it in files]
