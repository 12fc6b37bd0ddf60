"""An Inspect service takes from its image what Docker's would."""

from pathlib import Path

import pytest

from harness import Cluster, promise
from harness.labs import INSPECT, in_lab

LATE = "command: sh -c 'sleep 8; touch /up; sleep 999'"
CHECK = {"Test": ["CMD-SHELL", "test -e /up"], "Interval": 10**9}
CASES = {
    "timings": ({"Healthcheck": CHECK | {"Retries": 2}}, [LATE, "healthcheck: {retries: 100}"]),
    "test": (
        {"Healthcheck": CHECK | {"Retries": 100}},
        [LATE, "healthcheck: {test: cat /up, interval: 1s}"],
    ),
    "script": ({"Entrypoint": ["/bin/sh", "-c"]}, ["command: ['sleep infinity']"]),
}


@pytest.mark.parametrize("case", CASES)
def test_a_service_starts_with_the_rest_of_its_images_settings(cluster: Cluster, case: str) -> None:
    config, lines = CASES[case]
    cluster.image("", "--name=task", **config)
    service = "".join(f"  {it}\n" for it in ["image: task", "network_mode: none", *lines])
    Path("compose.yaml").write_text(f"services:\n default:\n{service}")
    program = """
        async def work(state):
            pass
        answer = evaluate("compose.yaml", work).status"""
    promise(in_lab(cluster, INSPECT, program) == "success")
