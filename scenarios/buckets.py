"""An operator's S3 tool, and nodes that are started by hand beside a local cluster."""

import hashlib
import hmac
import http.client
import subprocess
import tarfile
import time
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, urlsplit
from xml.etree import ElementTree

from harness import BINARY, Cluster, Scene, Store


class Bucket:
    """The bucket `forklog` of a stand-in store."""

    def __init__(self, scene: Scene, name: str = "store") -> None:
        self.scene = scene
        self.store: Store = scene.store(name)

    def url(self, prefix: str) -> str:
        return f"{self.store.url}/forklog/{prefix}"

    def up(self, prefix: str, *flags: str, **sizes: int) -> Cluster:
        """A local cluster, in a directory that is named after its prefix."""
        store = f"--store={self.url(prefix)}"
        return self.scene.up(store, *flags, name=prefix, env=self.store.keys, **sizes)

    def keys(self, prefix: str) -> list[str]:
        query = f"list-type=2&prefix={quote(prefix, safe='')}"
        page = ElementTree.fromstring(self._request("GET", "", query=query))
        assert page.findtext("{*}IsTruncated") == "false"
        return [it.text or "" for it in page.findall("{*}Contents/{*}Key")]

    def get(self, key: str) -> bytes:
        return self._request("GET", key)

    def put(self, key: str, body: bytes) -> None:
        self._request("PUT", key, body)

    def unpack(self, archive: Path) -> None:
        with tarfile.open(archive) as objects:
            for member in objects:
                if file := objects.extractfile(member):
                    self.put(member.name, file.read())

    def delete(self, key: str) -> None:
        self._request("DELETE", key)

    def copy(self, old: str, new: str, to: "Bucket | None" = None) -> None:
        for key in self.keys(f"{old}/"):
            with suppress(FileNotFoundError):
                (to or self).put(new + key.removeprefix(old), self.get(key))

    def _request(self, method: str, key: str, body: bytes = b"", query: str = "") -> bytes:
        host, now = urlsplit(self.store.url).netloc, time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        path = f"/forklog/{quote(key)}" if key else "/forklog"
        digest = hashlib.sha256(body).hexdigest()
        headers = {"host": host, "x-amz-content-sha256": digest, "x-amz-date": now}
        names, lines = ";".join(headers), "".join(f"{k}:{v}\n" for k, v in headers.items())
        canonical = f"{method}\n{path}\n{query}\n{lines}\n{names}\n{digest}".encode()
        scope = f"{now[:8]}/us-east-1/s3/aws4_request"
        signing_key = f"AWS4{self.store.keys['AWS_SECRET_ACCESS_KEY']}".encode()
        for step in scope.split("/"):
            signing_key = hmac.digest(signing_key, step.encode(), "sha256")
        signed = f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(canonical).hexdigest()}"
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={self.store.keys['AWS_ACCESS_KEY_ID']}/{scope}, "
            f"SignedHeaders={names}, "
            f"Signature={hmac.digest(signing_key, signed.encode(), 'sha256').hex()}"
        )
        with closing(http.client.HTTPConnection(host)) as connection:
            connection.request(method, f"{path}?{query}" if query else path, body, headers)
            answer = connection.getresponse()
            content = answer.read()
        if answer.status == 404:
            raise FileNotFoundError(key)
        assert answer.status < 300, content
        return content


@dataclass
class Node:
    """It has the credentials of a cluster, which does not know of it."""

    process: subprocess.Popen
    url: str

    @classmethod
    def server(
        cls, cluster: Cluster, name: str, store: str, url: str | None = None, log: str | None = None
    ) -> "Node":
        flags = [f"--store={store}", *([f"--log-store={log}"] if log else [])]
        return cls._start(cluster, "server", name, url or _beside(cluster, 0), *flags)

    @classmethod
    def host(cls, cluster: Cluster, name: str, *flags: str, program: object = BINARY) -> "Node":
        own = [f"--servers={cluster.address('server-0')}", f"--mount-dir={name}"]
        return cls._start(cluster, "host", name, _beside(cluster, 1), *own, *flags, program=program)

    @classmethod
    def _start(
        cls, cluster: Cluster, role: str, name: str, url: str, *flags: str, program: object = BINARY
    ) -> "Node":
        credentials = cluster.directory / "nodes" / f"{role}-0" / "credentials"
        own = [f"--name={name}", f"--credentials={credentials}", f"--listen={urlsplit(url).netloc}"]
        with (cluster.scene.directory / f"{name}.log").open("w") as log:
            options = {"env": cluster.environment, "stdout": log, "stderr": log}
            return cls(cluster.scene.spawn(program, role, *own, *flags, **options), url)

    def is_ready(self) -> bool:
        with closing(http.client.HTTPConnection(urlsplit(self.url).netloc)) as connection:
            with suppress(ConnectionError):
                connection.request("GET", "/readyz")
                return connection.getresponse().status == 200
            return False

    def stop(self) -> int:
        self.process.terminate()
        return self.process.wait(60)


def _beside(cluster: Cluster, index: int) -> str:
    """A port of the cluster's own address, below those that its nodes take."""
    return f"{cluster.address('server-0').rsplit(':', 1)[0]}:{17300 + index}"
