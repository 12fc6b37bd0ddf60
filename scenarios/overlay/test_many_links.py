"""A program that makes too many names is refused one, and keeps its lease."""

from harness import TRIGGER, Scene, known_issue, promise

from .leases import start


@known_issue(
    harm="wrong answer",
    text="On an overlay, a program that passes the bound on hard links ends its lease, and so voids"
    " its score.",
)
def test_a_program_that_makes_many_links_is_scored(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--quota-inodes=500")
    links = f"for it in $(seq {2000 if TRIGGER else 200}); do ln file $it || break; done"
    done = cluster.exec(start(cluster), f"touch file; {links}", "--json", "--sync")
    promise(done.kind == "ok", done)
