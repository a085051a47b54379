"""Runs a script on ideal workers, in plain PyTorch: threads that take turns, and never fail.

They are told only what the rule leaves open: who counted in each step, who led, which samples were
dealt to whom, and each collective's answer, which `oracle.py` judges. Once a step's gradients are
seen to be right to rounding they take the real bits, so that all else must be equal exactly.
"""

import contextlib
import copy
import math
import re
import sys
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import takewhile
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import torch
from generator import Launch
from record import Event, plain


class Wrong(Exception):
    """The rule was broken. The first word of the message says which part of it."""


class _RecordEnds(Exception):
    """No real worker got past this point."""


def _tensor(gradient: Any) -> torch.Tensor:
    """One that was too large to record is the ballast's, which is zero."""
    return torch.tensor(0.0 if isinstance(gradient, str) else gradient)


class Job:
    def __init__(self, script: str, launch: Launch, events: list[Event], folder: Path) -> None:
        self.launch, self.events, self.folder = launch, events, folder
        self.first = {(e.kind, e.step, e.line): e for e in reversed(events) if hasattr(e, "line")}
        self.saves: dict[str, list[tuple[Any, bytes]]] = {}
        """By a file's name, each version of it that was written."""
        self.workers = [Worker(self, rank) for rank in range(launch.workers)]
        self._turn = threading.Condition()
        self._waiting = self._meetings = 0
        self._error: BaseException | None = None
        self._buffers: Any = None
        """As the last step left them."""
        body = re.sub(r"^import (probe|ringsum|torch\.distributed).*", "", script, flags=re.M)
        self._code = compile(body, "train.py", "exec")

    def run(self) -> None:
        threads = [threading.Thread(target=self._run, args=[each]) for each in self.workers]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        if self._error and not isinstance(self._error, _RecordEnds):
            raise self._error

    def _run(self, worker: "Worker") -> None:
        names = SimpleNamespace(DataParallel=worker.wrap, Loader=Loader)
        scope = {"probe": worker, "dist": worker, "ringsum": SimpleNamespace(torch=names)}
        with self._turn:
            try:
                exec(self._code, scope | {"print": lambda *_: None})
                worker.has_finished = True
            except BaseException as error:
                self._error = self._error or error
                self._turn.notify_all()

    def meet(self, action: Callable[[], None] = lambda: None) -> None:
        """The last to come does `action`."""
        self._waiting, meeting = self._waiting + 1, self._meetings
        if self._waiting == len(self.workers):
            action()
            self._waiting, self._meetings = 0, meeting + 1
            self._turn.notify_all()
        self._turn.wait_for(lambda: self._meetings > meeting or self._error)
        if self._meetings == meeting:
            raise _RecordEnds

    def recorded(self, key: tuple[str, int | None, int]) -> Event:
        if key not in self.first:
            raise _RecordEnds
        return self.first[key]

    def start(self) -> None:
        for worker in self.workers[1:]:
            worker.model.module.load_state_dict(self.workers[0].model.module.state_dict())
        self._buffers = self.workers[0].model.own_buffers()

    def step(self, event: Event) -> None:
        models = [worker.model for worker in self.workers]
        gradients, buffers = event.value
        if event.members is None:
            if all(
                p.grad is None or p.grad.isfinite().all() for m in models for p in m.parameters()
            ):
                raise Wrong(f"gradient: step {event.step} was refused, though none overflowed")
        else:
            self._check_average(event, [models[rank] for rank in event.members])
        # A spare batch moves no buffer.
        offered = [self._buffers if m.is_spare() else m.own_buffers() for m in models]
        if buffers not in (offered[rank] for rank in event.members or range(len(models))):
            raise Wrong(f"buffers: after step {event.step}, w{event.rank} has no member's")
        self._buffers = buffers
        if models[0].loader:
            self._count_samples(event)
        for model in models:
            for name, parameter in model.module.named_parameters():
                # The zeros of a step without members move nothing.
                if gradients[name] is None or event.members == []:
                    parameter.grad = None
                    continue
                if parameter.grad is None:
                    parameter.grad = torch.empty_like(parameter)
                parameter.grad.copy_(_tensor(gradients[name]))
            for name, buffer in model.module.named_buffers():
                buffer.data.copy_(torch.tensor(buffers[name]))
            model.step, model.leader = event.step, event.leader

    def _check_average(self, event: Event, members: list["Model"]) -> None:
        total = sum(model.weight for model in members)
        for name, real in event.value[0].items():
            local = [(model.weight, model.module.get_parameter(name).grad) for model in members]
            parts = [weight / total * g.double() for weight, g in local if weight and g is not None]
            if not members:
                is_trained = self.workers[0].model.module.get_parameter(name).requires_grad
                is_right = real is not None and not _tensor(real).any() if is_trained else not real
            elif not parts or real is None:
                is_right = not parts and real is None
            else:
                error = (_tensor(real) - sum(parts)).abs().max()
                is_right = error <= 1e-5 * max(part.abs().max() for part in parts)
            if not is_right:
                raise Wrong(
                    f"gradient: in step {event.step}, w{event.rank}'s of {name} is not the average "
                    f"over {event.members}: {real!s:.60} for {plain(sum(parts))!s:.60}"
                )

    def _count_samples(self, event: Event) -> None:
        loaders = [worker.model.loader for worker in self.workers]
        counted = Counter(sample for rank in event.members for sample in loaders[rank].samples)
        if again := counted - loaders[0].owed:
            raise Wrong(f"loader: step {event.step} counts samples {[*again]} once too often")
        for loader in loaders:
            loader.owed = loader.owed - counted


