"""What the integrations share: this process's place in the job, from before it has a model."""

import base64
import json
import logging
import os
import pickle
import re
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from importlib import metadata
from pathlib import Path
from typing import Any, TypeVar

import torch
import torch.distributed as dist
from torch import nn
from torch.optim import Optimizer

from ringsum.core import ending
from ringsum.core.errors import CallMismatch
from ringsum.core.settings import rank_in
from ringsum.integrations.left_to_rank_0 import watch
from ringsum.torch import DataParallel, Loader, Unsupported, backend, private

logger = logging.getLogger("ringsum")

SUPPORTED = {
    "accelerate": ("1.3", "1.16"),
    "lightning": ("2.4", "2.6"),
    "speechbrain": ("1.0.3", "1.1"),
    "transformers": ("4.57", "5.27"),
}
"""The oldest and the newest release, as in the package's extras. Both are tested."""

T = TypeVar("T")

_NUMBER, _PICKLE = "ringsum number", "ringsum pickle"
STATE_FILE = "ringsum.pt"
OPERATIONS = {
    "mean": dist.ReduceOp.AVG,
    "sum": dist.ReduceOp.SUM,
    "min": dist.ReduceOp.MIN,
    "max": dist.ReduceOp.MAX,
}


class Job:
    """`settings` are for `DataParallel`."""

    def __init__(self, settings: Mapping[str, Any] | None) -> None:
        self._settings = dict(settings or {})
        self.collectives = backend.init(self._settings)
        self._rank = dist.get_rank()
        """A script may destroy the process group before its last save."""
        self.model: DataParallel | None = None
        self.loader: Loader | None = None
        self.before_finishing: Callable[[], None] = lambda: None
        self._result_round: int | None = None
        self.can_vouch = True
        """Not once the script has left a file to another worker, which must then finish."""
        self._left: dict[str, int] = {}
        """By path, the round of a save that was left to rank 0, unless that then made a step."""
        self._latest_left: set[str] = set()
        """Those that no step has followed yet."""
        self.partial_scores: set[str] = set()
        """The names of those that the last validation took over only some of its samples."""
        self._wrote_at: int | None = None
        """The last round in which this worker was chosen to write."""
        self.were_copies: dict[int, bool] = {}
        """Whether all ranks had the rows that this one has, by `shares.rows_of`."""
        self._missing: tuple[int, set[int]] = (-1, set())
        """A step, and the ranks that have been missing from a gather since it."""

    @property
    def joined_late(self) -> bool:
        """A running job overrides any checkpoint, so a worker that joins one need read none."""
        return self.collectives.joined_late if self.model is None else self.model.ring.joined_late

    @property
    def is_open(self) -> bool:
        """After `close()` the next job may rightly have taken this one's place in the store.
        A forked child has no ring."""
        is_child = os.getpid() != self.collectives._pid
        return self.model is not None and not (is_child or self.model.ring._is_closed)

    @property
    def awaits_copy(self) -> bool:
        """Whether the job's model will yet replace whatever the script loads. After its first
        backward pass a restarted worker loads what the others do, though it may never count."""
        return self.joined_late if self.model is None else self.model._replica.joined_late

    def wrap(
        self, module: nn.Module, optimizers: Sequence[Optimizer], **found: Any
    ) -> DataParallel:
        if self.model is not None:
            raise Unsupported(
                "a worker trains one model, once. Put several in an nn.ModuleDict, and to train "
                "further start a new job that resumes from this one's checkpoint"
            )
        self.model = DataParallel(module, optimizers, **found | self._settings)
        ending.finish_at_exit(self.model.ring, self._finish)
        return self.model

    @property
    def round(self) -> int:
        """It grows with every step of the job, even if the script loads an earlier one."""
        return self.collectives._locate().round

    def agree_on_path(self, path: object) -> str | None:
        """All call it with the path that the script chose, and get the one to save to.

        The script may count steps or epochs for itself, which goes wrong on a worker that has been
        given a copy of the model. So the others decide. It is None if they make no save here.
        """
        ring, own = self.collectives._set_up.ring, str(path)
        if self.skips_an_old_save(own):
            return None
        copied_at = (ring and ring._core.collective_place()[1]) or 0
        is_repeat = bool(copied_at) and os.path.exists(own)
        passed, log_missing = list[str](), self.collectives._log_missing

        def note(answer: Any, *rest: Any) -> None:
            passed.extend(answer.that_are("passed"))
            log_missing(answer, *rest)

        try:
            with overriding(self.collectives, _log_missing=note):
                calls = self.collectives.gather_objects((copied_at, own), what="paths to save to")
        except CallMismatch as error:
            if not is_repeat:
                raise Unsupported(
                    f"{self.collectives.name} saves {path}, and the others do not. Save on every "
                    "worker, and not on rank 0 alone, at steps that depend on model.step or the "
                    "loader's epoch: a count of the script's own starts again when its worker "
                    "restarts"
                ) from error
            calls = {}
        # One that replays hears a save that the others made without it, and must hear the rest.
        is_unanswered = not calls.keys() - {self.collectives.name}
        is_alone = is_repeat and is_unanswered and (bool(passed) or not calls)
        agreed = None if is_alone else most_trusted([*calls.values()])
        if agreed != own:
            logger.warning(
                "%s: it saves %s when the others %s, so nothing is written there. If it has "
                "restarted, count steps with model.step",
                *(self.collectives.name, path, f"save {agreed}" if agreed else "do not"),
            )
        return agreed

    @property
    def ends_an_old_epoch(self) -> bool:
        """Whether a copy has taken this worker past the epoch that its script is now ending."""
        return self.collectives._astray is not None

    def skips_an_old_save(self, path: object) -> bool:
        if why := self.collectives._astray:
            logger.warning("%s. It no longer has that epoch's, so it skips %s", why, path)
        return bool(why)

    def writes(self) -> bool:
        """All workers call it, and it is True on one: the leader, unless that has died since the
        last step. Nothing confirms what it writes, so it is for logs and the like."""
        with self.over_present():
            calls = self.collectives.gather_objects(self.joined_late, what="writers")
        able = [name for name, is_new in calls.items() if not is_new]
        # Not `.leader`, which would count as the script's question.
        leader = self.collectives._leader()
        writer = leader if leader in able else next(iter(able), None)
        # One that has yet to count may be hearing the answer that its last process got.
        is_able = self.collectives.name in able and not self.joined_late
        self.note_writer(writer if is_able else None)
        return is_able and writer == self.collectives.name

    def note_writer(self, name: str | None) -> None:
        """All have agreed that this worker is there, and stands in for the leader if need be."""
        if name == self.collectives.name:
            self._wrote_at = self.round

    def writes_unasked(self) -> bool:
        """With no call to the others, since a script may save the model on rank 0 alone.

        So that rank writes whenever it comes here. If it missed the last step, the leader does too,
        or whoever has stood in for the leader since then.
        """
        is_leader = self.collectives._leader() == self.collectives.name
        is_leader |= self.round == self._wrote_at
        if self.model is None:
            has_trained = self.collectives._set_up.has_ended  # Under another Trainer.
        else:
            has_trained = self.model._progress.last_outcome is not None
        return (is_leader or self._rank == 0) and (has_trained or not self.joined_late)

    def declare_at_end(self) -> None:
        """This step's model has been saved. If no step follows, that is the job's result."""
        self._result_round = self.round

    def withdraw_result(self) -> None:
        self._result_round = None

    def leave_to_rank_0(self, path: str) -> None:
        """The job fails if that rank never comes to this line, and so cannot know of the file."""
        if self.model is not None and not (self.awaits_copy or self.collectives._astray):
            self._left[path] = self.round
            self._latest_left.add(path)

    def note_update(self) -> None:
        """A member of the step that follows a save has come through that."""
        if self._latest_left and self.model and (step := self.model.last_step):
            for path in [each for each in self._latest_left if self._left[each] < self.round]:
                self._latest_left.remove(path)
                if "w0" in step.members:
                    del self._left[path]

    def _finish(self) -> None:
        assert self.model is not None
        if self._left and not self.model.collectives._has_result:
            self.model.collectives._unseen = min((at, path) for path, at in self._left.items())
        with watch.excusing():
            self.before_finishing()
        if self._result_round == self.round and self.can_vouch and not watch.is_passed_over:
            self.model.collectives.declare_result()
        self.model.collectives.finish()

    def gather(self, own: T, what: str = "parts by rank") -> dict[int, T]:
        """By rank, from those that are there. One that has been missing stays out until the next
        step, so that the parts of one evaluation are of the same workers. Newcomers have none."""
        size, step = dist.get_world_size(), -1 if self.model is None else self.model.step
        parts = dict(self.collectives.gather_objects((dist.get_rank(), own), what=what).values())
        before = self._missing[1] if self._missing[0] == step else set()
        missing = before | (set(range(size)) - parts.keys())
        if missing != before:
            logger.warning(
                "ranks %s are gone, so what is gathered or evaluated at step %d leaves out their "
                "samples, %d parts of %d",
                *(sorted(missing), step, len(missing), size),
            )
        self._missing = (step, missing)
        return {rank: parts[rank] for rank in range(size) if rank not in missing}

    def present(self, what: str) -> list[int]:
        """The ranks that `gather` would give, for a caller that has them cover for the others."""
        size, step = dist.get_world_size(), -1 if self.model is None else self.model.step
        there = self.collectives.gather_objects(dist.get_rank(), what=what).values()
        before = self._missing[1] if self._missing[0] == step else set()
        self._missing = (step, before | set(range(size)).difference(there))
        return [rank for rank in range(size) if rank not in self._missing[1]]

    @property
    def lacks_a_rank(self) -> bool:
        """As of the last gather."""
        return bool(self._missing[1])

    def sharers(self) -> list[int]:
        """The ranks among which a script's own evaluation is cut. All know them with no call,
        which a script that looks at a loader on one worker could not make."""
        ranks, model = range(dist.get_world_size()), self.model
        if model is None or model.last_step is None:
            return [*ranks]
        before = self._missing[1] if self._missing[0] == model.step else set()
        if (gone := self.absentees()) - before:
            before = before | gone
            logger.warning(
                "ranks %s are gone at step %d. A prepared evaluation loader is cut among the rest, "
                "so a len() of it from an earlier step is too small. Any other lacks their samples",
                *(sorted(before), model.step),
            )
        self._missing = (model.step, before)
        return [rank for rank in ranks if rank not in before] or [*ranks]

    def absentees(self) -> set[int]:
        """The ranks that were not in the last step's ring."""
        if self.model is None or (step := self.model.last_step) is None:
            return set()
        there = {*map(rank_in, (*step.members, *step.skipped))}
        is_known = None not in there  # Other names do not tell the rank.
        return {*range(dist.get_world_size())}.difference(there) if is_known else set()

    def gather_tensors(self, own: torch.Tensor, what: str = "tensors") -> list[torch.Tensor]:
        return [part.to(own.device) for part in self.gather(portable(own), what).values()]

    def reduce(self, own: torch.Tensor, operation: str, is_training: bool) -> torch.Tensor:
        """In training a mean waits for nobody who is behind. An evaluation waits for all."""
        if is_training:
            dist.all_reduce(reduced := own.detach().clone(), OPERATIONS[operation])
            return reduced
        parts = torch.stack(self.gather_tensors(own, f"tensors for a {operation}"))
        if operation == "mean":
            return parts.sum(0) / len(parts)
        reductions = {"sum": torch.sum, "min": torch.amin, "max": torch.amax}
        return reductions[operation](parts, 0).to(own.dtype)  # type: ignore[operator,no-any-return]

    def sum_of_the_punctual(self, values: Sequence[float]) -> list[float]:
        """Before a backward pass. It waits for a late worker only about as long as a step does."""
        assert self.model is not None
        wait, data = self.model.ring._core.patience(), json.dumps(values).encode()
        # The ring reports the workers that it goes on to skip.
        with self.over_present(), overriding(self.collectives, _log_missing=lambda *_: None):
            parts = self.collectives.gather_bytes(data, "sum of tokens", wait)
        return [sum(each) for each in zip(*map(json.loads, parts.values()), strict=True)]

    def is_training(self) -> bool:
        """For a script that owns its loop, and so does not say."""
        return torch.is_grad_enabled() and self.model is not None and self.model.module.training

    def over_present(self, applies: bool = True) -> AbstractContextManager[Any]:
        return self.collectives.over_present() if applies else nullcontext()

    def state_dict(self) -> dict[str, Any]:
        """All that ringsum adds to a checkpoint. It is small, and the same on every worker."""
        return {name: part.state_dict() for name, part in self._saved_parts().items()}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        for name, part in self._saved_parts().items():
            if name in state:
                part.load_state_dict(state[name])

    def load(self, folder: str | os.PathLike[str], *, with_loader: bool = True) -> bool:
        """A checkpoint of DDP's has nothing of ours, and resumes all the same."""
        if has_state := (path := Path(folder, STATE_FILE)).exists():
            state = torch.load(path, weights_only=True)
            self.load_state_dict(state if with_loader else {"model": state["model"]})
        return has_state

    def resume_at(self, steps: int) -> None:
        """For frameworks that keep their own count of steps in a checkpoint."""
        if self.model is not None and self.loader is not None:
            self.model.step = steps
            self.loader.resume_at(steps)

    def _saved_parts(self) -> dict[str, Any]:
        parts = {"model": self.model and self.model.ringsum_state, "loader": self.loader}
        return {name: part for name, part in parts.items() if part is not None}


