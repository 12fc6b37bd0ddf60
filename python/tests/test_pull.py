"""`pull`, from a real registry on loopback."""

import asyncio
import itertools
import json
import os
import re
import shutil
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import httpx
import pytest
from images import write_image
from registry import LOGIN, Proxy, log_in, serving
from rig import BINARY, REPOSITORY, eventually, kind_of, running, sh

import forklog

LAYER_BYTES = 2 << 20


@pytest.fixture(scope="module")
def registry(tmp_path_factory):
    with serving(tmp_path_factory.mktemp("registry")) as started:
        yield started


@pytest.fixture(scope="module")
def nodes(registry, tmp_path_factory):
    """The servers have a login of their own to the registry itself, and none to the proxy."""
    own = log_in(tmp_path_factory.mktemp("docker"), registry.address)
    with Proxy(registry) as proxy, pytest.MonkeyPatch.context() as patch:
        patch.setenv("DOCKER_CONFIG", str(own))
        patch.setenv("no_proxy", "*")
        allowed = [f"http://{proxy.address}/team", f"http://{registry.address}"]
        with running("--hosts", "1", *(f"--allow-registry={it}" for it in allowed)) as cluster:
            yield cluster, proxy, own


@pytest.fixture
def proxy(nodes):
    nodes[1].reset()
    return nodes[1]


@pytest.fixture
def cluster(nodes, proxy, tmp_path, monkeypatch):
    """Its callers have logged in to the proxy."""
    config = str(log_in(tmp_path / "docker", proxy.address))
    monkeypatch.setenv("DOCKER_CONFIG", config)
    nodes[0].environment["DOCKER_CONFIG"] = config
    return nodes[0]


@pytest.fixture
def push(registry, proxy, tmp_path):
    """Pushes an image whose layers each have one file. A file's name stands for the same bytes
    throughout a test."""
    repository = f"team/{uuid.uuid4().hex}"

    def push(tag, *files, flags=(), **platform):
        for file in files:
            if not (tmp_path / file).exists():
                (tmp_path / file).write_bytes(os.urandom(LAYER_BYTES))
                sh(f"tar cf {file}.tar {file}", tmp_path)
        layers = [tmp_path / f"{file}.tar" for file in files]
        layout = write_image(tmp_path / uuid.uuid4().hex, layers, {}, **platform)
        push.digest = registry.push(layout, f"{repository}:{tag}", *flags)
        return f"{proxy.address}/{repository}:{tag}"

    return push


def layers_sent(proxy):
    return sum(size for path, size in proxy.served if "/blobs/" in path) / LAYER_BYTES


def test_the_same_image_gives_the_same_base_under_any_spelling(
    cluster, client, proxy, push, tmp_path
):
    reference = push("latest", "a", flags=["--format=v2s2"])
    bare = reference.removesuffix(":latest")
    first = json.loads(cluster.cli("pull", bare, "--json"))
    assert first["digest"] == push.digest
    assert client.read(reference, "a") == (tmp_path / "a").read_bytes()
    assert client.show_base(bare).name == bare

    # The client's token and the HTTP API give that base too, and fetch no layer.
    proxy.reset()
    by_digest = f"{bare}@{push.digest}"
    assert client.pull(by_digest).base == first["base"]
    assert client.pull(push("other", "a"), name="short").base == first["base"]
    login = dict(zip(("username", "password"), LOGIN, strict=True))
    assert cluster.post("pull", json={"reference": reference, "login": login}).json() == first
    assert layers_sent(proxy) < 0.01
    for name in ("short", "short:latest", "library/short", by_digest):
        assert client.show(client.create(name)).base == first["base"]
    with pytest.raises(forklog.Invalid, match="already has the name"):
        client.import_dir(tmp_path / "docker", name="short:latest")


def test_a_name_follows_its_tag_and_only_new_layers_are_fetched(client, proxy, push):
    reference = push("1", "a", "b")
    old = client.pull(reference).base
    session = client.create(reference)
    proxy.reset()
    push("1", "a", "c")
    new = client.pull(reference).base
    assert 1 < layers_sent(proxy) < 1.1
    assert client.show(client.create(reference)).base == new != old
    assert len(client.read(session, "b")) == LAYER_BYTES
    push("1", "a", "b")
    assert client.pull(reference).base == client.show(client.create(reference)).base == old

    proxy.reset()
    afresh = client.pull(reference, share=False).base
    assert (afresh not in (old, new), layers_sent(proxy) > 2) == (True, True)
    client.delete_base(afresh)
    with pytest.raises(forklog.NotFound):
        client.create(reference)


