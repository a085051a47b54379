"""The widths that optimizers need, as the accuracy gate found them. See docs/accuracy.md."""

import os

WIDTHS = (1, 2, 3, 4, 5, 6, 7, 8, 32)
"""Bits a value. 32 means no compression."""

DEFAULT_BITS = 2
"""Passes with AdamW, and with SGD with momentum."""

MUON_BITS = 4
"""For a job that uses Muon. It raises a matrix's weak directions to full strength, and at 2 bits
those hold more quantization error than gradient. Its other tensors need the bits too."""


def is_compression_off() -> bool:
    """`ringsum compare` sets this for its float32 runs. It overrides all that a script asks for."""
    return os.environ.get("RINGSUM_UNCOMPRESSED") == "1"
