"""Takes back the gradient of the repeats with which a Loader fills a step that is short of batches.

They come first. Usually their passes are over when the script takes the first real batch. If it
takes its batches ahead, its passes are counted instead, once it is seen to make one for each batch.
"""

from collections.abc import Callable


class Repeats:
    def __init__(self) -> None:
        self._batches = self._passes = 0
        """Of this step, and its backward passes that a forward pass has followed."""
        self._has_gradient = self._makes_one_each = False
        self._due: tuple[int, Callable[[], None]] | None = None

    def begin_step(self, batches: int) -> None:
        self._makes_one_each |= self._passes + 1 == self._batches > 1
        self._batches, self._passes, self._has_gradient, self._due = batches, 0, False, None

    def take_back(self, repeats: int, forget: Callable[[], None]) -> None:
        """The script has had so many, and now takes a real batch."""
        if self._makes_one_each and self._passes + self._has_gradient < repeats:
            self._due = repeats, forget
        else:
            forget()

    def note_gradient(self) -> None:
        """Of a pass that only accumulates."""
        self._has_gradient = True

    def note_forward(self) -> None:
        self._passes, self._has_gradient = self._passes + self._has_gradient, False
        if self._due is not None and self._passes == self._due[0]:
            (_, forget), self._due = self._due, None
            forget()
