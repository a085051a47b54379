"""What a benchmark is asked to measure."""

from dataclasses import dataclass
from enum import Enum
from typing import Any

from ringsum.core.fields import option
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
    workers: int = 0
    values: int = 0
    mix: Mix = option(Mix.SPEECH, "A speech model's tensors, 600 equal ones, or one.")
    backend: Backend = Backend.RINGSUM
    dtype: Dtype = option(Dtype.FLOAT32, "The model's, for `torch`.")
    device: Device = option(Device.CPU, "For `torch`. The simulated one copies 12 GB/s each way.")
    bits: int | None = option(None, "In place of --compression: 1 to 8, or 32 for none.")
    compression: float = option(
        DEFAULT_COMPRESSION, "As a job's. The wire floor is a float32 ring's time over this."
    )
    schedule: str = option("auto", "auto, flat, nested or direct.")
    threads: int | None = option(None, "For each worker.", min=1)
    steps: int = option(10, "Timed steps.", min=1)
    warmup: int = option(3, "Untimed steps before them.", min=0)
    forward: float = option(0.0, "Seconds of forward pass.", min=0)
    backward: float = option(0.0, "Seconds of backward pass, which the sum overlaps.", min=0)
    micro_batches: int = option(1, "They share those seconds. The last hands tensors in.", min=1)
    tcp_compression: float | None = None
    """The bare TCP ring moves a float32 ring's bytes over this. By default, as the floor does."""
    # Times a checkpoint's step, and gains nothing: a flush took 1.27 to 1.32 times float32's wire
    # floor. Off since few steps are flushes. Turn it on to choose how often to save. See
    # journal/flushes-and-absent-gradients.md.
    flush: bool = option(False, "Flush in every step but the first.")
    traced: bool = False
    """Gathers every worker's times at the end, and not only the slowest's."""

    @property
    def ring_settings(self) -> dict[str, Any]:
        workers = {"workers": self.workers, "min_workers": self.workers}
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
