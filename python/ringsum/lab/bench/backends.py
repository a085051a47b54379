"""The things that can be timed: ringsum, and its peers."""

import socket
import time
from abc import ABC, abstractmethod
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext, suppress
from dataclasses import dataclass

import ringsum
from ringsum import _core
from ringsum.core.timeline import Event
from ringsum.lab.bench.gradients import Floats, Gradients, Sampler, Tensors
from ringsum.lab.bench.job import Backend, BenchJob

_TCP_BUFFER_BYTES = 1 << 20


@dataclass(frozen=True)
class Meeting:
    """How workers find one another."""

    name: str
    first_worker: str
    next_worker: str


class Summer(ABC):
    """Importing and allocating happen in the constructor, before anything is measured."""

    ring: ringsum.Ring | None = None
    """Once it has joined, if ringsum sums."""

    def __init__(self, job: BenchJob, rank: int, gradients: Gradients, port: socket.socket) -> None:
        self.job = job
        self.rank = rank
        self.gradients = gradients

    @abstractmethod
    def join(self, meeting: Meeting) -> None: ...

    @abstractmethod
    def step(self) -> Tensors: ...

    @abstractmethod
    def close(self) -> None: ...

    def refresh(self, sampler: Sampler) -> Floats:
        """Draws the next step's gradients, and gives a sample of them."""
        self.gradients.refresh()
        return sampler.take(self.gradients.tensors)

    def audit(self, sums: Tensors, sampler: Sampler) -> tuple[int, Floats]:
        """A digest and a sample of what `step` gave. This is not timed."""
        return _core.digest(list(sums.values())), sampler.take(sums)

    def bytes_sent(self) -> int:
        """Since joining. Zero where it cannot be known."""
        return self.ring.bytes_sent if self.ring else 0

    def residuals(self) -> Tensors | None:
        return self.ring.residuals() if self.ring else None

    def timeline(self) -> AbstractContextManager[list[Event]]:
        """As `Ring.timeline`. Empty where the job is not traced, or the insides cannot be seen."""
        return self.ring.timeline() if self.ring and self.job.traced else nullcontext([])


class Ringsum(Summer):
    ring: ringsum.Ring

    def join(self, meeting: Meeting) -> None:
        self.ring = ringsum.join(
            {name: tensor.shape for name, tensor in self.gradients.tensors.items()},
            job=meeting.name,
            **self.job.ring_settings,
        )
        for step in range(1, self.job.warmup + self.job.steps) if self.job.flush else ():
            self.ring.request_flush(step)

    def step(self) -> Tensors:
        if self.job.backward:
            return self._stream()
        if self.job.forward:
            time.sleep(self.job.forward)
        return self.ring.allreduce(self.gradients.tensors).sums

    def _stream(self) -> Tensors:
        """Hands in tensors last to first, each after its share of the backward pass."""
        pending = self.ring.begin()
        last = self.job.backward / self.job.micro_batches
        due = time.monotonic() + self.job.forward + self.job.backward - last
        for name, tensor in reversed(self.gradients.tensors.items()):
            due += last * tensor.size / self.job.values
            sleep_until(due)
            called = time.monotonic()
            pending.add(name, tensor)
            # A real backward pass stands still during this call, so its time is exposed.
            due += time.monotonic() - called
        return pending.finish().sums

    def close(self) -> None:
        self.ring.close()


class Gloo(Summer):
    """Sums the whole gradient as one tensor, in place, which is Gloo's best case."""

    def __init__(self, job: BenchJob, rank: int, gradients: Gradients, port: socket.socket) -> None:
        super().__init__(job, rank, gradients, port)
        import torch

        self._distributed = torch.distributed
        self._flat = torch.from_numpy(gradients.flat)
        halved = job.backend is Backend.GLOO_FP16
        self._wire = torch.empty_like(self._flat, dtype=torch.float16) if halved else self._flat

    def join(self, meeting: Meeting) -> None:
        self._distributed.init_process_group(
            "gloo", f"tcp://{meeting.first_worker}", rank=self.rank, world_size=self.job.workers
        )

    def step(self) -> Tensors:
        # In float32 the two are one tensor, and the copies do nothing.
        self._wire.copy_(self._flat)
        self._distributed.all_reduce(self._wire)
        self._flat.copy_(self._wire)
        return self.gradients.tensors

    def close(self) -> None:
        self._distributed.destroy_process_group()


class BareTcp(Summer):
    """Sends a step's bytes to the next worker and sums nothing: the best that the links allow."""

    def __init__(self, job: BenchJob, rank: int, gradients: Gradients, port: socket.socket) -> None:
        super().__init__(job, rank, gradients, port)
        compression = job.tcp_compression or job.floor_compression
        self._step_bytes = round(job.float32_ring_bytes / compression)
        self._sent = 0
        self._outgoing = memoryview(bytes(_TCP_BUFFER_BYTES))
        self._incoming = bytearray(_TCP_BUFFER_BYTES)
        self._sending = ThreadPoolExecutor(max_workers=1)
        self._listener = port
        self._listener.listen()

    def join(self, meeting: Meeting) -> None:
        host, _, port = meeting.next_worker.rpartition(":")
        self._to_next = socket.socket()
        self._to_next.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # The same socket options as ringsum's, or this would not be its floor.
        with suppress(OSError):
            self._to_next.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        self._to_next.connect((host, int(port)))
        self._from_previous, _ = self._listener.accept()
        self._from_previous.setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, 6)

    def step(self) -> Tensors:
        sending = self._sending.submit(self._send)
        left = self._step_bytes
        while left:
            count = self._from_previous.recv_into(self._incoming, min(left, _TCP_BUFFER_BYTES))
            if count == 0:
                raise ConnectionError("the previous worker has gone")
            left -= count
        sending.result()
        return self.gradients.tensors

    def _send(self) -> None:
        for start in range(0, self._step_bytes, _TCP_BUFFER_BYTES):
            self._to_next.sendall(self._outgoing[: self._step_bytes - start])
        self._sent += self._step_bytes

    def close(self) -> None:
        self._to_next.close()
        self._from_previous.close()

    def bytes_sent(self) -> int:
        return self._sent


SUMMERS: dict[Backend, type[Summer]] = {
    Backend.RINGSUM: Ringsum,
    Backend.GLOO: Gloo,
    Backend.GLOO_FP16: Gloo,
    Backend.TCP: BareTcp,
}


def sleep_until(moment: float) -> None:
    if (seconds := moment - time.monotonic()) > 0:
        time.sleep(seconds)
