"""A reload with other credentials."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from buckets import Bucket, Node
from harness import BINARY, Scene, eventually, promise
from stores.test_other_stores import reloads


@pytest.mark.parametrize("directory", ["new", "used"])
@pytest.mark.parametrize("is_foreign", [True, False])
def test_a_reload_needs_credentials_that_a_server_accepts(
    scene: Scene, is_foreign: bool, directory: str
) -> None:
    bucket, config, log = Bucket(scene), Path("host.toml"), Path("extra.log")
    cluster = bucket.up("prod")
    issuer = scene.up(name="foreign") if is_foreign else cluster
    own = cluster.directory / "nodes/host-0/credentials"
    shutil.copytree(own, "used")
    config.write_text(f'[host]\ncredentials = "{Path("used").absolute()}"\n')
    url = f"{cluster.url.rsplit(':', 1)[0]}:17301"
    flags = [f"--config={config.absolute()}", f"--store={bucket.url('prod')}", "--name=extra"]
    flags += [f"--servers={cluster.url}", "--mount-dir=extra", f"--listen={url.split('//')[1]}"]
    with log.open("w") as output:
        options = {"env": cluster.environment, "stdout": output, "stderr": output}
        host = Node(scene.spawn(BINARY, "host", *flags, **options), url)
    eventually(host.is_ready)
    mount = cluster.resume(host="extra")
    shutil.copytree(issuer.directory / "nodes/host-0/credentials", directory, dirs_exist_ok=True)
    config.write_text(f'[host]\ncredentials = "{Path(directory).absolute()}"\n')
    promise(reloads(host, log) != is_foreign, log.read_text())
    # The running program reads its directory every second, with or without a reload. The keys
    # come last, so a host that accepts the server's call has the other files back too.
    for file in sorted(own.iterdir(), key=lambda it: it.name == "token-keys"):
        shutil.copy(file, "used")
    eventually(lambda: cluster.run("sync", mount.lease).code == 0)
    (mount.path / "file").write_text("kept")
    cluster.call("pause", mount.lease)
    promise(cluster.cli("cat", mount.session, "file") == "kept")
    assert host.stop() == 0


@pytest.mark.parametrize("is_foreign", [True, False])
def test_a_reload_needs_an_authority_that_covers_the_store(scene: Scene, is_foreign: bool) -> None:
    cluster, keys, log = scene.cluster(), Path("keys").absolute(), Path("store.log")
    for name in ["own", "foreign"]:
        authority = {"FORKLOG_AUTHORITY": str(Path(f"{name}-authority").absolute())}
        words = [BINARY, "certs", "store", "127.0.0.1", f"--out={name}"]
        subprocess.run(words, env=cluster.environment | authority, check=True)
    flags = ["--listen=127.0.0.1:0", "--data=store", f"--credentials={keys}"]
    flags += ["--tls-cert=own/tls.pem", "--tls-key=own/tls.pem"]
    with log.open("w") as output:
        scene.spawn(BINARY, "store", *flags, is_service=True, stderr=output)
    eventually(lambda: '/forklog"' in log.read_text())
    address = re.findall(r"127\.0\.0\.1:\d+", log.read_text())[0]
    store = f"--store=https://{address}/forklog"
    cluster.environment["FORKLOG_STORE_CA"] = str(Path("own/ca.pem").absolute())
    cluster.environment["FORKLOG_STORE_CREDENTIALS"] = str(keys)
    cluster.call("cluster", "up", "--servers=1", "--hosts=1", store)
    trusted = Path(shutil.copy("own/ca.pem", "trusted.pem")).absolute()
    host = Node.host(cluster, "extra", store, f"--store-ca={trusted}", "--timeout=15")
    eventually(host.is_ready)
    mount = cluster.resume(host="extra")
    trusted.write_text(Path("foreign/ca.pem").read_text() + trusted.read_text() * (not is_foreign))
    promise(reloads(host, Path("extra.log")) != is_foreign, Path("extra.log").read_text())
    (mount.path / "file").write_text("kept")
    cluster.call("pause", mount.lease)
    promise(cluster.cli("cat", mount.session, "file") == "kept")
    assert host.stop() == 0
