"""A pull logs in again whenever its token may have expired."""

import itertools
import json
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from urllib.parse import parse_qs, urlsplit

import pytest

from harness import Scene, promise

PLACEHOLDER = "repository:user/image:pull"


def serve(scene: Scene, handler: type[BaseHTTPRequestHandler]) -> str:
    registry = scene.cleanup.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), handler))
    Thread(target=registry.serve_forever, daemon=True).start()
    scene.cleanup.callback(registry.shutdown)
    return f"127.0.0.1:{registry.server_port}"


def test_a_pull_logs_in_again_after_a_403(scene: Scene) -> None:
    tokens = itertools.count(1)

    class Registry(BaseHTTPRequestHandler):
        """Its first token has expired, and it has no image."""

        def do_GET(self) -> None:
            statuses = {"Bearer 1": 403, None: 200 if self.path.startswith("/token") else 401}
            status = statuses.get(self.headers["Authorization"], 404)
            body = json.dumps({"token": str(next(tokens))} if status == 200 else {}).encode()
            self.send_response(status)
            if status == 401:
                self.send_header("WWW-Authenticate", f'Bearer realm="http://{address}/token"')
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    address = serve(scene, Registry)
    cluster = scene.up(f"--allow-registry=http://{address}")
    pulled = cluster.run("--json", "pull", f"{address}/task:1")
    promise(pulled.kind == "not_found", pulled)


@pytest.mark.parametrize("oddity", ["scope", "lines"])
def test_a_pull_follows_the_whole_challenge(scene: Scene, oddity: str) -> None:
    scope = "repository:library/task:pull" if oddity == "scope" else "repository:task:pull"

    class Registry(BaseHTTPRequestHandler):
        """It has no image, and says so only to a token of the scope that it has named."""

        def do_GET(self) -> None:
            url = urlsplit(self.path)
            asked = parse_qs(url.query).get("scope", [])
            body = json.dumps({"token": "good" if asked == [scope] else "empty"}).encode()
            if url.path == "/token":
                self.send_response(403 if PLACEHOLDER in asked else 200)
            elif self.headers["Authorization"] == "Bearer good":
                self.send_response(404)
            else:
                self.send_response(401)
                if oddity == "lines":
                    self.send_header("WWW-Authenticate", 'Basic realm="test"')
                named = PLACEHOLDER if url.path == "/v2/" else scope
                challenge = f'Bearer realm="http://{address}/token",scope="{named}"'
                self.send_header("WWW-Authenticate", challenge)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    address = serve(scene, Registry)
    cluster = scene.up(f"--allow-registry=http://{address}")
    pulled = cluster.run("--json", "pull", f"{address}/task:1")
    promise(pulled.kind == "not_found", pulled)
