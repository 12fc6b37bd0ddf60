"""What a template or a sandbox takes over from the one that it was made of."""

from e2b import Template
from harness import TRIGGER, Scene, promise
from harness.fronts import Front, output


def test_an_inherited_start_command_keeps_its_user_and_directory(front: Front) -> None:
    start = "echo $(id -u) $(pwd) > /dev/shm/started; exec sleep 1000"
    parent = Template().from_template("base").set_user("root").set_workdir("/srv")
    Template.build(parent.set_start_cmd(start, "test -s /dev/shm/started"), "web", **front.options)
    child = Template().from_template("web").run_cmd("true")
    if TRIGGER:
        child = child.set_user("user").set_workdir("/home/user")
    Template.build(child, "task", **front.options)
    promise((said := output(front.create("task"), "cat /dev/shm/started")) == "0 /srv\n", said)


def test_a_snapshots_sandbox_gets_the_default_network(scene: Scene) -> None:
    front = Front.of(scene.up("--runtime=runc", "--e2b", "--container-network"))
    source = front.create(allow_internet_access=False if TRIGGER else None)
    box = front.create(source.create_snapshot().snapshot_id)
    promise("eth0" in (devices := output(box, "ls /sys/class/net")), devices)
