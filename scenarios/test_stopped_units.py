"""A supervisor stops a host by signalling all of its processes, as systemd does by default."""

import os
import signal
import subprocess

from harness import TRIGGER, Cluster, eventually, promise
from harness.loads import is_alive
from harness.processes import Marked

TRIES = 25


def test_a_stop_of_the_hosts_unit_is_not_the_commands_doing(cluster: Cluster) -> None:
    image = cluster.image()

    def codes() -> set[int]:
        command, host = Marked("echo; read line; :"), cluster.pid("host-0")
        leases = [cluster.resume(cluster.create(image)).lease for _ in range(4)]
        words = [["--timeout=10", "exec", lease, *command.words] for lease in leases * 4]
        callers = [cluster.start(*it, stdin=subprocess.PIPE) for it in words]
        assert all(it.stdout and it.stdout.readline() for it in callers)
        # The host is off its cores until the commands have died, as it may be on a busy machine.
        with cluster.frozen("host-0"):
            os.kill(host, signal.SIGTERM)
            for pid in command.pids() * TRIGGER:
                os.kill(pid, signal.SIGTERM)
            eventually(lambda: not TRIGGER or not command.pids())
        found = {it.wait() for it in callers}
        eventually(lambda: not is_alive(cluster, "host-0"))
        cluster.call("cluster", "restart", "host-0")
        assert found <= {125, 143}, found
        return found

    promise(all(codes() == {125} for _ in range(TRIES if TRIGGER else 3)))
