"""An archive's files are the same wherever their holes lie."""

import subprocess

from harness import Cluster


def test_a_repeated_archive_may_have_other_holes(cluster: Cluster) -> None:
    def send(key: str, flags: str, at: int = 300_000, size: str = "1M") -> str:
        script = f"""rm -f file; truncate -s {size} file
            echo data | dd of=file bs=1 seek={at} conv=notrunc status=none; tar c {flags} file"""
        archive = subprocess.check_output(["sh", "-ec", script])
        answer = cluster.post(f"import?key={key}", content=archive).json()
        return answer.get("base") or answer["error"]["kind"]

    forms = ["-S", "", "-S --hole-detection=raw", "-S --format=pax"]
    for key, first in enumerate(forms[:2]):
        base = send(str(key), first)
        assert base.startswith("b-")
        for form in forms:
            assert send(str(key), form) == base, form
            for other in ({"at": 300_001}, {"at": 300_000 + 4096}, {"size": "2M"}):
                assert send(str(key), form, **other) == "key_reused", (form, other)