def test_a_pull_that_begins_after_its_tag_has_moved_gives_the_new_image(
    client, proxy, push, tmp_path
):
    reference, is_fetching, may_go_on = push("1", "old"), threading.Event(), threading.Event()

    def hold_first_blob(path):
        if "/blobs/" in path and not is_fetching.is_set():
            is_fetching.set()
            may_go_on.wait(60)

    proxy.trouble = hold_first_blob
    with ThreadPoolExecutor() as pool:
        first = pool.submit(client.pull, reference)
        assert is_fetching.wait(60)
        push("1", "new")
        second = client.pull(reference).base
        may_go_on.set()
        assert first.result().base != second
    assert client.read(reference, "new") == (tmp_path / "new").read_bytes()


def test_a_plain_pull_gives_the_base_that_was_stored_afresh(client, push):
    reference = push("1", "a")
    client.create(client.pull(reference).base)
    afresh = client.pull(reference, share=False).base
    assert client.pull(reference).base == client.show_base(reference).base == afresh


def test_callers_at_once_fetch_each_layer_once(cluster, proxy, push):
    references = [push(tag, "lower", tag) for tag in "abcd"]

    async def pull_all():
        async with forklog.AsyncClient(cluster=cluster.directory) as client:
            return await asyncio.gather(*map(client.pull, references * 16))

    with ThreadPoolExecutor() as pool:
        by_command = pool.map(lambda it: cluster.cli("pull", it), references)
        bases = [it.base for it in asyncio.run(pull_all())]
    assert bases == list(by_command) * 16
    assert len(set(bases)) == 4
    assert 5 < layers_sent(proxy) < 5.5


@pytest.mark.parametrize("is_shared", [True, False])
def test_pulls_that_wait_leave_room_for_others(cluster, client, registry, proxy, push, is_shared):
    """A server has four turns. Pulls that wait for another's layer must hold none."""
    base = client.pull(push("quick", "quick")).base
    references = [push(tag, *["lower"] * is_shared, tag) for tag in "abcd"]
    other, layers = push("other", "other"), set()
    for reference in references:
        name, tag = reference.split("/", 1)[1].split(":")
        url = f"http://{registry.address}/v2/{name}/manifests/{tag}"
        accept = {"accept": "application/vnd.oci.image.manifest.v1+json"}
        manifest = httpx.get(url, auth=LOGIN, headers=accept).json()
        layers |= {layer["digest"] for layer in manifest["layers"]}
    release, asked = threading.Event(), set()

    def hold_layers(path):
        if path.rsplit("/", 1)[1] in layers:
            release.wait()
        elif "/blobs/" in path:
            asked.add(path)

    proxy.trouble = hold_layers
    with ThreadPoolExecutor() as pool:
        try:
            pulls = [pool.submit(cluster.cli, "pull", it) for it in references]
            eventually(lambda: len(asked) == len(references))
            for _ in range(5):
                for url in (cluster.directory / "url").read_text().strip().split(","):
                    export = {"json": {"at": base, "path": ""}, "timeout": 20}
                    done = cluster.request(
                        "POST", f"{url}/v1/export", cluster.admin_token, **export
                    )
                    done.raise_for_status()
            if is_shared:
                client.pull(other)
        finally:
            release.set()
        assert len({it.result() for it in pulls}) == len(references)


@pytest.mark.parametrize("wants_token", [False, True])
@pytest.mark.parametrize("troubles", [["limit", None], ["fail", "limit", None, None, None]])
def test_a_pull_outlasts_a_rate_limit(client, proxy, push, tmp_path, wants_token, troubles):
    reference, turns = push("1", "a", "b"), itertools.cycle(troubles)
    proxy.wants_token, proxy.trouble = wants_token, lambda _: next(turns)
    assert client.read(client.pull(reference).base, "b") == (tmp_path / "b").read_bytes()