class Worker:
    """Both `probe` and `torch.distributed`, to an ideal worker's script."""

    ReduceOp = SimpleNamespace(AVG="AVG", MAX="MAX")
    PID = 0

    def __init__(self, job: Job, rank: int) -> None:
        self.RANK, self.STEPS, self.BATCH = rank, job.launch.steps, job.launch.batch
        self.FOLDER, self.job = job.folder, job
        self.model: Any = None
        self.trace: dict[tuple[str, int | None, int], Any] = {}
        """What this worker saw, in order."""
        self.has_finished = self._is_watched = False

    def _observe(self, kind: str, value: Any = None) -> Any:
        key = kind, self.model.step if self._is_watched else None, sys._getframe(2).f_lineno
        self.trace[key] = value
        return key

    def wrap(self, module: torch.nn.Module, *_: Any, **__: Any) -> "Model":
        self.model = Model(module, self)
        self.model.step = sys._getframe(1).f_globals.get("start", 0)  # That of its checkpoint.
        self.job.meet(self.job.start)
        return self.model

    def watch(self, model: "Model") -> None:
        self._is_watched = True
        self.job.meet(self.job.start)  # As DDP does with buffers after a dry run.

    def note(self, *values: Any) -> None:
        self._observe("note", plain(values))

    def stepped(self) -> None:
        event = self.job.recorded(("step", self.model.step + 1, sys._getframe(1).f_lineno))
        self.job.meet(lambda: self.job.step(event))
        self._observe("step", event.value)

    def dealt(self, loader: "Loader", batch: torch.Tensor) -> None:
        self._observe("dealt", loader.epoch)

    def save(self, value: Any, path: Path) -> None:
        torch.save(value, path)
        self.job.saves.setdefault(path.name, []).append((plain(value), path.read_bytes()))
        self._observe("save", plain(value))

    save_result = save

    def recorded(self, dist: Any) -> Any:
        return dist

    def get_world_size(self) -> int:
        return len(self.job.workers)

    def _ignore(self, *_: Any, **__: Any) -> None:
        pass

    at = collate = init_process_group = destroy_process_group = _ignore

    def _collective(self, output: Any = None, *_: Any, **__: Any) -> None:
        key = self._observe("call")
        self.job.meet()
        answer = self.job.recorded(("answer", *key[1:])).value
        if isinstance(output, torch.Tensor):
            output.copy_(torch.tensor(answer))
        elif output is not None:
            output[:] = answer
        self._observe("answer", answer)

    all_reduce = broadcast = barrier = all_gather = _collective
    broadcast_object_list = all_gather_object = _collective


