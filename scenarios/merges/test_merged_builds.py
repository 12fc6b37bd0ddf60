"""A merge leaves no build stale, drops no file for its name, and costs what it brings."""

import sys
from itertools import pairwise
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Scene, known_issue, promise, sh
from merges.test_merge_limits import work
from merges.test_merged_units import forks, merge

PROJECT = r"printf 'out: in\n\tcp in out\n' > Makefile; echo old > in; git init -q"
COMMIT = "git add .; git -c user.name=a -c user.email=a commit -qm a"
FAST_HOST = """
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int is_host;
__attribute__((constructor)) static void start(int count, char **words) {
    for (int at = 1; at < count; at++) is_host |= !strcmp(words[at], "host");
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (is_host && clock == CLOCK_REALTIME && !access(FLAG, F_OK)) time->tv_sec += AHEAD;
    return status;
}
"""


def test_a_tracked_output_is_redone_for_an_untracked_input(cluster: Cluster) -> None:
    untrack = "git rm -q --cached in; git -c user.name=a -c user.email=a commit -qm b"
    base = cluster.base(f"{PROJECT}; make -s; {COMMIT}; {untrack if TRIGGER else ':'}")
    target = cluster.create(base)
    (source,) = cluster.call("fork", target)["children"]
    work(cluster, target, "make -sB; touch own")
    work(cluster, source, "echo new > in")
    cluster.call("merge", source, "--into", target, "--preset=code")
    promise(work(cluster, target, "make -s; cat out") == "new\n")


@pytest.mark.parametrize(
    ("theirs", "ours", "is_chosen"),
    [
        ("echo new > in", "echo edited > out", True),
        ("echo edited > out; touch -d @9 out; echo new > in", "touch own", True),
        ("echo new > in; touch -d @9 in; make -sB", "touch own", False),
        ("echo new > in", "touch own", False),
        ("echo '#' >> Makefile", "echo edited > out", False),
    ],
)
def test_a_merge_says_when_it_had_to_choose_times(
    cluster: Cluster, theirs: str, ours: str, is_chosen: bool
) -> None:
    base = cluster.base(f"{PROJECT}; make -s; {COMMIT}; git rm -q --cached in")
    source, target = forks(cluster, cluster.create(base), theirs, ours)
    answer = merge(cluster, source, target, "--dry-run")
    said = cluster.run("merge", source, "--into", target).ok().err
    promise(answer.get("times_chosen", False) == is_chosen, answer)
    promise(("such as in before tracked ones such as out;" in said) == is_chosen, said)
    if not is_chosen:
        promise(work(cluster, target, "make -s; cat out") != "old\n")


def test_a_tracked_edit_comes_after_the_other_sides_untracked_one(cluster: Cluster) -> None:
    """The rules `x: y` and `y: x` need opposite orders, so a merge can serve only the usual one."""
    target = cluster.create(cluster.base(f"echo 0 > x; git init -q; {COMMIT}; echo 0 > y"))
    (source,) = cluster.call("fork", target)["children"]
    work(cluster, target, "echo 1 > x")
    work(cluster, source, "echo 2 > y")
    cluster.call("merge", source, "--into", target, "--preset=code")
    builds = "for rule in 'x: y' 'y: x'; do echo \"$rule; @echo \\$@\" | make -sf -; done"
    promise(work(cluster, target, builds) == "y\n")


def test_an_edit_comes_after_an_output_from_a_clock_far_ahead(scene: Scene) -> None:
    Path("fast.c").write_text(FAST_HOST)
    flag, seconds = Path("ahead").absolute(), 2400 if TRIGGER else 300
    sh(f"""cc -shared -fPIC -DFLAG='"{flag}"' -DAHEAD={seconds} -o fast.so fast.c""", Path())
    cluster = scene.up(env={"LD_PRELOAD": str(Path("fast.so").resolve())})
    target = cluster.create(cluster.base(f"{PROJECT}; echo out > .gitignore; {COMMIT}"))
    (source,) = cluster.call("fork", target)["children"]
    # The edit comes first, so that no time of the source's is late enough for the merge.
    work(cluster, source, "echo new > in")
    # The store refuses a clock that is 15 minutes off, so this one is right again for the save.
    work(cluster, target, f"make -n; cat in; touch {flag}; make -s; rm {flag}")
    cluster.call("merge", source, "--into", target, "--preset=code")
    promise(work(cluster, target, "make -s; cat out") == "new\n")


