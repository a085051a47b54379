"""What a worker tells `ringsum compare`. Its output is all that every launcher brings back."""

import os

from ringsum.core.settings import is_compression_off

SEED = "RINGSUM_COMPARE_SEED"


def proof(*, is_exact: bool) -> str:
    return f"ringsum: this run sums {'float32' if is_exact else 'compressed'} gradients"


def report_a_gradient() -> None:
    if SEED in os.environ:
        os.write(2, f"{proof(is_exact=is_compression_off())}\n".encode())
