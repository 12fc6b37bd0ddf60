"""A handle names one process for ever."""

from harness import TRIGGER, known_issue, promise
from harness.fronts import Front


@known_issue(
    harm="wrong answer",
    text="Through E2B, process ids start again after a pause or a move, so an older handle can name"
    " another process.",
)
def test_an_old_handle_names_no_later_process(front: Front) -> None:
    box = front.create()
    old = box.commands.run("true", background=True)
    old.wait()
    if TRIGGER:
        box.pause()
        box.connect()
    later = [box.commands.run("sleep 1000", background=True, timeout=0) for _ in range(3)]
    promise(old.pid not in [it.pid for it in later], old.pid)