class Model(torch.nn.Module):
    def __init__(self, module: torch.nn.Module, worker: Worker) -> None:
        super().__init__()
        self.module, self.worker = module, worker
        self.step, self.leader, self.weight = 0, 0, 1.0
        self.loader: Loader | None = None
        self.ringsum_state = SimpleNamespace(state_dict=dict, load_state_dict=dict)

    @property
    def is_leader(self) -> bool:
        return self.leader == self.worker.RANK

    def own_buffers(self) -> Any:
        return plain(dict(self.module.named_buffers()))

    def is_spare(self) -> bool:
        return self.loader is not None and not self.loader.samples

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        return self.module(*args, **kwargs)

    def steps(self, *span: int) -> Iterator[int]:
        while self.step < span[-1]:
            yield self.step

    def weigh(self, weight: float) -> None:
        self.weight = weight

    def replay(self) -> bool:
        return False

    def no_sync(self) -> Any:
        return contextlib.nullcontext()


class Loader:
    """An epoch lasts until each readable sample has counted, or under 1/8 of a step is put off."""

    def __init__(self, model: Model, loader: Any) -> None:
        self.model, self.clips, model.loader = model, loader.dataset, self
        self._readable = Counter(n for n, clip in enumerate(self.clips) if clip.isfinite().all())
        self.epoch, self.owed, self.samples = 0, self._readable, []
        self._rates, self._is_falling, self._schedule = [0.0], False, None
        self._script: dict[str, Any] = {}

    def epochs(self, total: int) -> Iterator[int]:
        self._end_epoch_if_due()
        launch, self._script = self.model.worker.job.launch, sys._getframe(1).f_globals
        epochs = [self.owed, *[self._readable] * (total - self.epoch - 1)]
        steps = (math.ceil(each.total() / (launch.workers * launch.batch)) for each in epochs)
        self._planned = self.model.step + sum(steps)
        while self.epoch < total:
            yield self.epoch

    def __iter__(self) -> Iterator[torch.Tensor]:
        epoch, rank = self.epoch, self.model.worker.RANK
        self._end_epoch_if_due()  # A checkpoint may be of its last step.
        while self.epoch == epoch:
            self._hold_rate()
            ours = [event for event in self._dealings() if event.rank == rank]
            self.samples = ours[-1].samples if ours else []
            self.model.weigh(len(self.samples))
            # A batch that is ignored can be any.
            ignored = torch.tensor(ours[-1].batch) if ours else self.clips[:1]
            yield self.clips[self.samples] if self.samples else ignored
            self._end_epoch_if_due()

    def _hold_rate(self) -> None:
        """In the steps that faults add, a scheduler's falling rate does not turn round."""
        if (scheduler := self._script.get("scheduler")) is None:
            return
        groups = scheduler.optimizer.param_groups
        change = sum(group["lr"] for group in groups) - sum(self._rates)
        if change > 0 and self._is_falling and self.model.step >= self._planned:
            scheduler.load_state_dict(copy.deepcopy(self._schedule))
            for group, rate in zip(groups, self._rates, strict=True):
                group["lr"] = rate
            return
        self._is_falling = change < 0 or (change == 0 and self._is_falling)
        self._rates = [group["lr"] for group in groups]
        self._schedule = copy.deepcopy(scheduler.state_dict())

    def _dealings(self) -> list[Event]:
        """Those for the coming step, until it was made."""
        step, events = self.model.step, self.model.worker.job.events
        before = takewhile(lambda event: event.kind != "step" or event.step <= step, events)
        return [event for event in before if event.kind == "dealt" and event.step == step]

    def _end_epoch_if_due(self) -> None:
        launch = self.model.worker.job.launch
        goes_on = any(event.value == self.epoch for event in self._dealings())
        has_bad_file = len(self._readable) < len(self.clips)  # It may take some steps to find.
        is_nearly_done = self.owed.total() < launch.workers * launch.batch / 8
        if is_nearly_done and not (goes_on and (self.owed or has_bad_file)):
            self.epoch, self.owed = self.epoch + 1, self.owed + self._readable

    def state_dict(self) -> dict[str, Any]:
        return {"epoch": self.epoch, "owed": [*self.owed.elements()]}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.epoch, self.owed = state["epoch"], Counter(state["owed"])
