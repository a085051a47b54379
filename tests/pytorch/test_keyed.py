"""The order in which a dict's values are reduced is the same in every process."""

from types import SimpleNamespace

from ringsum.integrations.keyed import by_key


def reduced_in_order(values):
    seen = []
    result = by_key(SimpleNamespace(gather_bytes=None), lambda x: seen.extend(x) or x, values)
    assert [*result.items()] == [*values.items()]
    return seen


def test_names_are_sorted():
    assert reduced_in_order({"b": 1, "a": 2}) == ["a", "b"]


def test_objects_keep_their_order_whatever_their_addresses():
    keys = sorted((object() for _ in range(5)), key=repr, reverse=True)
    assert reduced_in_order(dict.fromkeys(keys, 1)) == keys
