import pytest


@pytest.fixture(autouse=True)
def undisturbed(in_memory: None) -> None:
    """An adapter rightly takes the score from a trial that has met any outage."""
