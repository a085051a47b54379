"""Predicts a step's time from its plan and the fleet. journal/the-forecast.md checks it.

A step is a pipeline of the codec's threads, the network's threads and the wire. It runs a little
behind the slowest of them, and takes longer than that by the time that a chunk is on its way.
"""

import math
from dataclasses import dataclass

from ringsum import _core
from ringsum.core.fields import option

# A full Ethernet frame, and the TCP payload that it carries.
_FRAME_OVER_PAYLOAD = 1514 / 1448
# What a virtual core of a half-busy Zen 3 EPYC spends; journal/the-forecast.md has the runs.
# A byte pays for TLS and TCP, and a message for system calls and wake-ups, at both ends together.
# A value's cost is that of those runs, whose codec took about as long as today's.
_SECONDS_PER_VALUE = 4.0e-9
_SECONDS_PER_BYTE = 1.35e-9
_SECONDS_PER_MESSAGE = 60e-6
_SECONDS_PER_TENSOR = 16e-6
# For so long each tensor holds up the backward pass.
_PAUSE_IN_PYTORCH, _PAUSE_IN_NUMPY = 125e-6, 65e-6
# After the last chunk, each tensor is measured for the vote, and its sum is handed to the script.
_RETURN_IN_PYTORCH, _RETURN_IN_NUMPY = 15e-6, 4e-6
# A transformer has most of its values in about a hundred matrices, and one of them comes last.
_LAST_TENSORS_SHARE = 0.01
_LAST_CHUNKS_ARE_SHORTER_BY = 8
# To hand a chunk to another of a replica's processes, and hear back. See journal/shares.md.
_SECONDS_PER_SHARED_JOB = 100e-6
_RESULT_BITS_PER_NETWORK_THREAD, _MOST_NETWORK_THREADS = 1 << 28, 8
_VALUES_PER_CODEC_THREAD, _MOST_CODEC_THREADS = 1 << 22, 8
_VOTE_FAN_OUT = 16


@dataclass(frozen=True)
class FleetSpec:
    workers: int = 0
    values: int = 0
    rate: float = 0.0
    """Bits a second on each worker's link."""
    tensors: int = option(360, "The model's tensors.", min=1)
    rack_size: int = option(16, "Workers in a rack.", min=1)
    oversubscription: float = option(1.0, "A rack's links together, over its uplink.", min=1)
    halls: int = option(1, "Halls, of equally many workers.", min=1)
    line_rate: float = math.inf
    """Bits a second into and out of each hall."""
    line_round_trip: float = 0.0
    cores: float = 8.0
    """That each worker can spare."""
    threads: int | None = option(None, "Codec threads. By default as on 16 cores or more.", min=1)
    slowness: float = option(1.0, "A core's time over that of a half-busy Zen 3 EPYC.", min=0)
    round_trip: float = 200e-6
    bits: int = 2
    narrow_first_hops: bool = True
    """As `compression` has them, and `bits` does not."""
    schedule: str = option("auto", "auto, flat, nested or direct.")
    is_numpy: bool = False
    processes: int | None = option(None, "Each worker is a replica of so many.", min=1)
    is_sharded: bool = False
    bus: float = option(25e9, "Bytes a second from the host to each of a replica's GPUs.", min=1)

    @property
    def held_values(self) -> float:
        """Of the model, by each process."""
        return self.values / (self.processes or 1) if self.is_sharded else self.values

    @property
    def codec_threads(self) -> int:
        processes = self.processes or 1
        wanted = math.ceil(self.values / _VALUES_PER_CODEC_THREAD)
        usual = min(wanted, _MOST_CODEC_THREADS * processes)
        return self.threads * processes if self.threads else usual


