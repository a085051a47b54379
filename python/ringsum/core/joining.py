"""`join`, the way into a job."""

import _thread
import logging
import operator
import os
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ringsum import _core
from ringsum.core import launchers
from ringsum.core.coordinator import served_here
from ringsum.core.errors import JoinError, NameSpent, RingDead, SettingError
from ringsum.core.options import Options
from ringsum.core.record import Scribe
from ringsum.core.reporting import LOCKSTEP, report, report_formed, report_joining
from ringsum.core.ring import Ring
from ringsum.core.settings import Settings, is_compression_off, resolve
from ringsum.core.state import Access, Arrays, Serialized, SharedState
from ringsum.core.storage import storage_at
from ringsum.core.widths import WIDTHS, wider_tensors

if TYPE_CHECKING:
    from typing_extensions import Unpack

logger = logging.getLogger("ringsum")

_overwritten: set[int | None] = set()
"""The digests of states in which a `join` that raised has left a copy, or a part of one."""


def join(
    shapes: Mapping[str, Sequence[int]],
    coordinator: str | None = None,
    *,
    name: str | None = None,
    workers: int | None = None,
    bits: int | None = None,
    exact: Iterable[str] = (),
    state: SharedState | Sequence[NDArray[Any]] | None = None,
    cancel: threading.Event | None = None,
    desk: _core.Desk | None = None,
    **options: "Unpack[Options]",
) -> Ring:
    """Joins a job, and returns when its first ring has formed, or has taken this worker in.

    Every number and string also comes from `RINGSUM_<NAME>`. The name and the number of workers
    also come from torchrun, mpirun or Slurm, so `join(shapes)` is usually enough.

    Args:
        shapes: Each tensor's name and shape. The same on every worker, in any order.
        coordinator: `ringsum://host:port`, or `etcd://a:2379,b:2379,c:2379`.
        name: This worker's. A worker that restarts under the same name gets its residual back.
        workers: How many the first ring waits for. More may join later.
        bits: From 1 to 8 for every value, or 32 for no compression. Muon needs 4. By default
            `compression=16` chooses, and gives most tensors 2.
        exact: Tensors to sum uncompressed, such as a loss or a count of frames.
        state: The model and optimizer, for a worker that is new or too far behind: a list of
            arrays that the trainer updates in place, or a `SharedState`. It is touched only on the
            caller's thread, inside `join`, `finish`, `allreduce` or `catch_up`, and in a restart's
            set-up also inside `load_state_dict` or a save. Without it, a worker that comes
            after the job's first step is refused, unless it says `stateless=True`.
        cancel: If any thread sets it while this call waits, the call raises `Cancelled`.
        desk: For `Job`: where the orders of `ringsum save` and `ringsum pause` arrive.
        options: See `Compression`, `Network`, `Timeouts` and `Recovery` in `ringsum.core.options`.

    Raises:
        JoinError: The message says what differs from the other workers, or who is missing.
    """
    if unknown := options.keys() - Options.__optional_keys__:
        raise TypeError(f"join() got an unexpected keyword argument {min(unknown)!r}")
    report_joining()
    if options.get("lockstep"):
        report(LOCKSTEP)
    if launchers.DRILL_AWAITS_A_JOB in os.environ:
        raise SettingError(
            "`ringsum drill` tries a script that uses ringsum.torch.Job; see docs/job.md. To try "
            "one with its own loop, kill a worker under `ringsum run --restarts 1`"
        )
    access = _access(state, options.get("save_state"), options.get("load_state"))
    if is_compression_off():
        logger.warning("RINGSUM_UNCOMPRESSED is set, so every tensor travels as float32")
        bits, options["compression"], options["tensor_bits"] = 32, None, None
    given = {"coordinator": coordinator, "name": name, "workers": workers, "bits": bits, **options}
    settings = resolve(shares_model=access is not None, **given)
    if not (options.get("job") or os.environ.get("RINGSUM_JOB")):
        has_own_store = settings.coordinator in served_here
        launchers.refuse_a_nameless_launch(settings.workers, has_own_store=has_own_store)
    checked = {key: _shape(key, shape) for key, shape in shapes.items()}
    exact, divisor = set(exact), options.get("divisor")
    widths = _widths(checked, exact, options.get("tensor_bits") or {}, settings)
    tensors = [(key, checked[key], key in exact, widths.get(key)) for key in sorted(checked)]
    if divisor is not None and (divisor not in exact or checked[divisor] != (1,)):
        raise SettingError(f"divisor must name one exact value, and not {divisor!r}")
    divisor_index = None if divisor is None else sorted(checked).index(divisor)
    spare = options.get("spare_tensors", 0)
    if spare and not (0 < spare < len(checked) and exact >= set(sorted(checked)[-spare:])):
        raise SettingError("spare_tensors must count exact tensors that sort after another")

    record = storage_at(settings.record) if settings.record else None
    log = _core.Log()
    try:
        config = _core.Config(tensors, divisor_index, spare, settings, log, desk)
    except ValueError as error:
        raise SettingError(str(error)) from None
    # `start` waits on a lock that an interrupt can break, and only the main thread is interrupted.
    relay = threading.Thread(target=_relay, args=(log, settings.name), daemon=True)
    _thread.start_new_thread(relay.start, ())
    # `ringsum.torch`, which gives the divisor, watches over its model by itself.
    watched = access if divisor is None else None
    before = watched.digest() if watched and _overwritten else None
    if watched and before in _overwritten:
        watched.refusal = (
            f"{settings.name} would start a new run from a state that is half overwritten, or "
            "is a dead run's copy, since an earlier join() raised after it had begun to load "
            "the job's. Restart this worker, or set the state anew before the next join()"
        )
    try:
        core = _core.Ring(config, access, cancel)
    except BaseException as error:
        # A whole copy may then be only of the first worker's state, which a run may start from.
        is_first = settings.same_start and not isinstance(error, JoinError | RingDead)
        is_spoilt = watched and (watched.is_half_written or (watched.has_loaded and not is_first))
        if watched and is_spoilt and (digest := watched.digest()) is not None:
            _overwritten.add(digest)
        if isinstance(error, NameSpent):
            logger.error("%s", error)  # Python prints no `SystemExit`.
        if type(error) is JoinError and "workers have arrived" in str(error):
            error.args = (f"{error}{launchers.origin_of(settings.job, settings.workers)}",)
        raise
    try:
        if watched and watched.refusal:
            raise JoinError(watched.refusal)
        _overwritten.discard(before)
        report_formed()
        scribe = None
        if record and (recorder := core.recorder()):
            _thread.start_new_thread((scribe := Scribe(recorder, record, settings.name)).start, ())
        return Ring(core, checked, settings, widths | dict.fromkeys(exact, 32), watched, scribe)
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
    if isinstance(state, Sequence):
        if not all(isinstance(array, np.ndarray) and array.flags.writeable for array in state):
            raise SettingError("state must hold NumPy arrays that can be written to in place")
        return Access(Arrays(state), is_in_place=True)
    if not all(callable(getattr(state, call, None)) for call in ("describe", "prepare", "loaded")):
        kind = type(state).__name__
        raise SettingError(f"state must be a list of arrays or a SharedState, and is a {kind}")
    return Access(state, is_in_place=True)


def _widths(
    shapes: Mapping[str, tuple[int, ...]],
    exact: set[str],
    widths: Mapping[str, int],
    settings: Settings,
) -> dict[str, int]:
    """Of the tensors that have their own: the caller's, and those that `compression` chooses."""
    if unknown := exact - shapes.keys():
        raise SettingError(f"exact names tensors that shapes does not: {sorted(unknown)}")
    if unknown := widths.keys() - shapes.keys():
        raise SettingError(f"tensor_bits names tensors that shapes does not: {sorted(unknown)}")
    if wrong := {key: width for key, width in widths.items() if width not in WIDTHS}:
        raise SettingError(f"tensor_bits must be from 1 to 8, or 32, and has {wrong}")
    if settings.compression is None:
        return dict(widths)
    free = {key: shape for key, shape in shapes.items() if key not in exact and key not in widths}
    wider = wider_tensors(free, settings.compression)
    logger.info(
        "%s: compression=%g gives %d tensors %d bits a value, and %d small ones more; "
        "see ring.tensor_bits",
        *(settings.name, settings.compression, len(free) - len(wider), settings.bits, len(wider)),
    )
    return {**wider, **widths}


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
