"""`ringsum plan`: what to expect from a fleet, before running on it."""

import json
import math
from dataclasses import replace
from typing import Annotated

import typer

from ringsum.tools import sizing
from ringsum.tools.cli import options
from ringsum.tools.forecast import FleetSpec, Forecast, forecast

_CORES_PER_PROCESS = 4
_WORTHWHILE_GAIN = 0.03


def plan(
    fleet: FleetSpec,
    workers: Annotated[int, typer.Option("--workers", "-n", min=2)],
    values: Annotated[float, typer.Option(min=1, help="The model's parameters, such as 1.2e9.")],
    rate: options.Rate,
    sharded: Annotated[
        bool, typer.Option("--sharded", help="The model is cut over a replica's processes.")
    ] = False,
    line_rate: Annotated[float | None, options.rate("Into and out of each hall.")] = None,
    line_round_trip_ms: Annotated[float, typer.Option(min=0, help="Between halls.")] = 0,
    cores: Annotated[
        float | None,
        typer.Option(min=0.01, help="Cores for each worker's sum. By default 8, or 4 a process."),
    ] = None,
    # Gains a forecast for this machine's cores: with all of them busy, that EPYC's slowness is
    # 1.4. Off since it keeps every core busy. Turn it on, on an idle machine of the fleet. See
    # journal/the-forecast.md.
    measure: Annotated[
        bool, typer.Option("--measure", help="Find --slowness by keeping this machine busy.")
    ] = False,
    round_trip_ms: Annotated[float, typer.Option(min=0)] = FleetSpec.round_trip * 1e3,
    backward: Annotated[
        float, typer.Option(min=0, help="Seconds of all a step's backward passes together.")
    ] = 0,
    micro_batches: Annotated[
        int, typer.Option(min=1, help="Batches in a step. Only the last overlaps the sum.")
    ] = 1,
    numpy: Annotated[
        bool, typer.Option("--numpy", help="The script calls `join`, with no PyTorch.")
    ] = False,
    bits: Annotated[int | None, typer.Option(help="Bits a value. By default as for 16x.")] = None,
    state_bytes: options.StateBytes = None,
    as_json: Annotated[bool, typer.Option("--json")] = False,
) -> None:
    """Predict the time of a step, and say what limits it."""
    assert rate is not None
    processes = fleet.processes
    if sharded and not processes:
        raise typer.BadParameter("--sharded needs --processes, the number in each replica")
    if (line_rate or line_round_trip_ms) and fleet.halls == 1:
        raise typer.BadParameter("a line joins halls: give --halls 2, or more")
    if measure:
        from ringsum.lab.bench.slowness import measure_slowness

        fleet = replace(fleet, slowness=measure_slowness())
    narrow_first_hops, bits = bits is None, FleetSpec.bits if bits is None else bits
    fleet = replace(
        fleet,
        workers=workers,
        values=int(values),
        rate=rate,
        line_rate=line_rate or FleetSpec.line_rate,
        line_round_trip=line_round_trip_ms * 1e-3,
        cores=cores or (_CORES_PER_PROCESS * processes if processes else FleetSpec.cores),
        round_trip=round_trip_ms * 1e-3,
        bits=bits,
        narrow_first_hops=narrow_first_hops,
        is_numpy=numpy,
        is_sharded=sharded,
    )
    try:
        step = forecast(fleet)
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None
    last_backward = backward / micro_batches
    cost, exposed = step.cost, step.exposed(last_backward)
    memory = sizing.memory(
        values, workers, bits=bits, state=state_bytes, is_replica=bool(processes)
    )
    replica = _of_a_replica(fleet, memory, state_bytes) if processes else {}
    if as_json:
        figures = {"seconds": step.seconds, "exposed_seconds": exposed, "floor_seconds": step.floor}
        figures |= {"core_seconds": step.core_seconds, "slowness": fleet.slowness}
        figures |= {"memory_bytes": memory.usual, "peak_memory_bytes": memory.peak}
        figures |= {"sent_bytes": cost.mean_bytes, "line_bytes": cost.line_bytes, **replica}
        typer.echo(json.dumps(figures | {"limited_by": step.limited_by, "hops": cost.hops}))
        return

    needed = step.core_seconds / step.limits["links"]
    limits = ", ".join(
        f"{name} {seconds:.3g} s" for name, seconds in step.limits.items() if seconds
    )
    uses = ", ".join(f"{use} {size / 1e9:.2g}" for use, size in memory.parts.items())
    lines = {
        "schedule": f"{cost.schedule}: {cost.compression:.1f}x compression, {cost.hops} hops",
        "blocking call": f"{step.seconds:.3g} s, {step.seconds / step.floor:.2f}x the wire floor",
        "limited by": f"{step.limited_by} ({limits})",
        "exposed": f"{exposed:.3g} s, after a last backward pass of {last_backward:.3g} s",
        "a float32 ring": f"{step.floor * 32 / bits:.3g} s at best",
        "CPU": f"{step.core_seconds:.2g} core-seconds a step, "
        f"at a slowness of {fleet.slowness:.2f}",
        "cores": f"{fleet.cores:g} are assumed, and {needed:.3g} would keep up with the links",
        "wire": f"{cost.mean_bytes / 1e9:.3g} GB each way, for each worker and step",
        "each worker": f"{cost.sockets} connections, and "
        f"{memory.usual / 1e9:.3g} GB beside its gradient",
        "peak memory": f"{memory.peak / 1e9:.3g} GB through faults and restarts ({uses})",
    }
    if fleet.halls > 1:
        lines["each hall"] = f"{cost.line_bytes / 1e9:.3g} GB each way on its line, in each step"
    if micro_batches > 1 and backward and not numpy and 1 < bits <= 8:
        lines["two rounds"] = _of_two_rounds(fleet, step, backward, micro_batches)
    if processes:
        gb = {name: f"{size / 1e9:.3g} GB" for name, size in replica.items()}
        lines["each server"] = (
            f"is one worker. Its {processes} processes all map {gb['shared_bytes']} of that, with "
            f"{memory.parts['residual'] / 1e9:.2g} GB of it in /dev/shm, and the first has the rest"
        )
        lines["each process"] = (
            f"encodes {values / processes:.3g} values, and has {gb['gpu_bytes']} on its GPU "
            f"for the {'sharded' if sharded else 'whole'} model, its optimizer and its gradient"
        )
        lines["each GPU's bus"] = (
            f"{gb['download_bytes']} down, and after the commit {gb['upload_bytes']} up, in "
            f"{step.upload:.2g} s of the times above. The sum among the GPUs comes on top"
        )
    for name, text in lines.items():
        typer.echo(f"{name:>14}  {text}")


