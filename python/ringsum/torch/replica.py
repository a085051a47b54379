"""All that must be the same on every worker: how to copy it to one, and how to see it differ.

Members give out a copy from inside `backward()`. So it is right only at that point of the loop, and
that is where a joiner applies it for the last time, over whatever its script has done until then.
What the rest of the step's batches may change is loaded once more, when that `backward()` ends.
"""

import logging
import weakref
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Protocol

import numpy as np
import torch
from torch import nn
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer

from ringsum.core.errors import Error
from ringsum.core.state import Buffer
from ringsum.core.step import Array, Step
from ringsum.torch import fingerprint, private
from ringsum.torch.buffers import Buffers
from ringsum.torch.discovery import find_scaler, saved
from ringsum.torch.packing import Path, Unpacking, pack
from ringsum.torch.progress import Progress, forget_step
from ringsum.torch.stages import Stages
from ringsum.torch.support import Diverged, Unsupported
from ringsum.torch.weak import WeakHook

logger = logging.getLogger("ringsum")

_PARTS = (
    "model.step",
    "weights",
    "buffers (name any that the forward pass changes in shared_buffers=; if one is made after "
    "wrapping, run a pass first, or give it persistent=False if it is a cache)",
    "requires_grad",
    "parameter groups or their settings, such as the learning rate",
    "optimizer state",
    "schedulers",
    "GradScaler",
)
_TRACKED_PARTS = fingerprint.PARTS - len(_PARTS)


class Stateful(Protocol):
    def state_dict(self) -> Any: ...
    def load_state_dict(self, state: Any, /) -> object: ...


Tracked = Stateful | dict[str, Any]


class Dict:
    """A script's dict, such as its counters, which a copy fills in place."""

    def __init__(self, entries: dict[str, Any]) -> None:
        self._entries = entries

    def state_dict(self) -> dict[str, Any]:
        return dict(self._entries)

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._entries.clear()
        self._entries.update(state)


class _Copy:
    """A running job's state, most of which lies in this worker's own tensors."""

    def __init__(self, unpacking: Unpacking, state: dict[str, Any], buffers: Buffers) -> None:
        self.state, self.unpacking = state, unpacking
        # Any forward pass changes these, and the next step brings the job's.
        self._ignored = {buffer.data_ptr() for buffer in buffers.shared().values()}
        self._checksums = unpacking.checksums(self._ignored)

    def is_intact(self) -> bool:
        return self.unpacking.checksums(self._ignored) == self._checksums


