"""The status page in a real browser, for teams, long names and clusters in trouble."""

import ssl
import time
from collections.abc import Iterator
from urllib.parse import urlsplit

import httpx
import pytest
from playwright.sync_api import Page, expect

from browsers import browser_page, sign_in
from buckets import Bucket
from harness import BINARY, TRIGGER, Cluster, Scene, eventually, promise, within

REFRESHES_SECONDS = 6
"""The page asks again every 2 s."""


@pytest.fixture
def page(scene: Scene) -> Iterator[Page]:
    with browser_page() as opened:
        yield opened


def text_of(page: Page, part: str) -> str:
    return page.locator(part).inner_text()


def visit(page: Page, cluster: Cluster, token: str | None = None) -> str:
    """Gives the first summary."""
    page.goto(cluster.url)
    sign_in(page, token or cluster.token("--scope", "read-only"))
    expect(page.locator("#summary")).not_to_be_empty()
    if not token:
        expect(page.locator("#summary")).to_contain_text("servers up")
    return text_of(page, "#summary")


def find(page: Page, query: str) -> None:
    page.get_by_label("Session id").fill(query)
    page.get_by_role("button", name="Find").click()


def test_the_page_shows_a_team_its_own_view(cluster: Cluster, page: Page) -> None:
    cluster.call("quota", "red", "--leases=7")
    visit(page, cluster, cluster.token("--scope=read-only", *["--namespace=red"] * TRIGGER))
    promise(page.locator("main").is_visible(), text_of(page, "#summary"))
    expect(page.locator("#teams")).to_contain_text("0 of 7")


def test_a_team_sees_only_its_own_sessions_over_https(scene: Scene, page: Page) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    red = cluster.environment | {"FORKLOG_TOKEN": cluster.token("--namespace=red")}
    (scene.directory / "empty").mkdir()
    base = cluster.run("import", "empty", env=red).ok().out.strip()
    own = cluster.run("create", base, env=red).ok().out.strip()
    cluster.create()
    token, ip = (
        cluster.token("--scope=read-only", "--namespace=red"),
        urlsplit(cluster.url).hostname,
    )
    cluster.call("certs", "server", ip, f"--authority={cluster.directory}/secrets", "--out=tls")
    cluster.call("cluster", "kill", "server-0")
    flags = ["--credentials=tls", f"--listen={ip}:17300", f"--store={bucket.url('c')}"]
    scene.spawn(BINARY, "server", *flags, is_service=True, env=cluster.environment)
    trust = ssl.create_default_context(cafile="tls/ca.pem")
    with httpx.Client(transport=httpx.HTTPTransport(verify=trust, retries=8)) as client:
        eventually(lambda: client.get(f"https://{ip}:17300/readyz").is_success)
    page.goto(f"https://{ip}:17300")
    sign_in(page, token)
    expect(page.locator("#summary")).to_contain_text("servers up")
    expect(page.locator("#sessions a")).to_have_text([own])
    page.get_by_role("link", name=own).click()
    expect(page.locator("#graph svg")).to_contain_text(own)


def test_the_page_takes_no_badly_pasted_token_for_an_outage(cluster: Cluster, page: Page) -> None:
    token = cluster.token("--scope=read-only")
    summary = visit(page, cluster, f"\u201c{token}\u200b\u201d" if TRIGGER else f'"{token}"')
    promise("token" in summary or "servers up" in summary, summary)


def test_the_pages_list_of_sessions_follows(cluster: Cluster, page: Page) -> None:
    mount = cluster.resume()
    visit(page, cluster)
    expect(page.locator("#sessions")).to_contain_text("on host-0")
    before = text_of(page, "#sessions")
    cluster.call("pause", mount.lease)
    if not TRIGGER:
        find(page, "")
    promise(within(REFRESHES_SECONDS, lambda: text_of(page, "#sessions") != before), before)


def test_a_search_outlasts_an_outage(cluster: Cluster, page: Page) -> None:
    wanted, _ = cluster.create(None, "--label=step=1"), cluster.create()
    visit(page, cluster)
    cluster.call("cluster", "kill", "server-0")
    find(page, "step=1")
    expect(page.locator("#sessions")).to_contain_text("answer")
    cluster.call("cluster", "restart", "server-0")
    expect(page.locator("#sessions a")).to_have_text([wanted])


def test_the_page_names_a_frozen_store(cluster: Cluster, page: Page) -> None:
    visit(page, cluster)
    node, blame = ("store", "store") if TRIGGER else ("server-0", "server does not answer")
    with cluster.frozen(node):
        # The page gives each request 5 s.
        is_named = within(5 + REFRESHES_SECONDS, lambda: blame in text_of(page, "#summary"))
        summary = text_of(page, "#summary")
    promise(is_named, summary)


def test_the_page_denies_no_ending_after_a_restart(cluster: Cluster, page: Page) -> None:
    lost = cluster.resume()
    cluster.resume(lost.session, "--takeover")
    eventually(lambda: lost.lease in cluster.post("cluster/overview", json={}).text)
    if TRIGGER:
        cluster.call("cluster", "restart", "server-0")
    visit(page, cluster)
    promise(text_of(page, "#endings") not in ("", "None."))
    expect(page.locator("#endings")).to_contain_text("may be missing" if TRIGGER else lost.lease)


