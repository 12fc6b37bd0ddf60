"""The credentials in a sandbox's home are the lease's own. All of these are dummies."""

from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, known_issue, promise


@pytest.fixture
def home(cluster: Cluster) -> Path:
    (made := Path("home").resolve()).mkdir()
    cluster.environment["HOME"] = str(made)
    return made


@known_issue(
    harm="security",
    text="A local sandbox shows a credential that the machine first makes during the lease.",
)
def test_a_credential_that_is_made_later_stays_hidden(cluster: Cluster, home: Path) -> None:
    mount = cluster.resume()
    if TRIGGER:
        cluster.enter(mount, "true").ok()
    (home / ".aws").mkdir()
    (home / ".aws/credentials").write_text("dummy")
    done = cluster.enter(mount, "cat ~/.aws/credentials")
    promise("dummy" not in done.out, done)


@known_issue(
    harm="other",
    text="A sandbox cannot replace or remove a file of credentials in a home that is shared, or has"
    " no layer.",
)
def test_a_credential_in_a_shared_home_can_be_replaced(cluster: Cluster, home: Path) -> None:
    (home / ".netrc").write_text("dummy")
    script = "cd; echo own > new && mv new .netrc && cat .netrc"
    done = cluster.enter(cluster.resume(), script, *[f"--share={home}"] * TRIGGER)
    promise(done.out == "own\n", done)
