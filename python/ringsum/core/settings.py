"""Fills in `join`'s arguments from the environment and the defaults, and checks them."""

import logging
import math
import os
import socket
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, fields
from typing import Any, cast

from ringsum.core import launchers
from ringsum.core.addresses import socket_address
from ringsum.core.errors import SettingError
from ringsum.core.files import is_url
from ringsum.core.widths import (
    DEFAULT_COMPRESSION,
    MOST_COMPRESSION,
    WIDTHS,
    bits_for,
    narrows_first_hops,
)

logger = logging.getLogger("ringsum")

_YES, _NO = ("1", "true", "yes", "on"), ("0", "false", "no", "off")

_FEWEST_THAT_SKIP_UNASKED = 34
"""A smaller job's script may count on every worker, as when rank 0 evaluates and then saves."""


def _wait(value: str | float) -> float | None:
    if value == "auto":
        return None
    if not float(value) >= 0:
        raise ValueError("it must be a number of seconds, inf or auto")
    return float(value)


def _whole(value: str | float) -> int:
    if not float(value).is_integer():
        raise ValueError("it must be a whole number")
    return int(float(value))


def _count(value: str | float) -> int:
    if not 0 <= _whole(value) < launchers.GENERATIONS:
        raise ValueError("it must be from 0 up, and have at most 12 digits")
    return _whole(value)


def _switch(value: object) -> bool:
    word = str(value).strip().lower()
    if word not in _YES + _NO:
        raise ValueError("it must be 1 or 0")
    return word in _YES


def _record(place: str | os.PathLike[str] | bool) -> str | None:
    word = str(place).strip().lower()
    if word in _YES:
        raise ValueError("give the folder or the URL that is to hold it")
    return None if word in _NO else os.fspath(cast(str, place))


def _folder(path: str | os.PathLike[str]) -> str:
    if is_url(path):
        raise ValueError("it must be a folder of this machine, and not a URL")
    return os.path.abspath(os.path.expanduser(path))


def _positive(value: str | float) -> float:
    if not float(value) > 0:
        raise ValueError("it must be above zero")
    return float(value)


def _by(parse: Callable[[Any], Any], default: object = None) -> Any:
    """A setting that depends on no other."""
    return field(metadata={"parse": parse, "default": default})


@dataclass(frozen=True, kw_only=True)
class Settings:
    """All that a worker is told, as `join` documents it."""

    coordinator: str
    job: str
    name: str
    rank: int | None
    """The script's, the launcher's, or that of a name like w3."""
    workers: int
    host: str
    rack: str = _by(str, "")
    bits: int
    compression: float | None
    """What chose `bits`, unless the caller did."""
    schedule: str = _by(str, "auto")
    min_workers: int | None
    """None for a majority, which follows the job's size."""
    heartbeat_timeout: float
    step_timeout: float = _by(_positive, 600.0)
    straggler_wait: float | None
    """None for `auto`."""
    state_dir: str | None = _by(_folder)
    threads: int | None = _by(lambda value: _whole(_positive(value)))
    join_timeout: float = _by(_positive, 300.0)
    write_off_after: float = _by(_positive, 600.0)
    history: int | None = _by(_count)
    secret: str | None = _by(str)
    listen: str | None = _by(socket_address)
    advertise: str | None = _by(socket_address)
    tuning: list[tuple[str, str]]
    shares_model: bool
    stateless: bool = _by(_switch, False)
    same_start: bool
    repeats_work: bool
    lockstep: bool
    patience: float
    exit_on_loss: bool = _by(_switch, True)
    record: str | None = _by(_record)
    start: launchers.Start
    start_id: int
    rejoin: bool = _by(_switch, False)

    def __post_init__(self) -> None:
        if self.min_workers is not None and not 1 <= self.min_workers <= self.workers:
            raise SettingError(
                f"min_workers is {self.min_workers}, and must be from 1 to workers ({self.workers})"
            )
        if self.bits not in WIDTHS:
            raise SettingError(f"bits is {self.bits}, and must be from 1 to 8, or 32")
        if self.same_start and not self.shares_model:
            raise SettingError("same_start needs state, or save_state and load_state")

    @property
    def narrow_first_hops(self) -> bool:
        return self.compression is not None and narrows_first_hops(self.bits)

    def __repr__(self) -> str:
        return f"Settings(job={self.job!r}, name={self.name!r})"  # never the secret


