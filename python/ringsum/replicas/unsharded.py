"""The part of a wrapper's state that a replica's processes take from the first, at the start."""

from collections.abc import Sequence
from typing import Any

from torch import nn

from ringsum.core.buffers import Buffer
from ringsum.torch import private
from ringsum.torch.errors import Unsupported
from ringsum.torch.packing import Unpacking, pack
from ringsum.torch.replica import Replica
from ringsum.torch.trees import Keys, dense_parts, path_of, with_parts


class Unsharded:
    """A `SharedState`. The module's own tensors have been broadcast already."""

    def __init__(self, replica: Replica, module: nn.Module) -> None:
        self._replica, state = replica, replica.state()
        left_out = {*map(id, module.parameters()), *map(id, module.buffers())}
        self._own: dict[Keys, Any] = {("parts",): state["parts"]}
        if any(private.local(each) is not each for each in module.parameters()):
            moments = (each.get("state") for each in state["optimizers"])
            self._own |= {("optimizers", at, "state"): x for at, x in enumerate(moments)}
        for at, each in dense_parts(with_parts(state, dict.fromkeys(self._own))):
            if private.local(each) is not each or id(each) in left_out:
                self._own[at] = each

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        state = with_parts(self._replica.state(), dict.fromkeys(self._own))
        return pack(state | {"own": {*map(path_of, self._own)}})

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        self._incoming = Unpacking(header, self._replica.rooms(), self._replica.device)
        if odd := self._incoming.state()["own"] ^ {*map(path_of, self._own)}:
            raise Unsupported(f"this process and its replica's first do not hold {min(odd)} alike")
        return self._incoming.buffers

    def loaded(self) -> None:
        self._replica.load(with_parts(self._incoming.state(), self._own))
