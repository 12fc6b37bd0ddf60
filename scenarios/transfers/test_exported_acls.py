"""`export` of files with access control lists, and into directories that have them."""

import os
import shutil
import subprocess
from pathlib import Path

from harness import BINARY, TRIGGER, Cluster, Result, Scene, promise, sh


def test_an_export_inherits_no_acl(cluster: Cluster) -> None:
    base = cluster.base("echo secret > file; chmod 640 file")
    sh("mkdir team" + "; setfacl -d -m u:4242:rwx team" * TRIGGER, Path())
    done = cluster.run("export", base, "team/out", "--privileged")
    assert done.code in (0, 2), done
    promise(done.code or "system.posix_acl_access" not in os.listxattr("team/out/file"))


def test_a_user_exports_a_read_only_file_with_an_acl(scene: Scene, cluster: Cluster) -> None:
    script = "echo text > file; setfattr -n user.a -v 1 file; chmod 444 file"
    base = cluster.base(script + "; setfacl -m u:4242:r file" * TRIGGER)
    sh("mkdir -m 777 out", Path())
    # The user may not be able to reach the program where it was built.
    words = [shutil.copy(BINARY, scene.directory), f"--url={cluster.url}", "export", base, "out/a"]
    env = scene.environment | {"FORKLOG_TOKEN": cluster.admin_token}
    ids = {"user": 65534, "group": 65534, "extra_groups": []}
    done = Result.of(scene.spawn(*words, env=env, stderr=subprocess.PIPE, **ids))
    assert done.code == 0 or "out/a/file" in done.err, done
    promise(done.code == 0, done)
