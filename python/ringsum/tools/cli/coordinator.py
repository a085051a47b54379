"""`ringsum coordinator` serves the embedded store, and `ringsum init` says that a store is new."""

import hashlib
import os
import signal
import socket
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

import ringsum
from ringsum import _core
from ringsum.core.addresses import socket_address
from ringsum.core.errors import Error
from ringsum.launch.supervisor import raise_descriptor_limit

_SO_NETNS_COOKIE = 71


def coordinator(
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Beyond loopback, set RINGSUM_SECRET too.")
    ] = "127.0.0.1:7400",
    data_dir: Annotated[
        Path | None,
        typer.Option(help="The folder for its data.", show_default="in ~/.local/state/ringsum"),
    ] = None,
    disk: Annotated[bool, typer.Option(help="With --no-disk, it restarts empty.")] = True,
) -> None:
    """Serve the embedded coordinator, where workers meet and record changes of ring."""
    raise_descriptor_limit()
    folder = (data_dir or _own_folder(listen)) if disk else None
    with ringsum.Coordinator(listen, data_dir=folder) as server:
        with suppress(OSError):  # Its log may lie on a full disk.
            typer.echo(f"serving {server.url}")
        while True:
            signal.pause()


def init(
    coordinator: Annotated[
        str, typer.Option(envvar="RINGSUM_COORDINATOR", metavar="URL", help="The store.")
    ],
) -> None:
    """Declare that no job from before this store was started or emptied is still running.

    Until then, a first launch on a new store waits up to ten minutes for such a job to stop. Run
    this by hand, and never from the script that starts the store.
    """
    try:
        _core.Store(coordinator, os.environ.get("RINGSUM_SECRET", "")).init()
    except ValueError as error:
        raise Error(str(error)) from None
    typer.echo(f"jobs now start at once on {coordinator}")


def _own_folder(listen: str) -> Path | None:
    """Machines may share a home, and containers an address, but no two coordinators a table."""
    with suppress(ValueError):  # `Coordinator` explains a wrong address.
        if socket_address(listen).endswith(":0"):
            return None  # Its restart would have another port, where no worker looks.
    network = b""
    with socket.socket() as probe, suppress(OSError):  # Linux tells it from 5.14 on.
        network = probe.getsockopt(socket.SOL_SOCKET, _SO_NETNS_COOKIE, 8)
    identity = socket.gethostname(), network, listen, os.environ.get("RINGSUM_SECRET")
    name = hashlib.sha256(repr(identity).encode()).hexdigest()[:16]
    return Path(os.environ.get("XDG_STATE_HOME") or "~/.local/state", "ringsum", name)
