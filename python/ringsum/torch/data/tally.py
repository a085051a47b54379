"""Matches the batches that a `Loader` has given with the steps that the script makes of them."""

from collections.abc import Callable
from typing import Any

from torch import Tensor, nn

from ringsum.core.step import Step
from ringsum.torch.data.dealing import Dealer
from ringsum.torch.data.own_batches import OwnBatches
from ringsum.torch.data.prefetch import Prefetcher, Turn
from ringsum.torch.errors import Unsupported
from ringsum.torch.follower import Follower
from ringsum.torch.parallel import DataParallel

Source = Dealer | OwnBatches
"""Says which batches come when. Its place is the same on all, and moves only with a step."""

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
        self.check_loop: Callable[[], None] = lambda: None
        """Raises if the script's loop over batches could not make the epoch's steps."""
        self._model, self._source, self._prefetcher = model, source, prefetcher
        self._count, self._names = accumulation, model.collectives.members
        self.has_begun = self._has_strayed = False
        self.forget_turn()

    @property
    def buffer_sender(self) -> int:
        return self._source.first_busy if isinstance(self._source, OwnBatches) else 0

    def forget_turn(self) -> None:
        self._turn: Turn | None = None
        self._given = 0
        self._statistics: list[Tensor] = []
        """The running statistics from before a spare batch."""

    def give(self, turn: Turn, given: int) -> None:
        """The script has so many of a step's batches. A whole list counts as `accumulation`."""
        if self._has_strayed:
            raise self.out_of_step("made a step on none")
        if turn is not self._turn:
            self.forget_turn()
            self._turn = turn
            if not turn.own:
                self._statistics = [each.clone() for each in _running_statistics(self._model)]
        self._given = max(self._given, given)

    def before_step(self, *, is_applied: bool) -> float:
        if self.refusal is not None:
            raise Unsupported(self.refusal)
        if (turn := self._turn) is None:
            if self.has_begun and not (is_applied or self._has_strayed):
                raise Unsupported(_REPEATED)
            return 1.0
        self.check_loop()
        if self._given < self._count:
            raise self.out_of_step(f"made a step after {self._given}")
        if turn.own:
            return turn.fullness
        for now, before in zip(_running_statistics(self._model), self._statistics, strict=True):
            now.data.copy_(before)
        return 0.0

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
        self._model.progress.in_loop = True
        self.forget_turn()

    def out_of_step(self, what: str) -> Unsupported:
        return Unsupported(
            f"the script {what} of this loader's batches, and accumulation is {self._count}. Give "
            "accumulation= the number of batches in a step, take them from one iterator, sum their "
            "losses in one backward pass or inside no_sync(), and evaluate with another DataLoader"
        )

    def _notes(self, turn: Turn, step: Step | None) -> list[bytes]:
        """By rank. A step that was refused has carried none."""
        collectives = self._model.collectives
        if not turn.note:
            return []
        if step is None:
            return [*map(bytes.fromhex, collectives.gather_objects(turn.note.hex()).values())]
        return [step.notes[name] for name in self._names]


def _running_statistics(model: nn.Module) -> list[Tensor]:
    layers = (each for each in model.modules() if getattr(each, "track_running_stats", False))
    return [buffer for layer in layers for buffer in layer.buffers(recurse=False)]
