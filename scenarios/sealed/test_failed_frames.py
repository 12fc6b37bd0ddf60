"""A passing error in the shim costs a sealed container one frame, and not its network."""

import socket
from pathlib import Path

from harness import TRIGGER, Scene, eventually, promise
from harness.processes import listening_shim

from .slow_saves import NEAR, SlowSaves


def test_a_network_outlasts_one_failed_send(own_network: None, scene: Scene) -> None:
    saves, trace = SlowSaves.start(scene, "--sealed", f"--network={NEAR}/32"), Path("trace")
    threads = Path(f"/proc/{listening_shim(saves.mount)}/task").iterdir()
    (sender,) = (it.name for it in threads if (it / "comm").read_text() == "frames-out\n")
    # The thread asks its host before each frame. Any other traffic can shift that count.
    words = ["strace", f"--attach={sender}", "--trace=sendto"]
    words += ["--inject=sendto:error=ENOBUFS:when=2"] * TRIGGER
    with socket.create_server((NEAR, 9000)):
        for _ in range(5):
            with trace.open("w") as output:
                tracer = scene.spawn(*words, stderr=output)
            eventually(lambda: "attached" in trace.read_text())
            done = saves.cluster.exec(saves.mount, f"nc -w 8 {NEAR} 9000 -e true", "--json")
            tracer.terminate()
            tracer.wait()
            promise(done.code == 0 or done.kind == "interrupted", (done, trace.read_text()))
