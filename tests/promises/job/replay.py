"""Does in one process, with plain PyTorch, what docs/job.md says that a job does.

A sum's rounding depends on its order. So each sum that the workers got is first held against the
replay's own, and then used in its place. All else must be the same to the bit.
"""

from copy import deepcopy
from types import SimpleNamespace

import torch

from .recipe import VALID, VALID_BATCH, Recipe, unpack

ROUNDING = 2e-5
"""Of a sum, relative to its terms' sizes. One batch of 24 is two thousand times as much."""


def is_sum(total, terms, floor=0.0):
    terms = torch.stack([torch.as_tensor(each) for each in terms])
    if not terms.is_floating_point():
        return bool((total == terms.sum(0)).all())
    bound = ROUNDING * terms.abs().sum(0).max() + floor
    return bool(((total - terms.double().sum(0)).abs() <= bound).all())


class Replay:
    """Stands in for the recipe's `Job`."""

    def __init__(self, case, verdict):
        from ringsum.job import seed_everything  # Only now, when the last worker has been forked.

        self.case, self.hold, self.recipe = case, verdict.hold, Recipe(case)
        self.seed = lambda *key: seed_everything(case.seed, *key)
        self.recipe.job, self.step, self.turn = self, 0, 0

    def fork(self):
        return deepcopy(self, {id(self.hold): self.hold})

    def add(self, **values):
        for name, value in values.items():
            self.added.setdefault(name, []).append(value)

    def discard(self):
        self.result.is_discarded = True

    def save(self, tag):
        self.result.tag = tag

    def apply(self, got):
        """Returns what it found: the state that follows, and what the compression has left out."""
        self.result = result = SimpleNamespace(is_discarded=False, tag=None, owed={}, size=0.0)
        self.where = f"{got.what} at step {got.step} ({got.id})"
        if self.turn and (got.step, getattr(got, "turn", 0)) != (self.step, self.turn):
            self.step += 1  # A fault left the last turn no batch.
        self.turn = 0
        self.hold("J2", got.step == self.step, f"{self.where} follows step {self.step}")
        getattr(self, got.what)(got)
        self.recipe.state["trail"]["id"] = got.id
        result.state, result.step = self.recipe.digest(), self.step
        result.steps = {self.step, self.step + bool(self.turn)}
        return result

    def compare_state(self, got):
        self.hold("J2", got.state == self.recipe.digest(), f"another state before {self.where}")

    def update(self, got):
        recipe, self.added = self.recipe, {}
        buffers, parameters = dict(recipe.model.named_buffers()), recipe.parameters(got.turn)
        before = {name: each.clone() for name, each in buffers.items()}
        gradients, moved, losses, weight = {}, {name: [] for name in buffers}, [], 0
        for batch, items in got.batches:
            self.seed("train", *batch)
            loss, frames = recipe.loss(got.turn, items)
            loss.backward()
            losses.append(loss.detach())
            weight += frames
            for name, each in parameters.items():
                if each.grad is not None:
                    gradients.setdefault(name, []).append(each.grad)
            recipe.model.zero_grad()
            for name, each in buffers.items():
                moved[name].append(each.double() / len(got.batches))
                each.copy_(before[name])

        is_right = got.weight == weight and is_sum(got.loss * weight, losses)
        self.hold("J3", is_right, f"another loss or weight in {self.where}")
        self.sums, given = unpack(got.sums), unpack(got.gradients)
        self.compare_gradients(given, gradients, weight)
        for name, terms in self.added.items():
            self.hold("J4", is_sum(self.sums[name], terms), f"job.sums[{name}] in {self.where}")
        for name, each in unpack(got.buffers).items():
            self.hold("J4", is_sum(each, moved[name]), f"the buffer {name} in {self.where}")
            buffers[name].copy_(each)
        self.compare_state(got)

        for name, each in given.items():
            parameters[name].grad = each
        self.seed("update", self.step, got.turn)
        recipe.update(got.turn)
        recipe.model.zero_grad()
        for name, each in before.items() if self.result.is_discarded else ():
            buffers[name].copy_(each)
        self.turn = (got.turn + 1) % len(recipe.optimizers)
        self.step += self.turn == 0

    def compare_gradients(self, given, gradients, weight):
        if "bits" in self.case.settings:
            is_right = given.keys() == gradients.keys() and all(
                is_sum(given[name].double() * weight, terms) for name, terms in gradients.items()
            )
            self.hold("J3", is_right, f"another gradient in {self.where}")
            return
        self.hold("J3", given.keys() >= gradients.keys(), f"a gradient is None in {self.where}")
        for name, each in given.items():
            terms = torch.stack([-each.double() * weight, *gradients.get(name, [])])
            self.result.owed[name] = terms.sum(0)
            self.result.size = max(self.result.size, terms.abs().sum(0).max().item())

    def valid(self, got):
        recipe, items = self.recipe, list(range(VALID))
        self.compare_state(got)
        scorer = recipe.state.get("average", recipe.model).eval()
        with torch.no_grad():
            scores = [recipe.score(items[at : at + VALID_BATCH]) for at in items[::VALID_BATCH]]
        scorer.train()
        is_right = got.totals["items"] == items and all(
            is_sum(got.totals[name], [each[name] for each in scores]) for name in ("loss", "errors")
        )
        self.hold("J6", is_right, f"other totals in {self.where}: {got.totals}")
        self.seed("task", "valid", self.step)
        recipe.judge(got.totals)

    def thaw(self, got):
        self.compare_state(got)
        self.seed("task", "thaw", self.step)
        self.recipe.thaw()
