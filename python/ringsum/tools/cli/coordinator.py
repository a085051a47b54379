"""`ringsum coordinator`: the embedded store."""

import signal
from typing import Annotated

import typer

import ringsum
from ringsum.lab.site import raise_descriptor_limit


def coordinator(
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Beyond loopback, set RINGSUM_SECRET too.")
    ] = "127.0.0.1:7400",
) -> None:
    """Serve the embedded coordinator, where workers meet and record changes of ring."""
    raise_descriptor_limit()
    with ringsum.Coordinator(listen) as server:
        typer.echo(f"serving {server.url}")
        while True:
            signal.pause()
