"""The embedded coordinator, for programs that start their own workers."""

import os

from ringsum import _core


class Coordinator:
    """Where workers meet and record changes of ring. It serves from native threads until closed.

    A healthy step never calls on it. It keeps nothing on disk: after a restart, members restore it.
    To listen beyond loopback it needs the job's secret, by default from `RINGSUM_SECRET`.
    """

    def __init__(self, listen: str = "127.0.0.1:0", secret: str | None = None) -> None:
        self._core = _core.Coordinator(listen, secret or os.environ.get("RINGSUM_SECRET"))
        self.url = f"ringsum://{self._core.address}"

    def close(self) -> None:
        self._core.close()

    def __enter__(self) -> "Coordinator":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
