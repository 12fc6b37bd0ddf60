"""The README's known issues are those that the scenarios show."""

import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).parent


def test_the_readme_lists_the_open_bugs() -> None:
    listed = subprocess.check_output([sys.executable, HERE / "known_issues.py"], text=True)
    readme = (HERE.parent / "README.md").read_text()
    assert readme.split("prints this list. -->\n")[1].split("<!--")[0] == listed