class Registered:
    """Gives a joiner what the script has its framework save, as a checkpoint would.

    As under DDP, it is not compared between workers. `parts` is asked each time, since a script
    registers things until its loop begins.
    """

    def __init__(self, parts: Callable[[], Mapping[str, Any]]) -> None:
        self._parts = parts

    def fingerprint(self) -> bytes:
        return b""

    def state_dict(self) -> Any:
        return sendable({name: part.state_dict() for name, part in self._parts().items()})

    def load_state_dict(self, states: Mapping[str, Any]) -> None:
        for name, part in self._parts().items():
            if name not in states:
                continue
            # The script may yet run backward through an earlier forward pass. It will not count.
            is_module = isinstance(part, nn.Module)
            with private.unnoticed([*part.parameters(), *part.buffers()] if is_module else []):
                part.load_state_dict(received(states[name]))


def most_trusted(calls: Sequence[tuple[int, str]]) -> str:
    """Each is the round of a worker's last copy of the model, or 0, and what it says. Only those
    that have been through the whole job vote, if there are any. A tie goes to the oldest."""
    oldest_first = sorted(calls, key=lambda call: call[0])
    voters = [said for copied_at, said in oldest_first if not copied_at or oldest_first[0][0]]
    return Counter(voters).most_common(1)[0][0]


