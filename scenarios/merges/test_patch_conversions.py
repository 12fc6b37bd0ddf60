"""`diff -p` and a refreshed index agree with git about what git would record."""

from pathlib import Path

from harness import TRIGGER, Cluster, promise, sh

GIT = """export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1
    export GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=a
    commit() { git add -A; git commit -qm change; }\n"""
CRLF = r"printf 'one\r\ntwo\r\n' > main.c"
AUTO = "echo '* text=auto' > .gitattributes"


def git(script: str, directory: Path) -> str:
    return sh(GIT + script, directory).decode()


def is_patch_right(cluster: Cluster, start: str, change: str) -> bool:
    """A refusal is right too."""
    git(f"git init -q repo; cd repo; {start}; commit", Path())
    mount = cluster.resume(cluster.create(cluster.call("import", "repo")["base"]))
    git(change, mount.path)
    with Path("patch").open("w") as patch:
        done = cluster.run("diff", mount.session, "-p", stdout=patch)
    assert done.code in (0, 2), done
    recorded = git("git add -A; git write-tree", mount.path)
    applied = git("git apply --cached ../patch || true; git write-tree", Path("repo"))
    return done.code == 2 or applied == recorded


def test_a_patch_keeps_the_line_ends_of_a_moved_file(cluster: Cluster) -> None:
    change = r"git mv main.c app.c; printf 'three\r\n' >> app.c" + "; git add -A" * (not TRIGGER)
    promise(is_patch_right(cluster, f"{CRLF}; git add -A; {AUTO}", change))


def test_a_patch_has_renormalized_files(cluster: Cluster) -> None:
    rewrite = "; rm main.c; git checkout -q main.c" * (not TRIGGER)
    promise(is_patch_right(cluster, CRLF, f"{AUTO}; git add --renormalize .; commit{rewrite}"))


def test_a_patch_has_a_gitlink_for_a_clone_in_place_of_a_file(cluster: Cluster) -> None:
    change = f"{'rm' if TRIGGER else 'git rm -q'} vendor; git init -q vendor; cd vendor; {CRLF}"
    promise(is_patch_right(cluster, "echo a > a; ln -s a vendor", f"{change}; commit"))


def test_a_refreshed_index_hides_no_modified_file(cluster: Cluster) -> None:
    # The file is old, so that git does not reread it for being as new as the index.
    script = f"""git init -q repo; cd repo; {CRLF}; commit; echo '*.c text' > .gitattributes
        git add .gitattributes; git commit -qm rule; touch -d @1000 main.c; git status -s"""
    assert git(script, Path()) == " M main.c\n"
    base = cluster.call("import", "repo", *["--refresh-git-index"] * TRIGGER)["base"]
    status = git("git status -s", cluster.resume(cluster.create(base)).path)
    promise(status == " M main.c\n", status)
