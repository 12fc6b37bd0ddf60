"""What a server has imported once, it has the memory to import again."""

import io
import os
import tarfile

from harness import Scene, promise


def test_an_archive_that_fits_once_fits_when_it_is_shared(scene: Scene) -> None:
    cluster = scene.up("--server-arg=--work-memory-mib=256")
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as tar:
        for number in range(30_000):
            member = tarfile.TarInfo(f"d{number // 1000}/f{number}")
            member.size = 2500
            tar.addfile(member, io.BytesIO(os.urandom(member.size)))
    first, second = (
        cluster.post("import", params={"key": key}, content=archive.getvalue(), timeout=300)
        for key in "ab"
    )
    assert first.is_success, first.text
    promise(second.is_success, second.text)
