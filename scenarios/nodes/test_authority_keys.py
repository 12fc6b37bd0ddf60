"""No slip of an operator's destroys an authority's key."""

import shutil
from pathlib import Path

from harness import TRIGGER, Scene, known_issue, promise


@known_issue(
    harm="loss",
    text="If `ca.pem` has been moved out of an authority's directory, `certs` overwrites `ca.key`"
    " with no word.",
)
def test_certs_never_replaces_an_authoritys_key(scene: Scene) -> None:
    cluster, key = scene.cluster(), Path("authority/ca.key")
    words = ["certs", "server", "127.0.0.1", "--authority=authority", "--out=node"]
    cluster.call(*words)
    before = key.read_bytes()
    (shutil.move if TRIGGER else shutil.copy)("authority/ca.pem", "ca.pem")
    cluster.run(*words)
    promise(key.read_bytes() == before)