def sendable(state: Any) -> Any:
    """A checkpoint may hold any object, which a copy of the model may not. Single values go as
    numbers, since a joiner's tensors are written in place, and scores share theirs."""
    if isinstance(state, torch.Tensor):
        return state if state.ndim else (_NUMBER, state.item(), str(state.dtype).split(".")[1])
    if type(state) in (dict, OrderedDict):
        return {key: sendable(value) for key, value in state.items()}
    if type(state) in (list, tuple):
        return type(state)(map(sendable, state))
    if state is None or type(state) in (bool, int, float, str):
        return state
    return _PICKLE, base64.b64encode(pickle.dumps(state)).decode()


def received(state: Any) -> Any:
    if isinstance(state, tuple) and state and isinstance(state[0], str):
        if state[0] == _NUMBER:
            return torch.tensor(state[1], dtype=getattr(torch, state[2]))
        if state[0] == _PICKLE:
            return pickle.loads(base64.b64decode(state[1]))
    if type(state) is dict:
        return {key: received(value) for key, value in state.items()}
    return type(state)(map(received, state)) if type(state) in (list, tuple) else state


def portable(tensor: torch.Tensor) -> torch.Tensor:
    """A pickle holds all of a tensor's storage, and names its device."""
    return tensor.detach().to("cpu", copy=True, memory_format=torch.contiguous_format)


def start_backend_early() -> None:
    """For frameworks that would start Gloo or NCCL before the script reaches our class."""
    if "RINGSUM_COORDINATOR" in os.environ:
        backend.init({})


def check_version(extra: str, package: str | None = None) -> None:
    """Call it before importing the package, which in another release may lack what we import."""
    version, (oldest, newest) = metadata.version(package := package or extra), SUPPORTED[extra]
    if not (release(oldest) <= release(version) and release(version)[:2] <= release(newest)):
        raise Unsupported(
            f"{package} {version} is not supported: ringsum overrides private parts of it, and "
            f"knows those of {oldest} to {newest}. `pip install 'ringsum[{extra}]'` gets one"
        )


def release(version: str) -> list[int]:
    return [*map(int, re.findall(r"\d+", version))]


@contextmanager
def overriding(kind: object, **values: Any) -> Iterator[None]:
    """Frameworks decide who writes a checkpoint in read-only properties that look at the rank."""
    usual = {name: vars(kind)[name] for name in values if name in vars(kind)}
    try:
        for name, value in values.items():
            setattr(kind, name, value)
        yield
    finally:
        for name in values:
            setattr(kind, name, usual[name]) if name in usual else delattr(kind, name)
