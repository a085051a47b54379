"""`RINGSUM_UNCOMPRESSED` takes the forms that the other switches take."""

import pytest
import ringsum
from open_bugs import is_open


@is_open("uncompressed-true-is-ignored")
@pytest.mark.parametrize("value", ["true", "1\r"])
def test_another_way_to_say_yes_turns_compression_off(value, monkeypatch):
    monkeypatch.setenv("RINGSUM_UNCOMPRESSED", value)
    with (
        ringsum.Coordinator() as store,
        ringsum.join({"x": (1000, 100)}, store.url, name="w0", workers=1) as ring,
    ):
        assert ring.tensor_bits == {"x": 32}
