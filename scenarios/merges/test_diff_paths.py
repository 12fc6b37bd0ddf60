"""The paths that narrow a diff."""

from harness import Cluster, sh


def test_a_diff_takes_paths_as_programs_see_them(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.base("mkdir src; touch src/a b")))

    def changed(path: str) -> list[str]:
        listed = cluster.cli("diff", mount.session, "--", path).splitlines()
        return [line.split()[-1] for line in listed]

    sh("echo 1 > src/a; echo 1 > b", mount.path)
    assert changed("/workspace/src") == changed("/src") == ["src/a"]
    assert changed("/workspace") == ["b", "src/a"]
    assert changed("workspace/src") == changed("/workspaces") == []

    sh("mkdir workspace; touch workspace/src", mount.path)
    assert changed("/workspace/src") == ["workspace/src"]
    assert changed("/workspace/b") == ["b"]
