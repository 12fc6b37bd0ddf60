"""Root has no limit on processes, so this takes an ordinary user's host."""

import shutil
import subprocess
from pathlib import Path

from buckets import Bucket
from harness import BINARY, TRIGGER, Result, Scene, eventually, promise, sh

NOBODY = ["setpriv", "--reuid=65534", "--regid=65534"]


def test_enter_reports_that_it_has_no_thread(scene: Scene) -> None:
    nobody = [*NOBODY, "--clear-groups"]
    bucket, own = Bucket(scene), Path("own").absolute()
    cluster = bucket.up("c")
    shutil.copytree(cluster.directory / "nodes/host-0/credentials", own / "credentials")
    shutil.copy(BINARY, own / "forklog")
    sh("chown -R 65534:65534 .", own)
    words = ["host", "--name=own", "--listen=127.0.0.1:0", "--allow-unheard-syncfs"]
    words += [f"--credentials={own}/credentials", f"--mount-dir={own}/mounts"]
    words += [f"--servers={cluster.url}", f"--store={bucket.url('c')}"]
    host = scene.spawn(*nobody, own / "forklog", *words, env=cluster.environment)
    resume = ["resume", cluster.create(), "--host=own", "--key=k"]
    eventually(lambda: cluster.run(*resume).code == 0)
    mount = cluster.call(*resume)
    limit = ["prlimit", "--nproc=0"] * TRIGGER
    enter = [*nobody, *limit, own / "forklog", "--json", "enter", mount["path"], "--", "true"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    done = Result.of(scene.spawn(*enter, env=cluster.environment, **pipes))
    host.terminate()
    host.wait()
    promise(done.out.startswith("{"), done)
