"""In an overlay, git with the hook prints what plain git does."""

import random

import pytest

from harness import Cluster, Mount

from .leases import ON_OVERLAY, Disk, out, resume

IMAGE = """
cp /usr/bin/git bin; ldd /usr/bin/git | grep -o '/[^ ]*' | xargs cp --parents -t .
printf '[user]\\nname = a\\nemail = a\\n' > etc/gitconfig
mkdir -p work; cd work
for dir in . a b a/a a/b b/a; do mkdir -p $dir; echo $dir | tee $dir/x $dir/y $dir/z; done
ln b/x ../linked; echo '*.o' > .gitignore
find . -exec touch -d @1000 {} +
git init -q; git add .; git -c user.name=a -c user.email=a commit -qm a; cd ..
"""
# A copy of the index under another name gets plain git. Git marks what the hook spared it with `h`.
COMPARE = """
compare() {
    cp -p .git/index /plain
    GIT_INDEX_FILE=/plain git status --porcelain $1 > /expected 2>&1
    git status --porcelain $1 > /found 2>&1
    diff /expected /found || { echo "after $step"; exit 1; }
    if git ls-files -f | grep -q ^h; then echo hooked; fi
}
"""
DIRECTORIES = [".", "a", "b", "a/a", "a/b", "b/a", "c"]
STEPS = [
    "echo {n} >> {file}",
    "echo {n} > {file}",
    "echo {n} >> /linked",
    "rm {file}",
    "mv {file} {other}",
    "ln {file} {other}",
    "ln -sf x {file}",
    "chmod +x {file}",
    "touch {file}",
    "rm {file}; mkdir {file}; echo {n} > {file}/x",
    "mv {dir} {place}",
    "mv {dir} /away{n}; mv /away{n} {dir}",
    "rm -r {dir}; mkdir {dir}",
    "mkdir -p {dir}/new{n}; echo > {dir}/new{n}/x",
    "echo '{rule}' > {dir}/.gitignore",
    "echo '{rule}' >> .git/info/exclude",
    "git add -A",
    "git add {file}",
    "git rm --cached {file}",
    "git commit -qam {n}",
    "git checkout .",
    "git stash -u",
    "git log",
]


def start(cluster: Cluster) -> Mount:
    return resume(cluster, cluster.create(cluster.image(IMAGE, "--refresh-git-index"), *ON_OVERLAY))


def fork(cluster: Cluster, mount: Mount) -> Mount:
    return resume(cluster, cluster.cli("fork", mount.session))


def random_step(rng: random.Random, n: int) -> str:
    file, other = (f"{rng.choice(DIRECTORIES)}/{rng.choice(['x', 'y', 'w', 'w.o'])}" for _ in "12")
    directory, place = rng.choices(DIRECTORIES[1:], k=2)
    rule = rng.choice(["w", "!*.o", "new*", "*"])
    return rng.choice(STEPS).format(
        n=n, file=file, other=other, dir=directory, place=place, rule=rule
    )


@pytest.mark.parametrize("seed", range(2))
def test_git_agrees_with_plain_git_in_forks_of_forks(cluster: Cluster, seed: int) -> None:
    rng, mount, hooked = random.Random(seed), start(cluster), 0
    for generation in range(4):
        script = COMPARE + "compare\n"
        for n in range(generation * 15, generation * 15 + 15):
            step = random_step(rng, n)
            flag = rng.choice(["", "", "", "-uall", "--ignored"])
            script += f'step="{step}"; ({step}) > /dev/null 2>&1; compare {flag}\n'
        hooked += out(cluster, mount, script).count("hooked")
        mount = fork(cluster, mount)
    assert hooked > 48


def test_git_is_spared_what_no_lease_has_changed(
    cluster: Cluster,
) -> None:
    parent = start(cluster)
    # The cut has to mend the index that this git writes, or else the child would get plain git.
    out(cluster, parent, "echo 2 > a/x; git add a/x; echo > b/a/new; git status")
    child = fork(cluster, parent)
    found = out(
        cluster, child, "echo 2 > b/y; git ls-files -f; git status --porcelain"
    ).splitlines()
    assert {"h x", "h a/a/x", "h b/z", "H b/y"} <= set(found)
    assert found[-3:] == ["M  a/x", " M b/y", "?? b/a/new"]


def test_a_fork_that_only_looks_saves_nothing_and_other_gits_get_their_lock(
    cluster: Cluster,
) -> None:
    parent = start(cluster)
    # A file with two names is always in doubt, so git might have to refresh its entry.
    out(cluster, parent, "rm /linked; echo longer > a/x; echo > a/new; git status")
    looker, writer = fork(cluster, parent), fork(cluster, parent)
    before = cluster.cli("sync", looker.lease)
    for _ in range(2):
        assert out(cluster, looker, "git status --porcelain") == " M a/x\n?? a/new\n"
    assert not (Disk.of(looker).upper / "work").exists()
    assert cluster.cli("sync", looker.lease) == before
    for mount in looker, writer:
        assert out(cluster, mount, "git status -s; git add -A; git status -s").endswith("M  a/x\n")


def test_status_refreshes_the_entry_of_a_file_that_was_only_touched(cluster: Cluster) -> None:
    parent = start(cluster)
    out(cluster, parent, "rm /linked; git status; touch -d @2000 a/x")
    for script in "true", "touch -d @3000 b/y":
        assert out(cluster, fork(cluster, parent), f"{script}; git status -s; git diff-files") == ""


def test_a_work_tree_that_has_moved_gets_plain_git(cluster: Cluster) -> None:
    script = "mv /work /moved; cd /moved; echo > a/new; git ls-files -f | grep -c ^h; git status -s"
    assert out(cluster, start(cluster), script) == "0\n?? a/new\n"


def test_the_hooks_files_are_in_no_listing_and_its_mount_shows_nothing_else(
    cluster: Cluster,
) -> None:
    script = """cat .git/.forklog-git-hook; ls -A /dev/.forklog; ls -A .git | grep forklog
        for path in /dev/.forklog/work /dev/.forklog/bin/sh a/.forklog-git-hook; do
            test ! -e $path || echo $path
        done"""
    assert out(cluster, start(cluster), script) == "[core]\n\tuntrackedCache = false\n"


def test_a_programs_own_file_with_the_hooks_name_is_kept_and_stops_no_fork(
    cluster: Cluster,
) -> None:
    mount, name = start(cluster), ".forklog-git-hook"
    out(cluster, mount, f"echo 1 > {name}; rm .git/{name}; echo '# 2' > .git/{name}")
    script = f"cat {name} .git/{name}; git status --porcelain"
    assert out(cluster, fork(cluster, mount), script) == f"1\n# 2\n?? {name}\n"
