"""The errors that ringsum raises. None of them comes with a partial result."""

from collections.abc import Iterable, Mapping

BROKEN = 70
"""The exit code of a worker whose restart would fail in the same way."""
LOST = 75
"""The exit code of a worker whose whole job must start again."""


class Error(Exception):
    """The base of all. Raised as itself, it means that this worker cannot go on."""


class JoinError(Error):
    """This worker was refused, or the job did not form in time."""


class SettingError(JoinError, ValueError):
    """A setting is missing or makes no sense."""


class NameSpent(JoinError, SystemExit):
    """This launch has finished a job of that name. Uncaught, it ends the process with code 70."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.code = BROKEN


class RingDead(Error):
    """This ring can never commit again. Unless the job has finished, start it from a checkpoint."""


class Cancelled(Error):
    """`Ring.cancel` ended this call. As after Ctrl-C, the same call may be made again."""


class StepAborted(Error):
    """Nothing changed, and the call may be made again."""


class BadInput(StepAborted):
    """A worker handed in a gradient that cannot be summed. Every member raises the same."""

    def __init__(
        self,
        message: str,
        worker: str,
        tensor: str,
        repeats: int = 1,
        members: tuple[str, ...] = (),
        skipped: tuple[str, ...] = (),
        notes: Mapping[str, bytes] | None = None,
    ) -> None:
        super().__init__(message, worker, tensor, repeats)
        self.worker = worker
        """Its name, or "*" if finite gradients overflowed in their sum."""
        self.tensor = tensor
        self.repeats = repeats
        """Above 1 if `worker` has caused this many refusals in a row, and is evicted for it."""
        self.members, self.skipped, self.notes = members, skipped, notes or {}
        """Of the refused round, as in `Step`. A refusal commits its notes too."""

    def __str__(self) -> str:
        return str(self.args[0])


class OutcomeUnknown(Error):
    """This worker was cut off during a commit, which may have counted its gradient.

    Call again with the same gradient. If the step did commit, that call returns it.
    """


class StaleGradient(Error):
    """`load_state` replaced the model during the call, so compute the next gradient afresh."""

    def __init__(self, message: str = "", counted: bool | None = False) -> None:
        super().__init__(message)
        self.counted = counted
        """Whether the call's gradient is in a step that the copy already has, so that its batch
        must not be sent again. None if the job has written this worker off, and no longer knows."""


class TooFarBehind(Error):
    """The steps that this worker missed are no longer kept, and it has no `load_state`."""


class CallMismatch(Error):
    """The workers made different collectives. Every caller raises it, and the run is over."""


class WorkerLost(Error):
    """A job in lockstep is over. Every worker raises the same, and exits with `LOST`."""

    def __init__(self, message: str, workers: Iterable[str] = (), cause: str = "") -> None:
        super().__init__(message)
        self.workers = tuple(workers)
        """Those that are to blame. There are none if the run was replaced, or has no store."""
        self.cause = cause
        """A word such as "died" or "silent". docs/failures.md lists them."""


class CollectiveTimeout(WorkerLost):
    """`workers` are alive, and did not come to a collective in time."""


class SaveFailed(Error):
    """The writer could not save or remove a file, as on a full disk. Every caller raises it."""

    def __init__(
        self, message: str, workers: tuple[str, ...] = (), draft: str | None = None
    ) -> None:
        super().__init__(message)
        self.workers, self.draft = workers, draft
        """Those on which it failed, and where a whole draft has been kept, if there was one."""


class Unfinished(Error):
    """The job is over, and its result may not have been saved."""
