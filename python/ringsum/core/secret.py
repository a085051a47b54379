"""What only a holder of the job's secret can compute."""

import os

from ringsum import _core


def tag(text: str, secret: str | None = None) -> str:
    """64 hex digits. The secret is by default RINGSUM_SECRET, or this user's own."""
    return _core.tag(text, secret or os.environ.get("RINGSUM_SECRET") or None).hex()
