"""The states of a replica's processes, as one state that the first gives out and takes in.

It is the first process's bytes, and then each other's, without those that are the same in all.
"""

import json
import zlib
from collections.abc import Sequence
from typing import Any

import numpy as np
from torch import nn

from ringsum.core.buffers import DEVICE_BYTES, Buffer, Bytes
from ringsum.core.state import Access, SharedState, Spread
from ringsum.replicas.processes import Processes
from ringsum.torch import private
from ringsum.torch.errors import Unsupported
from ringsum.torch.packing import Unpacking, pack
from ringsum.torch.replica import Replica
from ringsum.torch.trees import Keys, dense_parts, path_of, with_parts


class Shares(Spread):
    """A `SharedState` on the first process. On all, it serves the methods named `_own`."""

    def __init__(self, processes: Processes, own: SharedState, common: int | None) -> None:
        """`common` counts the bytes that every process's state begins with. None stands for all."""
        self._processes, self._access = processes, Access(own, is_in_place=True)
        self._all = range(processes.size)
        self._holders = range(1) if common is None else self._all
        self._common = common or 0
        self.window = np.frombuffer(processes.share(DEVICE_BYTES), np.uint8)
        """Bytes pass through it, since a socket is several times slower."""

    def start_alike(self) -> None:
        """All call it, and take the first one's state, as under DDP."""

        def spread(_: object) -> None:
            if len({*self.ask(self._all, "checksum_own")}) > 1:
                self.ask(self._all[1:], "prepare_own", [described := self.describe_own()])
                self._spread(described[1])
                self.ask(self._all[1:], "finish_own")

        self._processes.call("the first state", spread, servant=self)

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        described = self.ask(self._holders, "describe_own")
        return json.dumps(described).encode(), self._parts(described)

    def prepare(self, header: bytes) -> Sequence[Buffer]:
        described = json.loads(header)
        if len(described) == 1:
            self._common = described[0][1]
        self.ask(self._all, "prepare_own", described)
        return self._parts(described)

    def loaded(self) -> None:
        self.release()
        self._spread(self._common)
        self.ask(self._all, "finish_own")

    def checksum(self) -> int:
        """Each process reads its own bytes, and all at once."""
        return zlib.crc32(repr(self.ask(self._holders, "checksum_own")).encode())

    def release(self) -> None:
        self._access.described = None

    def ask(self, ranks: range, method: str, *args: object) -> list[Any]:
        return self._processes.ask(ranks, self, method, *args)

    def describe_own(self) -> tuple[str, int]:
        header, size, _ = self._access.describe()
        return header.decode(), size

    def checksum_own(self) -> int:
        return self._access.checksum()

    def read_own(self, start: int, stop: int) -> None:
        np.concatenate(self._access.read(start, stop), out=self.window[: stop - start])

    def prepare_own(self, described: list[tuple[str, int]]) -> None:
        header, size = described[self._processes.rank % len(described)]
        self._access.prepare(header.encode(), size)

    def write_own(self, start: int, length: int) -> None:
        self._access.write(start, self.window[:length])

    def finish_own(self) -> None:
        self._access.finish()

    def _spread(self, nbytes: int) -> None:
        """The start of the first process's state, into those that the others have prepared."""
        for start in range(0, nbytes, DEVICE_BYTES):
            self.read_own(start, stop := min(start + DEVICE_BYTES, nbytes))
            self.ask(self._all[1:], "write_own", start, stop - start)

    def _parts(self, described: list[tuple[str, int]]) -> list[Buffer]:
        return [
            _Part(self, rank, self._common if rank else 0, size)
            for rank, (_, size) in enumerate(described)
        ]


class _Part:
    """One process's bytes, from `offset` on."""

    def __init__(self, shares: Shares, rank: int, offset: int, size: int) -> None:
        self._shares, self._rank = shares, range(rank, rank + 1)
        self._offset, self.nbytes = offset, size - offset

    def read(self, start: int, stop: int) -> Bytes:
        self._shares.ask(self._rank, "read_own", self._offset + start, self._offset + stop)
        return self._shares.window[: stop - start].copy()

    def write(self, start: int, values: Bytes) -> None:
        self._shares.window[: len(values)] = values
        self._shares.ask(self._rank, "write_own", self._offset + start, len(values))


class Unsharded:
    """What all take from the first at the start, besides the module's own tensors."""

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
