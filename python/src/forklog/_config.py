"""Finds a cluster from arguments, or from the variables that the command line uses."""

import contextlib
import ipaddress
import json
import os
import re
import secrets
import ssl
import time
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

from .errors import Denied, ForklogError, Invalid, Unavailable

StrPath = str | os.PathLike[str]
T = TypeVar("T")

REREAD_AFTER = 1.0
BYTE_ORDER_MARK = "\ufeff"
SECRET_PATH = re.compile(
    r"(?=FORKLOG_(TOKEN|AUTHORITY|STORE)|AWS_).*_(FILE|CREDENTIALS|AUTHORITY)", re.DOTALL
)
CLUSTER_SECRETS = ("nodes", "secrets", "token")


class Token:
    """One that came from a file follows that file, so a trainer can outlive its first token."""

    def __init__(self, source: str | Path) -> None:
        self._source = source
        self._read_at = time.monotonic()
        self._text = _token_in(source)

    def current(self) -> str:
        if time.monotonic() - self._read_at >= REREAD_AFTER:
            self._read_at = time.monotonic()
            # The file may be halfway through being replaced.
            with contextlib.suppress(ForklogError):
                self._text = _token_in(self._source)
        return self._text


@dataclass(frozen=True)
class Endpoint:
    urls: list[str]
    token: Token
    tls: ssl.SSLContext | None
    """None stands for the system's authorities."""


def find_endpoint(
    url: str | Sequence[str] | None, token: str | None, ca: StrPath | None, cluster: StrPath | None
) -> Endpoint:
    source: str | Path | None = token or os.environ.get("FORKLOG_TOKEN")
    if not source and (file := os.environ.get("FORKLOG_TOKEN_FILE")):
        source = Path(file)
    if url is None and cluster is None:
        url = os.environ.get("FORKLOG_URL") or None
    if url is None:
        directory = _cluster_directory(cluster)
        url, source = _read(directory / "url"), source or directory / "token"

    listed = url.split(",") if isinstance(url, str) else url
    urls = [_checked(one.strip().rstrip("/")) for one in listed if one.strip()]
    if not urls:
        raise Invalid("the list of servers is empty")
    if not source:
        raise Denied(f"there is no token for {urls[0]}", "set FORKLOG_TOKEN, or pass `token`")
    ca = ca or os.environ.get("FORKLOG_CA")
    return Endpoint(urls, Token(source), _trusting(ca) if ca else None)


def _token_in(source: str | Path) -> str:
    token = (_read(source) if isinstance(source, Path) else source.lstrip(BYTE_ORDER_MARK)).strip()
    if not token:
        raise Denied("the token is empty", "`forklog token` makes one")
    if not (token.isascii() and token.isprintable()):
        raise Invalid("the token has a line break or a control character in it")
    return token


def secret_paths() -> list[Path]:
    """The secrets that this process's variables lead to, as `forklog enter` would find them."""
    named = [value for name, value in os.environ.items() if value and SECRET_PATH.fullmatch(name)]
    settings = _user_directory("XDG_CONFIG_HOME", "~/.config") / "config.toml"
    # `forklog enter` says what is wrong with the settings.
    with contextlib.suppress(ForklogError, KeyError, tomllib.TOMLDecodeError):
        text = _read(Path(os.environ.get("FORKLOG_CONFIG") or settings))
        named.append(str(tomllib.loads(text)["token-file"]))
    clusters = [_user_directory("XDG_STATE_HOME", "~/.local/state")]
    clusters += [Path(given)] if (given := os.environ.get("FORKLOG_CLUSTER")) else []
    found = [one / name for one in clusters if (one / "url").exists() for name in CLUSTER_SECRETS]
    return [path.absolute() for path in (*map(Path, named), *found)]


def _user_directory(variable: str, default: str) -> Path:
    return Path(os.environ.get(variable) or default).expanduser() / "forklog"


def _cluster_directory(given: StrPath | None) -> Path:
    default = _user_directory("XDG_STATE_HOME", "~/.local/state")
    directory = Path(given or os.environ.get("FORKLOG_CLUSTER") or default)
    if not (directory / "url").exists():
        raise Unavailable(
            f"there is no cluster in {directory}",
            "start one with `forklog cluster up`, or set FORKLOG_URL and FORKLOG_TOKEN",
        )
    if (original := _original_of(directory)) is not None:
        message = f"{directory} is a copy of the cluster in {original}, and is not running"
        raise Unavailable(message, "start it with `forklog cluster up`")
    return directory


def _original_of(directory: Path) -> str | None:
    """A copy has the original's addresses. A move keeps the inode, and a copy does not."""
    try:
        home = json.loads((directory / "cluster.json").read_bytes())["home"]
        path, inode = str(home["path"]), (home["device"], home["inode"])
    except (OSError, ValueError, LookupError, TypeError):
        # It has only a URL and a token, or an older release has made it.
        return None
    found = directory.stat()
    return (
        None if Path(path) == directory.resolve() or inode == (found.st_dev, found.st_ino) else path
    )


def _checked(url: str) -> str:
    parts = urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise Invalid(f"{url!r} is not a server's URL", "write https://HOST:PORT")
    if parts.scheme == "http" and not _is_loopback(parts.hostname):
        raise Invalid(f"{url} would carry the token in the clear", "use https")
    return url


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _trusting(ca: StrPath) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cadata=_certificates_in(_read(Path(ca))))
    except (OSError, ValueError) as cause:
        raise Invalid(f"cannot read the certificate in {ca}: {cause}") from None


def _certificates_in(text: str) -> str:
    """`ssl` takes only ASCII, and a comment between certificates may be in any language."""
    if "-----BEGIN" not in text:
        raise ValueError("it holds no certificate")
    return text.encode("ascii", "ignore").decode()


def _read(path: Path) -> str:
    try:
        # `cat` leaves the byte order marks of its files in the middle of a bundle.
        return path.read_text("utf-8").replace(BYTE_ORDER_MARK, "")
    except UnicodeError:
        raise Invalid(f"cannot read {path}: it is not saved as UTF-8") from None
    except OSError as cause:
        raise Invalid(f"cannot read {path}: {cause.strerror}") from None


def as_list(items: Sequence[T]) -> list[T]:
    # As a list of characters, "*.o" would hold the glob "*".
    if isinstance(items, str):
        raise Invalid(f"expected a list, and got the string {items!r}")
    return list(items)


def key_or_fresh(key: str | None) -> str:
    return secrets.token_hex(16) if key is None else key


def check_keywords(given: Mapping[str, object], known: type) -> None:
    if unknown := given.keys() - known.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {min(unknown)!r}")


def is_switched_on(variable: str, *, default: bool) -> bool:
    """Anything but `1`, `0` or nothing is refused, since a guess could repeat turns unasked."""
    value = os.environ.get(variable, "")
    if value not in ("", "0", "1"):
        raise Invalid(f"{variable} must be 1 or 0, and is {value!r}")
    return value == "1" if value else default
