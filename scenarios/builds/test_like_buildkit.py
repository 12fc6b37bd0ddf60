"""Forms for which buildah is no judge, with what BuildKit 0.13 makes of them."""

import io
import os
import tarfile
from pathlib import Path

import pytest

from harness import Cluster

from .tools import build, cached, context

CURL = r"""printf '#!/bin/sh\n: > "$3"' > bin/curl; chmod +x bin/curl"""
# Busybox's shell would prefer its own tar.
GNU_TAR = """rm bin/sh bin/tar; cp /bin/sh /bin/tar bin
    cp -L --parents $(ldd bin/tar | grep -o '/[^ ]*') ."""
FILES = """mkdir -p tree/sub; echo x | tee file > tree/sub/file; touch -d @1500000000 tree/sub
    tar cf tree.tar -C tree sub; tar cf old.tar --format=v7 file"""
# The steps after `FROM busybox AS base`, a command, and what it prints in the result.
FORMS = {
    "wildcard and symlink": (
        """RUN mkdir /o; cd /o; mkdir 1 2; echo old > 1/f; echo new > 2/f; ln -s 1 previous
        FROM busybox
        COPY --from=base /o/*/f /""",
        "cat /f",
        "new",
    ),
    "setgid": (
        """RUN mkdir /s; chgrp 50 /s; chmod 2775 /s
        COPY file /s/a/
        COPY --chown=7 file /s/b/
        WORKDIR /s/c/d""",
        "stat -c %a:%g /s/a /s/b /s/c/d",
        "2755:50 2755:7 2755:50",
    ),
    "names of URLs": (
        "ADD http://127.0.0.1/a%2Bb.whl http://127.0.0.1 http://127.0.0.1/dir/?q /in/",
        "ls /in",
        "__unnamed__ a+b.whl dir",
    ),
    "mode for an archive": ("ADD --chmod=644 tree.tar /o/set/", "stat -c %a /o /o/set", "755 755"),
    "dates of directories": (
        "COPY tree /a\nADD tree.tar /b\nFROM base\nCOPY --from=base /a /c",
        "stat -c %Y /[abc]/sub | uniq -c",
        "3 1500000000",
    ),
    "escaped star": (r"ARG V=a*b" "\n" r"ENV W=${V#*\*}", "echo $W", "b"),
    "arrows": ("ENV A=<< B=2", 'echo "$A,$B"', "<<,2"),
    "empty group": ("COPY --chown=ann: file /", "stat -c %U:%g /file", "ann:0"),
    "job in the background": (
        "RUN (while [ -e /proc/$$ ]; do :; done; sleep 1.5; touch /late) &",
        "test -e /late || echo killed",
        "killed",
    ),
    "link to a replaced file": (
        """RUN mkdir -p /s/a /s/b; cd /s; seq 9000 > a/f; echo b > b/f; ln a/f c
        FROM busybox
        RUN mkdir -p /d/a; ln -s a /d/b
        COPY --from=base /s /d""",
        "cat /d/a/f; wc -l < /d/c",
        "b 9000",
    ),
    "oldest tar": ("ADD old.tar /x/", "ls /x", "file"),
    "repeated name": (
        "ARG A=1\nFROM base AS base\nENV B=2\nFROM base\nRUN echo $A$B > /x",
        "cat /x",
        "12",
    ),
}


def seen_in(cluster: Cluster, directory: Path, command: str, *flags: str) -> str:
    build(cluster, directory, *flags).ok()
    return " ".join(cluster.exec(cluster.resume(cluster.create("built")), command).ok().out.split())


@pytest.mark.parametrize("form", FORMS)
def test_a_form_gives_buildkits_files(cluster: Cluster, form: str) -> None:
    cluster.image(f"{CURL}; {GNU_TAR}", "--name=busybox")
    steps, command, expected = FORMS[form]
    assert seen_in(cluster, context(f"FROM busybox AS base\n{steps}", FILES), command) == expected


def test_a_here_document_is_escaped_by_backslashes(cluster: Cluster) -> None:
    build(cluster, context("# escape=`\nFROM scratch\nCOPY <<E /x\n`date` \\$HOME\nE")).ok()
    assert cluster.cli("cat", "built", "x") == "`date` $HOME"


def test_a_proxy_is_set_in_both_cases_and_misses_no_cache(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    directory = context("FROM busybox\nRUN echo $NO_PROXY $no_proxy > /x")
    assert seen_in(cluster, directory, "cat /x", "--build-arg=NO_PROXY=a") == "a a"
    assert all(cached(build(cluster, directory, "--build-arg=NO_PROXY=b")))


def test_a_platform_keeps_its_variant(cluster: Cluster) -> None:
    text = "FROM scratch\nARG TARGETPLATFORM TARGETVARIANT\n"
    text += "COPY <<E /x\n$TARGETPLATFORM,$TARGETVARIANT\nE"
    for asked, seen in {"arm/v6": "arm/v6,v6", "arm": "arm/v7,v7", "arm64/v8": "arm64,"}.items():
        build(cluster, context(text), f"--platform=linux/{asked}").ok()
        assert cluster.cli("cat", "built", "x") == f"linux/{seen}"
    refused = build(cluster, context("FROM --platform=linux/arm64/v9 built")).json["error"]
    assert "line 1" in refused["message"] and "variant" in refused["message"]


@pytest.mark.parametrize("mode", ["w", "w:gz"])
def test_add_keeps_an_archives_xattrs_with_any_tar(cluster: Cluster, mode: str) -> None:
    cluster.image("", "--name=busybox")
    cluster.image(GNU_TAR, "--name=gnu")
    xattrs = {"security.capability": bytes([1, 0, 0, 2, 0, 0x20]) + bytes(14), "user.note": b"1"}
    directory = context("ARG IMAGE=gnu\nFROM $IMAGE\nADD tool.tar /")
    with tarfile.open(directory / "tool.tar", mode) as archive:
        member = tarfile.TarInfo("tool")
        member.size = 1
        member.pax_headers = {f"SCHILY.xattr.{name}": it.decode() for name, it in xattrs.items()}
        archive.addfile(member, io.BytesIO(b"x"))
    for image in ("gnu", "busybox"):
        build(cluster, directory, f"--build-arg=IMAGE={image}").ok()
        tool = cluster.resume(cluster.create("built")).path / "tool"
        assert {name: os.getxattr(tool, name) for name in xattrs} == xattrs


def test_a_copy_from_a_stage_is_cached_by_its_files(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    text = "FROM busybox\nRUN seq 50000 > /list; {}\nFROM busybox\nCOPY --from=0 /list /"
    changes = {"true": False, "touch /other": True, "chown 7 /list": False, "echo >> /list": False}
    for change, is_cached in changes.items():
        assert cached(build(cluster, context(text.format(change))))[-1] == is_cached, change
