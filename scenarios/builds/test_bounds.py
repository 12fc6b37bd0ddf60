"""No Dockerfile or ignore file takes a server's memory or its threads, and space comes back."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, Scene

from .tools import GATE, build, context, follow, request

LONG = "ARG A=" + "a" * 4096
DOUBLING = "ARG A=$A$A\n" * 4
STAGES = "".join(f"FROM s{n} AS s{n + 1}\n" for n in range(900))
# A Dockerfile, its ignore file, and why they are refused.
TOO_MUCH = {
    "deep exception": ("FROM scratch\nCOPY . /", "!" + "a/" * 40_000, "line 1: the patterns take"),
    "words": ("FROM scratch\nARG" + " a=" * 20_000, "", "line 2: a Dockerfile has at most 16384"),
    "bare words": ("FROM scratch\nARG" + " a" * 20_000, "", "at most 16384 words"),
    "listed words": ('FROM scratch\nSHELL [""' + ',""' * 20_000 + "]", "", "at most 16384 words"),
    "trimming": (f"{LONG}\nARG B={'${A##*}' * 8000}\nFROM scratch", "", "line 2: .* too often"),
    "stages": (f"FROM scratch AS s0\n{LONG}\n{DOUBLING}{STAGES}", "", "the stages pass on over"),
}


@pytest.fixture
def capped(scene: Scene) -> Cluster:
    cluster = scene.up("--runtime=runc", "--server-arg=--work-memory-mib=256")
    scene.cap_memory(2048, cluster.pid("server-0"))
    return cluster


def peak_mib(cluster: Cluster) -> int:
    status = Path(f"/proc/{cluster.pid('server-0')}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10


@pytest.mark.parametrize("kind", TOO_MUCH)
def test_too_much_is_refused_with_its_line(capped: Cluster, kind: str) -> None:
    dockerfile, ignored, why = TOO_MUCH[kind]
    error = follow(capped, request("k", dockerfile, dockerignore=ignored, context=capped.base()))
    assert error["kind"] == "invalid" and re.search(why, error["message"]), error


def test_all_of_a_copys_matches_count_as_work(capped: Cluster) -> None:
    deep = "/".join(["d" * 250] * 14)
    files = capped.base(f"mkdir -p {deep}; cd {deep}; touch $(seq 500)")
    text = f"FROM scratch\nCOPY --from={files} {('*/' * 14 + '* ') * 600}/out/"
    assert follow(capped, request("k", text))["kind"] == "invalid"
    assert peak_mib(capped) < 600


def test_builds_are_admitted_by_their_size(capped: Cluster) -> None:
    capped.image("", "--name=busybox")
    text = f"FROM busybox\n{GATE}\nRUN {'a' * 500_000}"
    with ThreadPoolExecutor(8) as pool:
        answers = pool.map(
            lambda key: capped.post("build", json=request(f"{key}", text)), range(70)
        )
        assert sorted(it.status_code for it in answers) == [200] * 67 + [503] * 3


def test_a_stage_that_was_copied_from_can_be_freed(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", shards=4)
    cluster.image("", "--name=busybox")
    for number in range(4):
        text = f"""FROM busybox
            RUN head -c 8000000 /dev/urandom > /large; seq {number} 9999 > /made
            FROM busybox
            RUN seq {number} 99999 > /own
            COPY --from=0 /made /"""
        build(cluster, context(text), name=f"task-{number}").ok()
    cluster.call("build-cache", "--free")
    assert cluster.call("gc")["bytes_stored"] < 8_000_000
    assert cluster.cli("cat", "task-0", "made").endswith("9999")
