"""A glob for conflicts takes no work that only the target has done."""

from harness import TRIGGER, Cluster, promise

from .test_merged_units import CODE, GIT, merge
from .test_suggested_globs import sides
from .units import files_of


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
    promise(all(files.get(it) == b"ours\n" for it in own), answer)
    promise(files["work/pkg/src/a.py"] == b"theirs\n", answer)
