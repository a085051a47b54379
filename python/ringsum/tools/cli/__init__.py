"""The `ringsum` command. Each subcommand has a file, which imports heavy things only when run."""

import signal
import sys
from types import FrameType
from typing import Annotated

import typer

from ringsum import _core
from ringsum.core.errors import Error
from ringsum.tools.cli import (
    bench,
    check,
    checkpoints,
    compare,
    coordinator,
    doctor,
    drill,
    hosts,
    inspecting,
    lab,
    orders,
    plan,
    report,
    run,
    status,
)
from ringsum.tools.cli.options import with_groups

# Options after the first word of a worker's command belong to that command.
_TAKES_A_COMMAND = {"allow_interspersed_args": False}

app = typer.Typer(
    help="Compressed, atomic, fault-tolerant gradient sums over ordinary Ethernet.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
_SETTINGS = dict.fromkeys(["run", "drill", "lab", "compare"], _TAKES_A_COMMAND)
for _command in (
    *(run.run, drill.drill, lab.lab, compare.compare, coordinator.coordinator, coordinator.init),
    *(status.status, inspecting.stacks, inspecting.trace, report.report),
    *(hosts.hosts, hosts.drain, hosts.resize, orders.save, orders.pause),
    *(checkpoints.checkpoints, checkpoints.rollback, checkpoints.fork, checkpoints.export),
    *(doctor.doctor, bench.bench, plan.plan, check.check),
):
    app.command(context_settings=_SETTINGS.get(_command.__name__))(with_groups(_command))


def _print_version(wanted: bool) -> None:
    if wanted:
        typer.echo(f"ringsum {_core.RELEASE}")
        raise typer.Exit


@app.callback()
def _common_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version.")
    ] = False,
) -> None:
    pass


def main() -> None:
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        # An ignored signal stays ignored: that is how nohup works.
        if signal.getsignal(number) is not signal.SIG_IGN:
            signal.signal(number, _unwind)
    try:
        app(prog_name="ringsum")
    except (Error, OSError) as error:
        sys.exit(f"ringsum: {error}")


def _unwind(number: int, frame: FrameType | None) -> None:
    """Leaves through every `with` block, so that each cleans up."""
    sys.exit(128 + number)
