"""`join`, the way into a job."""

import logging
import operator
import os
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from numpy.typing import NDArray

from ringsum import _core
from ringsum.ring import Ring
from ringsum.settings import SettingError, resolve
from ringsum.state import Access, Arrays, Serialized, SharedState
from ringsum.widths import WIDTHS, is_compression_off

logger = logging.getLogger("ringsum")


def join(
    shapes: Mapping[str, Sequence[int]],
    coordinator: str | None = None,
    *,
    job: str | None = None,
    name: str | None = None,
    workers: int | None = None,
    rack: str | None = None,
    bits: int | None = None,
    tensor_bits: Mapping[str, int] | None = None,
    schedule: str | None = None,
    exact: Iterable[str] = (),
    divisor: str | None = None,
    min_workers: int | None = None,
    heartbeat_timeout: float | None = None,
    step_timeout: float | None = None,
    straggler_wait: float | str | None = None,
    join_timeout: float | None = None,
    state_dir: str | os.PathLike[str] | None = None,
    write_off_after: float | None = None,
    history: int | None = None,
    state: SharedState | Sequence[NDArray[Any]] | None = None,
    save_state: Callable[[], bytes] | None = None,
    load_state: Callable[[bytes], object] | None = None,
    same_start: bool = False,
    threads: int | None = None,
    secret: str | None = None,
    listen: str | None = None,
    advertise: str | None = None,
    tuning: Mapping[str, object] | None = None,
    patience: float | None = None,
) -> Ring:
    """Joins a job, and returns when its first ring has formed, or has taken this worker in.

    Every number and string also comes from `RINGSUM_<NAME>`. The name and the number of workers
    also come from torchrun, mpirun or Slurm, so `join(shapes)` is usually enough.

    Args:
        shapes: Each tensor's name and shape. The same on every worker, in any order.
        coordinator: `ringsum://host:port`, or `etcd://a:2379,b:2379,c:2379`.
        job: Tells apart jobs that share a coordinator.
        name: This worker's. A worker that restarts under the same name gets its residual back.
        workers: How many the first ring waits for. More may join later.
        rack: Workers of one rack keep most of their traffic inside it.
        bits: From 1 to 8 for each value, or 32 for no compression. By default 2.
        tensor_bits: Other widths for some tensors, by name. Give Muon's matrices 4.
        schedule: `auto` (the default), `nested`, `direct`, or the classic `flat` ring.
        exact: Tensors to sum uncompressed, such as a loss or a count of frames.
        divisor: For `ringsum.torch`: the exact tensor of one value that `Ring.divert` divides by.
        min_workers: Fewer than this refuse to go on. By default a majority of `workers`.
        heartbeat_timeout: Seconds of silence before a worker is evicted. By default 3.
        step_timeout: Seconds to wait for a live worker's gradient. By default 600.
        straggler_wait: Seconds that a step waits for its latest workers once the rest have begun,
            before it skips them. `inf` always waits, and makes runs reproducible. The default,
            `auto`, skips at most 3% of the workers, so a ring of fewer than 34 always waits.
        join_timeout: Seconds without progress before this call gives up. By default 300.
        state_dir: Where the residual outlives this process. By default shared memory.
        write_off_after: Seconds of absence before a residual is written off. By default 600.
        history: At least this many steps are kept for an evicted worker, whatever their size.
            By default as many as fit in one gradient's size.
        state: The model and optimizer, for a worker that is new or too far behind: a list of
            arrays that the trainer updates in place, or a `SharedState`. It is touched only on the
            caller's thread, inside `join`, `finish`, `allreduce` or `catch_up`. Without it, a
            worker that joins a running job simply starts at its current step.
        save_state: In place of `state`, for a small model: returns it as bytes.
        load_state: Takes what another worker's `save_state` returned.
        same_start: The first workers, too, all hold one worker's state when this returns.
        threads: How many encode and decode. It never changes a bit of the result.
        secret: Shared by the job's workers and coordinator. Needed beyond loopback.
        listen: `host` or `host:port`. By default the address that routes to the coordinator.
        advertise: What other workers should dial, if not where this one listens.
        tuning: Overrides the codec's settings, for experiments. See docs/accuracy.md.
        patience: The former name of `heartbeat_timeout`.

    Raises:
        JoinError: The message says what differs from the other workers, or who is missing.
    """
    access = _access(state, save_state, load_state)
    if is_compression_off():
        logger.warning("RINGSUM_UNCOMPRESSED is set, so every tensor travels as float32")
        bits, tensor_bits = 32, None
    settings = resolve(
        coordinator=coordinator,
        job=job,
        name=name,
        workers=workers,
        rack=rack,
        bits=bits,
        schedule=schedule,
        min_workers=min_workers,
        heartbeat_timeout=heartbeat_timeout,
        patience=patience,
        step_timeout=step_timeout,
        straggler_wait=straggler_wait,
        join_timeout=join_timeout,
        state_dir=state_dir,
        write_off_after=write_off_after,
        history=history,
        threads=threads,
        secret=secret,
        listen=listen,
        advertise=advertise,
        tuning=tuning or {},
        shares_model=access is not None,
        same_start=same_start,
    )
    checked = {key: _shape(key, shape) for key, shape in shapes.items()}
    exact = set(exact)
    if unknown := exact - checked.keys():
        raise SettingError(f"exact names tensors that shapes does not: {sorted(unknown)}")
    widths = dict(tensor_bits or {})
    if unknown := widths.keys() - checked.keys():
        raise SettingError(f"tensor_bits names tensors that shapes does not: {sorted(unknown)}")
    if wrong := {key: width for key, width in widths.items() if width not in WIDTHS}:
        raise SettingError(f"tensor_bits must be from 1 to 8, or 32, and has {wrong}")
    tensors = [(key, checked[key], key in exact, widths.get(key)) for key in sorted(checked)]
    if divisor is not None and (divisor not in exact or checked[divisor] != (1,)):
        raise SettingError(f"divisor must name an exact tensor of shape (1,), and not {divisor!r}")
    divisor_index = None if divisor is None else sorted(checked).index(divisor)

    log = _core.Log()
    try:
        config = _core.Config(tensors, divisor_index, settings, log)
    except ValueError as error:
        raise SettingError(str(error)) from None
    threading.Thread(target=_relay, args=(log, settings.name), daemon=True).start()
    core = _core.Ring(config, access)
    try:
        return Ring(core, checked, settings)
    except BaseException:
        # After Ctrl-C, the traceback would keep this worker alive, and its name from the retry.
        core.detach()
        raise


def _access(
    state: SharedState | Sequence[NDArray[Any]] | None,
    save: Callable[[], bytes] | None,
    load: Callable[[bytes], object] | None,
) -> Access | None:
    if save is not None and load is not None and state is None:
        return Access(Serialized(save, load), is_in_place=False)
    if save is not None or load is not None:
        raise SettingError("give both save_state and load_state, or neither, and not with state")
    if state is None:
        return None
    return Access(Arrays(state) if isinstance(state, Sequence) else state, is_in_place=True)


def _shape(name: str, shape: Sequence[int]) -> tuple[int, ...]:
    try:
        sizes = tuple(map(operator.index, shape))
        if isinstance(name, str) and min(sizes, default=0) >= 0:
            return sizes
    except TypeError:
        pass
    raise SettingError(f"shapes must map names to tuples of sizes, not {name!r} to {shape!r}")


def _relay(log: _core.Log, name: str) -> None:
    for level, line in iter(log.read, None):
        logger.log(level, "%s: %s", name, line)
