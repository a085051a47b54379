"""Marks the test of a bug that is known and not fixed."""

import pytest


def is_open(name):
    """`name` is that of the bug's file in the journal."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def given(condition, what):
    """Checks a test's set-up. An `assert` that failed there would pass for the bug."""
    if not condition:
        pytest.fail(f"the set-up has failed: {what}")
