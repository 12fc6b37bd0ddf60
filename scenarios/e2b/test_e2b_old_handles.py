"""A handle names one process for ever."""

from harness import TRIGGER, promise
from harness.fronts import Front


def test_an_old_handle_names_no_later_process(front: Front) -> None:
    box, old = front.create(), set[int]()
    for _ in range(15):
        # The subshell takes one more id, so these and the later ones cannot just alternate.
        handle = box.commands.run("(true); true", background=True)
        handle.wait()
        old.add(handle.pid)
    if TRIGGER:
        box.pause()
        box.connect()
    later = {box.commands.run("sleep 1000", background=True, timeout=0).pid for _ in range(15)}
    promise(not old & later, (sorted(old), sorted(later)))
