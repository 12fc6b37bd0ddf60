"""A token with no namespace may name a team's files, but keeps none of the team's bytes stored."""

import os
from pathlib import Path

import pytest

import forklog
from harness import Cluster, promise

SIZE = 1 << 20


@pytest.mark.parametrize("how", ["import", "commit", "build", "rename"])
def test_a_team_that_has_deleted_everything_stores_nothing(cluster: Cluster, how: str) -> None:
    data = os.urandom(SIZE)
    for name in "tree", "recipe":
        Path(name).mkdir()
    Path("tree/large").write_bytes(data)
    with cluster.client(token=cluster.token("--namespace=red")) as team:
        if how in ("build", "rename"):
            Path("tree/Dockerfile").write_text("FROM scratch\nCOPY large /\n")
            base = team.build("tree", name="image").base
        else:
            base = team.import_dir("tree")
        session = team.create(base)

        if how == "import":
            own = cluster.call("import", "tree", f"--from={base}")["base"]
        else:
            step = "COPY Dockerfile /\n" if how == "build" else ""
            Path("recipe/Dockerfile").write_text(f"FROM {base}\n{step}")
            words = ["commit", session] if how == "commit" else ["build", "recipe"]
            refused = cluster.run("--json", *words, "--name=kept")
            promise(refused.kind == "invalid" and "another namespace" in refused.out, refused)

        team.delete(session)
        for it in [*team.bases(), *team.build_cache()]:
            team.delete_base(it.base)
        cluster.call("gc")
        promise(team.du().bytes < SIZE, team.du())
        with pytest.raises(forklog.NotFound):
            team.create(base)
    if how == "import":
        cluster.call("export", own, "copy")
        promise(Path("copy/large").read_bytes() == data)
