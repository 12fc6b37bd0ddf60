"""A watcher outlasts a pause, as under E2B, or the pause is refused."""

from contextlib import suppress

from e2b import NotFoundException, SandboxException
from harness import TRIGGER, eventually, known_issue, promise
from harness.fronts import Front


@known_issue(
    harm="other",
    text="A full `pause` drops an E2B sandbox's polled watcher and its unread events. The next poll"
    " raises a plain `NotFoundException`.",
)
def test_a_pause_drops_no_watcher_silently(front: Front) -> None:
    box = front.create()
    watcher = box.files.watch_dir("/home/user")
    box.files.write("result", "1")
    if TRIGGER:
        with suppress(SandboxException):
            box.pause()
        box.connect()
    try:
        eventually(lambda: "result" in [it.name for it in watcher.get_new_events()])
    except NotFoundException as error:
        promise(False, error)
