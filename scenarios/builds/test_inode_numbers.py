"""No two files share an inode number, however their tree was made."""

import os
import sys

from buckets import Bucket
from harness import Cluster, Scene, sh

from .tools import build, context

DOCKERFILE = """
    FROM busybox AS tools
    COPY data /made/data
    RUN echo tool > /made/tool
    FROM busybox
    WORKDIR /app
    COPY data data
    COPY more more
    RUN echo run > run
    ADD data.tar added/
    COPY --from=tools /made made
    COPY <<EOF text
    text
    EOF"""
# Programs look for a file's other names only if it has several.
FILES = """for it in data more; do mkdir $it; echo $it > $it/a; ln $it/a $it/b; done
    tar cf data.tar data"""


def test_every_file_has_a_number_of_its_own(cluster: Cluster) -> None:
    def check(session: str, change: str) -> None:
        mount = cluster.resume(session)
        listing = cluster.exec(mount, f"{change}; find /app | xargs stat -c '%i %n'").ok().out
        numbers = [line.split()[0] for line in listing.splitlines() if not line.endswith("/b")]
        assert len(set(numbers)) == len(numbers) > 14, listing
        copies = """mkdir /x; cp -a /app /x/cp; tar c -C / app | tar x -C /x
            diff -r /app /x/cp && diff -r /app /x/app && rm -r /x"""
        cluster.exec(mount, copies).ok()
        cluster.call("pause", mount.lease)

    cluster.image("", "--name=busybox")
    build(cluster, context(DOCKERFILE, FILES)).ok()
    parent = cluster.create("built")
    child = cluster.cli("fork", parent)
    check(parent, "mkdir parents")
    check(child, "mkdir childs")
    cluster.call("merge", child, "--into", parent)
    cluster.call("commit", parent, "--name=committed")
    build(cluster, context("FROM committed\nWORKDIR later\nCOPY Dockerfile ."), name="later").ok()
    check(cluster.create("later"), "touch last")
    cluster.call("check")


def test_a_session_is_checked_although_its_base_cannot_be_asked_about(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c", shards=2)
    base = cluster.base()
    sessions = (cluster.create(base, f"--key={key}") for key in range(60))
    mount = cluster.resume(next(it for it in sessions if it.startswith("s-1-")))
    (mount.path / "result").write_bytes(os.urandom(300_000))
    cluster.call("pause", mount.lease)
    cluster.call("cluster", "kill", "server-0")
    bucket.delete(max(bucket.keys("c/packs/1/"), key=lambda it: len(bucket.get(it))))
    bucket.put("c/log/0/head", b"damaged")
    cluster.start("cluster", "restart", "server-0")
    checked = cluster.run("--json", "check", mount.session).json
    assert f"{mount.session}@1" in [it["at"] for it in checked.get("problems", [])], checked


def test_tools_that_go_by_inode_numbers_give_what_they_do_on_a_local_copy(cluster: Cluster) -> None:
    """These are the machine's own, since busybox's do not look for loops."""
    files = """mkdir 1 2; for n in 1 2; do
        echo "int number() { return $n; }" | cc -shared -xc - -o $n/lib.so; done"""
    directory = context("FROM scratch\nWORKDIR /app\nCOPY 1 1\nCOPY 2 1/2", files)
    build(cluster, directory).ok()
    sh("mkdir app; mv 1 app; mv 2 app/1", directory)
    load = "import ctypes, sys; print([ctypes.CDLL(it).number() for it in sys.argv[1:]])"
    script = f"""find app | sort; tar c app | tar t | sort; cp -a app copy; find copy | sort
        {sys.executable} -c '{load}' app/1/lib.so app/1/2/lib.so; rm -rv app | sort"""
    assert sh(script, cluster.resume(cluster.create("built")).path) == sh(script, directory)
