"""An archive's files are the same wherever their holes lie."""

import subprocess

from harness import TRIGGER, Cluster, known_issue, promise


@known_issue(
    harm="other",
    text="A repeated import of an archive is `key_reused` if a file has the same bytes but other"
    " holes.",
)
def test_a_repeated_archive_may_have_other_holes(cluster: Cluster) -> None:
    def send(script: str) -> int:
        archive = subprocess.check_output(["sh", "-ec", f"{script}; tar cS file"])
        return cluster.post("import?key=key", content=archive).status_code

    assert send("truncate -s 1M file") == 200
    promise(send("head -c 1M /dev/zero > file" if TRIGGER else ":") == 200)
