import pytest


@pytest.fixture(autouse=True)
def stateless(monkeypatch):
    """These tests draw their gradients, so a restart needs no weights unless it gives a `state`."""
    monkeypatch.setenv("RINGSUM_STATELESS", "1")
