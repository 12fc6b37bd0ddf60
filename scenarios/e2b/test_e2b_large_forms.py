"""The files of one upload share their trips to the store."""

from harness import TRIGGER, Request, Scene, known_issue, promise
from harness.fronts import Front


@known_issue(
    harm="other",
    text="Through E2B, `write_files` waits for the store once for each file, so 2,500 tiny files"
    " can time out half written.",
)
def test_an_upload_of_many_files_takes_few_trips(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc", "--e2b")
    box, trips = Front.of(cluster).create(), list[Request]()
    proxy.rule = trips.append
    box.files.write_files([{"path": f"f{it}", "data": "x"} for it in range(200 if TRIGGER else 5)])
    promise(len(trips) < 100, len(trips))
