"""An optimizer and a schedule after those of the Zipformer paper (Yao et al., 2024)."""

import torch


class ScaledAdam(torch.optim.Optimizer):
    """Adam, with each tensor's step in proportion to its size, and another Adam for that size.

    It clips by itself, to twice the median of the last `history` gradients' norms.
    """

    def __init__(self, parameters, lr, betas=(0.9, 0.98), size_rate=0.1, history=50):
        super().__init__(parameters, dict(lr=lr, betas=betas, size_rate=size_rate, history=history))

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            scale = self._clipping(group)
            for weight in group["params"]:
                if weight.grad is not None:
                    self._update(weight, weight.grad * scale, group)

    def _clipping(self, group):
        state = self.state[group["params"][0]]
        norm = torch.stack([p.grad.norm() for p in group["params"] if p.grad is not None]).norm()
        norms = torch.cat([state.get("norms", norm.new_empty(0)), norm[None]])
        state["norms"] = norms[-group["history"] :]
        return (2 * state["norms"].median() / (norm + 1e-20)).clamp(max=1).item()

    def _update(self, weight, gradient, group):
        state, (beta1, beta2) = self.state[weight], group["betas"]
        if "step" not in state:
            state["momentum"], state["square"] = torch.zeros_like(weight), torch.zeros_like(weight)
            state["step"], state["size_square"] = 0, 0.0
        state["step"] += 1
        correction = 1 - beta2 ** state["step"]

        size = min(max(weight.norm().item() / weight.numel() ** 0.5, 0.01), 3.0)
        state["square"].lerp_(gradient.square(), 1 - beta2)
        update = size * gradient / ((state["square"] / correction).sqrt() + 1e-8)

        size_gradient = (weight * gradient).sum().item()
        state["size_square"] += (1 - beta2) * (size_gradient**2 - state["size_square"])
        growth = size_gradient / ((state["size_square"] / correction) ** 0.5 + 1e-8)
        update.add_(weight, alpha=group["size_rate"] * growth)

        weight -= state["momentum"].lerp_(group["lr"] * update, 1 - beta1)


class Eden:
    """A rate that warms up, and then falls with both the batches and the epochs so far."""

    def __init__(self, optimizer, lr_batches, lr_epochs, warmup_batches):
        self.optimizer = optimizer
        self.base_rates = [group["lr"] for group in optimizer.param_groups]
        self.lr_batches, self.lr_epochs, self.warmup_batches = lr_batches, lr_epochs, warmup_batches
        self.batch = self.epoch = 0

    def step_batch(self, batch):
        self.batch = batch
        self._set_rates()

    def step_epoch(self, epoch):
        self.epoch = epoch
        self._set_rates()

    def state_dict(self):
        return {"base_rates": self.base_rates, "batch": self.batch, "epoch": self.epoch}

    def load_state_dict(self, state):
        vars(self).update(state)

    def _set_rates(self):
        factor = (1 + (self.batch / self.lr_batches) ** 2) ** -0.25
        factor *= (1 + (self.epoch / self.lr_epochs) ** 2) ** -0.25
        factor *= min(1.0, 0.5 + 0.5 * self.batch / self.warmup_batches)
        for group, rate in zip(self.optimizer.param_groups, self.base_rates, strict=True):
            group["lr"] = rate * factor
