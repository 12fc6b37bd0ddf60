"""`out_of_memory` goes to the command whose process used the memory up, under any runtime."""

from harness import TRIGGER, Scene, known_issue, promise


@known_issue(
    harm="wrong answer",
    text="Under gVisor, `out_of_memory` is a guess: a command is marked for the memory that an "
    "earlier command's daemon took.",
)
def test_gvisor_marks_no_command_for_a_daemons_memory(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc" if TRIGGER else "--runtime=runc")
    mount = cluster.container("", "--memory=256m")
    hog = "dd if=/dev/zero of=/dev/null bs=600M count=1"
    daemon = f"(until [ -e go ]; do sleep 0.1; done; {hog} || touch done) > /dev/null 2>&1 &"
    cluster.exec(mount, daemon).ok()
    done = cluster.exec(mount, "touch go; until [ -e done ]; do sleep 0.1; done", "--json")
    is_marked = bool(done.json.get("out_of_memory"))
    # An error, or any other end, shows neither the bug nor its fix.
    assert (done.kind, done.json.get("exit")) == ("ok", 137 if is_marked else 0), done
    promise(not is_marked, done)
