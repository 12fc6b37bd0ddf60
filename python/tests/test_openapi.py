"""The OpenAPI description, against the running server and against the SDK's types."""

import inspect
import json
import shutil

import jsonschema
import openapi_spec_validator
import pytest
from registry import LOGIN, serving
from rig import REPOSITORY, kind_of, running, sh

from forklog import _servers, errors, models

DOCUMENT = json.loads((REPOSITORY / "docs/openapi.json").read_text())
# The other paths are streams.
CALLS = {path: item for path, item in DOCUMENT["paths"].items() if "post" in item}
SCHEMAS = DOCUMENT["components"]["schemas"]


def validate(value, described):
    schema = described["content"]["application/json"]["schema"]
    jsonschema.validate(value, {**schema, "components": DOCUMENT["components"]})


def test_the_server_has_exactly_the_calls_that_it_describes(cluster):
    openapi_spec_validator.validate(DOCUMENT)
    assert cluster.get("/openapi.json").json() == DOCUMENT
    calls = [call for call in cluster.get("/calls").json() if call["wire"] == "json"]
    served = {f"/v1/{call['name']}": call["access"] for call in calls}
    described = {path: item["post"]["x-access"] for path, item in CALLS.items()}
    assert described == {**served, "/v1/import": "write", "/v1/export": "read"}


@pytest.fixture
def pulling(tmp_path, busybox, monkeypatch):
    """A cluster with a runtime, and an image that it may pull."""
    monkeypatch.setenv("no_proxy", "*")
    with serving(tmp_path) as registry:
        registry.push(shutil.copytree(busybox, tmp_path / "layout"), "busybox")
        with running("--runtime=runc", f"--allow-registry=http://{registry.address}") as cluster:
            yield cluster, f"{registry.address}/busybox"


def test_every_call_answers_as_described(pulling, tree):
    (own_cluster, reference), made = pulling, set()

    def call(name, body):
        operation = DOCUMENT["paths"][f"/v1/{name}"]["post"]
        validate(body, operation["requestBody"])
        refusal = own_cluster.post(name, json={**body, "misspelt": 1})
        validate(refusal.json(), DOCUMENT["components"]["responses"]["Failure"])
        assert kind_of(refusal) == "invalid", name
        reply = own_cluster.post(name, json=body)
        assert reply.is_success, reply.text
        made.add(f"/v1/{name}")
        described = operation["responses"]["200"]
        assert [reply.headers["content-type"]] == list(described["content"])
        if name != "export":
            validate(reply.json(), described)
            return reply.json()

    imported = own_cluster.post("import", params={"key": "i"}, content=sh("tar c .", tree)).json()
    validate(imported, DOCUMENT["paths"]["/v1/import"]["post"]["responses"]["200"])
    base = imported["base"]
    parent = call("create", {"base": base, "labels": {"a": "b"}, "key": "c"})["session"]
    mounts = call("spawn", {"from": parent, "count": 1, "key": "s"})["children"]
    back = {"lease": mounts[0]["lease"], "to": mounts[0]["session"], "key": "back"}
    mounts[0], replaced = call("roll-back", back), mounts[0]["session"]
    call("delete", {"session": replaced})
    call("notices", {"hosts": ["host-0"]})
    mounts.append(call("resume", {"session": parent, "key": "r"}))
    login = dict(zip(("username", "password"), LOGIN, strict=True))
    image = call("pull", {"reference": reference, "login": login})["base"]
    call("show-base", {"base": image})
    recipe = {"dockerfile": f"FROM {image}\nCOPY . /in\nLABEL a=b", "dockerignore": "*.o"}
    call("build/plan", recipe)
    build = {**recipe, "key": "b", "name": "built", "context": base}
    while not (progress := call("build", build))["built"]:
        build["after"] = progress["next"]
    call("show-base", {"base": "built"})
    call("build-cache", {})
    lease = {"lease": mounts[1]["lease"]}
    command = {**lease, "key": "x"}
    start = {**command, "command": ["cat"], "image": image, "stdin_open": True}
    while not call("exec", start | {"background": True})["started"]:
        pass
    call("exec/write", {**command, "offset": 0, "data_base64": "YQ=="})
    call("exec/read", {**command, "stdout_offset": 0, "stderr_offset": 0})
    call("exec/control", {**command, "id": "1", "signal": 18})
    assert len(call("exec/list", lease)["commands"]) == 1
    call("exec/kill", command)
    call("services", lease)
    call("processes", lease)
    call("forward", {**lease, "port": 80})
    call("put", {**lease, "key": "p", "files": [{"path": "new", "data_base64": "YQ=="}]})
    call("get", {**lease, "path": "new"})
    call("get", {**lease, "path": "", "archive": True})
    call("renew", lease)
    call("renew-many", {"leases": [lease["lease"]]})
    call("du", {"by": "base"})
    call("hosts", {})
    call("label", {"session": parent, "labels": {"reward": "1"}, "key": "l"})
    call("set-quota", {"namespace": "red", "leases": 4})
    call("quota", {"namespace": "red"})
    call("leave-queue", {"session": parent, "key": "q"})
    call("cluster/overview", {})
    call("top", {"by": "memory"})
    call("show-lease", lease)
    call("list", {"limit": 1})
    for mount in mounts:
        sh(f"echo {mount['session']} > file; ln -s file link", mount["path"])
        call("unsaved", {"session": mount["session"]})
        call("sync", {"lease": mount["lease"]})
        call("pause", {"lease": mount["lease"]})
        call("show-lease", {"lease": mount["lease"]})
    merge = {"from": mounts[0]["session"], "into": parent}
    assert call("merge", {**merge, "key": "m"})["conflicts"]
    assert call("merge-many", {**merge, "from": [merge["from"]], "key": "many"})["merges"]
    assert call("merge", {**merge, "policy": {"take_source": ["*"]}, "key": "n"})["decided"]
    for name in "show", "log", "graph", "check":
        call(name, {"session": parent})
    for name, path in ("ls", ""), ("cat", "file"), ("export", ""):
        call(name, {"at": parent, "path": path})
    call("diff", {"to": parent, "patch": True})
    committed = call("commit", {"from": parent, "name": "prepared", "key": "b"})
    call("delete-base", committed)
    call("list-bases", {})
    call("show-base", {"base": base})
    call("trim", {"session": parent, "before": 1})
    children = call("fork", {"from": parent, "count": 1, "key": "f"})["children"]
    for session in parent, merge["from"], *children:
        call("delete", {"session": session})
    call("delete-base", {"base": base})
    call("gc", {})
    call("cluster/status", {})
    call("cluster/add-shards", {"total": 9})
    call("cluster/drain", {"host": "host-0", "draining": True})
    assert made | {"/v1/import"} == set(CALLS)