@pytest.mark.parametrize("ignores_ranges", [False, True])
def test_a_broken_connection_is_taken_up_where_it_broke(
    client, proxy, push, tmp_path, ignores_ranges
):
    reference, turns = push("1", "a"), itertools.cycle(["break", "break", None])
    proxy.ignores_ranges = ignores_ranges
    proxy.trouble = lambda path: next(turns) if "/blobs/" in path else None
    assert client.read(client.pull(reference).base, "a") == (tmp_path / "a").read_bytes()
    assert ignores_ranges or layers_sent(proxy) < 1.1


def test_a_pull_outlasts_the_death_of_its_server(nodes, cluster, client, proxy, push, tmp_path):
    # The servers start again with the login that they had.
    cluster.environment["DOCKER_CONFIG"] = str(nodes[2])
    reference, blobs = push("1", "a", "b"), itertools.count()

    def kill_servers(path):
        # The configuration comes first, so this is the second layer.
        if "/blobs/" in path and next(blobs) == 2:
            for server in ("server-0", "server-1"):
                cluster.cli("cluster", "kill", server)
            cluster.cli("cluster", "up")

    proxy.trouble = kill_servers
    base = client.pull(reference).base
    assert next(blobs) > 3
    assert client.read(base, "b") == (tmp_path / "b").read_bytes()
    assert not client.check().problems


def test_a_garbled_blob_makes_no_base(client, proxy, push):
    reference = push("1", "a")
    for spared in (0, 1):
        turns = itertools.chain([None] * spared, itertools.repeat("garble"))
        proxy.trouble = lambda path, turns=turns: next(turns) if "/blobs/" in path else None
        with pytest.raises(forklog.Invalid, match=r"digest|damaged"):
            client.pull(reference)
    with pytest.raises(forklog.NotFound):
        client.show_base(reference)


def test_the_platform_is_chosen_from_an_index(client, registry, proxy, tmp_path):
    script = """umoci init --layout oci; umoci new --image oci:own
        umoci config --image oci:own --tag other --architecture s390x; cd oci
        jq -c '.manifests |= (reverse | map(del(.annotations)))' index.json > list
        sum=$(sha256sum list | cut -c-64); size=$(stat -c %s list); mv list blobs/sha256/$sum
        jq -n --arg digest sha256:$sum --argjson size $size > index.json '{schemaVersion: 2,
            manifests: [{$digest, $size, mediaType: "application/vnd.oci.image.index.v1+json"}]}'"""
    sh(script, tmp_path)
    digest = registry.push(tmp_path / "oci", "team/both:1", "--all")
    reference = f"{proxy.address}/team/both:1"
    pulls = [client.pull(reference, platform=it) for it in (None, "linux/s390x")]
    assert [it.digest for it in pulls] == [digest] * 2
    own, other = (client.show_base(it.base).image.architecture for it in pulls)
    assert own != other == "s390x"
    with pytest.raises(forklog.Invalid, match="no image for linux/riscv64"):
        client.pull(reference, platform="riscv64")


def test_logins_come_from_dockers_file_its_helpers_or_the_server(
    cluster, client, registry, proxy, push, tmp_path, monkeypatch
):
    reference, config = push("1", "a"), tmp_path / "docker/config.json"
    helper = tmp_path / "docker-credential-own"
    answer = json.dumps({"Username": LOGIN[0], "Secret": LOGIN[1]})
    none = "echo credentials not found in native keychain; exit 1"
    helper.write_text(f"#!/bin/sh\n[ $(cat) = {proxy.address} ] || {{ {none}; }}; echo '{answer}'")
    helper.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    monkeypatch.setitem(cluster.environment, "PATH", os.environ["PATH"])

    def outcomes(reference):
        done = subprocess.run(
            [BINARY, "pull", reference, "--json"], env=cluster.environment, stdout=subprocess.PIPE
        )
        try:
            by_python = client.pull(reference) and "ok"
        except forklog.ForklogError as error:
            by_python = error.kind
        return {json.loads(done.stdout).get("error", {"kind": "ok"})["kind"], by_python}

    wrong = {"auths": {proxy.address: {"auth": "YW5uOm5v"}}}
    for text, expected in [
        ("\ufeff" + config.read_text().replace(":", ":\r\n", 1), "ok"),
        (json.dumps(wrong | {"credHelpers": {proxy.address: "own"}}), "ok"),
        (json.dumps(wrong), "denied"),
        ("{}", "denied"),
        ("\n", "denied"),
        ("{", "invalid"),
        (json.dumps({"auths": {proxy.address: {}}, "credsStore": "own"}), "ok"),
    ]:
        config.write_text(text)
        assert outcomes(reference) == {expected}, text
    assert outcomes(reference.replace(proxy.address, registry.address)) == {"ok"}
    assert outcomes(reference + "0") == {"not_found"}


