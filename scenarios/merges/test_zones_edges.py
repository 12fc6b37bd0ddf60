"""What `--preset code` makes of files that reach a zone, or a session, by a detour."""

from harness import TRIGGER, Cluster, known_issue, promise

from .test_merge_limits import work
from .test_merged_units import CODE, merge, paths
from .test_suggested_globs import sides
from .units import below, files_of


def test_a_replaced_file_that_is_moved_into_a_zone_is_a_conflict(cluster: Cluster) -> None:
    first, theirs = "mkdir -p tmp; echo old > notes", "sed -i s/old/new/ notes; mv notes tmp"
    source, target = sides(cluster, first, theirs, "echo 1 > tmp/own")
    answer = merge(cluster, source, target, CODE)
    promise(
        paths(answer, "conflicts") == ["notes"] and "notes" in files_of(cluster, target), answer
    )


@known_issue(
    harm="loss",
    text="If one side replaces a file, as `sed -i` does, and moves it under another name into a"
    " zone that stays behind, `--preset code` removes it. The answer lists it as `lost`.",
)
def test_a_replaced_file_that_gets_another_name_in_a_zone_is_kept(cluster: Cluster) -> None:
    edit = "sed -i s/old/new/ notes" if TRIGGER else "echo new > notes"
    first, theirs = "mkdir -p tmp; echo old > notes", f"{edit}; mv notes tmp/other"
    source, target = sides(cluster, first, theirs, "echo 1 > tmp/own")
    answer = merge(cluster, source, target, CODE)
    promise("notes" in files_of(cluster, target), answer)


def test_a_store_that_was_moved_file_by_file_is_not_torn(cluster: Cluster) -> None:
    first = "mkdir -p tmp store; echo old | tee store/index store/segment"
    theirs = "mv store/* tmp; echo new > store/index"
    source, target = sides(cluster, first, theirs, "echo 1 > tmp/own")
    flags: list[str] = []
    while conflicts := paths(merge(cluster, source, target, CODE, *flags), "conflicts"):
        assert len(flags) < 9, conflicts
        flags += [f"--keep-target=/{it}" for it in conflicts]
    files = below(files_of(cluster, target), "store")
    promise(len(set(files.values())) == 1, files)


def test_a_partly_ignored_database_is_not_split(cluster: Cluster) -> None:
    first = "mkdir -p repo/db; cd repo; git init -q; echo '*.log' > .gitignore"
    first += "; echo old | tee db/MANIFEST db/3.log"
    theirs, ours = "echo new | tee repo/db/{MANIFEST,3.log}", "echo 1 > repo/build.log"
    source, target = sides(cluster, first, theirs, ours)
    conflicts = paths(merge(cluster, source, target, CODE), "conflicts")
    promise(conflicts == ["repo/db/3.log", "repo/db/MANIFEST"], conflicts)
    promise(merge(cluster, source, target, CODE, "--take-source=/repo/db")["applied"])
    files = below(files_of(cluster, target), "repo/db")
    promise(list(files.values()) == [b"new\n"] * 2, files)


@known_issue(
    harm="other",
    text="After an untouched fork of a session has been merged with `--preset code`, and a zone"
    " stayed behind, that session's pull of a removal is a false conflict.",
)
def test_merging_a_checkpoint_is_like_merging_its_session(cluster: Cluster) -> None:
    own, root = sides(cluster, "mkdir -p tmp", "echo 1 | tee new tmp/a", "echo 2 > tmp/b")
    (source,) = cluster.call("fork", own)["children"] if TRIGGER else [own]
    assert merge(cluster, source, root, CODE)["applied"]
    work(cluster, root, "rm new")
    promise((answer := merge(cluster, root, own, CODE))["applied"], answer)


def test_a_hidden_file_that_git_tracks_does_not_hide_a_database(cluster: Cluster) -> None:
    first = "mkdir -p repo/db/wal; cd repo; git init -q; echo '*.log' > .gitignore"
    first += "; touch db/.gitkeep; git add .; echo old | tee db/MANIFEST db/wal/3.log"
    theirs, ours = "echo new | tee repo/db/{MANIFEST,wal/3.log}", "echo 1 > repo/build.log"
    source, target = sides(cluster, first, theirs, ours)
    conflicts = paths(merge(cluster, source, target, CODE), "conflicts")
    promise(conflicts == ["repo/db/MANIFEST", "repo/db/wal/3.log"], conflicts)


def test_lost_lists_only_the_tracked_files_that_git_cannot_bring_back(cluster: Cluster) -> None:
    first = "mkdir -p tmp repo; cd repo; git init -q; seq 9000 | tee clean dirty; ln -s clean link"
    first += "; git add .; echo uncommitted >> dirty"
    theirs = "cd repo; rm clean link; sed -i 1d dirty; mv dirty ../tmp/draft"
    source, target = sides(cluster, first, theirs, "echo 1 > tmp/own")
    promise(paths(answer := merge(cluster, source, target, CODE), "lost") == ["repo/dirty"], answer)
