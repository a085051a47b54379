"""Options that several subcommands share."""

from typing import Annotated, Any

import typer

from ringsum.core.launchers import job_name
from ringsum.core.names import expand
from ringsum.lab import Queue, StoreKind, parse_rate
from ringsum.tools.watch import Observer


def _network(words: str, *names: str, **more: Any) -> Any:
    return typer.Option(*names, help=words, rich_help_panel="The lab's network", **more)


def _rate(text: str) -> float:
    try:
        return parse_rate(text)
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None


def observer(coordinator: str, job: str | None, secret: str | None = None) -> Observer:
    try:
        return Observer(coordinator, job or job_name(), secret)
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint="--coordinator") from None


Coordinator = Annotated[
    str | None,
    typer.Option(
        envvar="RINGSUM_COORDINATOR",
        metavar="URL",
        help="ringsum://host:port, or etcd://a:2379,...",
    ),
]
JobName = Annotated[str | None, typer.Option(envvar="RINGSUM_JOB", help="As its workers have it.")]
Command = Annotated[list[str], typer.Argument(help="What each worker runs.", show_default=False)]
Workers = Annotated[int, typer.Option("--workers", "-n", min=1, help="How many workers to start.")]
Processes = Annotated[
    int | None,
    typer.Option(
        min=1, help="Each worker is a replica of so many processes. See ringsum.replicas."
    ),
]
Store = Annotated[
    StoreKind, typer.Option(help="The embedded coordinator, or three members of a real etcd.")
]
# Gains a job that gets its dead workers back. Off since a lockstep script that does not resume
# would train from its start again, as under torchrun. Turn it on for a `Job`, or a script that
# resumes. See journal/who-is-in-a-job.md.
Restarts = Annotated[
    int,
    typer.Option(
        min=0,
        help="How many times a failed worker is started again, in lockstep with all.",
    ),
]
# Gains fewer false alarms: without 2 s of it, 4 of 140 recoveries were late by 0.4 to 2.0 s. Off
# since it loosens the documented bound. Give it on a busy machine. See journal/fault-testing.md.
Allowance = Annotated[
    float,
    typer.Option(min=0, help="Seconds by which a recovery may pass its bound, on a busy machine."),
]
Loss = Annotated[float, _network("The share of packets that is lost, such as 0.01.", min=0, max=1)]
_RATE = {"parser": _rate, "metavar": "RATE"}
Rate = Annotated[
    float | None, _network("Of each worker's link, each way, such as 10gbit.", "--rate", **_RATE)
]
SlowLink = Annotated[float | None, _network("Of the last worker's link.", **_RATE)]
LineRate = Annotated[
    float | None,
    typer.Option(parser=_rate, metavar="RATE", help="Into and out of each hall, such as 40gbit."),
]
StateBytes = Annotated[
    float | None,
    typer.Option(min=0, help="Of the model and its optimizer. By default 12 a value, as in AdamW."),
]
RackSize = Annotated[int, _network("Workers in a rack.", min=1)]
Oversubscription = Annotated[float, _network("A rack's links together, over its uplink.", min=1)]
HostQueue = Annotated[Queue, _network("Whether urgent packets pass a host's own data.")]
Mtu = Annotated[int, _network("The largest packet.", min=576, max=65535)]


def host_names(names: str, option: str) -> list[str]:
    try:
        return [*expand(names)]
    except ValueError as error:
        raise typer.BadParameter(f"{option} {error}. Write them as in a,n[1-8]") from None
