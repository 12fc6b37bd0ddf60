"""Keeps what a failed test leaves, at once, since its scene goes and the run may last minutes."""

import re
import shutil
from pathlib import Path

import pytest

from rig import TARGET

FAILURES = TARGET.resolve() / "test-logs/failures"
LOG_BYTES_MAX = 1 << 20


def keep_failure(report: pytest.TestReport, scene: Path | None) -> None:
    """Saves the report, and the end of each log in the scene, in a directory for that test."""
    kept = FAILURES / re.sub(r"[^\w.]+", "-", report.nodeid)[:200]
    if report.when != "teardown":
        shutil.rmtree(kept, ignore_errors=True)
    kept.mkdir(parents=True, exist_ok=True)
    parts = [report.longreprtext, report.capstdout, report.capstderr]
    (kept / f"{report.when}.txt").write_text("\n".join(parts), errors="replace")
    # No pattern descends further, since a look into a mount could hang.
    for log in [*scene.glob("*/nodes/*/log"), *scene.glob("*.log")] if scene else []:
        with log.open("rb") as source:
            source.seek(max(0, log.stat().st_size - LOG_BYTES_MAX))
            name = "-".join(log.relative_to(scene).parts)
            (kept / name).write_bytes(source.read(LOG_BYTES_MAX))
