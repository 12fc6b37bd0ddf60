"""The passwords that `docker login` has saved on this machine."""

import base64
import json
import os
import subprocess
from pathlib import Path

from .errors import Invalid

DOCKER_HUB = "index.docker.io"
HELPER_TIMEOUT = 60


def docker_login(reference: str) -> tuple[str, str] | None:
    """The login in Docker's `config.json`, or from the credential helper that it names."""
    host, slash, _ = reference.partition("/")
    is_host = slash and ("." in host or ":" in host or host == "localhost")
    registry = _registry_of(host) if is_host else DOCKER_HUB
    key = f"https://{DOCKER_HUB}/v1/" if registry == DOCKER_HUB else registry
    file = Path(os.environ.get("DOCKER_CONFIG") or Path.home() / ".docker", "config.json")
    if not file.exists():
        return None
    try:
        config = json.loads(file.read_bytes().strip() or "{}")
        saved = {_registry_of(name): it for name, it in (config.get("auths") or {}).items()}
        if helper := (config.get("credHelpers") or {}).get(key):
            return _ask(helper, key)
        if encoded := saved.get(registry, {}).get("auth"):
            username, _, password = base64.b64decode(encoded + "==").decode().partition(":")
            return username, password
        return _ask(config["credsStore"], key) if config.get("credsStore") else None
    except (OSError, ValueError, LookupError, AttributeError, subprocess.SubprocessError) as cause:
        raise Invalid(f"cannot use the logins in {file}: {cause}") from None


def _registry_of(key: str) -> str:
    host = key.rpartition("://")[2].partition("/")[0]
    return DOCKER_HUB if host in ("docker.io", "registry-1.docker.io") else host


def _ask(helper: str, key: str) -> tuple[str, str] | None:
    words = [f"docker-credential-{helper}", "get"]
    done = subprocess.run(words, input=key, capture_output=True, text=True, timeout=HELPER_TIMEOUT)
    if done.returncode != 0 and "credentials not found" in done.stdout:
        return None
    done.check_returncode()
    answer = json.loads(done.stdout)
    return answer["Username"], answer["Secret"]
