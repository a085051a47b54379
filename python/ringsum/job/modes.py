"""What a module's `state_dict()` lacks: which parameters are frozen, and its layers' modes."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager

from torch import Tensor, nn

from ringsum.job.errors import JobError

_Flags = Mapping[str, bytes]


class Modes:
    def __init__(self, roots: Mapping[str, nn.Module]) -> None:
        self._roots = roots
        self._parameters = {f"{k}.requires_grad": [*v.parameters()] for k, v in roots.items()}
        self._layers = {f"{k}.training": [*v.modules()] for k, v in roots.items()}
        self.names = {
            f"{name}.{kind}": "\n".join(path for path, _ in named())
            for name, root in roots.items()
            for kind, named in (
                ("requires_grad", root.named_parameters),
                ("training", root.named_modules),
            )
        }
        """Of the parameters or layers that the flags stand for, a line each."""
        self._loaded: _Flags = {}
        layers = (layer for root in roots.values() for layer in root.modules())
        self._switched = {p: None for layer in layers for p in _within_reach_of_train(layer)}

    def state_dict(self) -> dict[str, bytes]:
        thawed = {k: bytes([p.requires_grad for p in v]) for k, v in self._parameters.items()}
        return thawed | {k: bytes([each.training for each in v]) for k, v in self._layers.items()}

    def load_state_dict(self, state: _Flags) -> None:
        self._loaded = state
        self._set({k: v for k, v in state.items() if len(v) == self._count(k)})

    def put_in_changes(self, old: _Flags, new: _Flags, names: Mapping[str, str] | None) -> None:
        """After a resume, a flag is as the script now makes it, unless a task had changed it.

        `old` and `new` are the two launches' first flags, and `names` are the old launch's.
        """
        flags = {}
        for key, first in new.items():
            pairs = enumerate(zip(old.get(key, b""), self._loaded.get(key, b""), strict=False))
            moved = {at: now for at, (was, now) in pairs if was != now}
            if moved and not names and len(old[key]) != len(first):
                raise JobError(
                    f"a task had changed {key}, and the checkpoint does not say for which of the "
                    "present layers. Resume once with the old layers, and change them after a save"
                )
            theirs = (names or self.names).get(key, "").split("\n")
            by_name = {theirs[at]: now for at, now in moved.items()}
            flags[key] = bytes(map(by_name.get, self.names[key].split("\n"), first))
        self._set(flags)

    def _count(self, key: str) -> int:
        return len(self._layers.get(key) or self._parameters.get(key, ()))

    def _set(self, state: _Flags) -> None:
        """Through `train`, which a model may override. Parents come before their children."""
        for key, flags in reversed([*state.items()]):
            for layer, flag in zip(self._layers.get(key, ()), flags, strict=False):
                if layer.training != flag:
                    layer.train(bool(flag))
            for parameter, flag in zip(self._parameters.get(key, ()), flags, strict=False):
                parameter.requires_grad_(bool(flag))

    @contextmanager
    def evaluating(self) -> Iterator[None]:
        """A layer may merge an adapter into a frozen weight for it, which undoing would round."""
        before = self.state_dict()
        weights = {p: p.data.clone() for p in self._switched if not p.requires_grad}
        for root in self._roots.values():
            root.eval()
        try:
            yield
        finally:
            self._set(before)
            for parameter, values in weights.items():
                parameter.data.copy_(values)


def _within_reach_of_train(layer: nn.Module) -> list[nn.Parameter]:
    """If it has a `train` of its own: its parameters, and those of its plain layers."""
    if type(layer).train is nn.Module.train:
        return []
    plain = (each for each in layer.children() if next(each.children(), None) is None)
    return [p for each in (layer, *plain) for p in each.parameters(recurse=False)]


@contextmanager
def frozen(parameters: Iterable[Tensor]) -> Iterator[None]:
    thawed = [each for each in parameters if each.requires_grad]
    for parameter in thawed:
        parameter.requires_grad_(False)
    try:
        yield
    finally:
        for parameter in thawed:
            parameter.requires_grad_(True)