def test_the_preset_drops_no_file_of_an_image_for_its_name(cluster: Cluster) -> None:
    target, path = cluster.create(cluster.image()), "tmp/result" if TRIGGER else "work/result"
    (source,) = cluster.call("fork", target)["children"]
    work(cluster, target, "touch work/own")
    work(cluster, source, f"echo 42 > {path}")
    cluster.call("merge", source, "--into", target, "--preset=code")
    promise(cluster.run("cat", target, path).out == "42\n")


@pytest.mark.parametrize("killed", ["source", "target"])
def test_the_preset_gives_no_database_the_other_sides_log(cluster: Cluster, killed: str) -> None:
    def query(session: str, sql: str, *, is_killed: bool = False) -> str:
        program = (
            "import os, sqlite3; db = sqlite3.connect('tmp/db');"
            f"print(*(row[0] for row in db.execute('{sql}')), flush=True);"
            + ("os._exit(0)" if is_killed else "db.close()")
        )
        return work(cluster, session, f'{sys.executable} -c "{program}"')

    target, tables = cluster.create(cluster.image()), "select name from sqlite_master"
    query(target, "pragma journal_mode = wal")
    source, idle = cluster.call("fork", target, "-n", 2)["children"]
    query(source, "create table source(x)", is_killed=TRIGGER and killed == "source")
    query(target, "create table target(x)", is_killed=TRIGGER and killed == "target")
    own = work(cluster, target, "cksum tmp/*")
    merged = cluster.call("merge", source, "--into", target, "--preset=code")
    promise(work(cluster, target, "cksum tmp/*") == own and merged.get("left_behind"), merged)
    promise(query(target, tables) == "target\n")

    work(cluster, idle, "touch work/own")
    cluster.call("merge", source, "--into", idle, "--preset=code")
    promise(query(idle, tables) == "source\n")


def test_the_preset_merges_images_that_both_filled_a_cache(cluster: Cluster) -> None:
    target, cache = cluster.create(cluster.image()), "root/.cache/go-build"
    (source,) = cluster.call("fork", target)["children"]
    # These names are too long together for the record of a merge.
    names = f"$(seq -f %0250g {600 if TRIGGER else 6})"
    for session in (source, target):
        fill = f"cd {cache}; for name in {names}; do echo {session} > $name; done"
        work(cluster, session, f"mkdir -p {cache}; touch {cache}.{session}; {fill}")
    merged = cluster.run("--json", "merge", source, "--into", target, "--preset=code")
    promise(merged.kind == "ok", merged)
    promise(work(cluster, target, f"sort -u {cache}/*") == f"{target}\n")
    promise(merged.json["left_behind"] == [{"path": "root/.cache"}], merged)


@known_issue(
    harm="other",
    text="Merges in a row that bring untracked files cost the square of their number, since each "
    "dates again all that the earlier ones brought.",
)
def test_a_merge_leaves_alone_what_earlier_ones_brought(cluster: Cluster) -> None:
    target = cluster.create(cluster.base(f"{PROJECT}; {COMMIT}"))
    work(cluster, target, "touch own")
    listings = []
    for source in cluster.call("fork", target, "-n", 4)["children"]:
        work(
            cluster,
            source,
            f"mkdir {source}; touch {source}/{{1..10}}" + "; git add ." * (not TRIGGER),
        )
        cluster.call("merge", source, "--into", target, "--preset=code")
        listings.append(set(work(cluster, target, "find s-* -type f -printf '%p:%T@\n'").split()))
    rewritten = [len(before - after) for before, after in pairwise(listings)]
    promise(rewritten[-1] <= rewritten[0], rewritten)
