"""Times a step as a PyTorch script sees it: forward, backward and `zero_grad`, in `DataParallel`.

The passes sleep for their share of the compute and then yield the benchmark's gradients, as an
accelerator would. All else that holds autograd's thread, such as our hooks, is exposed.
"""

import os
import socket
import time
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

import ringsum.torch
from ringsum import _core
from ringsum.lab.bench.backends import Meeting, Summer, sleep_until
from ringsum.lab.bench.gradients import Floats, Gradients, Sampler, Tensors
from ringsum.lab.bench.job import SIMULATED_BUS_BYTES_PER_S, BenchJob, Device
from ringsum.torch.memory import allocate, as_array


class _PacedModel(nn.Module):
    def __init__(self, job: BenchJob, shapes: list[tuple[int, ...]], device: str) -> None:
        super().__init__()
        self.weights = nn.ParameterList(
            _zeros(shape, job.dtype.value).to(device) for shape in shapes
        )
        self.gradients: list[Tensor] = []
        """What the next backward pass yields, last first. Autograd takes each without a copy."""
        self.yields = True
        last = job.backward / job.micro_batches
        self.seconds = job.forward + job.backward - last, last
        """Of each pass. By default all before the last micro-batch's backward pass is one sleep."""
        self._values, self._listed = job.values, list(self.weights)
        self._seconds_owed = 0.0

    def forward(self) -> Tensor:
        began = time.monotonic()
        loss = torch.zeros((), device=self.weights[0].device)
        for weight in self._listed if self.yields else ():
            loss = _Layer.apply(loss, weight, self)
        sleep_until(began + (self.seconds[0] if self.yields else sum(self.seconds)))
        self._seconds_owed = 0.0
        return loss.requires_grad_()

    def next_gradient(self) -> Tensor:
        gradient = self.gradients.pop()
        self._seconds_owed += self.seconds[1] * gradient.numel() / self._values
        began = time.monotonic()
        sleep_until(began + self._seconds_owed)
        self._seconds_owed -= time.monotonic() - began
        return gradient


class _Layer(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, loss: Tensor, weight: Tensor, model: _PacedModel) -> Tensor:
        context.model = model
        return loss.clone()

    @staticmethod
    def backward(context: Any, *upstream: Tensor) -> tuple[Tensor, Tensor, None]:
        return upstream[0], context.model.next_gradient(), None


class TorchAlone(Summer):
    """The same script without ringsum."""

    def __init__(self, job: BenchJob, rank: int, gradients: Gradients, port: socket.socket) -> None:
        super().__init__(job, rank, gradients, port)
        if job.device is Device.SIMULATED:
            os.environ["RINGSUM_SIMULATED_DEVICE"] = str(SIMULATED_BUS_BYTES_PER_S)
        self._device = "cuda" if job.device is Device.CUDA else "cpu"
        gradients.tensors = {
            name: _owned(values.shape, torch.float32) for name, values in gradients.tensors.items()
        }
        drawn = gradients.tensors.values()
        self._module = _PacedModel(job, [values.shape for values in drawn], self._device)
        self._model: nn.Module = self._module
        self._optimizer = torch.optim.SGD(self._module.parameters())
        self._optimizer.zero_grad()  # Its first call imports the compiler.
        self._dtype = self._module.weights[0].dtype
        is_float32 = self._dtype == torch.float32
        self._memory = [v if is_float32 else _owned(v.shape, torch.int16) for v in drawn]

    def join(self, meeting: Meeting) -> None:
        """There is nobody to meet."""

    def refresh(self, sampler: Sampler) -> Floats:
        self.gradients.refresh()
        gradients = [torch.from_numpy(memory).view(self._dtype).detach() for memory in self._memory]
        for gradient, drawn in zip(gradients, self.gradients.tensors.values(), strict=True):
            if self._dtype != torch.float32:
                gradient.copy_(torch.from_numpy(drawn))
        self._module.gradients = [gradient.to(self._device) for gradient in gradients]
        return self._sample(gradients, sampler)

    def step(self) -> Tensors:
        self._optimizer.zero_grad()
        self._model().backward()
        return {}

    def audit(self, sums: Tensors, sampler: Sampler) -> tuple[int, Floats]:
        averages = [weight.grad.cpu() for weight in self._module.weights]
        raw = [average.view(-1).view(torch.uint8).numpy() for average in averages]
        words = [each[: each.size // 4 * 4].view(np.float32) for each in raw]
        rests = [each[each.size // 4 * 4 :].astype(np.float32) for each in raw]
        return _core.digest(words + rests), self._sample(averages, sampler) * self.job.workers

    def close(self) -> None:
        """There is nothing to close."""

    def _sample(self, tensors: list[Tensor], sampler: Sampler) -> Floats:
        named = dict(zip(self.gradients.tensors, tensors, strict=True))
        return sampler.take(named, lambda run: run.float().numpy())


class Torch(TorchAlone):
    ring: ringsum.Ring

    def join(self, meeting: Meeting) -> None:
        self._model = self._wrapper = ringsum.torch.DataParallel(
            self._module, self._optimizer, job=meeting.name, **self.job.ring_settings
        )
        self.ring = self._wrapper.ring

    def close(self) -> None:
        self._wrapper.close()

    def residuals(self) -> Tensors:
        residuals = self.ring.residuals()
        of_weights = [residuals[name] for name in sorted(residuals) if not name.endswith(")")]
        return dict(zip(self.gradients.tensors, of_weights, strict=True))


def _owned(shape: tuple[int, ...], dtype: torch.dtype) -> NDArray[Any]:
    """The ring reads this in place, as it does autograd's memory. NumPy's it would first copy."""
    return as_array(allocate(shape, dtype).fill_(1))


def _zeros(shape: tuple[int, ...], dtype: str) -> Tensor:
    """They take no memory until they are written, so that more workers fit on one machine."""
    untouched = np.zeros(shape, np.float32 if dtype == "float32" else np.int16)
    return torch.from_numpy(untouched).view(getattr(torch, dtype))
