"""`--share` of a directory opens no way to the secret or the fixed path below it."""

import shutil
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Mount, Scene, promise, sh, within


def leave_waiting(cluster: Cluster, mount: Mount, script: str, *flags: str) -> bool:
    """Leaves a daemon that runs `script` once `go` is in the shared directory `signs`.

    Only a command looks for changes on the machine, so none may run meanwhile. Returns false if
    the sharing is refused.
    """
    signs = Path("signs").resolve()
    signs.mkdir()
    daemon = f"until [ -e {signs}/go ]; do sleep 0.1; done; {script}; touch {signs}/done"
    done = cluster.enter(mount, f"({daemon}) > /dev/null 2>&1 &", f"--share={signs}", *flags)
    if TRIGGER and done.code == 2 and "cannot be shared, since it holds" in done.err:
        return False
    done.ok()
    return True


def let_it_run() -> None:
    """It is also right to have ended the daemon."""
    Path("signs/go").touch()
    assert within(20, Path("signs/done").exists) or TRIGGER


def test_a_renewed_token_stays_hidden_in_a_shared_directory(cluster: Cluster) -> None:
    mount, keys, signs = cluster.resume(), Path("keys").resolve(), Path("signs").resolve()
    keys.mkdir()
    (keys / "token").write_text(cluster.admin_token)
    flags = [f"--url={cluster.url}", f"--token-file={keys}/token", *[f"--share={keys}"] * TRIGGER]
    if not leave_waiting(cluster, mount, f"cat {keys}/token > {signs}/seen", *flags):
        return
    sh("echo renewed > new; mv new token", keys)
    let_it_run()
    seen = [it.read_text() for it in signs.glob("seen")]
    promise("renewed\n" not in seen)


def test_a_replaced_fixed_path_takes_no_write_below_a_shared_directory(cluster: Cluster) -> None:
    repo = Path("above/repo").resolve()
    repo.mkdir(parents=True)
    mount = cluster.resume(cluster.create(cluster.base("true", f"--at={repo}")))
    flags = [f"--share={repo.parent}"] * TRIGGER
    if not leave_waiting(cluster, mount, f"echo work > {repo}/file", *flags):
        return
    repo.rmdir()
    repo.mkdir()
    let_it_run()
    promise(not (repo / "file").exists())


def test_a_shared_root_keeps_a_replaced_fixed_path(scene: Scene, cluster: Cluster) -> None:
    repo = Path("/", f"repo-{scene.directory.name}")
    repo.mkdir()
    scene.cleanup.callback(shutil.rmtree, repo)
    mount = cluster.resume(cluster.create(cluster.base("true", f"--at={repo}")))
    assert leave_waiting(cluster, mount, f"echo work > {repo}/file", "--share=/")
    if TRIGGER:
        repo.rmdir()
        repo.mkdir()
    let_it_run()
    promise((mount.path / "file").exists() and not (repo / "file").exists())


@pytest.fixture
def outside(scene: Scene) -> Path:
    """A directory that is in no temporary one, which a sandbox would not show."""
    top = Path("/", f"outside-{scene.directory.name}")
    top.mkdir()
    scene.cleanup.callback(shutil.rmtree, top)
    return top


@pytest.mark.parametrize("exists", [True, False])
def test_a_wide_share_works_above_the_fixed_path_and_a_secret(
    cluster: Cluster, outside: Path, exists: bool
) -> None:
    repo, token = outside / "above/repo", outside / "keys/token"
    sh(f"mkdir -p keys results {'above/repo' * exists}; touch keys/other", outside)
    token.write_text(cluster.admin_token)
    mount = cluster.resume(cluster.create(cluster.base("true", f"--at={repo}")))
    script = f"echo work > {repo}/file; cd {outside}; echo shared > keys/other"
    flags = ["--share=/", "--private=/usr", f"--url={cluster.url}", f"--token-file={token}"]
    assert leave_waiting(cluster, mount, f"{script}; cat {token} > results/seen", *flags)
    if TRIGGER:
        sh("rm -rf above; mkdir -p above/repo; echo renewed > new; mv new keys/token", outside)
    let_it_run()
    promise((mount.path / "file").exists() and not (repo / "file").exists())
    seen = [(outside / it).read_text() for it in ("results/seen", "keys/other")]
    promise(seen == ["", "shared\n"], seen)
