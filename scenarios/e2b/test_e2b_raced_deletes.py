"""A template is deleted whole, or not at all."""

import threading
from contextlib import suppress

from e2b import Template
from harness import TRIGGER, Scene, known_issue, promise
from harness.fronts import Front


@known_issue(harm="other", text="A delete of an E2B template that races a create can stop halfway.")
def test_a_delete_that_meets_a_create_takes_all_tags_or_none(scene: Scene, front: Front) -> None:
    Template.build(Template().from_template("base"), "task", tags=["a", "z"], **front.options)
    link, once = scene.link(front.cluster.url), threading.Lock()
    other = front.another(*front.cluster.through(link.url))
    seen = []

    def create_before_the_first_deletion(data: bytes) -> None:
        seen.append(data[-250:])
        is_deletion = b'"base"' in data and b'"attempt"' in data and b'"prepare":true' not in data
        if is_deletion and once.acquire(blocking=False) and TRIGGER:
            front.create("task:z")

    link.watch = create_before_the_first_deletion
    with suppress(Exception):
        Template.delete("task", **other.options)
    assert once.locked(), seen
    kept = [Template.exists(f"task:{it}", **front.options) for it in "az"]
    promise(kept[0] == kept[1], kept)
