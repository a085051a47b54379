"""The seam between `DataParallel` and the `Loader` that deals out its data."""

from ringsum.core.step import Step


class Follower:
    """What the wrapper asks of a `Loader`. As it is, it stands for a script that has none."""

    @property
    def buffer_sender(self) -> int:
        """The first rank that has data in this step."""
        return 0

    def before_step(self, *, is_applied: bool) -> float:
        """This worker's weight. If it is 0, the script's own is ignored.

        `is_applied` is false if no optimizer has been called since the last step committed.
        """
        return 1.0

    def place(self) -> object:
        """In the data. It must be the same on every worker."""

    def note(self) -> bytes:
        return b""

    def after_step(self, step: Step | None) -> None:
        """A step that was refused is None."""
