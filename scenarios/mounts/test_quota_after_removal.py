"""Deleting gives room back once the file is closed."""

from harness import Scene, promise


def test_a_removed_file_makes_room_for_the_next(scene: Scene) -> None:
    """The kernel orders the requests, so the race is run many times and cannot be forced."""
    file, refusals = scene.up("--host-arg=--quota-mib=1").resume().path / "next", 0
    for _ in range(1500):
        try:
            file.write_bytes(b"x" * 700_000)
        except OSError:
            refusals += 1
        file.unlink()
    promise(refusals == 0, refusals)
