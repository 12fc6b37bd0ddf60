"""A reload with other credentials."""

import shutil
from pathlib import Path

import pytest

from buckets import Bucket, Node
from harness import BINARY, Scene, eventually, promise
from test_other_stores import reloads


@pytest.mark.parametrize("is_foreign", [True, False])
def test_a_reload_needs_credentials_that_a_server_accepts(scene: Scene, is_foreign: bool) -> None:
    bucket, config, log = Bucket(scene), Path("host.toml"), Path("extra.log")
    cluster = bucket.up("prod")
    issuer = scene.up(name="foreign") if is_foreign else cluster
    shutil.copytree(issuer.directory / "nodes/host-0/credentials", "new")
    config.write_text(f'[host]\ncredentials = "{cluster.directory}/nodes/host-0/credentials"\n')
    url = f"{cluster.url.rsplit(':', 1)[0]}:17301"
    flags = [f"--config={config.absolute()}", f"--store={bucket.url('prod')}", "--name=extra"]
    flags += [f"--servers={cluster.url}", "--mount-dir=extra", f"--listen={url.split('//')[1]}"]
    with log.open("w") as output:
        options = {"env": cluster.environment, "stdout": output, "stderr": output}
        host = Node(scene.spawn(BINARY, "host", *flags, **options), url)
    eventually(host.is_ready)
    mount = cluster.resume(host="extra")
    config.write_text(f'[host]\ncredentials = "{Path("new").absolute()}"\n')
    promise(reloads(host, log) != is_foreign, log.read_text())
    (mount.path / "file").write_text("kept")
    cluster.call("pause", mount.lease)
    promise(cluster.cli("cat", mount.session, "file") == "kept")
    assert host.stop() == 0
