"""Under gVisor, as under runc, a save has every name that a command has made."""

import socket

from harness import TRIGGER, Cluster, Scene, known_issue, promise
from overlay.leases import compiled

# It binds a socket of the type that it is given, and connects to that.
BINDS = compiled("""
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/un.h>
int main(int count, char **words) {
    struct sockaddr_un name = {AF_UNIX, "socket"};
    int type = atoi(words[1]), listener = socket(AF_UNIX, type, 0);
    if (bind(listener, (void *)&name, sizeof name)) return 1;
    listen(listener, 1);
    if (connect(socket(AF_UNIX, type, 0), (void *)&name, sizeof name)) abort();
}""")


def binds_and_saves(cluster: Cluster, kind: int) -> tuple[bool, bool]:
    mount = cluster.container(BINDS)
    made = cluster.exec(mount, f"touch file; /program {kind}", "--sync")
    names = cluster.cli("ls", mount.session, "work").split()
    assert "work/file" in names and made.code in (0, 1), made
    return made.code == 0, "work/socket" in names


def test_a_listening_sockets_file_is_saved(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc")
    promise(binds_and_saves(cluster, socket.SOCK_STREAM.value) == (True, True))


@known_issue(
    harm="wrong answer",
    text="Under gVisor the file of a socket for datagrams is in no save, so a fork lacks it.",
)
def test_a_sockets_file_is_saved_or_refused(scene: Scene) -> None:
    cluster = scene.up(f"--runtime={'runsc' if TRIGGER else 'runc'}")
    is_bound, is_saved = binds_and_saves(cluster, socket.SOCK_DGRAM.value)
    promise(is_bound == is_saved)
