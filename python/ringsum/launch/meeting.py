"""Where PyTorch's processes meet if this host has rank 0, and how they find another that has."""

import os
import socket
from ipaddress import ip_address
from urllib.parse import urlsplit

from ringsum import _core
from ringsum.core.addresses import card_of, named_ip
from ringsum.core.errors import SettingError
from ringsum.launch.board import Board
from ringsum.launch.replica import reserve_a_port


class MeetingPlace:
    """The address is the one that a worker would choose. A pod's name may not resolve."""

    def __init__(self, board: Board) -> None:
        self._board = board
        told = os.environ.get("RINGSUM_ADVERTISE") or os.environ.get("RINGSUM_LISTEN")
        try:
            self._ip = named_ip(told) or ""
        except ValueError as error:
            raise SettingError(f"this host's address cannot be {told!r}: {error}") from None
        self._ports: list[socket.socket] = []

    def find(self) -> None:
        """Raises `ConnectionError` while the store's name does not resolve."""
        board = self._board
        self._ip = self._ip or _core.Observer(board.url, board.job, board.secret).local_ip()
        self._reserve_a_port()

    @property
    def address(self) -> str:
        return f"{self._ip}:{self._ports[-1].getsockname()[1]}"

    def variables(self, master: str) -> dict[str, str]:
        """For a generation whose rank 0 is at `master`. The next will have another port."""
        if master == self.address:
            self._reserve_a_port()
        ip, _, port = master.rpartition(":")
        if ip_address(ip).is_loopback and not ip_address(self._ip).is_loopback:
            # That host runs the store too, and Debian leads a machine's own name to loopback.
            ip = urlsplit(self._board.url.split(",")[0]).hostname or ip
        return meeting_at(ip, port, os.environ.get("GLOO_SOCKET_IFNAME", card_of(self._ip) or ""))

    def _reserve_a_port(self) -> None:
        self._ports = [*self._ports[-1:], reserve_a_port("::" if ":" in self._ip else "")]


def meeting_at(ip: str, port: str | int, card: str = "") -> dict[str, str]:
    """As torchrun sets them. Without a card, Gloo listens wherever this machine's name leads."""
    gloo = {"GLOO_SOCKET_IFNAME": card} if card else {}
    return {"MASTER_ADDR": ip, "MASTER_PORT": str(port), **gloo}
