"""The page, in a real browser. With SCREENSHOTS=DIR, pictures of it are kept there."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from browsers import browser_page, sign_in
from playwright.sync_api import expect
from rig import running

MARKUP = "<img src=x onerror=alert(1)><b>bold</b>"


@pytest.fixture
def page():
    with browser_page() as opened:
        yield opened


def keep_picture(page, name):
    if directory := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=f"{directory}/{name}.png", full_page=True)


def test_it_shows_nothing_without_a_good_token(cluster, page):
    page.goto(cluster.url)
    sign_in(page, cluster.token("--scope", "host"))
    expect(page.get_by_role("status")).to_contain_text("this token does not allow")
    expect(page.get_by_label("Token")).to_be_visible()
    assert "host-0" not in page.content()
    keep_picture(page, "refused")


def test_it_shows_capacity_the_queue_teams_and_endings(page, tree):
    with (
        running("--hosts=1", "--servers=1", "--host-arg=--capacity=3") as cluster,
        cluster.client(cluster.url, token=cluster.token("--namespace", "red")) as red,
        ThreadPoolExecutor() as threads,
    ):
        cluster.cli("quota", "red", "--weight=7")
        parent = red.create(red.import_dir(tree))
        lost = red.resume(parent, host="any")
        red.resume(parent, host="any", takeover=True)
        page.goto(cluster.url)
        sign_in(page, cluster.token("--scope", "read-only"))
        with red.spawn(parent, 2):
            waiting = threads.submit(red.spawn, parent, 2, wait=True)
            expect(page.locator("#capacity")).to_contain_text("3 of 3")
            expect(page.locator("#teams td")).to_contain_text(["red", "3", "7", "1 call for 2"])
            expect(page.locator("#hosts")).to_contain_text("GiB")
            ending = [lost.lease, "taken over", "host-0", "red"]
            expect(page.locator("#endings td")).to_contain_text(ending)
            keep_picture(page, "full")
        assert len(waiting.result()) == 2
        expect(page.locator("#capacity")).to_contain_text("none")


def test_it_shows_a_family_latencies_and_killed_nodes(own_cluster, page, tree):
    page.goto(own_cluster.url)
    sign_in(page, own_cluster.token("--scope", "read-only"))
    expect(page.get_by_role("status")).to_contain_text("2 of 2 servers up, 2 of 2 hosts up")

    with own_cluster.client(own_cluster.url, token=own_cluster.admin_token) as client:
        parent = client.create(client.import_dir(tree), labels={"task": MARKUP})
        with client.spawn(parent, 4, labels={"step": "1"}) as forks:
            for fork in forks:
                (fork.path / fork.session).touch()
        for fork in forks[0], forks[2]:
            client.merge(fork.session, parent)
        client.delete(forks[2].session)
        later = client.spawn(parent, 2, hosts=["host-0"], labels={"step": "2"})
        # Forks inherit the label.
        labelled = [parent, *(fork.session for fork in (forks[0], forks[1], forks[3], *later))]
        all_shards = " ".join(str(it.shard) for it in client.status().shards)
        edges = [edge.kind for edge in client.graph(parent).edges]
    spawns = page.locator("#calls tr", has_text="spawn")
    expect(spawns).to_contain_text("≤")

    page.get_by_label("Session id").fill(f"task={MARKUP}")
    page.get_by_role("button", name="Find").click()
    expect(page.locator("#sessions a")).to_have_text(labelled)
    page.get_by_role("link", name=parent).click()
    expect(page.locator("#graph path.fork")).to_have_count(edges.count("fork"))
    expect(page.locator("#graph path.merge")).to_have_count(2)
    for part in "#sessions", "#graph":
        expect(page.locator(part)).to_contain_text(MARKUP)
    expect(page.locator("img, b")).to_have_count(0)
    keep_picture(page, "healthy")

    own_cluster.cli("cluster", "kill", "host-1")
    own_cluster.cli("cluster", "kill", "server-1")
    expect(page.locator("#hosts tr", has_text="host-1")).to_contain_text("down")
    expect(page.locator("#servers tr", has_text="server-1")).to_contain_text("gone")
    expect(page.locator("#servers tr", has_text="server-0")).to_contain_text(all_shards)
    # So does a page that is opened only afterwards.
    page.reload()
    expect(page.get_by_role("status")).to_contain_text("1 of 2 servers up, 1 of 2 hosts up")
    page.emulate_media(color_scheme="dark")
    keep_picture(page, "killed")

    own_cluster.cli("cluster", "kill", "server-0")
    expect(page.get_by_role("status")).to_contain_text("does not answer")
    own_cluster.cli("cluster", "restart", "server-0")
