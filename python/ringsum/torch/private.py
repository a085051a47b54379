"""What the backend needs of `torch.distributed` that it does not make public."""

import importlib
import io
import os
import pickle
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from types import FrameType
from typing import Any
from urllib.parse import parse_qsl, urlparse

import torch
from torch import Tensor
from torch._C._distributed_c10d import HashStore, _create_work_from_future
from torch.distributed import distributed_c10d
from torch.futures import Future

from ringsum.settings import SettingError, launcher_rank

_FRAMES_SEARCHED = 12


def finished_work(tensors: Sequence[Tensor]) -> Any:
    future: Future[list[Tensor]] = Future()
    future.set_result(list(tensors))
    return _create_work_from_future(future)


def skip_rendezvous_for(backend: str) -> None:
    """`init_process_group` first opens a store on rank 0, whatever the backend. A worker could not
    restart while that rank was dead, and rank 0 itself would wait for all others to restart too."""
    handlers = importlib.import_module("torch.distributed.rendezvous")._rendezvous_handlers

    def replace(scheme: str) -> None:
        usual = handlers[scheme]

        def handler(url: str, **options: Any) -> Iterator[tuple[HashStore, int, int]]:
            caller = _enclosing("init_process_group")
            if caller is None or caller.f_locals["backend"] != backend:
                return usual(url, **options)  # type: ignore[no-any-return]
            return iter([(HashStore(), *rank_and_size(url))])

        handlers[scheme] = handler

    replace("env")
    replace("tcp")


def rank_and_size(url: str = "") -> tuple[int, int]:
    given = {key: value for key, value in parse_qsl(urlparse(url).query) if value != "-1"}
    rank, size = launcher_rank()
    rank = given.get("rank", rank)
    size = given.get("world_size", size) or os.environ.get("RINGSUM_WORKERS")
    if rank is None or size is None:
        raise SettingError("set RANK and WORLD_SIZE, or start the workers with `ringsum run`")
    return int(rank), int(size)


@dataclass
class ObjectBroadcast:
    """A call of `broadcast_object_list`. PyTorch serializes the objects only on the source."""

    objects: list[Any]
    weights_only: bool

    def dump(self) -> list[bytes]:
        if not self.weights_only:
            return [*map(pickle.dumps, self.objects)]
        files = [io.BytesIO() for _ in self.objects]
        for each, file in zip(self.objects, files, strict=True):
            torch.save(each, file)
        return [file.getvalue() for file in files]

    def load(self, parts: Sequence[bytes]) -> None:
        if parts != self.dump():
            load = self._load_weights if self.weights_only else pickle.loads
            self.objects[:] = map(load, parts)

    @staticmethod
    def _load_weights(data: bytes) -> Any:
        return torch.load(io.BytesIO(data), weights_only=True)


def enclosing_object_broadcast() -> ObjectBroadcast | None:
    if (frame := _enclosing("broadcast_object_list")) is None:
        return None
    return ObjectBroadcast(frame.f_locals["object_list"], frame.f_locals.get("weights_only", False))


def enclosing_object_gather() -> Tensor | None:
    """The bytes of this worker's object, if we were called by a gather of objects."""
    frame = _enclosing("all_gather_object", "gather_object")
    return None if frame is None else frame.f_locals["input_tensor"]


def _enclosing(*functions: str) -> FrameType | None:
    frame: FrameType | None = sys._getframe()
    for _ in range(_FRAMES_SEARCHED):
        if frame is None:
            break
        if frame.f_code.co_name in functions and frame.f_globals is vars(distributed_c10d):
            return frame
        frame = frame.f_back
    return None
