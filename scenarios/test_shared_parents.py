"""`--share` of a directory opens no way to the secret or the fixed path below it."""

from pathlib import Path

from harness import TRIGGER, Cluster, Mount, known_issue, promise, sh, within


def leave_waiting(cluster: Cluster, mount: Mount, script: str, *flags: str) -> None:
    """Leaves a daemon that runs `script` once `go` is in the shared directory `signs`.

    Only a command looks for changes on the machine, so none may run meanwhile.
    """
    signs = Path("signs").resolve()
    signs.mkdir()
    daemon = f"until [ -e {signs}/go ]; do sleep 0.1; done; {script}; touch {signs}/done"
    cluster.enter(mount, f"({daemon}) > /dev/null 2>&1 &", f"--share={signs}", *flags).ok()


def let_it_run() -> None:
    """It is also right to have ended the daemon."""
    Path("signs/go").touch()
    assert within(20, Path("signs/done").exists) or TRIGGER


@known_issue(
    harm="security",
    text="Under `--share` of its directory, a secret that is replaced by a rename can be read until"
    " a command of the lease notices, and by a daemon for as long as none runs.",
)
def test_a_renewed_token_stays_hidden_in_a_shared_directory(cluster: Cluster) -> None:
    mount, keys, signs = cluster.resume(), Path("keys").resolve(), Path("signs").resolve()
    keys.mkdir()
    (keys / "token").write_text(cluster.admin_token)
    flags = [f"--url={cluster.url}", f"--token-file={keys}/token", *[f"--share={keys}"] * TRIGGER]
    leave_waiting(cluster, mount, f"cat {keys}/token > {signs}/seen", *flags)
    sh("echo renewed > new; mv new token", keys)
    let_it_run()
    seen = [it.read_text() for it in signs.glob("seen")]
    promise("renewed\n" not in seen)


@known_issue(
    harm="security",
    text="Under `--share` of its parent, a fixed path that is replaced on the machine takes the"
    " lease's writes, which are then in no session, until a command of the lease notices.",
)
def test_a_replaced_fixed_path_takes_no_write_below_a_shared_directory(cluster: Cluster) -> None:
    repo = Path("above/repo").resolve()
    repo.mkdir(parents=True)
    mount = cluster.resume(cluster.create(cluster.base("true", f"--at={repo}")))
    leave_waiting(cluster, mount, f"echo work > {repo}/file", *[f"--share={repo.parent}"] * TRIGGER)
    repo.rmdir()
    repo.mkdir()
    let_it_run()
    promise(not (repo / "file").exists())