def test_the_endings_are_not_called_whole_without_a_peers(scene: Scene) -> None:
    cluster = scene.up(servers=2, shards=2)

    def whole_since() -> int | None:
        status = cluster.call(*cluster.through(cluster.address("server-0")), "cluster", "status")
        return status["overview"]["endings_since"]

    eventually(lambda: len(cluster.call("cluster", "status")["servers"]) == 2)
    eventually(lambda: (since := whole_since()) and since < time.time() - 3)
    frozen_at = int(time.time())
    with cluster.frozen("server-1"):
        # The peer is silent at first, and then it is dropped.
        promise((since := whole_since()) is None or since >= frozen_at, since)
        eventually(whole_since)
        promise(whole_since() >= frozen_at)


def test_the_page_shows_no_moved_lease_on_a_dead_host(scene: Scene, page: Page) -> None:
    cluster = scene.up("--host-arg=--capacity=7", hosts=2)
    mount = cluster.resume()
    visit(page, cluster)
    old, new = (page.locator("#hosts tr", has_text=it).locator("td") for it in ("host-0", "host-1"))
    expect(old.nth(3)).to_have_text("1 of 7")
    if TRIGGER:
        cluster.call("cluster", "kill", "host-0")
        expect(old.nth(1)).to_have_text("down")
    cluster.resume(mount.session, "--takeover", host="host-1")
    expect(new.nth(3)).to_have_text("1 of 7")
    promise(within(REFRESHES_SECONDS, lambda: "1 of 7" not in old.nth(3).inner_text()))
    promise(("GiB" in old.nth(4).inner_text()) != TRIGGER, old.all_inner_texts())
    hosts = cluster.post("cluster/overview", json={}).json()["hosts"]["listed"]
    promise({it["name"]: it["leases"] for it in hosts} == {"host-0": 0, "host-1": 1}, hosts)


def test_the_pages_notice_of_an_outage_is_in_view(cluster: Cluster, page: Page) -> None:
    page.set_viewport_size({"width": 800, "height": 300})
    visit(page, cluster)
    if TRIGGER:
        page.evaluate("scrollTo(0, document.body.scrollHeight)")
    cluster.call("cluster", "kill", "server-0")
    notice = page.get_by_text("out of date").first
    top = notice.evaluate("it => it.getBoundingClientRect().top")
    cluster.call("cluster", "restart", "server-0")
    promise(0 <= top < 300, top)


def test_the_pages_graph_cuts_off_no_text(cluster: Cluster, page: Page) -> None:
    labels = [f"--label=name-{it}=a-value-of-a-usual-length" for it in range(6 if TRIGGER else 1)]
    session = cluster.create(None, *labels)
    visit(page, cluster)
    find(page, session)
    cut_off = """graph => [...graph.querySelectorAll("text")]
        .filter((it) => it.getBoundingClientRect().right > graph.getBoundingClientRect().right)
        .map((it) => it.textContent)"""
    texts = page.locator("#graph svg").evaluate(cut_off)
    promise(not texts, texts)


def test_long_names_wrap_on_the_page(cluster: Cluster, page: Page) -> None:
    name = "w" * (63 if TRIGGER else 3)
    cluster.call("quota", name, "--leases=7")
    cluster.create(None, f"--label={name}={name}")
    visit(page, cluster)
    for part in page.locator("#teams"), page.locator("#sessions"):
        expect(part).to_contain_text(name)
        promise(part.evaluate("it => it.scrollWidth <= it.clientWidth"), part)


def test_the_page_names_the_damage_that_closed_a_shard(scene: Scene, page: Page) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c", shards=2)
    if TRIGGER:
        cluster.call("cluster", "kill", "server-0")
        bucket.delete("c/log/1/head")
        cluster.start("cluster", "restart", "server-0")
        eventually(lambda: "cannot open the shard" in cluster.log("server-0"))
    visit(page, cluster)

    def names_damage() -> bool:
        shown = text_of(page, "#summary") + text_of(page, "#servers")
        return any(it in shown.lower() for it in ("damage", "corrupt", "1/head"))

    promise(within(REFRESHES_SECONDS, lambda: names_damage() == TRIGGER), text_of(page, "#servers"))


def test_the_pages_search_says_what_it_takes(cluster: Cluster, page: Page) -> None:
    mount = cluster.resume()
    visit(page, cluster)
    find(page, mount.lease if TRIGGER else mount.session)
    expect(page.locator("#graph")).not_to_be_empty()
    shown = text_of(page, "#graph")
    promise(page.locator("#graph svg").count() or "label" in shown, shown)


def test_the_page_is_not_ready_while_no_host_takes_sessions(cluster: Cluster, page: Page) -> None:
    if TRIGGER:
        cluster.call("cluster", "drain", "host-0")
    visit(page, cluster)
    expect(page.locator("#hosts")).to_contain_text("draining" if TRIGGER else "up")
    is_green = page.locator("#summary .good", has_text="Ready").count() == 1
    promise(is_green != TRIGGER, text_of(page, "#summary"))
