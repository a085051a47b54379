"""`RINGSUM_UNCOMPRESSED` takes the forms that the other switches take."""

import pytest
import ringsum


@pytest.mark.parametrize("value", ["true", "1\r"])
def test_another_way_to_say_yes_turns_compression_off(value, monkeypatch):
    monkeypatch.setenv("RINGSUM_UNCOMPRESSED", value)
    with (
        ringsum.Coordinator() as store,
        ringsum.join({"x": (1000, 100)}, store.url, name="w0", workers=1) as ring,
    ):
        assert ring.tensor_bits == {"x": 32}


def test_a_value_that_is_neither_yes_nor_no_is_refused(monkeypatch):
    monkeypatch.setenv("RINGSUM_UNCOMPRESSED", "float32")
    with ringsum.Coordinator() as store, pytest.raises(ValueError, match="UNCOMPRESSED"):
        ringsum.join({"x": (1000, 100)}, store.url, name="w0", workers=1)
