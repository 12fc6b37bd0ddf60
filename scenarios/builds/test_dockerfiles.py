"""What a Dockerfile may say, where buildah cannot be the judge, and what is refused."""

import io
import os
import tarfile
from pathlib import Path

import pytest

import forklog
from harness import Cluster

from .tools import build, cached, context, stored

HERE_DOCUMENTS = """FROM busybox
ARG WHO=world
RUN <<EOF
echo "one $WHO" > /script
# FROM is no instruction here.
echo two >> /script
EOF
RUN cat > /first << 'A' && cat <<-B > /second
$WHO
A
\t$WHO
\tB
RUN echo $((1 << 2)) "<<NONE" > /shift
COPY <<EOF <<"RAW" /made/
"$WHO" \\$WHO
EOF
$WHO
RAW
ENV P=a/b.tar.gz
ENV TRIMMED="${P#*.} ${P##*.} ${P%.*} ${P%%.*} ${P/a/x} ${P//a/x}"
COPY --chmod=u+x,go= <<EOF /trimmed
$TRIMMED
EOF
ADD implied.tar /
USER ann
WORKDIR /home/ann
RUN <<EOF
#!/bin/awk -f
BEGIN { print "awk" > "by-awk" }
EOF
RUN stat -c '%a %U' . /trimmed /tmp /tmp/new > modes
"""
WRITTEN = {
    "script": "one world\ntwo\n",
    "first": "$WHO\n",
    "second": "world\n",
    "shift": "4 <<NONE\n",
    "made/EOF": '"world" $WHO\n',
    "made/RAW": "$WHO\n",
    "trimmed": "tar.gz gz a/b.tar a/b x/b.tar.gz x/b.txr.gz\n",
    "home/ann/by-awk": "awk\n",
    "home/ann/modes": "755 ann\n700 root\n1777 root\n755 root\n",
}
REFUSED = {
    "ONBUILD RUN true": "ONBUILD is not supported",
    "RUM true": "RUM is not supported",
    "RUN --mount=type=cache,target=/a true": "RUN --mount is not supported",
    "COPY --parents a b": "COPY --parents is not supported",
    "COPY --chmod=999 a b": "--chmod takes a mode",
    "COPY --from=0 a b": "does not come before",
    "COPY alone": "SOURCE… DESTINATION",
    "ADD git@example.invalid:a.git /a": "git repository",
    'ENV A="open': "never closed",
    "ENV A=${B:1}": "no such form",
    "ENV A=" + "${B:-" * 5000: "nested",
    "ENV A": "NAME=VALUE",
    "SHELL bash -c": '["PROGRAM"',
    "RUN <<EOF": "no line ends the here-document",
    "HEALTHCHECK --interval=soon CMD true": "takes a time",
    f"HEALTHCHECK --interval={2**64 - 1}s1000ms CMD true": "takes a time",
    "FROM busybox AS 1": "IMAGE [AS NAME]",
}
IGNORING = r"""mkdir -p a/b/c venv/bin sub; touch a/b/c/{keep.md,drop} a/b/{x1,xy} 'a/[z]' key
    echo 'gitdir: /elsewhere' > sub/.git; echo 'home = /usr/bin' > venv/pyvenv.cfg
    echo "VIRTUAL_ENV=$PWD/venv" > venv/bin/activate
    printf '\xef\xbb\xbfkey\r\n a/b/c/ \r\n!**/*.md\r\n**/x[0-9]\r\n' > .dockerignore
    printf '%s\n' 'a/\[z]' Dockerfile .dockerignore >> .dockerignore"""
KEPT = "./a/b/c/keep.md ./a/b/xy ./sub/.git ./venv/bin/activate ./venv/pyvenv.cfg"


