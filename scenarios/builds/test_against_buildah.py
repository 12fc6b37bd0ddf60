"""One Dockerfile gives the same files and settings under forklog and under buildah.

Debian's buildah knows no here-documents, so `test_dockerfiles.py` has those.
"""

import hashlib
import json
import os
import stat
import subprocess
from pathlib import Path

from harness import Result, Scene
from images import busybox_layer, write_image
from registry import LOGIN, log_in, serving

from .tools import context

FILES = r"""
echo print > main.py; echo other > other.py; echo secret > secret.py; echo x > 'with space.txt'
printf '#!/bin/sh\n' > run.sh; chmod 750 run.sh; chown 5:6 run.sh; seq 400000 > large
mkdir -p src/{lib,empty,private,cache} more/lib logs/kept; chmod 700 src/private
echo a > src/lib/a1.c; echo d > src/lib/d1.c; echo o > src/lib/a1.o; echo b > more/lib/b.c
echo newer > more/lib/a1.c; ln -s lib/a1.c src/link; ln -s /nowhere src/dangling
touch src/cache/x logs/dropped logs/kept/file
tar cf plain.tar --owner=3 --group=4 more; tar czf packed.tar.gz src; echo text | gzip > only.gz
printf '%s\n' '# A comment.' secret.py '**/*.o' '*/cache' /logs '!logs/kept' > .dockerignore
"""
# Each builder leaves its own empty files where its containers had mounts.
MOUNT_POINTS = {"dev", "proc", "sys", "run", "etc/hostname", "etc/hosts", "etc/resolv.conf", "etc"}


def files_in(top: Path) -> dict[str, tuple]:
    found = {}
    for path in top.rglob("*"):
        facts, name = path.lstat(), str(path.relative_to(top))
        if path.is_symlink():
            contents = os.readlink(path)
        elif path.is_file():
            contents = (hashlib.sha256(path.read_bytes()).hexdigest(), facts.st_nlink)
        else:
            contents = None
        if name not in MOUNT_POINTS:
            found[name] = (stat.filemode(facts.st_mode), facts.st_uid, facts.st_gid, contents)
    return found


def with_buildah(scene: Scene, *arguments: object) -> tuple[dict, dict]:
    def buildah(*words: object) -> str:
        places = [f"--{it}={scene.directory}/buildah-{it}" for it in ("root", "runroot")]
        command = ["unshare", "--mount", "buildah", *places, "--storage-driver=vfs", *words]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        env = {"PATH": "/usr/bin:/bin", "TMPDIR": str(scene.directory)}
        return Result.of(scene.spawn(*command, env=env, **pipes)).ok().out.strip()

    flags = ["--isolation=chroot", "--format=docker", "--identity-label=false", "--tag=built"]
    buildah("build", *flags, "--tls-verify=false", f"--creds={':'.join(LOGIN)}", *arguments)
    config = json.loads(buildah("inspect", "--type=image", "localhost/built"))["Docker"]["config"]
    check = config.get("Healthcheck")
    settings = {
        "env": sorted(config["Env"]),
        "working_dir": config["WorkingDir"],
        "user": config["User"],
        "entrypoint": config["Entrypoint"] or [],
        "cmd": config["Cmd"] or [],
        "shell": config.get("Shell", []),
        "labels": config["Labels"] or {},
        "exposed_ports": sorted(config.get("ExposedPorts", [])),
        "volumes": sorted(config["Volumes"] or []),
        "healthcheck": check and (check["Test"], check["Interval"] // 10**9, check["Retries"]),
    }
    top = buildah("mount", buildah("from", "--pull-never", "localhost/built"))
    return files_in(Path(top)), settings


def test_files_and_settings_are_buildahs(scene: Scene) -> None:
    registry = scene.cleanup.enter_context(serving(scene.directory))
    cluster = scene.up("--runtime=runc", f"--allow-registry=http://{registry.address}")
    cluster.environment["DOCKER_CONFIG"] = str(log_in(scene.directory / "login", registry.address))
    config, layers = {"Env": ["PATH=/bin"], "Labels": {"from": "image"}}, [busybox_layer(Path())]
    # Buildah needs a line of history for each layer.
    registry.push(write_image(Path("layout"), layers, config, history=[{}]), "busybox")
    directory, files = context("", FILES), sorted(Path(__file__).parent.glob("dockerfiles/*"))
    flags = [f"--build-arg=IMAGE={registry.address}/busybox", "--build-arg=GIVEN=given"]
    assert len(files) == 3
    for file in files:
        wanted_files, wanted_settings = with_buildah(scene, *flags, "-f", file, directory)
        cluster.call("build", *flags, "-f", file, directory, f"--name={file.stem}-image")
        cluster.call("export", "--privileged", f"{file.stem}-image", file.stem)
        assert files_in(Path(file.stem)) == wanted_files, file.name
        with cluster.client() as client:
            image = client.show_base(f"{file.stem}-image").image
        settings = image.model_dump(exclude={"architecture"}) | {"env": sorted(image.env)}
        if check := image.healthcheck:
            settings["healthcheck"] = (check.test, check.interval, check.retries)
        assert settings == wanted_settings, file.name
