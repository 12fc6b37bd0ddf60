"""Two agents who ran the same real tool merge, and the tool still works afterwards."""

import sys

import pytest

from harness import Cluster, promise
from merges.test_merged_units import CODE, merge, paths
from merges.units import files_of

PACKAGES = r"""
mkdir -p root srv/package srv/wheel/dep srv/wheel/dep-1.dist-info srv/crate/src work/src; cd srv
commit() { git init -q; git add .; git -c user.name=a -c user.email=a commit -qm a; }
echo '{"name": "dep", "version": "1.0.0"}' > package/package.json; tar czf dep.tgz package
(cd wheel; touch dep/__init__.py dep-1.dist-info/RECORD
 printf 'Metadata-Version: 2.1\nName: dep\nVersion: 1\n' > dep-1.dist-info/METADATA
 printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\n' > dep-1.dist-info/WHEEL
 python3 -m zipfile -c ../dep-1-py3-none-any.whl *)
(cd crate; touch src/lib.rs; printf '[package]\nname = "dep"\n' > Cargo.toml; commit)
cd ../work; touch src/lib.rs
echo '{"name": "app", "dependencies": {"dep": "file:../srv/dep.tgz"}}' > package.json
printf '[package]\nname = "app"\n[dependencies]\ndep.git = "file:///workspace/srv/crate"\n' \
    > Cargo.toml
printf 'node_modules\ntarget\n' > .gitignore; commit
"""
# Python's bytecode holds its source's time in whole seconds, so each side gets a time of its own.
PIP = (
    f"{sys.executable} -m pip install -q --no-index --no-compile --upgrade --target ../opt/site"
    " ../srv/*.whl; touch -d @$STAMP ../opt/site/dep/*.py;"
    f" {sys.executable} -m compileall -q ../opt/site"
)
# Cargo records its last use in whole seconds, so two runs differ only if they are a second apart.
CARGO = "sleep 1; CARGO_HOME=$HOME/.cargo cargo fetch -q"


@pytest.mark.parametrize(
    ("command", "cache"),
    [
        ("npm install --offline --no-audit --no-update-notifier", "root/.npm"),
        (PIP, "opt/site/dep/__pycache__"),
        (CARGO, "root/.cargo/.global-cache"),
    ],
    ids=["npm", "pip", "cargo"],
)
def test_two_agents_who_ran_one_tool_merge(cluster: Cluster, command: str, cache: str) -> None:
    def run(session: str, script: str) -> None:
        home = "export RUSTUP_HOME=${RUSTUP_HOME:-$HOME/.rustup} HOME=$PWD/root; cd work"
        cluster.run("run", session, "--", "bash", "-ec", f"{home}; {script}").ok()

    parent = cluster.create(cluster.image(f"({PACKAGES})"))
    source, target = cluster.call("fork", parent, "-n2")["children"]
    for stamp, session in enumerate([source, target]):
        run(session, f"STAMP={stamp}; {command}; touch {session}")
    strict = paths(merge(cluster, source, target, "--dry-run"), "conflicts")
    assert any(path.startswith(cache) for path in strict), strict
    answer = merge(cluster, source, target, CODE)
    promise(answer["applied"] and f"work/{source}" in files_of(cluster, target), answer)
    promise(merge(cluster, target, source, CODE)["applied"])
    run(target, f"STAMP=2; {command}")
