"""No slip of an operator's destroys an authority's key."""

import shutil
from pathlib import Path

from harness import TRIGGER, Scene, promise


def test_certs_never_replaces_an_authoritys_key(scene: Scene) -> None:
    cluster, key = scene.cluster(), Path("authority/ca.key")
    words = ["certs", "server", "127.0.0.1", "--authority=authority", "--out=node"]
    cluster.call(*words)
    before = key.read_bytes()
    (shutil.move if TRIGGER else shutil.copy)("authority/ca.pem", "ca.pem")
    cluster.run(*words)
    promise(key.read_bytes() == before)


def test_certs_that_run_at_once_make_one_authority(scene: Scene) -> None:
    cluster, nodes = scene.cluster(), [Path(f"node-{it}") for it in range(16)]
    runs = [cluster.start("certs", "host", "--authority=authority", f"--out={it}") for it in nodes]
    assert not any(run.wait() for run in runs)
    for name in ["ca.pem", "token-keys"]:
        promise(len({(it / name).read_text() for it in [Path("authority"), *nodes]}) == 1, name)
