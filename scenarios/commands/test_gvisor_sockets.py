"""Under gVisor, as under runc, a save has every name that a command has made."""

from harness import TRIGGER, Scene, known_issue, promise
from overlay.leases import compiled

BINDS = compiled("""
#include <sys/socket.h>
#include <sys/un.h>
int main() {
    struct sockaddr_un name = {AF_UNIX, "socket"};
    return bind(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&name, sizeof name) != 0;
}""")


@known_issue(
    harm="wrong answer",
    text="Under gVisor a socket's file is in no save, so a fork lacks it.",
)
def test_a_sockets_file_is_saved_or_refused(scene: Scene) -> None:
    cluster = scene.up(f"--runtime={'runsc' if TRIGGER else 'runc'}")
    mount = cluster.container(BINDS)
    made = cluster.exec(mount, "touch file; /program", "--sync")
    names = cluster.cli("ls", mount.session, "work").split()
    assert "work/file" in names
    promise(("work/socket" in names) == (made.code == 0), (made, names))