def test_the_guide_runs_as_written(own_cluster, tree):
    guide = (REPOSITORY / "docs/http-api.md").read_text()
    script = guide.split("```sh\n")[1].split("```")[0]
    tree.rename(tree.with_name("project"))
    ca = own_cluster.directory / "secrets/ca.pem"
    settings = f"FORKLOG_URL={own_cluster.url} FORKLOG_CA={ca} no_proxy='*'"
    token = f"FORKLOG_TOKEN=$(cat {own_cluster.directory}/token)"
    output = sh(f"export {settings} {token}\n{script}", tree.parent).decode()
    assert output.count('"lease"') == 16
    assert output.endswith("\nfile\n")


def fields_of(schema):
    if "$ref" in schema:
        return fields_of(SCHEMAS[schema["$ref"].rpartition("/")[2]])
    return set(schema.get("properties", {})).union(*map(fields_of, schema.get("allOf", [])))


def test_the_sdk_knows_every_field_kind_and_call():
    for name, model in inspect.getmembers(models, inspect.isclass):
        if issubclass(model, models.Model) and model not in (
            models.Model,
            models.Family,
            models.Move,
        ):
            ours = {field.alias for field in model.model_fields.values()}
            assert ours == fields_of(SCHEMAS[name]) - {"path_base64"}, name
    assert set(errors.BY_KIND) == set(SCHEMAS["ErrorKind"]["enum"])
    source = "".join(file.read_text() for file in REPOSITORY.glob("python/src/forklog/*.py"))
    for path in DOCUMENT["paths"]:
        assert f'("{path.removeprefix("/v1/")}"' in source or f'{path}"' in source, path


def test_the_sdk_numbers_the_calls_that_take_an_attempt():
    requests = {path: item["post"]["requestBody"] for path, item in CALLS.items()}
    del requests["/v1/import"]
    schemas = {path: it["content"]["application/json"]["schema"] for path, it in requests.items()}
    numbered = {path for path, schema in schemas.items() if "attempt" in fields_of(schema)}
    assert numbered == {f"/v1/{name}" for name in _servers.NUMBERED}
