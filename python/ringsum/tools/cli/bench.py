"""`ringsum bench`: times the sum and checks its answers."""

import json
import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing
from dataclasses import asdict, replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ringsum.lab import LabError, StoreKind, Topology
from ringsum.lab.bench.job import Backend, BenchJob, Device, Dtype
from ringsum.tools.cli import options

if TYPE_CHECKING:
    from ringsum.lab.bench.conductor import Record
    from ringsum.lab.bench.result import Result

_DEFAULT_VALUES = 16e6


def bench(
    job: BenchJob,
    lab: Topology,
    workers: Annotated[
        int | None,
        typer.Option(
            "--workers", "-n", min=1, help="Start this many here. Without it, be one of a fleet."
        ),
    ] = None,
    values: Annotated[
        list[float] | None,
        typer.Option(min=1, show_default="16e6", help="Values in a gradient. May be repeated."),
    ] = None,
    backend: Annotated[
        list[Backend] | None,
        typer.Option(
            show_default="ringsum",
            help="May be repeated. `torch` goes through DataParallel, and `torch-alone` is its "
            "script without ringsum. `job` goes through Job, and on a fleet needs a shared TMPDIR. "
            "`tcp` only moves bytes: as many as ringsum just did.",
        ),
    ] = None,
    store: options.Store = StoreKind.COORDINATOR,
    as_json: Annotated[bool, typer.Option("--json", help="Print a JSON object a row.")] = False,
    # Shows where a step's time goes. Off since it keeps every event, at a cost that was not
    # measured. Give it when a step exposes more than it should. See journal/overlap.md.
    trace: Annotated[Path | None, typer.Option(help="Write a timeline for Perfetto.")] = None,
    rate: options.Rate = None,
    slow_link: Annotated[float | None, options.rate("Of the last worker's link.")] = None,
) -> None:
    """Time the sum, beside its peers if asked, and check its answers.

    With -n the workers run here: on loopback, or with --rate in the lab, which needs root.

    Without -n, run it on every machine as you would a trainer, and the first one prints. There
    --rate only says what the links are, for the wire floor.
    """
    from ringsum.lab.bench.local import run_locally
    from ringsum.lab.bench.remote import RemoteFleet

    backends = backend or [Backend.RINGSUM]
    if (job.forward or job.backward) and not all(b.is_ringsum or b.is_torch for b in backends):
        raise typer.BadParameter("only ringsum is overlapped here; time its peers without compute")
    is_plain = (job.dtype, job.device) == (Dtype.FLOAT32, Device.CPU)
    if not (is_plain or all(b.is_torch for b in backends)):
        raise typer.BadParameter("--dtype and --device need --backend torch or job")
    if job.flush and (backends != [Backend.RINGSUM] or not job.warmup):
        raise typer.BadParameter("--flush needs --backend ringsum, and a step to warm up")
    with ExitStack() as stack:
        run: Callable[[BenchJob], Record | None]
        if workers:
            topology = replace(lab, rate=rate) if rate or lab.loss else None
            run = partial(run_locally, topology=topology, store=store, slow_link=slow_link)
        elif "RINGSUM_COORDINATOR" in os.environ:
            fleet = stack.enter_context(closing(RemoteFleet()))
            run, workers = fleet.run, fleet.workers
        else:
            raise typer.BadParameter("give -n, or set RINGSUM_COORDINATOR to be one of a fleet")
        job = replace(job, workers=workers, traced=trace is not None)
        sizes = map(int, values or [_DEFAULT_VALUES])
        jobs = [replace(job, values=size, backend=peer) for size in sizes for peer in backends]
        _report(_measure(jobs, run, rate), as_json, trace)


def _measure(
    jobs: Iterable[BenchJob], run: "Callable[[BenchJob], Record | None]", rate: float | None
) -> "Iterator[tuple[Record, Result]]":
    from ringsum.lab.bench.result import summarize

    compressions: dict[int, float | None] = {}
    for job in jobs:
        if job.backend is Backend.TCP:
            job = replace(job, tcp_compression=compressions.get(job.values))
        if record := run(job):
            result = summarize(job, record, rate)
            if job.backend.is_ringsum:
                compressions[job.values] = result.compression
            yield record, result


def _report(rows: "Iterable[tuple[Record, Result]]", as_json: bool, trace: Path | None) -> None:
    from ringsum.lab.bench import table
    from ringsum.lab.bench.trace import trace_events

    wrong = 0
    events: list[dict[str, object]] = []
    for index, (record, result) in enumerate(rows):
        if index == 0 and not as_json:
            typer.echo(table.HEADER)
        typer.echo(json.dumps(asdict(result)) if as_json else table.row(result))
        wrong += result.wrong or 0
        if trace:
            events += trace_events(result.job, record, 1 + index * result.job.workers)
            trace.write_text(json.dumps({"traceEvents": events}))
    if wrong:
        raise LabError(f"{wrong} answers were wrong, so these times mean nothing")
