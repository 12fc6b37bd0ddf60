"""A pull logs in again whenever its token may have expired."""

import itertools
import json
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

from harness import Scene, promise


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

    registry = scene.cleanup.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Registry))
    address = f"127.0.0.1:{registry.server_port}"
    Thread(target=registry.serve_forever, daemon=True).start()
    scene.cleanup.callback(registry.shutdown)
    cluster = scene.up(f"--allow-registry=http://{address}")
    pulled = cluster.run("--json", "pull", f"{address}/task:1")
    promise(pulled.kind == "not_found", pulled)