@dataclass(frozen=True)
class Forecast:
    cost: "_core.PlanCost"
    floor: float
    limits: dict[str, float]
    """The seconds that each resource would need by itself."""
    seconds: float
    """Of a blocking call."""
    never_hidden: float
    """What even a long backward pass leaves exposed. In a replica, that includes `upload`."""
    upload: float
    """A replica's processes fetch their averages only after the commit."""
    core_seconds: float

    @property
    def limited_by(self) -> str:
        return max(self.limits, key=self.limits.__getitem__)

    def exposed(self, backward: float) -> float:
        """What is left after a last backward pass of this length, if tensors come evenly."""
        return max(self.seconds - backward, self.never_hidden) if backward else self.seconds


def forecast(fleet: FleetSpec) -> Forecast:
    sizes = (len(range(hall, fleet.workers, fleet.halls)) for hall in range(fleet.halls))
    halls = [_racks(size, fleet.rack_size) for size in sizes]
    cost = _core.plan_cost(halls, fleet.schedule, fleet.bits, fleet.narrow_first_hops, fleet.values)

    seconds_per_byte = 8 * _FRAME_OVER_PAYLOAD / fleet.rate
    messages = 2 * cost.chunks * (fleet.workers - 1) / fleet.workers
    shared_jobs = 2 * cost.chunks * (1 - 1 / (fleet.processes or 1))
    codec = fleet.slowness * (
        fleet.values * _SECONDS_PER_VALUE
        + fleet.tensors * _SECONDS_PER_TENSOR
        + shared_jobs * _SECONDS_PER_SHARED_JOB
    )
    network = fleet.slowness * (
        cost.mean_bytes * _SECONDS_PER_BYTE + messages * _SECONDS_PER_MESSAGE
    )
    core_seconds = codec + network
    wanted = fleet.values * fleet.bits // _RESULT_BITS_PER_NETWORK_THREAD
    uplink_links = fleet.rack_size / fleet.oversubscription
    limits = {
        "links": cost.busiest_bytes * seconds_per_byte,
        "uplinks": cost.uplink_bytes * seconds_per_byte / uplink_links,
        "line": cost.line_bytes * 8 * _FRAME_OVER_PAYLOAD / fleet.line_rate,
        "cores": core_seconds / fleet.cores,
        "codec threads": codec / fleet.codec_threads,
        "network threads": network / min(max(wanted, 1), _MOST_NETWORK_THREADS),
    }
    threads = _in_series(limits["codec threads"], limits["network threads"])
    wire = max(limits["links"], limits["uplinks"], limits["line"])
    pace = _in_series(wire, max(limits["cores"], threads))

    vote_hops = 2 * math.ceil(math.log(fleet.workers, _VOTE_FAN_OUT))
    hop = cost.mean_bytes / messages * seconds_per_byte + core_seconds / cost.chunks / 2
    upload = 4 * fleet.held_values / fleet.bus if fleet.processes else 0.0
    tensors = fleet.slowness * fleet.tensors
    # All workers return at the same moment, so those that share a core take turns.
    returning = tensors * (_RETURN_IN_NUMPY if fleet.is_numpy else _RETURN_IN_PYTORCH)
    returning /= min(fleet.cores, 1)
    ending = (cost.hops + vote_hops) * fleet.round_trip / 2 + returning + upload
    # The last sum, its result, a vote and the outcome each cross once.
    ending += 2 * fleet.line_round_trip
    pauses = tensors * (_PAUSE_IN_NUMPY if fleet.is_numpy else _PAUSE_IN_PYTORCH)
    last_tensor = _LAST_TENSORS_SHARE * pace + cost.hops * hop / _LAST_CHUNKS_ARE_SHORTER_BY
    return Forecast(
        cost=cost,
        floor=2 * (fleet.workers - 1) / fleet.workers * fleet.bits * fleet.values / fleet.rate,
        limits=limits,
        seconds=pace + cost.hops * hop + ending,
        never_hidden=pauses + last_tensor + ending,
        upload=upload,
        core_seconds=core_seconds,
    )


def _racks(workers: int, rack_size: int) -> list[int]:
    return [min(rack_size, workers - first) for first in range(0, workers, rack_size)]


def _in_series(first: float, second: float) -> float:
    """Stages with a short queue between them stall each other: by a quarter, if they are equal."""
    return math.pow(first**3 + second**3, 1 / 3)