class Replica:
    """A `ringsum.SharedState`, whose buffers are the tensors of the model and its optimizers."""

    def __init__(
        self,
        module: nn.Module,
        buffers: Buffers,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[Stateful],
        scaler: GradScaler | None,
        others: Sequence[Tracked],
        is_checked: bool,
    ) -> None:
        self.progress = Progress(optimizers)
        self.on_load: Callable[[], None] = lambda: None
        """Is called when a copy has replaced the model that a pass may be using."""
        self.on_all: Callable[[bool], bool] = bool
        """Whether a finding holds on all of this worker's processes."""
        self.optimizers = optimizers
        self.scaler = scaler
        """None, once a pass has begun, unless it is enabled."""
        self.was_replaced = False
        """It differed from that of the first worker by name, when the job began."""
        self._module, self._buffers, self._others = module, buffers, [*map(_stateful, others)]
        self._parameters = dict(module.named_parameters())
        self._names = {parameter: name for name, parameter in self._parameters.items()}
        self._weights = [p for p in self._names if p.requires_grad]
        self._frozen = [p for p in self._names if not p.requires_grad and private.is_plain(p)]
        self._given = schedulers, scaler
        self._stages = Stages(optimizers)
        self._searched_at: object = None
        self.is_checked = is_checked
        self.float_count = fingerprint.FLOAT_COUNT + buffers.tables.float_count
        """In a `fingerprint`."""
        self._incoming: Unpacking | None = None
        self._copy: _Copy | None = None
        """Kept until the first backward pass."""
        self.load_again: Callable[[], None] | None = None
        """For the end of the backward pass, if a copy has come since the last one."""
        self._undone: bytes | None = None
        """The `_outline` that `undo_set_up` left, until an optimizer is loaded."""
        self.ignored: weakref.WeakValueDictionary[int, torch.Tensor] = weakref.WeakValueDictionary()
        """The weights of a checkpoint that a restarted script has loaded, to no effect."""
        before_saving = WeakHook(self._before_saving)
        self.hooks = [
            module.register_state_dict_pre_hook(before_saving),
            *(each.register_state_dict_pre_hook(before_saving) for each in optimizers),
            *(
                each.register_load_state_dict_post_hook(WeakHook(self._after_loading_optimizer))
                for each in optimizers
            ),
            private.before_loading(module, WeakHook(self._before_loading)),
        ]

    @property
    def is_half_loaded(self) -> bool:
        return self._incoming is not None

    @property
    def joined_late(self) -> bool:
        """Until its first backward pass: whether the job was training when this worker came."""
        return self._copy is not None

    @property
    def started(self) -> bool:
        """Whether the script has finished setting up."""
        progress = self.progress
        return progress.in_loop or (progress.first_step is None and not progress.is_new)

    @property
    def has_made_a_pass(self) -> bool:
        return self._searched_at is not None and self._copy is None

    @property
    def is_dry_run(self) -> bool:
        """This worker's script has yet to come to the job's loop, or to the job's pass in it."""
        if self._copy is None or not self._copy.state["progress"]["in_loop"]:
            return False
        return not self.progress.in_loop or self.progress.passes_owed > 0

    @property
    def _schedulers(self) -> Sequence[Stateful]:
        return self._given[0] or self._stages.present

    def track(self, part: Tracked) -> None:
        if self.started:
            raise Unsupported(f"make the {type(part).__name__} before the training loop")
        self._others.append(part := _stateful(part))
        key = [*_keyed(self._others)][-1]
        if self._copy is not None and key in self._copy.state["parts"]:
            part.load_state_dict(private.in_new_containers(self._copy.state["parts"][key]))

    def enter_loop(self, reload: Callable[[], None]) -> None:
        """What the loop reads or saves before its first backward pass is the job's too."""
        self.progress.enter_loop()
        self.undo_set_up(reload)

    def undo_set_up(self, reload: Callable[[], None]) -> None:
        if self._copy is not None:
            self._apply(self._intact_state(reload), self._find_parts(), is_final=False)
            self._undone = self._outline()

    def undo_set_up_alone(self) -> None:
        """In one process of several. A copy that was changed takes them all to fetch again."""
        if self._copy is not None and not self.is_half_loaded and self._copy.is_intact():
            self._apply(self._copy.state, self._find_parts(), is_final=False)
            self._undone = self._outline()

    def has_set_up_more(self) -> bool:
        """Whether the script has changed more than weights since `undo_set_up`, or has yet to make
        some of the job's parts."""
        if self._copy is None:
            return False
        has_all = self._copy.state["parts"].keys() == _keyed(self._parts()).keys()
        return not (has_all and self._undone == self._outline())

    def differs_from_copy(self) -> bool:
        """All of a worker's processes ask together."""
        if self._copy is None:
            return False
        return not self.on_all(self._copy.is_intact() and not self.has_set_up_more())

    def before_pass(self, reload: Callable[[], None]) -> None:
        if self.is_half_loaded:
            reload()
        if self._copy is not None:
            self._apply(self._intact_state(reload), self._find_parts(), is_final=True)
            # The rest of this pass may recompute activations, or run the script's hooks.
            self.load_again = self._keep(self._copy.unpacking, self._copy.state)
            self._copy, self._searched_at = None, self._stage()
            self.on_load()
        elif (stage := self._stage()) != self._searched_at:
            # Fail now, and not when a worker joins.
            parts = [*self._find_parts(), *self.optimizers]
            pack([saved(part) for part in parts if not getattr(part, "skips_trial", False)])
            self._searched_at = stage
        else:
            self._stages.follow(has_trained=True)

    def may_equal_weights(self) -> Iterator[Any]:
        """By right: frozen layers, a loaded checkpoint, and an optimizer's master copies."""
        yield from self._frozen
        yield from self.ignored.values()
        for each in self.optimizers:
            yield from private.leaves([*each.state.values(), each.param_groups])

    def loss_scale(self) -> float:
        return 1.0 if self.scaler is None else self.scaler.get_scale()

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        if self._copy is not None:
            raise Error("this worker has yet to start training")
        return pack(self._state())

    def prepare(self, header: bytes) -> Sequence[Buffer]:
        def place(path: Path) -> torch.device | str:
            return self._weights[0].device if path[0] == "optimizers" else "cpu"

        earlier, self._incoming, self.load_again = self._incoming, None, None
        try:
            ours = self._state()
        finally:
            self._incoming = earlier
        if earlier is not None:
            ours = earlier.state()  # Its optimizer state is not in the optimizers yet.
        self._incoming = Unpacking(header, ours, place, tied=["module"])
        return self._incoming.buffers

    def loaded(self) -> None:
        unpacking, self._incoming = self._incoming, None
        assert unpacking is not None
        is_final = self.has_made_a_pass
        try:
            state = unpacking.state()
            self._apply(state, self._parts() if is_final else self._others, is_final)
            if is_final:
                self.load_again = self._keep(unpacking, state)
                self.on_load()
            elif state["is_running"]:
                self._copy = _Copy(unpacking, state, self._buffers)
                self.progress.is_new = True
            else:
                self.was_replaced = True
        except BaseException:
            self._incoming = unpacking  # It is still half loaded.
            raise

    def fingerprint(self) -> Array:
        tables = self._buffers.tables.vote(self.progress.step, self.is_checked)
        if not self.is_checked:
            return np.concatenate([np.zeros(fingerprint.FLOAT_COUNT, np.float32), tables])
        step, tracked = self.progress.step, self._others
        weights = fingerprint.some(self._weights, step)
        groups = [group for each in self.optimizers for group in each.param_groups]
        parts: list[object] = [
            None,  # Every part has the step.
            [*weights, *fingerprint.some(self._frozen, step)],
            self._buffers.checksums(),
            bytes([parameter.requires_grad for parameter in self._names]),
            tuple({**group, "params": len(group["params"])} for group in groups),
            [each.state.get(weight) or None for each in self.optimizers for weight in weights],
            {key: scheduler.state_dict() for key, scheduler in _keyed(self._schedulers).items()},
            self.scaler and self.scaler.state_dict(),
            *(tuple(map(_summary, tracked[at::_TRACKED_PARTS])) for at in range(_TRACKED_PARTS)),
        ]
        return np.concatenate([fingerprint.take(parts, step), tables])

    def check(self, ours: Array, step: Step) -> str | None:
        """Raises if most of the ring cannot agree with `ours`.

        Returns what differs from the step's members, if those were too few to say who is right.
        """
        sums, members = step.sums["(fingerprint)"], len(step.members)
        tables, cut = self._buffers.tables, fingerprint.FLOAT_COUNT
        tables.learn(ours[cut:], sums[cut:], members)

        def differing_in(ring: int) -> str:
            parts = fingerprint.differing(ours[:cut], sums[:cut], members, ring)
            names = tables.differing(ours[cut:], sums[cut:], members, ring)
            return self._name_parts(parts, names)

        if not (differing := differing_in(members)):
            return None
        # A worker that has yet to apply a step has nothing to lose by fetching the model again.
        ring = members + (0 if self.progress.is_untried else len(step.skipped))
        if outvoted := differing_in(ring):
            raise Diverged(
                f"at step {self.progress.step} this worker differs from the others in: "
                f"{outvoted}. What a script does to these must be the same "
                "everywhere: it may depend on model.step, and not on this worker's own loss, "
                "counters or kind of processor"
            )
        return differing

    def _name_parts(self, differing: list[int], tables: list[str]) -> str:
        kinds = [type(part).__name__ for part in self._others]
        tracked = (" or ".join(kinds[at::_TRACKED_PARTS]) for at in range(_TRACKED_PARTS))
        names = [*_PARTS, *(f"tracked {kind or 'objects'}" for kind in tracked)]
        named = [names[index] for index in differing]
        if tables:
            named.append(f"buffers {tables} (to be given the first member's, use shared_buffers=)")
        return names[0] if 0 in differing else "; ".join(named)

    def _keep(self, unpacking: Unpacking, state: dict[str, Any]) -> Callable[[], None]:
        """What a batch may change, and no step brings. The copy has had this step's batches."""
        parts = _keyed(self._parts()).items()
        tracked = {key: part for key, part in parts if id(part) in map(id, self._others)}
        own = {*map(_address, [*self._module.parameters(), *self._module.buffers()])} - {None}
        extra = {key for key, value in state["module"].items() if _address(value) not in own}
        kept = {*(("parts", key) for key in tracked), *(("module", key) for key in extra)}
        write_back = unpacking.keep(lambda path: path[:2] in kept)

        def load_again() -> None:
            write_back()
            state = unpacking.state()  # In new containers, since a part may have kept the first.
            if extra:
                self._load_module({key: state["module"][key] for key in extra})
            for key, part in tracked.items():
                part.load_state_dict(state["parts"][key])

        return load_again

    def _before_saving(self, *_: object) -> None:
        if self.is_half_loaded:
            raise Error(
                "this worker was interrupted while it loaded the job's model, so its own is half "
                "overwritten and must not be saved; go on training, or restart it"
            )

    def _before_loading(self, loading: dict[str, Any], prefix: str, *_: object) -> None:
        """A restarted script loads its old checkpoint, which would cost it a second transfer."""
        if self.joined_late and not self.started:
            ours = self._module.state_dict(prefix=prefix)
            self.ignored.update((id(x), x) for x in loading.values() if torch.is_tensor(x))
            loading.update((key, ours[key]) for key in ours.keys() & loading.keys())

    def _after_loading_optimizer(self, _: Optimizer) -> None:
        self._undone = None

    def _outline(self) -> bytes:
        groups = [group for each in self.optimizers for group in each.param_groups]
        settings = tuple({**group, "params": len(group["params"])} for group in groups)
        return fingerprint.take([settings, tuple(map(_summary, self._parts()))], 0).tobytes()

    def _intact_state(self, reload: Callable[[], None]) -> dict[str, Any]:
        assert self._copy is not None
        if self.is_half_loaded or not self.on_all(self._copy.is_intact()):
            logger.warning("the script changed the model that it was given, so it is fetched again")
            reload()
        return self._copy.state

    def _stage(self) -> object:
        """A scheduler marks its optimizer, so one that is made late is found too."""
        marks = ["initial_lr" in each.param_groups[0] for each in self.optimizers]
        return self.progress.in_loop, self.progress.first_step is None, marks

    def _parts(self) -> list[Stateful]:
        return [*self._schedulers, *self._others, *([self.scaler] if self.scaler else [])]

    def _find_parts(self) -> list[Stateful]:
        """A search takes seconds in a large process, and a joiner must replay what goes by."""
        scaler, stages, copy = self._given[1] or self.scaler, self._stages, self._copy
        stages.follow(self.has_made_a_pass)
        if not (copy and copy.state["parts"].keys() == _keyed(self._parts()).keys()):
            if not self._given[0]:
                stages.search(self.has_made_a_pass, is_restart=copy is not None)
            scaler = scaler or find_scaler()
        if copy and not self._given[0]:
            stages.adopt(copy.state["former"])
        self.scaler = scaler if scaler is not None and scaler.is_enabled() else None
        if self.scaler is not None:
            # It makes its scale on first use, and a replay may come before that.
            self.scaler.scale(torch.zeros((), device=self._weights[0].device))
        return self._parts()

    def _groups(self, optimizer: Optimizer) -> list[list[str | None]]:
        return [[*map(self._names.get, group["params"])] for group in optimizer.param_groups]

    def _state(self) -> dict[str, Any]:
        parts = self._parts() if self.has_made_a_pass else self._others
        state: dict[str, Any] = {
            "is_running": self.has_made_a_pass,
            "progress": self.progress.state_dict(),
            "module": self._module.state_dict(),
            "tables": self._buffers.tables.state_dict(),
            "groups": [*map(self._groups, self.optimizers)],
            "optimizers": [optimizer.state_dict() for optimizer in self.optimizers],
            "parts": {key: saved(part) for key, part in _keyed(parts).items()},
            "former": self._stages.former(),
            "requires_grad": [parameter.requires_grad for parameter in self._names],
        }
        for each in state["optimizers"]:
            forget_step(each["param_groups"][0])
        return state

    def _apply(self, state: dict[str, Any], parts: Sequence[Stateful], is_final: bool) -> None:
        """Most of its tensors are the very ones that it is loaded into, and are not copied.

        Until `is_final`, the script may yet add groups and make schedulers, as the others did.
        """
        ours, theirs = _keyed(parts), state["parts"]
        if is_final and ours.keys() != theirs.keys():
            kinds = [[kind for kind, _ in each] for each in (ours, theirs)]
            raise Unsupported("this worker trains with {}, and the job with {}".format(*kinds))
        self._load_module(state["module"])
        self._buffers.tables.load_state_dict(state["tables"])
        for at, optimizer in enumerate(self.optimizers):
            if (groups := state["groups"][at]) != self._groups(optimizer):
                if state["is_running"] and not is_final:
                    continue
                optimizer.param_groups = [{"params": self._named(names)} for names in groups]
            _load_optimizer(optimizer, state["optimizers"][at])
        for key in ours.keys() & theirs.keys():
            ours[key].load_state_dict(private.in_new_containers(theirs[key]))
        self._stages.load(state["former"])
        self.progress.load_state_dict(state["progress"], is_final)
        # A copy from another pass of the turn is fetched again, and may have frozen other layers.
        if is_final and not self.progress.passes_owed:
            for parameter, is_trained in zip(self._names, state["requires_grad"], strict=True):
                parameter.requires_grad_(is_trained)

    def _load_module(self, entries: dict[str, Any]) -> None:
        weights = self._module.state_dict()  # For the layers' versions, which it carries unseen.
        if unknown := sorted(entries.keys() - weights.keys()):
            raise Unsupported(
                f"the job's model has {unknown[0]}, and this worker's has not. A script that adds "
                "to its model, as pruning does, must do so before it wraps it"
            )
        weights.update(entries)
        # The script may yet run backward through an earlier forward pass. It will not count.
        with private.unnoticed([*self._module.parameters(), *self._module.buffers()]):
            self._module.load_state_dict(weights)

    def _named(self, names: Sequence[str]) -> list[nn.Parameter]:
        if not self._parameters.keys() >= set(names):
            raise Unsupported("the job's optimizer holds parameters that are not in this model")
        return [self._parameters[name] for name in names]


