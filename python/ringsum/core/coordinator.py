"""The embedded coordinator, for programs that start their own workers."""

import os
from contextlib import AbstractContextManager

from ringsum import _core
from ringsum.core.addresses import socket_address
from ringsum.core.errors import SettingError
from ringsum.core.files import is_url

served_here: set[str] = set()
"""The URLs of the coordinators that this process has started."""


class Coordinator(AbstractContextManager["Coordinator"]):
    """Where workers meet and record changes of ring. It serves from native threads until closed.

    A healthy step never calls on it. To listen beyond loopback it needs the job's secret, by
    default from `RINGSUM_SECRET`. With a `data_dir` it comes back from a restart with all that it
    knew. Without one it comes back empty, and a job needs a majority of its ring to restore it.
    """

    def __init__(
        self,
        listen: str = "127.0.0.1:0",
        secret: str | None = None,
        data_dir: str | os.PathLike[str] | None = None,
    ) -> None:
        try:
            address = socket_address(listen)
        except ValueError as error:
            raise SettingError(f"listen cannot be {listen!r}: {error}") from None
        if data_dir is not None and is_url(data_dir):
            raise SettingError(f"{data_dir} is a URL, and the coordinator's data needs a folder")
        secret = secret or os.environ.get("RINGSUM_SECRET")
        folder = None if data_dir is None else os.path.expanduser(data_dir)
        self._core = _core.Coordinator(address, secret, folder)
        self.url = f"ringsum://{self._core.address}"
        served_here.add(self.url)

    def close(self) -> None:
        self._core.close()

    def __exit__(self, *_: object) -> None:
        self.close()
