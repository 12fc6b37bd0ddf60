"""Merges at the limits of clocks, histories and time."""

import time
from pathlib import Path

import pytest

import forklog
from harness import TRIGGER, Cluster, Reply, Scene, known_issue, promise, sh

# The kernel dates the files of a mount, so only the server's clock can be set apart.
SLOW_SERVER = """
#define _GNU_SOURCE
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int lag;
__attribute__((constructor)) static void start(int count, char **words) {
    for (int at = 1; at < count; at++) if (!strcmp(words[at], "server")) lag = 300;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec -= lag;
    return status;
}
"""


def work(cluster: Cluster, session: str, script: str) -> str:
    mount = cluster.resume(session)
    output = sh(script, mount.path).decode()
    cluster.call("pause", mount.lease)
    return output


def test_a_restored_output_is_as_stale_as_in_a_plain_directory(cluster: Cluster) -> None:
    project = r"""printf 'out: in\n\tcp in out\n' > Makefile; echo old > out; echo new > in
        touch -d @1000 out; git init -q; git add .
        git -c user.name=a -c user.email=a commit -qm a"""
    target = cluster.create(cluster.base(project))
    (source,) = cluster.call("fork", target)["children"]
    work(cluster, target, "touch own")
    steps, build = "touch note; make -s; git checkout -q out", "make -s; cat out"
    work(cluster, source, steps)
    cluster.call("merge", source, "--into", target, "--preset=code")
    plain = sh(f"mkdir plain; cd plain; {project}; {steps}; {build}", Path()).decode()
    promise(work(cluster, target, build) == plain == "old\n")


@known_issue(
    harm="other",
    text="After two sessions have merged each other's earlier positions, a file that only one of"
    " them edits, before and after that, is a conflict.",
)
def test_a_file_that_one_side_edits_merges_after_a_crossing(cluster: Cluster) -> None:
    one = cluster.create()
    (other,) = cluster.call("fork", one)["children"]
    work(cluster, one, "echo 1 > file")
    work(cluster, other, "echo 1 > own")
    earlier = f"{other}@{cluster.call('show', other)['position']}"
    cluster.call("merge", one, "--into", other)
    if TRIGGER:
        cluster.call("merge", earlier, "--into", one)
    work(cluster, one, "echo 2 > file")
    done = cluster.run("merge", one, "--into", other)
    assert done.code in (0, 4), done
    promise(done.code == 0, done)


@pytest.mark.usefixtures("ahead_of_others")
@pytest.mark.parametrize("caller", ["command", "python"])
def test_a_slow_merge_outlasts_the_timeout(cluster: Cluster, caller: str) -> None:
    files = "for it in $(seq 300); do head -c 60000 /dev/urandom | od -An -tx1 > $it; done"
    target = cluster.create(cluster.base(files))
    (source,) = cluster.call("fork", target)["children"]
    work(cluster, target, "sed -i 1s/^/target/ *")
    work(cluster, source, "sed -i '$s/^/source/' *")
    timeout = 3 if TRIGGER else 600
    with cluster.faults("--latency-ms=600"):
        if caller == "command":
            done = cluster.run(f"--timeout={timeout}", "merge", source, "--into", target, "--lines")
            promise(done.code == 0, done)
        else:
            with cluster.client(timeout=timeout) as client:
                promise(client.merge(source, into=target, lines=True).applied)


@pytest.mark.heavy
def test_a_merge_that_cannot_read_ends_soon_after_its_timeout(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    target = cluster.create(cluster.base("seq 100000 > file"))
    (source,) = cluster.call("fork", target)["children"]
    work(cluster, target, "sed -i 1s/^/target/ file")
    work(cluster, source, "sed -i '$s/^/source/' file")
    proxy.rule = lambda it: Reply(503) if it.method == "GET" and "/packs/" in it.path else None
    started = time.monotonic()
    done = cluster.run("--timeout=2", "merge", source, "--into", target, "--lines")
    promise(done.code == 5 and time.monotonic() - started < 15, done)
    with cluster.client(timeout=2) as client, pytest.raises(forklog.Unavailable):
        client.merge(source, into=target, lines=True)
    promise(time.monotonic() - started < 30)


def test_an_edit_comes_after_an_output_from_a_clock_that_is_ahead(scene: Scene) -> None:
    Path("slow.c").write_text(SLOW_SERVER)
    sh("cc -shared -fPIC -o slow.so slow.c", Path())
    cluster = scene.up(env={"LD_PRELOAD": str(Path("slow.so").resolve())})
    project = r"""printf 'out: in\n\tcp in out\n' > Makefile; echo old > in; echo out > .gitignore
        git init -q; git add .; git -c user.name=a -c user.email=a commit -qm a"""
    target = cluster.create(cluster.base(project))
    (source,) = cluster.call("fork", target)["children"]
    # The edit comes first, so that no time of the source's is late enough for the merge.
    work(cluster, source, "echo new > in; sleep 2")
    built_at = int(work(cluster, target, "make -s; stat -c %Y out"))
    cluster.call("merge", source, "--into", target, "--preset=code")
    assert cluster.call("show", target)["touched"] < built_at, "the clocks agree"
    promise(work(cluster, target, "make -s; cat out") == "new\n")


def test_a_conflict_after_a_crossing_does_not_depend_on_ids(cluster: Cluster) -> None:
    parent, found = cluster.create(), []
    for order in (1, -1):
        source, target = cluster.call("fork", parent, "-n2")["children"][::order]
        work(cluster, source, "touch source")
        work(cluster, target, "touch target" + "; cp file new; mv new file" * TRIGGER)
        earlier = f"{target}@{cluster.call('show', target)['position']}"
        cluster.call("merge", source, "--into", target)
        cluster.call("merge", earlier, "--into", source)
        work(cluster, source, "mv file moved")
        work(cluster, target, "echo edit > file")
        tried = cluster.run("--json", "merge", source, "--into", target, "--dry-run").json
        cluster.call("merge", source, "--into", target, "--keep-target=/file")
        found.append((tried["conflicts"], cluster.cli("ls", target)))
    promise(found[0] == found[1], found)
