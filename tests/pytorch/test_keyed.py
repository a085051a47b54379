"""The order in which a dict's values are reduced is the same in every process."""

from collections import UserDict, namedtuple
from dataclasses import make_dataclass
from types import MappingProxyType, SimpleNamespace

import pytest
from lightning_utilities import apply_to_collection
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


Pair, Scores = namedtuple("Pair", "first second"), make_dataclass("Scores", ["by_name"])


@pytest.mark.parametrize("hold", [UserDict, MappingProxyType, lambda it: Pair(it, "x"), Scores])
def test_names_are_sorted_whatever_holds_them(hold):
    def combine(values):
        return apply_to_collection(values, int, lambda each: seen.append(each) or 10 * each)

    seen, given = [], hold({"b": 2, "a": 1})
    result = by_key(SimpleNamespace(gather_bytes=None), combine, given)
    assert seen == [1, 2]
    assert type(result) is type(given)
    assert result == hold({"b": 20, "a": 10}) and repr(given) == repr(hold({"b": 2, "a": 1}))


def test_workers_may_have_other_numbers_of_texts_beside_what_is_reduced():
    def call_of(texts):
        calls = SimpleNamespace(gather_bytes=lambda _, kind: kinds.append(kind))
        by_key(calls, lambda it: calls.gather_bytes(b"", "mean") or it, Pair(1.0, texts))

    kinds = []
    call_of({"a": "yes"})
    call_of({"b": "no", "c": ["yes", "no"]})
    assert kinds[0] == kinds[1]
