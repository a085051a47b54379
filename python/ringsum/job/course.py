"""How far a job has come."""

from dataclasses import dataclass, field
from typing import Any


@dataclass
class Course:
    """Where the job stands. It is part of the state."""

    round: int = 0
    step: int = 0
    turn: int = 0
    total_weight: float | None = 0.0
    """Of all steps. It is unknown if an earlier release or another script has made some."""
    step_weight: float = 0.0
    """Of the step under way, once its first turn has counted."""
    has_updated: bool = False
    """In an earlier turn of this step."""
    lacks_weight: bool = False
    """There have been updates, and each had the weight 0."""
    loss_scale: float = 1.0
    scaled_at: int = 0
    refusals: int = 0
    """Since the last round without trouble. While there are any, each gradient is examined."""
    agenda: list[str] = field(default_factory=list)
    """The tasks that are due before the next step."""
    stopped_under: list[int | None] | None = None
    """After `job.stop()`, the `steps` and `epochs` that it cut short."""
    saves_asked: int = 0
    """By the script. A worker that asks alone is thus seen to differ."""
    signalled: list[str] = field(default_factory=list)
    """The workers that have had SIGTERM. One that is leaving is in the ring, but says no more."""
    largest_crew: int = 0
    """Since this run began, or the ring last halved."""
    is_pausing: bool = False
    """No more rounds do any work."""
    is_owed_next: bool = False
    """The next round adds up the residuals, for a save or a leaver, and so takes no gradient."""
    may_rewind: bool = False
    """This run may yet start its half-read shards again, if it finds one in another order."""
    accepts_order: bool = False
    """The run that saved this had accepted another order too, as a launch's restarts all do."""
    scribe: str | None = None
    """The worker that writes the log."""
    awaits_log: bool = False
    """The scribe is far behind, so the next round does no work."""

    @property
    def work(self) -> str:
        """Names what the next round does: an evaluation, or one turn of training."""
        return self.agenda[0] if self.agenda else f"(turn {self.turn})"

    def end_turn(self, turns: int) -> None:
        self.turn = (self.turn + 1) % turns
        if not self.turn and self.has_updated:
            if self.total_weight is not None:
                self.total_weight += self.step_weight
            self.step, self.step_weight, self.has_updated = self.step + 1, 0.0, False

    def state_dict(self) -> dict[str, Any]:
        return vars(self)

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """An earlier release may have saved more."""
        self.total_weight, self.step_weight = None, 0.0
        vars(self).update({key: value for key, value in state.items() if key in vars(self)})
