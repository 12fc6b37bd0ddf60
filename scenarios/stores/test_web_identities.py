"""A node gets its keys from STS, which a mock plays on loopback."""

import ssl
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness import TRIGGER, Scene, promise


def certificate(name: str) -> Path:
    """It signs itself, and its key is beside it."""
    request = (
        f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}"
        " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
        f" -keyout {name}.key -out {name}.pem"
    )
    subprocess.run(request.split(), check=True, capture_output=True)
    return Path(f"{name}.pem").resolve()


def serve_keys(scene: Scene, keys: dict[str, str], shown: Path) -> str:
    reply = f"""<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
        <AccessKeyId>{keys["AWS_ACCESS_KEY_ID"]}</AccessKeyId>
        <SecretAccessKey>{keys["AWS_SECRET_ACCESS_KEY"]}</SecretAccessKey>
        <SessionToken>token</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
    </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"""

    class Answer(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.send_response(200)
            self.send_header("content-length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply.encode())

    server = scene.cleanup.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Answer))
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(shown, shown.with_suffix(".key"))
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
    scene.cleanup.callback(server.shutdown)
    return f"https://127.0.0.1:{server.server_port}"


def test_the_stores_authority_does_not_replace_the_systems_for_sts(scene: Scene) -> None:
    store, cluster = scene.store(), scene.cluster()
    systems, stores = certificate("system"), certificate("store")
    Path("identity").write_text("identity")
    cluster.environment |= {
        "SSL_CERT_FILE": str(systems),
        "AWS_ENDPOINT_URL_STS": serve_keys(scene, store.keys, systems if TRIGGER else stores),
        "AWS_METADATA_ENDPOINT": store.url,
        "AWS_ROLE_ARN": "arn:aws:iam::1:role/node",
        "AWS_WEB_IDENTITY_TOKEN_FILE": str(Path("identity").resolve()),
    }
    flags = f"--store={store.url}/forklog", f"--store-ca={stores}", "--store-cloud-identity"
    promise((done := cluster.run("init", *flags)).code == 0, done)
