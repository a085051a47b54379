"""What `ringsum.torch` raises, besides the errors of the ring."""

from ringsum.core.errors import Error


class Unsupported(Error):
    """The script does something that would train on wrong gradients. The message says what."""


class Diverged(Error):
    """The workers' replicas differ. The message says in what."""
