"""Takes back the gradient of the repeats with which a Loader fills a step that is short of batches.

They come first. Usually their passes are over when the script takes the first real batch. If it
takes its batches ahead, its passes are counted instead, once it is seen to make one for each batch.
So they are if it clears `.grad` and makes the step's passes again, as it does after Ctrl-C. It may
instead go on from the pass that failed, which shows only at the step's last pass.
"""

from collections.abc import Callable, Sequence

import torch
from torch import Tensor

from ringsum.torch import private


class _Witness:
    """A parameter's gradient as we last saw it, which shows whether the script clears them."""

    def __init__(self, leaf: Tensor, layout: torch.layout) -> None:
        self.leaf, self._is_ours = leaf, leaf.grad is None
        if leaf.grad is None:
            leaf.grad = torch.zeros_like(leaf, layout=layout)
        self._grad, self._version = leaf.grad, private.version(leaf.grad)

    def dismiss(self) -> None:
        """A parameter that no pass has used must have no gradient."""
        if self._is_ours and self.is_untouched() and _is_clear(self.leaf):
            self.leaf.grad = None

    def is_untouched(self) -> bool:
        return self.leaf.grad is self._grad and private.version(self._grad) == self._version


class Repeats:
    def __init__(self, summed: Sequence[Tensor]) -> None:
        self._summed = summed
        self._batches = self._passes = 0
        """Of this step, and its backward passes that a forward pass has followed."""
        self._has_gradient = self._makes_one_each = self._is_short = self._is_due = False
        self._taken, self._is_ahead = 0, False
        """This step's batches so far, and whether it took one before the last one's pass."""
        self._taking_back: tuple[int, Callable[[], None]] | None = None
        """After how many passes, and how."""
        self._thrown_away = 0
        """This step's passes whose gradients the script has cleared."""
        self._aside: dict[Tensor, Tensor] = {}
        """The gradient of later passes, which are on repeats only if it has begun again."""
        self._witness: _Witness | None = None
        self._layout = torch.strided
        """Of the witness's gradient. A sparse one would turn dense if added to dense zeros."""

    def begin_step(self, batches: int, repeats: int) -> None:
        self._makes_one_each |= self._is_ahead and self._passes + 1 == self._batches > 1
        self._watch(None)
        self.end_step()
        self._batches, self._passes, self._has_gradient = batches, 0, False
        self._is_short, self._taken, self._is_ahead = repeats > 0, 0, False

    def end_step(self) -> None:
        self._is_short, self._is_due, self._taking_back, self._witness = False, False, None, None
        self._thrown_away, self._aside = 0, {}

    def note_batch(self) -> None:
        """A script that has cleared its gradients, and takes another batch, repeats no pass."""
        self._is_ahead |= self._passes + self._has_gradient < self._taken
        self._taken += 1
        if self._has_cleared():
            self._watch(None)
            self._aside = {}

    def take_back(self, repeats: int, forget: Callable[[], None]) -> None:
        """The script has had so many, and now takes a real batch."""
        passes = self._passes + self._has_gradient
        self._is_due = self._makes_one_each and passes < repeats
        self._taking_back = repeats if self._is_due else passes, forget
        if not self._is_due:
            self._forget(forget)

    def note_gradient(self, leaf: Tensor, only_accumulates: bool) -> None:
        self._has_gradient |= only_accumulates
        if self._aside and not only_accumulates and self._passes + 1 < self._batches:
            self._put_back()
        if self._is_short and leaf.grad is not None and private.is_plain(leaf):
            self._layout = leaf.grad.layout
            self._watch(leaf)

    def note_forward(self) -> None:
        self._passes, self._has_gradient = self._passes + self._has_gradient, False
        if self._has_cleared():
            self._watch(None)
            self._thrown_away, self._aside = self._thrown_away + self._passes, {}
            self._passes, self._is_due = 0, self._taking_back is not None
        if not (self._is_due and self._taking_back):
            return
        repeats, forget = self._taking_back
        if self._passes == repeats:
            self._is_due = False
            self._forget(forget, keeps=self._thrown_away > 0)
        elif 0 < self._passes == repeats - self._thrown_away:
            self._forget(forget)  # These were repeats, wherever it went on.

    def _put_back(self) -> None:
        """Too few passes have come for the script to have begun again."""
        with torch.no_grad():
            while self._aside:
                leaf, gradient = self._aside.popitem()
                leaf.grad = gradient if leaf.grad is None else leaf.grad.add_(gradient)

    def _has_cleared(self) -> bool:
        if self._witness is None or self._witness.is_untouched():
            return False
        return all(map(_is_clear, self._summed))

    def _forget(self, forget: Callable[[], None], *, keeps: bool = False) -> None:
        leaf = self._witness.leaf if self._witness else None
        self._watch(None)
        if keeps:
            self._aside = {x: x.grad.detach().clone() for x in self._summed if x.grad is not None}
        forget()
        self._watch(leaf)

    def _watch(self, leaf: Tensor | None) -> None:
        if self._witness is not None:
            self._witness.dismiss()
        self._witness = None if leaf is None else _Witness(leaf, self._layout)


def _is_clear(leaf: Tensor) -> bool:
    return leaf.grad is None or not private.local(leaf.grad).any()
