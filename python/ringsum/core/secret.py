"""What only a holder of the job's secret can compute."""

import hmac
import os

from ringsum import _core


def tag(text: str, secret: str | None = None) -> str:
    """64 hex digits. The secret is by default RINGSUM_SECRET, or this user's own."""
    key = secret or os.environ.get("RINGSUM_SECRET") or _core.own_secret()
    return hmac.digest(key.encode(), text.encode(), "sha256").hex()
