"""`ringsum status`: how a job is doing, and who is to blame if it is not well."""

import json
import threading
import time
from dataclasses import asdict
from typing import Annotated, NoReturn
from urllib.parse import urlsplit

import typer
from rich.console import Console
from rich.live import Live

from ringsum.tools.cli.local_jobs import Target
from ringsum.tools.watch import Observer, State
from ringsum.tools.watch.monitor import LOOK_EVERY_SECONDS, Monitor
from ringsum.tools.watch.terminal import draw


def status(
    target: Target,
    # --watch gains a running view, and --serve one for a browser or Prometheus. Neither gain was
    # measured. Off since both keep running, and --serve opens a port. Turn them on to follow a long
    # job. See journal/watching-a-job.md.
    watch: Annotated[bool, typer.Option("--watch", help="Refresh every second.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON, on one line.")] = False,
    serve: Annotated[
        bool, typer.Option("--serve", help="Serve a web page, and /metrics for Prometheus.")
    ] = False,
    listen: Annotated[
        str,
        typer.Option(metavar="HOST:PORT", help="The address for --serve."),
    ] = "127.0.0.1:7401",
) -> None:
    """Show a job's ring, its pace, and who holds it up. The secret comes from RINGSUM_SECRET.

    A job of `ringsum run` on this machine is found without any options.
    The exit code is 1 unless the job has a ring that can go on.
    """
    observer = target.observer()
    if serve:
        _serve(observer, listen)
    if watch and not as_json:
        with Live(auto_refresh=False, screen=True) as live:
            while True:
                live.update(draw(observer.look()), refresh=True)
                time.sleep(LOOK_EVERY_SECONDS)
    while True:
        seen = observer.look()
        if as_json:
            print(json.dumps(asdict(seen)), flush=True)
        else:
            Console().print(draw(seen))
        if not watch:
            raise typer.Exit(int(seen.metrics is None or seen.state is State.BLOCKED))
        time.sleep(LOOK_EVERY_SECONDS)


def _serve(observer: Observer, listen: str) -> NoReturn:
    from ringsum.tools.watch.server import USER, Server

    monitor = Monitor(observer)
    try:
        address = urlsplit(f"//{listen}")
        server = Server(address.hostname or "127.0.0.1", address.port or 0, monitor)
    except (OSError, ValueError) as error:
        raise typer.BadParameter(f"{listen}: {error}", param_hint="--listen") from None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    typer.echo(f"serving {server.url}")
    typer.echo(f"user {USER}, password {server.password}")
    while True:
        time.sleep(LOOK_EVERY_SECONDS)
        monitor.look()
