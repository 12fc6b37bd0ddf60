"""The comparison with Docker allows only what the manual lists."""

from checker.exec_twin.catalogue import CATALOGUE
from checker.exec_twin.differences import LISTED, MANUAL


def test_each_allowed_difference_is_in_the_manual_and_has_a_command() -> None:
    manual = MANUAL.read_text()
    assert not [listed.words for listed in LISTED.values() if listed.words not in manual]
    assert set(LISTED) <= {command.name for command in CATALOGUE}
