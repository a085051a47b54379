"""Registers the `torch.distributed` backend "ringsum", and gives each of its groups a ring."""

import itertools
import os
from collections.abc import Iterator
from datetime import timedelta
from typing import Any, NoReturn, cast
from urllib.parse import parse_qsl, urlparse

import torch.distributed as dist
from torch._C._distributed_c10d import Store
from torch.distributed.rendezvous import register_rendezvous_handler

from ringsum.core import launchers
from ringsum.core.addresses import later_port
from ringsum.core.coordinator import served_here
from ringsum.core.errors import SettingError
from ringsum.core.joining import join
from ringsum.core.settings import resolve
from ringsum.torch.errors import Unsupported
from ringsum.torch.group import NAME, Group
from ringsum.torch.meeting import SecretStore, is_confined_to_loopback, signed, verified

__all__ = ["NAME", "Group", "init", "place"]

NO_ADDRESS = "unused.invalid"
"""A MASTER_ADDR for a framework that demands one, where the job has none."""
_worlds = itertools.count()
"""Numbers this process's default groups, so that one never joins what is left of the last."""
_stores: list[SecretStore] = []
"""PyTorch holds only the native half of a store, so the Python half is kept alive here."""


def init(timeout: timedelta | None = None) -> None:
    """Makes a default group on this backend, with or without MASTER_ADDR, unless there is one."""
    if dist.is_initialized():
        return
    env = os.environ
    if is_confined_to_loopback():
        # Gloo would listen wherever this machine's name leads.
        env.setdefault("GLOO_SOCKET_IFNAME", "lo")
    has_address = env.get("MASTER_ADDR", NO_ADDRESS) != NO_ADDRESS
    if not has_address or not {"MASTER_PORT", "RANK", "WORLD_SIZE"} <= env.keys():
        dist.init_process_group(NAME, f"{NAME}://", timeout)
    elif env.get("TORCHELASTIC_USE_AGENT_STORE") == "True":  # torchrun has opened its own there.
        dist.init_process_group(NAME, "env://", timeout)
    else:
        rank, size = int(env["RANK"]), int(env["WORLD_SIZE"])
        _stores.append(store := SecretStore(rank, size, len(_stores), timeout))
        try:
            dist.init_process_group(NAME, timeout=timeout, world_size=size, rank=rank, store=store)
        except BaseException:
            store.close()
            raise
        cast(Group, dist.group.WORLD).on_shutdown = store.close


def place() -> dict[str, Any]:
    """The arguments of `join` that a default group on this backend has settled for all ranks."""
    world = dist.group.WORLD if dist.is_initialized() else None
    if not isinstance(world, Group):
        return {}
    return {"rank": world.rank(), "workers": world.size(), "job": world.job}


def _create(group: Any, _options: object) -> Group:
    world = dist.group.WORLD if dist.is_initialized() else None
    if world is None:
        settings = resolve(rank=group.group_rank, workers=group.group_size, lockstep=True)
        job, rank, number = _job_of_rank_0(group, settings.job), group.group_rank, 0
        ring_name = f"{job}-group{next(_worlds) or ''}"
    elif isinstance(world, Group):
        settings = resolve(**place(), lockstep=True)
        job, rank, number = world.job, world.rank(), next(world.subgroups)
        ring_name = f"{world.ring_name}-{group.group_id}"
    else:
        raise Unsupported(
            f'a group on "{NAME}" needs the default group to be on it too. Call '
            f'init_process_group("{NAME}"), or use model.collectives'
        )
    ring = join(
        {"unused": (1,)},
        job=ring_name,
        name=f"w{rank}",
        workers=group.group_size,
        lockstep=True,
        rejoin=True,
        history=0,
        listen=later_port(settings.listen, 1 + number),
        advertise=later_port(settings.advertise, 1 + number),
    )
    names = [f"w{each}" for each in group.global_ranks_in_group or range(group.group_size)]
    return Group(ring, names, group.timeout.total_seconds(), job, ring_name)


def _job_of_rank_0(group: Any, own: str) -> str:
    """The script says that these ranks are one job, even if each has a Slurm job of its own."""
    is_named = os.environ.get("RINGSUM_JOB")
    if group.store.check([_NO_STORE]):
        if not is_named:
            has_own_store = os.environ.get("RINGSUM_COORDINATOR") in served_here
            launchers.refuse_a_nameless_launch(group.group_size, has_own_store=has_own_store)
        return own
    if group.group_rank == 0:
        job = own if is_named else launchers.name_for_a_group(group.group_size)
        group.store.set("job", signed(job))
    return verified(group.store.get("job"))


_NO_STORE = "no store"


class _NoStore(Store):
    """Stands in for the store on rank 0. It is enough for a Gloo group of all ranks, as Lightning
    makes for `prepare_data`: each rank sets its address, and then gets the others'."""

    def __init__(self) -> None:
        super().__init__()
        self._values: dict[str, Any] = {}

    def set(self, key: str, value: Any) -> None:
        if not isinstance(world := dist.group.WORLD, Group):
            self._refuse()
        what = "addresses for a Gloo group, which needs MASTER_ADDR unless it has all ranks"
        self._values.update(world.collectives.gather_objects((key, value), what=what).values())

    def get(self, key: str) -> Any:
        return self._values[key] if key in self._values else self._refuse()

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        for key in keys:
            self.get(key)

    def check(self, keys: list[str]) -> bool:
        return all(key.endswith(_NO_STORE) for key in keys)

    def _refuse(self, *_: object) -> NoReturn:
        raise Unsupported("this needs PyTorch's own store, so set MASTER_ADDR and MASTER_PORT")

    add = compare_set = _refuse  # type: ignore[assignment]


_no_store = _NoStore()


def _rendezvous(url: str, **_: object) -> Iterator[tuple[Store, int, int]]:
    """For `init_method="ringsum://"`. The ranks meet at the job's coordinator alone."""
    said = {key: int(value) for key, value in parse_qsl(urlparse(url).query)}
    _name, rank, size = launchers.place(rank=said.get("rank"), workers=said.get("world_size"))
    if rank is None or size is None:
        raise SettingError("give init_process_group rank= and world_size=, or use a launcher")
    yield _no_store, rank, size


dist.Backend.register_backend(NAME, _create, extended_api=True, devices=["cpu", "cuda"])
register_rendezvous_handler(NAME, _rendezvous)
