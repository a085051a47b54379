"""Each of a framework's models has a ring, and so needs a port of its own."""

import pytest
from ringsum.integrations import hooks


@pytest.mark.parametrize(
    ("given", "second"),
    [
        ("127.0.0.1", "127.0.0.1:0"),
        ("lo", "127.0.0.1:0"),
        ("::1", "[::1]:0"),
        ("lo:7500", "127.0.0.1:7509"),
    ],
)
def test_a_second_model_takes_an_address_in_any_form(monkeypatch, given, second):
    monkeypatch.setattr(hooks, "_jobs", ["first"])
    monkeypatch.setenv("RINGSUM_LISTEN", given)
    assert hooks.Hooks(None).next_settings()["listen"] == second
