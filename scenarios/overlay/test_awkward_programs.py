"""Programs and accidents after which an overlay must go on working, and within its quota."""

from harness import TRIGGER, Cluster, Scene, promise
from harness.labs import with_programs
from harness.processes import kill_and_await, listening_shim

from .leases import compiled, out, start

SETS_ATTRIBUTES = compiled("""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <sys/xattr.h>
/* program FILES NAMES BYTES STEP stops at the first refusal. A STEP of 0 repeats one value. */
int main(int count, char **words) {
    static long value[8192];
    char name[32];
    getrandom(value, sizeof value, 0);
    for (int file = 0; file < atoi(words[1]); file++) {
        sprintf(name, "file-%d", file);
        int made = open(name, O_CREAT | O_RDWR, 0644);
        for (int at = 0; at < atoi(words[2]); at++, *value += atoi(words[4])) {
            sprintf(name, "user.a%03d", at);
            if (fsetxattr(made, name, value, atoi(words[3]), 0)) return 0;
        }
    }
}""")


def test_repeated_attributes_count_against_the_quota(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--quota-mib=16")
    mount = start(cluster, SETS_ATTRIBUTES)
    before = cluster.call("gc")["bytes_live"]
    cluster.exec(mount, f"/program 60 16 60000 {0 if TRIGGER else 1}")
    cluster.run("pause", mount.lease)
    grown = cluster.call("gc")["bytes_live"] - before
    promise(grown < 32 << 20, grown)


def test_a_file_full_of_attributes_stops_no_later_overlay(cluster: Cluster) -> None:
    mount = start(cluster, SETS_ATTRIBUTES)
    out(cluster, mount, f"/program 1 {999 if TRIGGER else 5} 8 1")
    cluster.call("pause", mount.lease)
    done = cluster.run("--json", "resume", mount.session, "--host=host-0")
    if done.code == 0:
        patience = f"--timeout={8 if TRIGGER else 120}"
        done = cluster.run("--json", patience, "exec", done.json["lease"], "--", "true")
    promise(done.code == 0 or (done.kind == "invalid" and "attribute" in done.out), done)


def test_a_full_overlay_gets_a_new_shim(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--quota-mib=16")
    mount = start(cluster)
    out(cluster, mount, f"dd if=/dev/zero of=fill bs=4k count={99999 if TRIGGER else 9} || true")
    cluster.call("sync", mount.lease)
    kill_and_await(listening_shim(mount))
    words = ["--json", "--timeout=10", "exec", mount.lease, "--", "rm", "fill"]
    if (done := cluster.run(*words)).kind == "interrupted":
        done = cluster.run(*words)
    promise(done.kind in ("ok", "fenced"), done)


def test_an_overlay_takes_direct_writes_of_one_sector(cluster: Cluster) -> None:
    mount, size = start(cluster, with_programs("dd")), 512 if TRIGGER else 4096
    done = cluster.exec(mount, f"/bin/dd if=/dev/zero of=data bs={size} count=8 oflag=direct")
    promise(done.code == 0, done)
