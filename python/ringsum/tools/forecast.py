"""Predicts a step's time from its plan and the fleet. docs/benchmarks.md checks it against runs.

A step is a pipeline. It runs at the pace of its slowest resource (the busiest link, the busiest
uplink, the cores, or the network's threads), and takes longer than that by the time that its last
chunk is on its way.
"""

import math
from dataclasses import dataclass

from ringsum import _core

# A full Ethernet frame, and the TCP payload that it carries.
_FRAME_OVER_PAYLOAD = 1514 / 1448
# What a core of an Emerald Rapids Xeon spends; journal/machines-and-scale.md has the runs.
# A byte pays for TLS and TCP, and a message for system calls and wake-ups, at both ends together.
_SECONDS_PER_VALUE = 1.9e-9
_SECONDS_PER_BYTE = 1.35e-9
_SECONDS_PER_MESSAGE = 45e-6
_SECONDS_PER_TENSOR = 8e-6
# To hand a chunk to another of a replica's processes, and hear back. See journal/shares.md.
_SECONDS_PER_SHARED_JOB = 100e-6
_RESULT_BITS_PER_NETWORK_THREAD, _MOST_NETWORK_THREADS = 1 << 28, 8
_VOTE_FAN_OUT = 16


@dataclass(frozen=True)
class FleetSpec:
    workers: int
    values: int
    rate: float
    """Bits a second on each worker's link."""
    tensors: int = 360
    rack_size: int = 16
    oversubscription: float = 1.0
    cores: float = 8.0
    """That each worker can spare."""
    slowness: float = 1.0
    """The time that a core takes, while all its neighbours are busy too, over the Xeon's."""
    round_trip: float = 200e-6
    bits: int = 2
    narrow_first_hops: bool = True
    """As `compression` has them, and `bits` does not."""
    schedule: str = "auto"
    processes: int | None = None
    """In each worker, if that is a replica."""
    is_sharded: bool = False
    bus: float = 25e9
    """Bytes a second between the host and each of a replica's GPUs."""

    @property
    def held_values(self) -> float:
        """Of the model, by each process."""
        return self.values / (self.processes or 1) if self.is_sharded else self.values


@dataclass(frozen=True)
class Forecast:
    cost: "_core.PlanCost"
    floor: float
    limits: dict[str, float]
    """The seconds that each resource would need by itself."""
    latency: float
    """What follows the last gradient at best. In a replica, that includes `upload`."""
    upload: float
    """A replica's processes fetch their averages only after the commit."""
    core_seconds: float

    @property
    def limited_by(self) -> str:
        return max(self.limits, key=self.limits.__getitem__)

    @property
    def seconds(self) -> float:
        """Of a blocking call."""
        return self.limits[self.limited_by] + self.latency

    def exposed(self, backward: float) -> float:
        """What is left after a last backward pass of this length, if tensors come evenly."""
        return max(self.seconds - backward, self.latency)


def forecast(fleet: FleetSpec) -> Forecast:
    full, rest = divmod(fleet.workers, fleet.rack_size)
    racks = [fleet.rack_size] * full + [rest] * (rest > 0)
    cost = _core.plan_cost(racks, fleet.schedule, fleet.bits, fleet.narrow_first_hops, fleet.values)

    seconds_per_byte = 8 * _FRAME_OVER_PAYLOAD / fleet.rate
    messages = 2 * cost.chunks * (fleet.workers - 1) / fleet.workers
    core_seconds = fleet.slowness * (
        fleet.values * _SECONDS_PER_VALUE
        + cost.mean_bytes * _SECONDS_PER_BYTE
        + messages * _SECONDS_PER_MESSAGE
        + fleet.tensors * _SECONDS_PER_TENSOR
        + 2 * cost.chunks * (1 - 1 / (fleet.processes or 1)) * _SECONDS_PER_SHARED_JOB
    )
    wanted = fleet.values * fleet.bits // _RESULT_BITS_PER_NETWORK_THREAD
    network_threads = min(max(wanted, 1), _MOST_NETWORK_THREADS)
    uplink_links = fleet.rack_size / fleet.oversubscription
    limits = {
        "links": cost.busiest_bytes * seconds_per_byte,
        "uplinks": cost.uplink_bytes * seconds_per_byte / uplink_links,
        "cores": core_seconds / fleet.cores,
        "network threads": fleet.slowness * cost.mean_bytes * _SECONDS_PER_BYTE / network_threads,
    }

    vote_hops = 2 * math.ceil(math.log(fleet.workers, _VOTE_FAN_OUT))
    hop = cost.mean_bytes / messages * seconds_per_byte + core_seconds / cost.chunks / 2
    latency = cost.hops * hop + (cost.hops + vote_hops) * fleet.round_trip / 2
    floor = 2 * (fleet.workers - 1) / fleet.workers * fleet.bits * fleet.values / fleet.rate
    upload = 4 * fleet.held_values / fleet.bus if fleet.processes else 0.0
    return Forecast(cost, floor, limits, latency + upload, upload, core_seconds)
