"""Lists the stand-in's bucket through the S3 API."""

import hashlib
import hmac
import time
from configparser import ConfigParser
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from urllib.parse import quote
from xml.etree import ElementTree

_FENCE_BYTES = 46


def is_fence(key: str, size: int) -> bool:
    """Whether this is one of the slots that are kept for ever, one for each change of leader."""
    return "/slots/" in key and size == _FENCE_BYTES


def _signed_headers(host: str, query: str, keys: Path) -> dict[str, str]:
    credentials = ConfigParser()
    credentials.read(keys)
    profile, now = credentials["default"], time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    body, scope = hashlib.sha256().hexdigest(), f"{now[:8]}/us-east-1/s3/aws4_request"
    headers = {"host": host, "x-amz-content-sha256": body, "x-amz-date": now}
    names, lines = ";".join(headers), "".join(f"{k}:{v}\n" for k, v in headers.items())
    request = hashlib.sha256(f"GET\n/forklog\n{query}\n{lines}\n{names}\n{body}".encode())
    signature = f"AWS4{profile['aws_secret_access_key']}".encode()
    for part in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{request.hexdigest()}"):
        signature = hmac.digest(signature, part.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={profile['aws_access_key_id']}/{scope}, "
        f"SignedHeaders={names}, Signature={signature.hex()}"
    )
    return headers


def sizes(address: str, keys: Path) -> dict[str, int] | None:
    """Each object's size by key, or None if the store failed."""
    found: dict[str, int] = {}
    host, query = address.removeprefix("http://"), "list-type=2"
    try:
        while True:
            with closing(HTTPConnection(host, timeout=2)) as store:
                store.request("GET", f"/forklog?{query}", None, _signed_headers(host, query, keys))
                if (reply := store.getresponse()).status != 200:
                    return None
                page = ElementTree.fromstring(reply.read())
            for entry in page.iterfind("{*}Contents"):
                found[entry.findtext("{*}Key", "")] = int(entry.findtext("{*}Size", ""))
            if not (token := page.findtext("{*}NextContinuationToken")):
                return found
            query = f"continuation-token={quote(token, safe='')}&list-type=2"
    except (OSError, HTTPException):
        return None
