"""The package as a user gets it."""

import re
import shutil
import subprocess
import sys

from rig import REPOSITORY, sh


def test_an_installed_wheel_runs_the_example_and_the_guide(
    cluster, own_cluster_with_runtime, busybox, tmp_path, tree
):
    install = f"""{sys.executable} -m pip wheel -q --no-deps -w dist {REPOSITORY}/python
        {sys.executable} -m venv venv; venv/bin/pip install -q dist/*.whl
        ls venv/lib/*/site-packages/forklog/py.typed"""
    sh(install, tmp_path)
    shutil.copy(REPOSITORY / "python/examples/best_of_16.py", tmp_path)

    def run(cluster, *words):
        command = [tmp_path / "venv/bin/python", *words]
        return subprocess.check_output(command, cwd=tmp_path, env=cluster.environment, text=True)

    output = run(cluster, "best_of_16.py")
    assert len(set(re.findall(r"on (host-\d): \d failing", output))) == 3
    assert "candidate 10 was preempted" in output
    assert "merged candidate 10" in output
    assert re.search("starts with 3 failing.*ends with 0 failing", output, re.DOTALL), output

    tree.rename(tmp_path / "project")
    own_cluster_with_runtime.cli("import", "--oci", busybox, "--name", "debian:12")
    guide = (REPOSITORY / "docs/python.md").read_text()
    blocks = re.findall("```python\n(.*?)```", guide, re.DOTALL)
    printed = [repr(b"2\ndone\n"), "add/add", "answer.txt", "b'3'", "16", repr(b"/workspace\n")]
    printed += [repr(b"/tmp\n"), "3"]
    assert run(own_cluster_with_runtime, "-c", "\n".join(blocks)).split() == printed
