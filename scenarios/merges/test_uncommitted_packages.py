"""A glob for conflicts takes no work that only the target has done."""

from harness import TRIGGER, Cluster, known_issue, promise

from .test_merged_units import CODE, GIT, merge, paths
from .test_suggested_globs import sides
from .units import files_of


@known_issue(
    harm="loss",
    text="`--preset code` takes a directory that git does not yet track for a database if the"
    " source leaves an ignored file there. `--take-source '*'` then undoes the target's own"
    " work in it, and does not list that as lost. `--keep-target '*'` drops the source's.",
)
def test_an_uncommitted_package_keeps_the_targets_work(cluster: Cluster) -> None:
    commit = f"git add -A; {GIT} commit -qm work"
    first = f"""cd work; git init -q; echo '*.log' > .gitignore; {commit}
        mkdir -p pkg/src pkg/tests; echo 1 | tee pkg/src/a.py pkg/src/b.py pkg/tests/t.py
        {":" if TRIGGER else commit}"""
    theirs = "cd work; echo theirs | tee pkg/src/a.py pkg/tests/run.log"
    ours = "cd work; echo ours | tee pkg/src/new.py pkg/src/b.py test.log"
    source, target = sides(cluster, first, theirs, ours)
    answer = merge(cluster, source, target, CODE, "--take-source=*")
    files, own = files_of(cluster, target), ["work/pkg/src/new.py", "work/pkg/src/b.py"]
    promise(all(files.get(it) == b"ours\n" or it in paths(answer, "lost") for it in own), answer)
