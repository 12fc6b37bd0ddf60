"""A container's way out does not lead to its own host."""

import subprocess
from pathlib import Path

from confinement.test_container_helpers import FAR, NEAR, apart  # noqa: F401
from harness import TRIGGER, Cluster, Scene, eventually, known_issue, promise

GAINED = "198.51.100.3"


def test_the_way_out_does_not_lead_to_the_host(scene: Scene, apart: Cluster) -> None:  # noqa: F811
    Path("page").write_text("text")
    scene.spawn(*apart.inside, "busybox", "httpd", "-f", "-p", f"{NEAR}:8000")
    fetch = f"timeout 30 wget -qO- http://{NEAR}:8000/page"
    allowed = apart.container("", f"--network=out,{NEAR}")
    eventually(lambda: apart.exec(allowed, fetch).out == "text")
    mount = apart.container("", "--network=out" if TRIGGER else f"--network={FAR}/32")
    promise(apart.exec(mount, fetch).out != "text")


def serve_page(cluster: Cluster, address: str) -> str:
    """Returns the script that fetches it, once that works on the machine."""
    Path("page").write_text("text")
    cluster.scene.spawn(*cluster.inside, "busybox", "httpd", "-f", "-p", f"{address}:8000")
    fetch = f"busybox wget -qO- http://{address}:8000/page"
    words = [*cluster.inside, *fetch.split()]
    eventually(lambda: cluster.scene.spawn(*words).wait() == 0)
    return fetch


@known_issue(
    harm="security",
    text="Under `--network out`, a container reaches an address that its host gains after the"
    " container has started.",
)
def test_the_way_out_does_not_lead_to_a_new_address_of_the_host(apart: Cluster) -> None:  # noqa: F811
    earlier = apart.container("", "--network=out")
    subprocess.run([*apart.inside, "ip", "address", "add", GAINED, "dev", "lo"], check=True)
    mount = earlier if TRIGGER else apart.container("", "--network=out")
    promise(apart.exec(mount, serve_page(apart, GAINED)).out != "text")


@known_issue(
    harm="security",
    text="A sandbox of `enter` or `run` reaches every address of its machine but the loopback's,"
    " unless its session was given `--network none`.",
)
def test_a_sandbox_does_not_reach_its_machine(apart: Cluster) -> None:  # noqa: F811
    mount = apart.resume(apart.create(None, *["--network=none"] * (not TRIGGER)))
    promise(apart.enter(mount, serve_page(apart, NEAR)).out != "text")
