"""What the scenes that use `exec` share: an image with only busybox, and the ways to run in it."""

import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import forklog

from .client import HUNG_SECONDS, Client, fresh_key
from .images import Layer, write_image
from .record import Answer

SHELL = ("/busybox", "sh", "-c")
_OWN_FAILURE = 125
_TIMED_OUT = 124


def import_image(client: Client, layer: Layer) -> str:
    tools: Layer = {"busybox": Path(shutil.which("busybox") or "busybox").read_bytes()}
    with tempfile.TemporaryDirectory() as path:
        write_image(Path(path), [tools, layer])
        return str(client.ok("import", "--oci", path, key=fresh_key())["base"])


def by_command(binary: str, lease: str, script: str, *flags: str) -> tuple[Answer, bytes]:
    """The outcome, and the output. Under `--json` that shares a stream with forklog's own notes."""
    done = subprocess.run(
        [binary, "--json", "exec", lease, *flags, "--", *SHELL, script],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        timeout=HUNG_SECONDS,
        check=False,
    )
    told = json.loads(done.stdout)
    if told.get("exit") == done.returncode:
        return {"exit": done.returncode}, done.stderr
    kind = told.get("error", {}).get("kind") if done.returncode == _OWN_FAILURE else done.returncode
    if told.get("timed_out") and done.returncode == _TIMED_OUT:
        kind = "timed_out"
    return {"error": kind, "message": str(told)}, b""


def by_sdk(
    sdk: forklog.Client,
    lease: str,
    script: str,
    *,
    key: str | None = None,
    image: str | None = None,
    time_limit: float | None = None,
) -> tuple[Answer, bytes]:
    try:
        done = sdk.exec(lease, *SHELL, script, key=key, image=image, time_limit=time_limit)
    except forklog.TimedOut as error:
        return {"error": "timed_out", "message": str(error)}, b""
    except forklog.ForklogError as error:
        return {"error": error.kind, "message": str(error)}, b""
    return {"exit": done.returncode}, done.stdout
