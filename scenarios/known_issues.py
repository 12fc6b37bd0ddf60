"""Prints the README's list of open bugs from the scenarios' marks, with the worst first."""

import contextlib
import sys
from pathlib import Path

import pytest


class Lister:
    def __init__(self) -> None:
        self.lines: list[str] = []

    def pytest_collection_finish(self, session: pytest.Session) -> None:
        # Only pytest's own settings make the harness importable.
        from harness.promises import HARMS

        found: dict[str, dict[str, str]] = {harm: {} for harm in HARMS}
        for item in session.items:
            for mark in item.iter_markers("xfail"):
                name = item.name.partition("[")[0]
                found[mark.kwargs["harm"]].setdefault(mark.kwargs["reason"], name)
        for harm, issues in found.items():
            self.lines += [f"- **{harm.capitalize()}.** {it} (`{issues[it]}`)" for it in issues]


if __name__ == "__main__":
    lister = Lister()
    with contextlib.redirect_stdout(sys.stderr):
        code = pytest.main(["--collect-only", "-qq", str(Path(__file__).parent)], [lister])
    print("\n".join(lister.lines))
    sys.exit(code)
