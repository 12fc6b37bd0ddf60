"""A transfer outlasts the token that it began with, if its token file has a good one."""

import subprocess
from pathlib import Path

from harness import TRIGGER, Cluster, Result, eventually, promise


def test_a_put_outlasts_a_rotation_of_the_key(cluster: Cluster) -> None:
    mount, token, old = cluster.resume(), Path("token"), cluster.token()
    token.write_text(old)
    flags = [f"--url={cluster.url}", f"--token-file={token}"]
    put = cluster.start(*flags, "put", mount.lease, "/dev/stdin", "data", stdin=subprocess.PIPE)
    assert put.stdin
    # The buffers on the way hold less than this, so the stream is open.
    put.stdin.write(bytes(24 << 20))
    put.stdin.flush()
    cluster.call("token", "--rotate-key")
    token.write_text(cluster.token())
    if TRIGGER:
        cluster.call("token", "--retire-keys")
        listing = f"{cluster.url}/v1/list"
        eventually(lambda: cluster.request("POST", listing, old, json={}).is_client_error)
    done = Result.of(put)
    assert done.code == 0 or "token" in done.err, done
    promise(done.code == 0, done)
