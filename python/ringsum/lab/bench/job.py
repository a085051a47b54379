"""What a benchmark is asked to measure."""

from dataclasses import dataclass
from enum import Enum


class Backend(str, Enum):
    RINGSUM = "ringsum"
    GLOO = "gloo"
    GLOO_FP16 = "gloo-fp16"
    MPI = "mpi"
    TCP = "tcp"


class Mix(str, Enum):
    """How the values are cut into tensors."""

    SPEECH = "speech"
    SMALL = "small"
    ONE = "one"


@dataclass(frozen=True)
class BenchJob:
    workers: int
    values: int
    mix: Mix = Mix.SPEECH
    backend: Backend = Backend.RINGSUM
    bits: int = 2
    schedule: str = "auto"
    threads: int | None = None
    steps: int = 10
    warmup: int = 3
    forward: float = 0.0
    backward: float = 0.0
    """Seconds of pretended compute. Tensors are handed in all through the backward pass."""
    tcp_compression: float | None = None
    """The bare TCP ring moves a float32 ring's bytes over this. By default, 32 / bits."""
    traced: bool = False
    """Gathers every worker's times at the end, and not only the slowest's."""

    @property
    def float32_ring_bytes(self) -> float:
        """What each worker of an uncompressed ring sends in a step."""
        return 2 * (self.workers - 1) / self.workers * 4 * self.values

    def floor_seconds(self, rate: float) -> float:
        return self.float32_ring_bytes * 8 * (self.bits / 32) / rate
