"""Writes the lists of open bugs from the scenarios' marks. With --check, it only compares them."""

import contextlib
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parent.parent
FIRST, LAST = "<!-- scenarios/known_issues.py writes this list. -->\n", "<!-- It ends here. -->"
README_ISSUES = 5


class Lister:
    def __init__(self) -> None:
        self.issues: list[tuple[str, str]] = []
        """Each issue's line and its test, with the worst first."""

    def pytest_collection_finish(self, session: pytest.Session) -> None:
        # Only pytest's own settings make the harness importable.
        from harness.promises import HARMS

        found: dict[str, dict[str, str]] = {harm: {} for harm in HARMS}
        for item in session.items:
            for mark in item.iter_markers("xfail"):
                name = item.name.partition("[")[0]
                found[mark.kwargs["harm"]].setdefault(mark.kwargs["reason"], name)
        for harm, issues in found.items():
            self.issues += [(f"- **{harm.capitalize()}.** {it}", issues[it]) for it in issues]


if __name__ == "__main__":
    lister = Lister()
    with contextlib.redirect_stdout(sys.stderr):
        code = pytest.main(["--collect-only", "-qq", str(Path(__file__).parent)], [lister])
    if code:
        sys.exit(code)
    lists = {
        "README.md": [f"{line}\n" for line, _ in lister.issues[:README_ISSUES]],
        "docs/known-issues.md": [f"{line} (`{test}`)\n" for line, test in lister.issues],
    }
    for name, lines in lists.items():
        old = (REPOSITORY / name).read_text()
        new = old[: old.index(FIRST)] + FIRST + "".join(lines) + old[old.index(LAST) :]
        if "--check" not in sys.argv:
            (REPOSITORY / name).write_text(new)
        elif new != old:
            sys.exit(f"{name} does not list the open bugs; run {sys.argv[0]}")
