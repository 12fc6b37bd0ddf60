"""What the status page tells wrongly, or shows out of sight."""

from collections.abc import Iterator

import pytest
from playwright.sync_api import Page, expect

from browsers import browser_page
from harness import TRIGGER, Cluster, Scene, eventually, promise, within

from .test_page_in_trouble import REFRESHES_SECONDS, find, text_of, visit

UNANSWERED_SECONDS = 5 + REFRESHES_SECONDS
"""The page gives each request 5 s."""


@pytest.fixture
def page(scene: Scene) -> Iterator[Page]:
    with browser_page() as opened:
        yield opened


def status_of_server_0(cluster: Cluster) -> dict[str, list[dict[str, str]]]:
    return cluster.call(*cluster.through(cluster.address("server-0")), "cluster", "status")


def test_the_page_names_a_frozen_store_to_a_team(cluster: Cluster, page: Page) -> None:
    token = cluster.token("--scope=read-only", *["--namespace=red"] * TRIGGER)
    with cluster.frozen("store"):
        visit(page, cluster, token)
        is_named = within(UNANSWERED_SECONDS, lambda: "store" in text_of(page, "#summary"))
        promise(is_named, text_of(page, "#summary"))


def test_a_restarted_server_remembers_a_dead_one(scene: Scene) -> None:
    cluster = scene.up(servers=3, shards=3)
    eventually(lambda: len(status_of_server_0(cluster)["servers"]) == 3)
    cluster.call("cluster", "kill", "server-2")
    eventually(lambda: status_of_server_0(cluster)["gone"])
    if TRIGGER:
        cluster.call("cluster", "restart", "server-0")
    promise(within(REFRESHES_SECONDS, lambda: status_of_server_0(cluster)["gone"]))


def test_a_server_that_dies_in_an_outage_does_not_show_as_up(scene: Scene, page: Page) -> None:
    cluster = scene.up(servers=2, shards=2)
    visit(page, cluster)
    expect(page.locator("#summary")).to_contain_text("2 of 2 servers up")
    other = "server-0" if "server-1 sees" in text_of(page, "#summary") else "server-1"
    with cluster.frozen("store" if TRIGGER else "host-0"):
        cluster.call("cluster", "kill", other)
        promise(within(20, lambda: "1 of 2 servers up" in text_of(page, "#summary")))


def test_the_page_counts_no_queued_call_as_failed(scene: Scene, page: Page) -> None:
    cluster = scene.up(f"--host-arg=--capacity={1 if TRIGGER else 8}")
    cluster.resume()
    visit(page, cluster)
    expect(page.locator("#calls")).not_to_be_empty()
    request = {"session": cluster.create(), "host": "any", "key": "k", "wait": {}}
    answer = cluster.post("resume", json=request).json()
    assert ("queued" in answer.get("error", {})) == TRIGGER, answer
    failed = page.locator("#calls tr", has_text="resume").locator("td").last
    promise(failed.inner_text() == "0", failed.inner_text())


def test_a_found_session_is_in_view(cluster: Cluster, page: Page) -> None:
    base = cluster.base()
    sessions = [cluster.create(base) for _ in range(10)]
    page.set_viewport_size({"width": 800, "height": 300})
    visit(page, cluster)
    expect(page.locator("#sessions a")).to_have_count(len(sessions))
    page.locator("#find").evaluate("it => it.scrollIntoView({block: 'end'})")
    find(page, sessions[0])
    graph = page.locator("#graph svg")
    expect(graph).to_contain_text(sessions[0])
    if not TRIGGER:
        graph.scroll_into_view_if_needed()
    is_in_view = "it => it.getBoundingClientRect().top < innerHeight"
    promise(within(REFRESHES_SECONDS, lambda: graph.evaluate(is_in_view)))


def test_a_search_clears_the_last_ones_message(cluster: Cluster, page: Page) -> None:
    wanted, _ = cluster.create(None, "--label=step=1"), cluster.create()
    visit(page, cluster)
    if TRIGGER:
        find(page, "nothing")
        expect(page.locator("#graph")).to_contain_text("No session has this id")
    find(page, "step=1")
    expect(page.locator("#sessions a")).to_have_text([wanted])
    promise(within(REFRESHES_SECONDS, lambda: "No session" not in text_of(page, "#graph")))