def resolve(*, shares_model: bool = False, **given: Any) -> Settings:
    """Takes each setting from `given`, else from `RINGSUM_<NAME>`, else from the launcher."""

    def setting(key: str, parse: Callable[[Any], Any], default: object = None) -> Any:
        value = given.get(key)
        if value is None:
            value = os.environ.get(f"RINGSUM_{key.upper()}") or default
        try:
            return None if value is None else parse(value)
        except (TypeError, ValueError, OSError) as error:
            raise SettingError(f"{key} cannot be {value!r}: {error}") from None

    def required(key: str, parse: Callable[[Any], Any], default: object = None) -> Any:
        if (value := setting(key, parse, default)) is None:
            raise SettingError(
                f"{key} is not set: pass it to join(), set RINGSUM_{key.upper()}, "
                "or start the workers with `ringsum run`"
            )
        return value

    if os.environ.get("RINGSUM_REPLICA") and given.get("name") is None:
        raise SettingError(
            "RINGSUM_REPLICA says that this process is one of a replica's, and only "
            "ringsum.replicas.DataParallel and Job can train so. For ddp_hook and the ringsum "
            "backend, give `ringsum run` --group job: see docs/replicas.md"
        )
    _warn_of_gpu_codec()
    said = {
        key: setting(key, parse)
        for key, parse in (("name", str), ("rank", _whole), ("workers", _whole))
        if given.get(key) is not None
    }
    place = launchers.place(**said)
    coordinator = required("coordinator", str)
    workers = required("workers", _whole, place.workers)
    bits, compression = resolve_width(given)
    lockstep = bool(given.get("lockstep"))  # Only the script knows whether it applies every step.
    patience = setting("patience", _positive, 60.0)
    min_workers: int | None
    if lockstep:
        min_workers, straggler_wait, heartbeat = workers, math.inf, min(3.0, patience / 2)
    elif setting("patience", float) is not None:
        raise SettingError(
            "patience and RINGSUM_PATIENCE are for a job in lockstep. This one evicts a silent "
            "worker instead: give that time as heartbeat_timeout or RINGSUM_HEARTBEAT_TIMEOUT"
        )
    else:
        min_workers = setting("min_workers", _whole)
        may_skip = workers >= _FEWEST_THAT_SKIP_UNASKED or given.get("repeats_work")
        straggler_wait = setting("straggler_wait", _wait, None if may_skip else math.inf)
        heartbeat = 3.0
    start = launchers.start(setting("generation", _count, 0), lockstep=lockstep)
    return Settings(
        **{it.name: setting(it.name, **it.metadata) for it in fields(Settings) if it.metadata},
        coordinator=coordinator,
        job=setting("job", str, launchers.job_name(workers)),
        name=place.name or required("name", str),
        rank=place.rank,
        workers=workers,
        host=setting("host", str, socket.gethostname()),
        bits=bits,
        compression=compression,
        min_workers=min_workers,
        heartbeat_timeout=setting("heartbeat_timeout", _positive, heartbeat),
        straggler_wait=straggler_wait,
        tuning=[(key, str(v).lower()) for key, v in (given.get("tuning") or {}).items()],
        shares_model=shares_model,
        same_start=given.get("same_start", False),
        repeats_work=bool(given.get("repeats_work")),
        lockstep=lockstep,
        patience=patience,
        start=start,
        start_id=launchers.start_id(start, workers, lockstep=lockstep),
    )


def is_compression_off() -> bool:
    """`ringsum compare` sets this for its float32 runs. It overrides all that a script asks for."""
    # Gains float32's accuracy, which on the recognizer was 3.9% better than the default's. Off
    # since it sends 16 times the bytes. Set it for a baseline, or to rule compression out as a
    # cause. See journal/reaching-16x.md.
    value = os.environ.get("RINGSUM_UNCOMPRESSED") or "0"
    try:
        return _switch(value)
    except ValueError as error:
        raise SettingError(f"RINGSUM_UNCOMPRESSED cannot be {value!r}: {error}") from None


def resolve_width(given: Mapping[str, Any]) -> tuple[int, float | None]:
    """`bits` and `compression`. Either one in `given` overrides both in the environment."""
    keys = ("bits", "compression")
    asked = {key: given[key] for key in keys if given.get(key) is not None}
    asked = asked or {key: v for key in keys if (v := os.environ.get(f"RINGSUM_{key.upper()}"))}
    if len(asked) > 1:
        raise SettingError("give bits or compression, and not both")
    key, value = next(iter(asked.items()), ("compression", DEFAULT_COMPRESSION))
    try:
        if key == "bits":
            return _whole(value), None
        if not 1 <= float(value) <= MOST_COMPRESSION:
            raise ValueError(f"it must be from 1 to {MOST_COMPRESSION}")
    except ValueError as error:
        raise SettingError(f"{key} cannot be {value!r}: {error}") from None
    return bits_for(float(value)), float(value)


def _warn_of_gpu_codec() -> None:
    word = os.environ.get("RINGSUM_GPU_CODEC", "").strip().lower()
    if word and word not in _NO:
        logger.warning(
            "RINGSUM_GPU_CODEC=%s has no effect: this release has no GPU kernel for its codec, "
            "so the CPU compresses the gradients. Unset it, and see docs/gpu.md",
            word,
        )
