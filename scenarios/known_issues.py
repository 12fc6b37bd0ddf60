"""Writes the lists of open bugs. With --check, it only compares them.

A bug is described once: in its scenario's mark or, if it has none, at the end of the manual's page.
"""

import contextlib
import re
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parent.parent
README, MANUAL = "README.md", "docs/known-issues.md"
FIRST, LAST = "<!-- scenarios/known_issues.py writes this list. -->\n", "<!-- It ends here. -->"
UNFOLDED_ISSUES = 5


@dataclass
class Issue:
    harm: str
    text: str
    test: str | None = None

    def __str__(self) -> str:
        return f"- **{self.harm.capitalize()}.** {self.text}"


class Lister:
    def __init__(self) -> None:
        self.issues: list[Issue] = []
        """The worst come first."""

    def pytest_collection_finish(self, session: pytest.Session) -> None:
        # Only pytest's own settings make the harness importable.
        from harness.promises import HARMS

        marked: dict[str, Issue] = {}
        for item in session.items:
            for mark in item.iter_markers("xfail"):
                harm, text = mark.kwargs["harm"], mark.kwargs["reason"]
                marked.setdefault(text, Issue(harm, text, item.name.partition("[")[0]))
        self.issues = sorted([*marked.values(), *untested()], key=lambda it: HARMS.index(it.harm))


def untested() -> list[Issue]:
    """The manual's entries after its generated list, with their links as the README needs them."""
    by_hand = (REPOSITORY / MANUAL).read_text().partition(LAST)[2]
    by_hand = re.sub(r"\]\((?!\w+:)", "](docs/", by_hand).replace("](docs/../", "](")
    entries = re.findall(r"^- \*\*(.+?)\.\*\* (.+)$", by_hand, re.MULTILINE)
    assert len(entries) == by_hand.count("\n- "), f"an entry of {MANUAL} names no harm"
    return [Issue(harm.lower(), text) for harm, text in entries]


def for_readme(issues: list[Issue]) -> str:
    lines = [f"{it}\n" if it.test else f"{it} (No test yet.)\n" for it in issues]
    worst, others = "".join(lines[:UNFOLDED_ISSUES]), "".join(lines[UNFOLDED_ISSUES:])
    return f"{worst}\n<details><summary>All the others</summary>\n\n{others}\n</details>\n\n"


def for_manual(issues: list[Issue]) -> str:
    return "".join(f"{it} (`{it.test}`)\n" for it in issues if it.test)


if __name__ == "__main__":
    lister = Lister()
    with contextlib.redirect_stdout(sys.stderr):
        code = pytest.main(["--collect-only", "-qq", str(Path(__file__).parent)], [lister])
    if code:
        sys.exit(code)
    for name, listed in {README: for_readme, MANUAL: for_manual}.items():
        old = (REPOSITORY / name).read_text()
        new = old[: old.index(FIRST)] + FIRST + listed(lister.issues) + old[old.index(LAST) :]
        if "--check" not in sys.argv:
            (REPOSITORY / name).write_text(new)
        elif new != old:
            sys.exit(f"{name} does not list the open bugs; run {sys.argv[0]}")
