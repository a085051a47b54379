"""Options that several subcommands share."""

import inspect
from collections.abc import Callable
from dataclasses import fields, is_dataclass
from functools import wraps
from inspect import Parameter
from itertools import chain
from typing import Annotated, Any

import typer

from ringsum.core.names import expand
from ringsum.lab import StoreKind, parse_rate


def with_groups(command: Callable[..., None]) -> Callable[..., None]:
    """A parameter that is a dataclass stands for its `option` fields, and gets one of those."""
    own = inspect.signature(command).parameters.values()
    groups: dict[str, Any] = {it.name: it.annotation for it in own if is_dataclass(it.annotation)}
    members = {name: [it for it in fields(kind) if it.metadata] for name, kind in groups.items()}

    @wraps(command)
    def grouped(**given: Any) -> None:
        for name, kind in groups.items():
            given[name] = kind(**{it.name: given.pop(it.name) for it in members[name]})
        command(**given)

    flat = [each.replace(kind=each.KEYWORD_ONLY) for each in own if each.name not in groups]
    for it in chain(*members.values()):
        option = typer.Option(it.default, **it.metadata)
        flat.append(Parameter(it.name, Parameter.KEYWORD_ONLY, default=option, annotation=it.type))
    grouped.__annotations__ = {each.name: each.annotation for each in flat}
    vars(grouped)["__signature__"] = inspect.Signature(flat)
    return grouped


def rate(words: str) -> Any:
    def parse(text: str) -> float:
        try:
            return parse_rate(text)
        except ValueError as error:
            raise typer.BadParameter(str(error)) from None

    return typer.Option(parser=parse, metavar="RATE", help=words)


Rate = Annotated[float | None, rate("Of each worker's link, each way, such as 10gbit.")]
Command = Annotated[list[str], typer.Argument(help="What each worker runs.", show_default=False)]
Workers = Annotated[int, typer.Option("--workers", "-n", min=1, help="How many workers to start.")]
Processes = Annotated[
    int | None,
    typer.Option(
        min=1, help="Processes in each worker, as one for each GPU. See docs/replicas.md."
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
StateBytes = Annotated[
    float | None,
    typer.Option(min=0, help="Size of model and optimizer. By default 12 a value, as for AdamW."),
]


def host_names(names: str, option: str) -> list[str]:
    try:
        return [*expand(names)]
    except ValueError as error:
        raise typer.BadParameter(f"{option} {error}. Write them as in a,n[1-8]") from None
