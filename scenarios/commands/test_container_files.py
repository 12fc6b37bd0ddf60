"""A container's own files and directories are as under Docker, and cannot take all its memory."""

import os
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Reply, Request, Scene, promise

FILLS = {
    "shm": "cd /dev/shm; seq 200000 | xargs touch 2>&1 | head -1",
    "dev": "cd /dev; seq 200000 | xargs touch 2>&1 | head -1",
    "hosts": "dd if=/dev/zero bs=1M count=100 2>&1 >> /etc/hosts",
}


@pytest.mark.parametrize("place", FILLS)
def test_a_full_place_in_memory_leaves_room_for_commands(cluster: Cluster, place: str) -> None:
    mount = cluster.container("", "--memory=32m")
    filled = cluster.exec(mount, FILLS[place] if TRIGGER else "cat /dev/zero 2>&1 > /dev/shm/file")
    promise("No space left" in filled.out, filled)
    promise(cluster.exec(mount, "dd if=/dev/zero of=/dev/null bs=10M count=1").code == 0)


def test_gvisors_tmp_is_part_of_the_root(scene: Scene) -> None:
    cluster = scene.up(f"--runtime={'runsc' if TRIGGER else 'runc'}")
    link = "touch /tmp/file && ln /tmp/file /other"
    promise(cluster.exec(cluster.container(), link).code == 0)
    promise(cluster.exec(cluster.resume(), link, f"--image={cluster.image()}").code == 0)


def test_crun_opens_no_device_outside_dev(scene: Scene) -> None:
    cluster = scene.up(f"--runtime={'crun' if TRIGGER else 'runc'}")
    for mount, flags in (cluster.container(), []), (cluster.resume(), ["--image", cluster.image()]):
        done = cluster.exec(mount, "mknod /zero c 1 5 && echo made && head -c 1 /zero", *flags)
        promise((done.code, done.out) == (1, "made\n"), done)


def test_damage_in_an_image_interrupts_only_its_reader(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    Path("data").write_bytes(data := os.urandom(24 << 20))
    flag = f"--image={cluster.image(f'cp {scene.directory}/data data')}"

    def damage(request: Request) -> Reply:
        reply = request.forward()
        reply.body = reply.body.replace(data[12 << 20 :][:32], bytes(32))
        return reply

    proxy.rule = damage
    reader, sibling = cluster.resume(), cluster.resume()
    cluster.exec(sibling, ":", flag).ok()
    if TRIGGER:
        assert cluster.exec(reader, "md5sum /data", flag, "--json").kind == "interrupted"
    promise(cluster.exec(sibling, "exit 7").code == 7)


@pytest.mark.parametrize("path", ["/app", "/dev/shm/app"])
def test_a_sessions_directory_is_made_when_a_command_names_it(cluster: Cluster, path: str) -> None:
    path = path if TRIGGER else "/work"
    mount = cluster.resume(cluster.create(cluster.image(), f"--workdir={path}"))
    done = cluster.exec(mount, "pwd", f"--cwd={path}")
    promise(done.out == f"{path}\n", done)


def test_root_can_log_to_process_1(cluster: Cluster) -> None:
    done = cluster.exec(cluster.container(), f"echo > /proc/{1 if TRIGGER else 'self'}/fd/1")
    promise(done.code == 0, done)


def test_a_root_that_a_command_has_broken_is_no_internal_error(cluster: Cluster) -> None:
    mount = cluster.container()
    cluster.exec(mount, f"printf '%{100_000 if TRIGGER else 1}s\\n' '#' >> /etc/passwd").ok()
    cluster.call("pause", mount.lease)
    done = cluster.exec(cluster.resume(mount.session), ":", "--json")
    promise(done.kind in ("ok", "invalid"), done)


def test_a_refused_command_fixes_no_image(cluster: Cluster) -> None:
    mount = cluster.resume()
    if TRIGGER:
        wrong = f"--image={cluster.base()}"
        assert cluster.exec(mount, ":", wrong, "--user=ann", "--json").kind == "invalid"
    done = cluster.exec(mount, ":", f"--image={cluster.image()}", "--user=ann")
    promise(done.code == 0, done)


def test_a_put_leaves_a_directory_its_setgid(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.base("mkdir -p top/old; chmod 2775 top top/old")))
    for name in ("old", "new"):
        Path("tree", name).mkdir(parents=True)
        Path("tree", name).chmod(0o750)
    cluster.call("put", mount.lease, "tree", "top")
    modes = [(mount.path / "top" / it).stat().st_mode & 0o7777 for it in ("", "old", "new")]
    promise(modes == [0o2775, 0o2750, 0o2750], [oct(it) for it in modes])
