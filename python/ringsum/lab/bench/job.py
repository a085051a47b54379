"""What a benchmark is asked to measure."""

from dataclasses import dataclass
from enum import Enum
from typing import Any

from ringsum.core.widths import DEFAULT_COMPRESSION

SIMULATED_BUS_BYTES_PER_S = 12e9
"""Each way, as PCIe 3 with 16 lanes gives."""


class Backend(str, Enum):
    RINGSUM = "ringsum"
    TORCH = "torch"
    JOB = "job"
    TORCH_ALONE = "torch-alone"
    GLOO = "gloo"
    GLOO_FP16 = "gloo-fp16"
    MPI = "mpi"
    TCP = "tcp"

    @property
    def is_ringsum(self) -> bool:
        return self in (Backend.RINGSUM, Backend.TORCH, Backend.JOB)

    @property
    def is_torch(self) -> bool:
        return self in (Backend.TORCH, Backend.JOB, Backend.TORCH_ALONE)


class Dtype(str, Enum):
    FLOAT32 = "float32"
    BFLOAT16 = "bfloat16"
    FLOAT16 = "float16"


class Device(str, Enum):
    CPU = "cpu"
    SIMULATED = "simulated"
    CUDA = "cuda"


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
    dtype: Dtype = Dtype.FLOAT32
    device: Device = Device.CPU
    """These two are the model's, where there is one."""
    bits: int | None = None
    compression: float = DEFAULT_COMPRESSION
    """Chooses the widths unless `bits` is given, as in any job."""
    schedule: str = "auto"
    threads: int | None = None
    steps: int = 10
    warmup: int = 3
    forward: float = 0.0
    backward: float = 0.0
    """Seconds of pretended compute. Tensors are handed in all through the backward pass."""
    micro_batches: int = 1
    """They share those seconds, and the last one's backward pass hands the tensors in."""
    tcp_compression: float | None = None
    """The bare TCP ring moves a float32 ring's bytes over this. By default, as the floor does."""
    flush: bool = False
    """Every step but the first is a flush."""
    min_workers: int | None = None
    """By default all: a step that left someone out would be another, smaller benchmark."""
    traced: bool = False
    """Gathers every worker's times at the end, and not only the slowest's."""

    @property
    def ring_settings(self) -> dict[str, Any]:
        workers = {"workers": self.workers, "min_workers": self.min_workers or self.workers}
        width = {"compression": self.compression} if self.bits is None else {"bits": self.bits}
        # A job's first steps cost less, and are too few to matter.
        codec = {**width, "tuning": {"early_steps": 0}, "threads": self.threads}
        return {**workers, **codec, "schedule": self.schedule}

    @property
    def float32_ring_bytes(self) -> float:
        """What each worker of an uncompressed ring sends in a step."""
        return 2 * (self.workers - 1) / self.workers * 4 * self.values

    @property
    def floor_compression(self) -> float:
        """The wire floor is a float32 ring's time over this: 2 bits a value, by default."""
        return 1 if self.flush else 32 / self.bits if self.bits else self.compression

    def floor_seconds(self, rate: float) -> float:
        return self.float32_ring_bytes * 8 / self.floor_compression / rate