def test_nothing_is_sent_to_a_registry_that_is_not_allowed(
    cluster, client, own_cluster, proxy, push
):
    def is_left_over(path):
        """An earlier test's pull may have failed with its own repository's blobs under way."""
        return "/blobs/" in path and reference.rpartition("/")[2].partition(":")[0] not in path

    reference = push("1", "a")
    with pytest.raises(forklog.Denied, match="--allow-registry"):
        client.pull(reference.replace("/team/", "/teams/"))
    # A cluster allows none by default.
    assert kind_of(own_cluster.post("pull", json={"reference": reference})) == "denied"
    for malformed in ("", f"http://{reference}", reference.replace("/team/", "/team/../"), "A"):
        assert kind_of(cluster.post("pull", json={"reference": malformed})) == "invalid"
    assert [path for path, _ in proxy.served if not is_left_over(path)] == []


def test_a_teams_pull_is_its_own(cluster, client, push):
    reference = push("1", "a")
    with cluster.client(token=cluster.token("--namespace", "red")) as red:
        base = red.pull(reference).base
        assert red.show(red.create(reference)).base == base
    with pytest.raises(forklog.NotFound):
        client.show_base(reference)
    assert client.pull(reference).base != base


def test_the_quick_start_runs_a_task_in_its_image(registry, busybox, tmp_path):
    registry.push(shutil.copytree(busybox, tmp_path / "layout"), "debian:12")
    guide = (REPOSITORY / "docs/quickstart.md").read_text()
    section = guide[guide.index("## A task in its image") : guide.index("## Without containers")]
    script = "".join(re.findall("```sh\n(.*?)```", section, re.DOTALL))
    script = script.replace("docker.io", f"http://{registry.address}")
    script = script.replace("debian:12", f"{registry.address}/debian:12")
    config = log_in(tmp_path / "docker", registry.address)
    start = f"""forklog() {{ {BINARY} "$@"; }}; trap 'forklog cluster down --purge' EXIT
        export FORKLOG_CLUSTER=$PWD/cluster DOCKER_CONFIG={config} no_proxy='*'
        """
    output = sh(start + script, tmp_path).decode()
    winner = json.loads((tmp_path / "forks.json").read_text())["children"][2]["session"]
    assert output.endswith(f"tried by {winner}\n")


def test_no_token_from_a_registry_harms_a_server(cluster, client, proxy, push):
    reference, nodes = push("1", "a"), cluster.nodes()
    proxy.wants_token, proxy.token = True, "two\nlines"
    with pytest.raises(forklog.Invalid, match="no usable token"):
        client.pull(reference)
    proxy.token = "t\n"
    client.pull(reference)
    assert cluster.nodes() == nodes


def test_a_rate_limit_is_known_by_its_status(client, proxy, push):
    reference, turns = push("1", "a"), iter(["limit"] * 3)
    proxy.limit_body = {"errors": [{"code": "UNSUPPORTED", "message": "later"}]}
    proxy.trouble = lambda path: next(turns, None) if "/manifests/" in path else None
    client.pull(reference)
    assert next(turns, None) is None


def test_no_import_has_a_say_in_what_a_pull_gives(cluster, client, proxy, push, tmp_path):
    reference = push("1", "a")
    (layout,) = (it.parent for it in tmp_path.glob("*/index.json"))
    session = client.create(base := client.import_image(layout))
    for call in (partial(client.create, base), partial(client.commit, session, name="mine")):
        with pytest.raises(forklog.Denied, match="are for pulls"):
            call(key="pull sha256:0")
    for blob in layout.glob("blobs/sha256/*"):
        with (
            forklog.Client(cluster.url, token=cluster.token()) as other,
            pytest.raises(forklog.Denied, match="are for pulls"),
        ):
            other.import_dir(tmp_path / "docker", key=f"pull sha256:{blob.name}")
    proxy.reset()
    client.pull(reference)
    assert layers_sent(proxy) > 1
