"""A file of both sides keeps a name, although the place that one moved it to is not merged."""

import pytest

from harness import TRIGGER, Cluster, known_issue, promise
from merges.test_suggested_globs import sides
from merges.units import files_of


def merged(cluster: Cluster, top: str, theirs: str, ours: str, *flags: str) -> dict[str, bytes]:
    """Both scripts run in `top`, and the sides conflict in `$out`. It gives the files in `top`."""
    start = f"out=$PWD/tmp/out; mkdir -p $out ./{top}; cd ./{top}"
    first = "mkdir data; echo old | tee data/a notes log db db-wal"
    first += "; git init -q" * (top == "repository/")
    scripts = [first, f"{theirs}; echo a > $out/clash", f"{ours}; echo b > $out/clash"]
    source, target = sides(cluster, *(f"{start}; {it}" for it in scripts))
    cluster.call("merge", source, "--into", target, "--preset=code", *flags)
    files, names = files_of(cluster, target), ["data/a", "notes", "log", "db", "db-wal"]
    return {name: files[top + name].strip() for name in names if top + name in files}


@pytest.mark.parametrize("top", ["", "repository/", "tmp/"])
def test_a_new_file_at_a_top_replaces_only_itself(cluster: Cluster, top: str) -> None:
    found = merged(cluster, top, "mv data notes log db db-wal $out; echo new | tee log db", ":")
    promise(found == {"data/a": b"old", "notes": b"old", "log": b"new", "db": b"new"}, found)


def test_a_move_is_undone_although_the_other_side_rewrote_the_file(cluster: Cluster) -> None:
    move, rewrite = "mv notes $out", "sed -i s/absent/x/ notes"
    promise("notes" in merged(cluster, "srv/", move, rewrite))
    promise("notes" in merged(cluster, "srv/", rewrite, move, "--take-source=/tmp/out"))


@known_issue(
    harm="other",
    text="Under `--preset code`, an ignored file that the source moved among another work tree's"
    " ignored files, which stay behind, does not keep its old name. `lost` has it.",
)
def test_an_ignored_file_keeps_its_name_if_it_moved_to_another_work_tree(cluster: Cluster) -> None:
    first = "for it in a b; do git init -q $it; echo '*.o' > $it/.gitignore; done; touch a/x.o"
    theirs = f"{'mv' if TRIGGER else 'cp'} a/x.o b"
    source, target = sides(cluster, first, theirs, "touch b/own.o")
    cluster.call("merge", source, "--into", target, "--preset=code")
    promise("a/x.o" in files_of(cluster, target))
