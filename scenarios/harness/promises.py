"""Tells a broken promise from a test that could not run."""

import os
import time
from collections.abc import Callable

import pytest

HARMS = ("loss", "wrong answer", "security", "crash or hang", "other")
"""The worst comes first."""

TRIGGER = os.environ.get("CONTROL") != "1"
"""A test leaves its trigger out if this is false, and must then pass."""


class BrokenPromise(Exception):
    """Only a test's final check raises this, so no failed set-up is taken for a known issue."""


def promise(is_kept: object, seen: object = "") -> None:
    __tracebackhide__ = True
    if not is_kept:
        raise BrokenPromise(seen)


def known_issue(*, harm: str, text: str) -> pytest.MarkDecorator:
    """The test must break its promise. Once the bug is fixed it fails, until this is removed."""
    assert harm in HARMS, f"the harm must be one of {HARMS}"
    return pytest.mark.xfail(TRIGGER, strict=True, raises=BrokenPromise, reason=text, harm=harm)


def within(seconds: float, is_so: Callable[[], object]) -> bool:
    """Whether it came true in time. A set-up uses `eventually`, which fails the test instead."""
    deadline = time.monotonic() + seconds
    while True:
        is_late = time.monotonic() > deadline
        if is_so():
            return True
        if is_late:
            return False
        time.sleep(0.05)