def _address(value: Any) -> int | None:
    shard = private.local(value)
    return shard.data_ptr() if torch.is_tensor(shard) and private.is_plain(shard) else None


def _stateful(part: Any) -> Any:
    return Dict(part) if isinstance(part, dict) and not hasattr(part, "state_dict") else part


def _load_optimizer(optimizer: Optimizer, saved: dict[str, Any]) -> None:
    """PyTorch casts the state to its parameter's type, though that may be a float32 master copy."""
    optimizer.load_state_dict(saved)
    for ours, theirs in zip(optimizer.param_groups, saved.get("param_groups", ()), strict=False):
        for parameter, index in zip(ours["params"], theirs["params"], strict=True):
            for key, value in saved["state"].get(index, {}).items():
                loaded = optimizer.state[parameter].get(key)
                if isinstance(value, deque):
                    optimizer.state[parameter][key] = value  # It would lose its `maxlen`.
                elif (
                    torch.is_tensor(value) and getattr(loaded, "dtype", value.dtype) != value.dtype
                ):
                    optimizer.state[parameter][key] = value.to(loaded.device)


def _summary(part: Any) -> object:
    """A part whose `state_dict` is costly may have a `fingerprint` that stands for it."""
    return part.fingerprint() if hasattr(part, "fingerprint") else part.state_dict()


def _keyed(parts: Sequence[Stateful]) -> dict[tuple[str, int], Stateful]:
    """By kind, and by order within a kind, so that a part is known before the rest are found."""
    counts: Counter[str] = Counter()
    keyed = {}
    for part in parts:
        kind = type(part).__name__
        keyed[kind, counts[kind]] = part
        counts[kind] += 1
    return keyed
