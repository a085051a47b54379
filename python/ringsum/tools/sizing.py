"""The most memory that a worker needs besides its gradient. docs/fleet-reference.md explains it."""

from dataclasses import dataclass

# All in gradients. In a flush, one step's messages are as large as the gradient itself.
# The residual has two versions, each in float32 with a second account of one byte a value.
RESIDUAL = 2.5
_SUMS = _LOCAL_SUM = _OWED_SUM = _HISTORY = 1
_WIDEST_MESSAGES = 1.3
_SKIPPED_STEPS = 2

# Below these, a buffer is sized for quick steps and not by the gradient.
_LEAST_HISTORY_BYTES = 16 << 20
_LEAST_SKIPPED_BYTES = 64 << 20
# Threads, connections, and what a returning worker fetches ahead.
_FIXED_BYTES = 96 << 20
_FEWEST_WORKERS_THAT_SKIP = 3
_MOST_DONORS = 256

ADAMW_STATE_BYTES_PER_VALUE = 12


@dataclass(frozen=True)
class Memory:
    usual: int
    """In bytes, while all is well."""
    shared: int
    """The part of that which all of a replica's processes map. The first has the rest."""
    parts: dict[str, int]
    """The most bytes that each use can take."""

    @property
    def peak(self) -> int:
        return sum(self.parts.values())


def held(values: float, state: float | None = None) -> float:
    """The bytes of the model, its optimizer and its gradient."""
    return 4 * values + (ADAMW_STATE_BYTES_PER_VALUE * values if state is None else state)


def memory(
    values: float,
    workers: int,
    *,
    bits: int = 2,
    state: float | None = None,
    is_replica: bool = False,
) -> Memory:
    """`state` is the bytes of the model and its optimizer. By default they are AdamW's."""
    gradient = 4 * values
    state = ADAMW_STATE_BYTES_PER_VALUE * values if state is None else state
    may_skip = workers >= _FEWEST_WORKERS_THAT_SKIP
    parts = {
        "residual": RESIDUAL * gradient,
        "sums": _SUMS * gradient,
        "local sum": is_replica * _LOCAL_SUM * gradient,
        "messages": _WIDEST_MESSAGES * gradient + _FIXED_BYTES,
        "owed sum": (bits < 32) * _OWED_SUM * gradient,
        "history": max(_HISTORY * gradient, _LEAST_HISTORY_BYTES),
        "skipped steps": may_skip * max(_SKIPPED_STEPS * gradient, _LEAST_SKIPPED_BYTES),
        "snapshot": min(state, 2 * state / min(max(workers - 1, 1), _MOST_DONORS)),
    }
    shared = (RESIDUAL + _SUMS + is_replica * _LOCAL_SUM) * gradient
    usual = shared + (0.1 + bits / 32) * gradient
    return Memory(int(usual), int(shared), {use: int(size) for use, size in parts.items() if size})