def _of_a_replica(fleet: FleetSpec, memory: sizing.Memory, state: float | None) -> dict[str, float]:
    return {
        "shared_bytes": memory.shared,
        "gpu_bytes": sizing.held(fleet.values, state) * fleet.held_values / fleet.values,
        "download_bytes": 4 * fleet.values / (fleet.processes or 1),
        "upload_bytes": 4 * fleet.held_values,
    }


def _of_two_rounds(fleet: FleetSpec, plain: Forecast, backward: float, batches: int) -> str:
    """A forward pass is taken to last half as long as a backward pass."""
    late = forecast(replace(fleet, bits=fleet.bits - 1, narrow_first_hops=False))
    compute, last_backward = 1.5 * backward, backward / batches
    second_half = compute * math.ceil(batches / 2) / batches
    exposed = max(late.exposed(last_backward), plain.seconds + late.seconds - second_half)
    gain = (compute + plain.exposed(last_backward)) / (compute + exposed) - 1
    verdict = f"pays, by {gain:.0%}" if gain >= _WORTHWHILE_GAIN else "does not pay"
    more = 1 + late.cost.mean_bytes / plain.cost.mean_bytes
    return f"two_rounds=True {verdict}: it exposes {exposed:.3g} s, for {more:.2g} times the bytes"
