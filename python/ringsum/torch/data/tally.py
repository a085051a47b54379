"""Matches the batches that a `Loader` has given with the steps that the script makes of them."""

import math
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle

from ringsum.core.step import Step
from ringsum.torch import private
from ringsum.torch.data.own_batches import OwnBatches
from ringsum.torch.data.prefetch import Prefetcher
from ringsum.torch.data.source import Source, Turn
from ringsum.torch.errors import Unsupported
from ringsum.torch.follower import Follower
from ringsum.torch.optimizers import has_gradient
from ringsum.torch.parallel import DataParallel

_REPEATED = (
    "the script has made a step on none of this loader's batches, and the last step has counted "
    "and was not applied. After Ctrl-C, repeat a step only if model.step has not moved: if it has, "
    ".grad holds that step. To add up several passes, make all but the last inside no_sync()"
)


class Tally(Follower):
    def __init__(
        self, model: DataParallel, source: Source, prefetcher: Prefetcher, accumulation: int
    ) -> None:
        self.steps = 0
        """Since training began."""
        self.counted: list[Any] = []
        self.refusal: str | None = None
        """Why the script must make no step now."""
        self._model, self._source, self._prefetcher = model, source, prefetcher
        self._count, self._names = accumulation, model.collectives.members
        self.has_begun = self._has_strayed = False
        self._has_a_pass_each = False
        """The script made a backward pass for each batch of the last step."""
        self._takes_ahead = False
        """And it took some of those batches before their turn."""
        self._calls_a_batch = 1.0
        """How often it called the wrapper for each batch of the last step."""
        self._fewest_calls = math.inf
        """And of any step, since the last may itself have been repeated."""
        self._hooks: list[RemovableHandle] = []
        self.forget_turn()

    @property
    def buffer_sender(self) -> int:
        return self._source.first_busy if isinstance(self._source, OwnBatches) else 0

    @property
    def _holds_batches(self) -> bool:
        """So a pass is not of the batch that was given last."""
        return self._takes_ahead or self._has_begun_again

    def forget_turn(self) -> None:
        self._turn: Turn | None = None
        self._given = self._passes = self._repeats = self._muted = self._calls = 0
        self._is_ahead = self._has_undone_repeats = False
        self._left: dict[Tensor, int] = {}
        """In a short step, the version of each `.grad` after the last pass."""
        self._lead = 0
        """How many batches the script had taken before its first pass."""
        self._first_calls = 0
        """How often it had called the wrapper by then."""
        self._given_when_muted = 0
        """How many it had taken before the last pass that was left out."""
        self._looked_in: int | None = None
        self._has_begun_again = self._reads_ahead = False
        self._is_behind = False
        """When its first real batch was given, the model had seen only some of the repeats."""
        self._statistics: list[Tensor] = []
        """The running statistics from before this turn's repeats."""
        while self._hooks:
            self._hooks.pop().remove()

    def give(self, turn: Turn, index: int) -> Sequence[Any]:
        """Notes that the script has a batch, and returns its samples. A repeat has none."""
        if self._has_strayed:
            raise self.out_of_step("made a step on none")
        if turn is not self._turn:
            self.forget_turn()
            self._turn, self._repeats = turn, -len(turn.own) % self._count
            filled = (p for p in self._model.parameters() if p.requires_grad)
            self._hooks = [p.register_hook(self._mute) for p in filled] if self._repeats else []
            if self._repeats:
                self._statistics = [each.clone() for each in _running_statistics(self._model)]
        if self._given == index == self._repeats > 0:  # So far the model has seen only repeats.
            self._has_undone_repeats = self._batches_tracked() > 0
            self._is_behind = self._reads_ahead and self._calls < self._calls_a_batch * index
            self._put_statistics_back()
        self._given = max(self._given, index + 1)
        index -= self._count - len(turn.own)
        return turn.samples[index] if index >= 0 else []

    def before_forward(self) -> None:
        if self._is_behind and self._calls == self._calls_a_batch * self._repeats:
            self._put_statistics_back()
        self._reads_ahead |= not self._calls and self._given > 1
        self._calls += 1

    def after_accumulating(self) -> None:
        self._passes += 1
        self._is_ahead |= self._given > self._passes
        if self._repeats:
            filled = ((p, p.grad) for p in self._model.parameters() if p.grad is not None)
            self._left = {p: private.version(gradient) for p, gradient in filled}
        if self._muted == self._passes:
            self._put_statistics_back()

    def before_step(self, *, is_applied: bool) -> float:
        if self.refusal is not None:
            raise Unsupported(self.refusal)
        if (turn := self._turn) is None:
            if self.has_begun and not (is_applied or self._has_strayed):
                raise Unsupported(_REPEATED)
            return 1.0
        if self._given < self._count:
            raise self.out_of_step(f"made a step after {self._given}")
        is_leaking = 0 < self._muted < self._repeats and self._passes + 1 == self._count
        if self._repeats and (self._has_a_pass_each or self._has_begun_again or is_leaking):
            self._check_passes(len(turn.own))
        if turn.own and self._may_have_muted_others():
            raise self._cannot_tell(len(turn.own))
        if self._muted >= self._repeats or self._has_a_pass_each:
            return turn.fullness if turn.own else 0.0
        summed = self._count - self._given_when_muted
        if summed % len(turn.own) or self._have_statistics_seen_repeats():
            raise Unsupported(
                f"this step has {len(turn.own)} batches, and {self._repeats} repeats that fill it, "
                "which would count too. Make a backward pass for each batch, all but the last "
                "inside no_sync(), or have an epoch fill whole steps"
            )
        return turn.fullness * len(turn.own) / summed

    def place(self) -> object:
        return self._turn and self._source.place()

    def note(self) -> bytes:
        return self._turn.note if self._turn else b""

    def after_step(self, step: Step | None) -> None:
        """Steps before the first batch, such as a warm-up's, are none of the loader's."""
        if (turn := self._turn) is None:
            self._has_strayed, self.counted = self.has_begun, []
            return
        self._source.advance(self._notes(turn, step))
        self._prefetcher.end_turn()
        samples = [sample for batch in turn.samples for sample in batch] if step else []
        # Only a dealt share can be filled with copies of its own samples.
        self.counted = samples if turn.note else [*dict.fromkeys(samples)]
        self.steps, self.has_begun = self.steps + 1, True
        if not self._repeats:
            self._calls_a_batch = self._calls / self._count
            self._fewest_calls = min(self._fewest_calls, self._calls_a_batch)
            self._has_a_pass_each = self._passes + 1 == self._count
            self._takes_ahead = self._has_a_pass_each and self._is_ahead
        self._model.progress.in_loop = True
        self.forget_turn()

    def out_of_step(self, what: str) -> Unsupported:
        return Unsupported(
            f"the script {what} of this loader's batches, and accumulation is {self._count}. Give "
            "accumulation= the number of batches in a step, take them from one iterator, sum their "
            "losses in one backward pass or inside no_sync(), and evaluate with another DataLoader"
        )

    def _put_statistics_back(self) -> None:
        for now, before in zip(_running_statistics(self._model), self._statistics, strict=True):
            now.data.copy_(before)

    def _batches_tracked(self) -> int:
        """The most that a layer has added to its statistics in this turn."""
        pairs = zip(_running_statistics(self._model), self._statistics, strict=True)
        counts = (now - before for now, before in pairs if not now.is_floating_point())
        return max((int(each.max()) for each in counts), default=0)

    def _have_statistics_seen_repeats(self) -> bool:
        """As when a script takes all its batches, and only then calls the model on each."""
        return not self._has_undone_repeats and self._batches_tracked() >= self._count

    def _check_passes(self, real: int) -> None:
        counted = self._passes + 1 - self._muted
        if counted > real or (counted < real and self._holds_batches):
            raise self._cannot_tell(real)

    def _may_have_muted_others(self) -> bool:
        """Checks what `_mute` took for granted, now that the number of passes is known."""
        passes = self._passes + 1
        if not self._muted or passes == self._count:
            return False
        fits_groups_read_ahead = self._count % passes == 0 and self._lead > self._count / passes
        return fits_groups_read_ahead or self._given_when_muted > self._repeats

    def _cannot_tell(self, real: int) -> Unsupported:
        return Unsupported(
            f"this step has {real} batches, and {self._repeats} repeats that fill it. The "
            f"script has made {self._passes + 1} backward passes, so which were of repeats "
            "cannot be told. Make one for each batch, or have an epoch fill whole steps"
        )

    def _notes(self, turn: Turn, step: Step | None) -> list[bytes]:
        """By rank. A step that was refused has carried none."""
        collectives = self._model.collectives
        if not turn.note:
            return []
        if step is None:
            return [*map(bytes.fromhex, collectives.gather_objects(turn.note.hex()).values())]
        return [step.notes[name] for name in self._names]

    def _is_beginning_again(self) -> bool:
        """As after Ctrl-C, the script has made a forward pass too many, and cleared `.grad`."""
        batches = self._passes + 1 if self._has_begun_again else self._given
        expected = self._fewest_calls * batches
        if self._fewest_calls == math.inf:  # There has been no full step to go by.
            expected = self._first_calls * (self._passes + 1)
        if not (self._left and self._calls > expected):
            return False
        pairs = ((p.grad, version) for p, version in self._left.items())
        is_changed = all(g is None or private.version(g) != version for g, version in pairs)
        return is_changed and not has_gradient(self._left)

    def _mute(self, gradient: Tensor) -> Tensor | None:
        """Leaves only the real batches' gradients, so that the step is the short one of DDP.

        A script that takes its batches ahead has been given real ones before its first pass.
        """
        if not (self.has_begun or self._passes or self._model.is_summing()):
            # A run's first step has no earlier one to go by. `_check_passes` sees that this held.
            self._takes_ahead = self._has_a_pass_each = self._given == self._count
        if self._looked_in != private.running_pass():
            if self._is_beginning_again():
                self._passes, self._muted, self._left, self._has_begun_again = 0, 0, {}, True
            self._looked_in = private.running_pass()
        if not self._passes:
            self._lead, self._first_calls = self._given, self._first_calls or self._calls
        keeps_lead = 0 < self._passes <= self._muted and self._given == self._passes + self._lead
        keeps_lead &= self._has_a_pass_each or not (self.has_begun or self._model.is_summing())
        is_early = (self._holds_batches or keeps_lead) and self._passes < self._repeats
        if self._given <= self._repeats or is_early:
            self._muted, self._given_when_muted = self._passes + 1, self._given
            return torch.zeros_like(gradient)
        return None


def _running_statistics(model: nn.Module) -> list[Tensor]:
    layers = (each for each in model.modules() if getattr(each, "track_running_stats", False))
    return [buffer for layer in layers for buffer in layer.buffers(recurse=False)]