def test_here_documents_work_however_the_file_was_saved(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    directory = context(HERE_DOCUMENTS, "mkdir -p tmp/new; > tmp/new/a; tar cf implied.tar tmp/*/a")
    first = build(cluster, directory).ok()
    with cluster.client() as client:
        assert {name: client.read("built", name).decode() for name in WRITTEN} == WRITTEN
    (directory / "Dockerfile").write_text(f"\ufeff{HERE_DOCUMENTS}", newline="\r\n")
    assert build(cluster, directory).ok().json["base"] == first.json["base"]


def test_what_would_not_be_followed_is_refused_before_any_step(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    cluster.image("", "--name=triggering", OnBuild=["RUN true"])
    cluster.base("true", "--name=directory")
    before = stored(cluster)
    for line, cause in REFUSED.items():
        done = build(cluster, context(f"FROM busybox\nRUN touch \\\n /a\n{line}\n"))
        message = done.json["error"]["message"]
        assert (done.code, message[:18]) == (2, "Dockerfile line 4:") and cause in message, line
    for image, cause in {"triggering": "ONBUILD", "directory": "not an image"}.items():
        assert cause in build(cluster, context(f"FROM {image}")).json["error"]["message"]
    assert build(cluster, context("FROM busybox\nRUN true"), name="directory").kind == "invalid"
    assert stored(cluster) == before

    doubling = build(cluster, context("FROM busybox\nARG A=a\n" + "ARG A=$A$A\n" * 60))
    assert "is over" in doubling.json["error"]["message"]


def test_every_client_leaves_out_the_same_files(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    dockerfile = "FROM busybox\nCOPY . /in\nRUN cd /in; echo $(find . -type f | sort) > /list"
    directory = context(dockerfile, IGNORING)
    # An import of this would fail, so the clients must not read what is ignored.
    os.mknod(directory / "a/x2", 0o20600, os.makedev(1, 3))
    build(cluster, directory).ok()
    with cluster.client() as client:
        assert client.read("built", "list").decode().strip() == KEPT
        assert all(step.cached for step in client.build(directory, name="built").steps)

        (directory / "a/x2").unlink()
        with tarfile.open(fileobj=(whole := io.BytesIO()), mode="w") as archive:
            archive.add(directory, ".")
        sent = cluster.post("import?key=k&verbatim=true", content=whole.getvalue()).json()["base"]
        call = {"key": "k", "dockerfile": dockerfile, "name": "built", "context": sent}
        while not (answer := cluster.post("build", json=call).json())["built"]:
            call["after"] = answer["next"]
        assert all(step["cached"] for step in answer["built"]["steps"])

        Path("other").write_text("FROM busybox\nCOPY key /")
        with pytest.raises(forklog.Invalid, match=r'line 2: .*has no "key"'):
            client.build(directory, file="other", name="other")
        Path("other.dockerignore").write_text("")
        assert cached(build(cluster, directory, "-f", "other")) == [True, False]


def test_add_downloads_with_the_images_own_program(cluster: Cluster) -> None:
    """The container has no network, so its `curl` serves the file on its own loopback first."""
    curl = r"""mkdir www; echo fetched > www/file.txt
        printf '#!/bin/sh\nhttpd -p 127.0.0.1:80 -h /www; wget -qO "$3" "$4"' > bin/curl
        chmod +x bin/curl"""
    cluster.image(curl, "--name=busybox")
    build(cluster, context("FROM busybox\nADD --chown=ann http://127.0.0.1/file.txt?a /in/")).ok()
    with cluster.client() as client:
        assert sorted(it.path for it in client.diff("built", since="busybox")) == [
            "in",
            "in/file.txt",
        ]
    seen = cluster.exec(cluster.resume(cluster.create("built")), "stat -c '%a %U' /in/*; cat /in/*")
    assert seen.out == "600 ann\nfetched\n"
    before = stored(cluster)
    missing = build(cluster, context("FROM busybox\nADD http://127.0.0.1/none /")).json["error"]
    assert "404" in missing["hint"]
    assert stored(cluster) == before and len(before["steps"]) == 1


def test_commit_changes_an_images_settings(cluster: Cluster) -> None:
    mount = cluster.container(Env=["PATH=/bin", "A=old"], Cmd=["old"])
    cluster.exec(mount, "echo kept > /work/file").ok()
    flags = ["--env=A=new", "--env=B=b=c", "--workdir=/work", "--user=ann", '--entrypoint=["env"]']
    cluster.call("commit", mount.session, "--name=set", *flags)
    assert cluster.run("commit", mount.session, "--name=no", "--workdir=work").code == 2
    assert cluster.run("commit", cluster.create(), "--name=no", "--user=ann").code == 2
    cluster.call("delete", mount.session, "--force")
    cluster.call("gc")
    child = cluster.resume(cluster.create("set"))
    assert cluster.exec(child, "echo $A $B $(id -un) $(cat file)").out == "new b=c ann kept\n"
    with cluster.client() as client:
        image = client.show_base("set").image
        assert (image.entrypoint, image.cmd) == (["env"], [])
        image = client.show_base(client.commit(child.session, name="more", entrypoint="a b")).image
        assert (image.entrypoint, image.user) == (["/bin/sh", "-c", "a b"], "ann")
