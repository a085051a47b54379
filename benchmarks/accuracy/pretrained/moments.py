"""Gives AdamW the compressed sums for its steps, and the exact ones for its second moment.

No job could do that. It shows how much of a gap comes from the error's energy in that moment.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import ringsum
import torch
from torch import Tensor, nn


class TrueSecondMoment:
    """One process takes every member's batch in turn. The members are threads, in a real ring."""

    def __init__(self, model: nn.Module, members: int, **place: Any) -> None:
        self._parameters = {k: v for k, v in model.named_parameters() if v.requires_grad}
        self._given: list[dict[str, Tensor]] = []
        self._pool = ThreadPoolExecutor(members)
        shapes = {name: tuple(each.shape) for name, each in self._parameters.items()}
        settings = {key: place[key] for key in ("coordinator", "state_dir", "threads")}
        settings |= {"job": f"{place['job']}-members", "workers": members}
        settings |= {"heartbeat_timeout": place["heartbeat_timeout"]}
        settings |= {"compression": 16}
        names = [f"m{number}" for number in range(members)]
        self._rings = [*self._pool.map(lambda n: ringsum.join(shapes, name=n, **settings), names)]

    def add(self, summed: Tensor) -> Tensor:
        """Takes the next member's loss, and gives it back with a gradient of zero."""
        gradients = torch.autograd.grad(summed, [*self._parameters.values()])
        self._given.append(dict(zip(self._parameters, gradients, strict=True)))
        return summed.detach() + 0 * sum(each.flatten()[0] for each in self._parameters.values())

    def step(self, optimizer: torch.optim.AdamW, weight: float, clip_norm: float) -> None:
        given, self._given = self._given, []
        arrays = ({name: each.numpy() for name, each in own.items()} for own in given)
        first, *_ = [*self._pool.map(ringsum.Ring.allreduce, self._rings, arrays)]
        sums = {name: torch.from_numpy(first.sums[name].copy()) for name in self._parameters}
        exact = {name: sum(own[name] for own in given) for name in sums}
        # A table's rare rows have no second moment of their own when their errors are repaid.
        moments = exact | {name: sums[name] for name in sums if "embed" in name}
        factor = min(1 / weight, clip_norm / nn.utils.get_total_norm(exact.values()).item())
        [group] = optimizer.param_groups
        (first_beta, second_beta), rate = group["betas"], group["lr"]
        for name, parameter in self._parameters.items():
            state = optimizer.state[parameter]
            if not state:
                state |= {"step": torch.zeros(())}
                state |= {key: torch.zeros_like(parameter) for key in ("exp_avg", "exp_avg_sq")}
            steps = state["step"].add_(1).item()
            state["exp_avg"].lerp_(factor * sums[name], 1 - first_beta)
            state["exp_avg_sq"].lerp_((factor * moments[name]).square_(), 1 - second_beta)
            size = (state["exp_avg_sq"] / (1 - second_beta**steps)).sqrt_().add_(group["eps"])
            parameter.data.mul_(1 - rate * group["weight_decay"])
            parameter.data.addcdiv_(state["exp_avg"], size, value=-rate / (1 - first_beta**steps))
