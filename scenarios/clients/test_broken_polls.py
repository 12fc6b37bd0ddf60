"""The time for which a healthy poll has waited is no outage."""

import threading
import time
from pathlib import Path

import pytest

import forklog
from harness import Cluster, Reply, Request, Scene, promise


def test_a_poll_that_fails_once_has_lost_only_its_pause(scene: Scene, cluster: Cluster) -> None:
    balancer, has_failed, mount = scene.proxy(cluster.url), threading.Event(), cluster.container()

    def fail_late(request: Request) -> Reply | None:
        if request.path != "/v1/exec/read" or has_failed.is_set():
            return None
        time.sleep(3)
        has_failed.set()
        Path(mount.path, "work/go").touch()
        return Reply(503, b"")

    balancer.rule = fail_late
    script = "echo; until [ -e go ]; do sleep 0.1; done; seq 300000; sleep 999"
    with cluster.client(balancer.url, token=cluster.admin_token) as client:
        with pytest.raises(forklog.TimedOut) as timeout:
            client.exec(mount.lease, "sh", "-c", script, time_limit=8)
        promise(
            has_failed.is_set() and timeout.value.outage_seconds == timeout.value.waited_seconds
        )
