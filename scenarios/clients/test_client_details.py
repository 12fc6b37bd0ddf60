"""Small promises of the HTTP interface, the Python client and `pull`."""

import json
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Reply, Request, Scene, promise, sh
from registry import log_in, serving


@pytest.mark.parametrize("name", ["diff", "resume"])
def test_an_unknown_nested_field_is_refused(cluster: Cluster, name: str) -> None:
    session, unknown = cluster.create(), {"misspelt": 1}
    inner, outer = (unknown, {}) if TRIGGER else ({}, unknown)
    owner = {"uid": 1, "gid": 1} | inner
    requests = {
        "diff": {"to": session, "paths": [{"path": "file"} | inner]},
        "resume": {"session": session, "host": "any", "key": "k", "owner": owner},
    }
    answer = cluster.post(name, json=requests[name] | outer)
    assert answer.status_code in (200, 400), answer.text
    promise(answer.status_code == 400, answer.text)


def test_import_dir_keeps_every_hard_link(cluster: Cluster) -> None:
    make = "ln -s target a; mkfifo b" if TRIGGER else "touch a b"
    sh(f"mkdir tree; cd tree; {make}; ln -P a a2; ln b b2", Path())
    with cluster.client() as client:
        links = [entry.links for entry in client.ls(client.import_dir("tree"))]
    promise(links == [2] * 4, links)


def test_pull_waits_out_any_rate_limit(scene: Scene) -> None:
    with serving(scene.directory) as registry:
        proxy = scene.proxy(f"http://{registry.address}")
        cluster = scene.up(f"--allow-registry={proxy.url}")
        registry.push(cluster.layout(), "task:1")
        log_in(Path("docker"), proxy.address)
        errors = [{"code": "UNKNOWN" if TRIGGER else "TOOMANYREQUESTS", "message": "slow down"}]
        refusals = [Reply(429, json.dumps({"errors": errors}).encode(), {"retry-after": "1"})]

        def limit(request: Request) -> Reply | None:
            return refusals.pop() if refusals and "/manifests/" in request.path else None

        proxy.rule = limit
        pulled = cluster.run("pull", f"{proxy.address}/task:1")
    assert not refusals, pulled
    promise(pulled.code == 0, pulled)
