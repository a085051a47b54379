"""What a module's `state_dict()` lacks: which parameters are frozen, and its layers' modes."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager

from torch import Tensor, nn


class Modes:
    def __init__(self, roots: Mapping[str, nn.Module]) -> None:
        self._roots = roots
        self._parameters = {f"{k}.requires_grad": [*v.parameters()] for k, v in roots.items()}
        self._layers = {f"{k}.training": [*v.modules()] for k, v in roots.items()}

    def state_dict(self) -> dict[str, bytes]:
        thawed = {k: bytes([p.requires_grad for p in v]) for k, v in self._parameters.items()}
        return thawed | {k: bytes([each.training for each in v]) for k, v in self._layers.items()}

    def load_state_dict(self, state: dict[str, bytes]) -> None:
        """Through `train`, which a model may override. Parents come before their children."""
        for key, flags in reversed(state.items()):
            # A later launch may have other layers, and has then had that accepted.
            for layer, flag in zip(self._layers.get(key, ()), flags, strict=False):
                if layer.training != flag:
                    layer.train(bool(flag))
            for parameter, flag in zip(self._parameters.get(key, ()), flags, strict=False):
                parameter.requires_grad_(bool(flag))

    @contextmanager
    def evaluating(self) -> Iterator[None]:
        before = self.state_dict()
        for root in self._roots.values():
            root.eval()
        try:
            yield
        finally:
            self.load_state_dict(before)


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
