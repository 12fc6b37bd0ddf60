"""The known issues of the README and the manual are those that the scenarios show."""

import subprocess
import sys
from pathlib import Path


def test_the_open_bugs_are_listed() -> None:
    subprocess.run(
        [sys.executable, Path(__file__).with_name("known_issues.py"), "--check"], check=True
    )
