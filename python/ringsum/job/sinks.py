"""Where the log's records go: a function of the script's, TensorBoard, and the progress bar."""

import math
import os
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from numbers import Real
from typing import Any

from tqdm import tqdm

from ringsum.job.errors import JobError

Record = dict[str, Any]
Destination = Callable[[Record], object] | str | os.PathLike[str]

_TEXTS_SHOWN = 20
_SECONDS_BETWEEN_BARS, _SECONDS_BETWEEN_LINES = 0.2, 10.0


class Sink:
    def write(self, record: Record) -> None:
        raise NotImplementedError

    def close(self) -> None:
        """This worker is the scribe no longer. It may be again."""


def sinks_for(log: Destination | Sequence[Destination] | None) -> list[Sink]:
    if log is None:
        return []
    if isinstance(log, list | tuple):
        return [sink for each in log for sink in sinks_for(each)]
    if isinstance(log, str | os.PathLike):
        return [_TensorBoard(os.fspath(log))]
    if callable(log):
        return [_Function(log)]
    raise JobError(
        f"log= takes a folder for TensorBoard, a function of a record, or a list of those, and not "
        f"a {type(log).__name__}"
    )


class _Function(Sink):
    def __init__(self, function: Callable[[Record], object]) -> None:
        self._function = function

    def write(self, record: Record) -> None:
        self._function(record)


class _TensorBoard(Sink):
    """Each scribe begins a new file, since TensorBoard follows only a folder's newest."""

    def __init__(self, folder: str) -> None:
        try:
            from torch.utils.tensorboard import SummaryWriter
        except ImportError as error:
            raise JobError(f"log={folder!r} needs TensorBoard: pip install tensorboard") from error
        self._open = lambda: SummaryWriter(os.path.expanduser(folder))
        self._writer: SummaryWriter | None = None

    def write(self, record: Record) -> None:
        writer, self._writer = self._writer or self._open(), None  # One that fails is not kept.
        step = record.pop("step")
        for tag, value in _flattened(record):
            if isinstance(value, Real) and not (tag.startswith("ringsum/") and math.isnan(value)):
                writer.add_scalar(tag, value, step)
            elif isinstance(value, str | list):
                texts = [value] if isinstance(value, str) else value[:_TEXTS_SHOWN]
                writer.add_text(tag, "\n\n".join(map(str, texts)), step)
        writer.flush()
        self._writer = writer

    def close(self) -> None:
        writer, self._writer = self._writer, None
        if writer:
            writer.close()


class ProgressBar(Sink):
    """It is redrawn on a terminal, and anywhere else is a line now and then."""

    def __init__(self, steps: int | None, share_done: Callable[[], float | None]) -> None:
        self._steps, self._share_done = steps, share_done
        self._first: tuple[float, int, float] | None = None
        self._latest: Record = {}
        self._shown_at = -math.inf

    def write(self, record: Record) -> None:
        if "ringsum" not in record:
            return
        self._latest |= record
        self._first = self._first or (time.monotonic(), record["step"], self._share_done() or 0.0)
        gap = _SECONDS_BETWEEN_BARS if sys.stderr.isatty() else _SECONDS_BETWEEN_LINES
        if time.monotonic() - self._shown_at >= gap:
            self._show("\r" if sys.stderr.isatty() else "\n")

    def close(self) -> None:
        self._show("\n")
        self._first = None

    def _show(self, end: str) -> None:
        if self._first is None:
            return
        (began, first_step, first_share), step = self._first, self._latest["step"]
        self._shown_at, ends = time.monotonic(), [self._steps] if self._steps else []
        if (share := self._share_done() or 0.0) > first_share and step > first_step:
            ends.append(step + round((1 - share) * (step - first_step) / (share - first_share)))
        losses = (f"{k} {v:.4g}" for k, v in self._latest.items() if k.startswith("loss"))
        line = tqdm.format_meter(
            step,
            min(ends, default=0),
            self._shown_at - began if step > first_step else 0.0,
            ncols=100,
            prefix=f"epoch {self._latest['epoch']}",
            unit="step",
            postfix=", ".join([*losses, f"{self._latest['ringsum']['workers']} workers"]),
            initial=first_step,
        )
        print(line, end=end, file=sys.stderr, flush=True)


def _flattened(record: Record, prefix: str = "") -> Iterator[tuple[str, Any]]:
    for key, value in record.items():
        if isinstance(value, dict):
            yield from _flattened(value, f"{prefix}{key}/")
        else:
            yield f"{prefix}{key}", value.tolist() if hasattr(value, "tolist") else value
