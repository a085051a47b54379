"""The keywords of `join` that most jobs leave alone, by what they are for."""

import os
from collections.abc import Callable, Mapping
from typing import Literal, TypedDict


class Compression(TypedDict, total=False):
    """The same on every worker, except for `threads`."""

    compression: float | None
    """From 1 to 25, and by default 16: a float32 ring's bytes over this job's, at 256 workers.
    It chooses each tensor's width from the shapes alone, in place of `bits`."""
    tensor_bits: Mapping[str, int] | None
    """Widths for some tensors, by name. `compression` is then that of the rest."""
    schedule: str | None
    """`auto` (the default), `nested`, `direct`, or the classic `flat` ring."""
    tuning: Mapping[str, object] | None
    """Overrides the codec's settings, for experiments. See docs/accuracy.md."""
    divisor: str | None
    """For `ringsum.torch`: the exact tensor of one value that `Ring.divert` divides by."""
    spare_tensors: int
    """For `ringsum.torch`: so many exact tensors, the last by name, are absent from most steps."""
    threads: int | None
    """How many encode and decode. It never changes a bit of the result."""


class Network(TypedDict, total=False):
    rank: int | None
    """This worker's number, from which its default name is made. By default the launcher's."""
    job: str | None
    """Tells apart jobs that share a coordinator."""
    secret: str | None
    """Shared by the job's workers and coordinator. Beyond loopback, at least 16 characters."""
    host: str | None
    """This machine, as the status and the report name it. By default its host name."""
    rack: str | None
    """A name, or a path such as `hall/rack`. Most traffic stays inside each place that it names."""
    listen: str | None
    """`host` or `host:port`. By default the address that routes to the coordinator."""
    advertise: str | None
    """What other workers should dial, if not where this one listens."""


class Timeouts(TypedDict, total=False):
    """In seconds."""

    heartbeat_timeout: float | None
    """Of silence, before a worker is evicted. By default 3."""
    patience: float | None
    """In lockstep, how long a pause, a cut or a slow link is waited out. By default 60."""
    straggler_wait: float | str | None
    """How long a step waits for its latest workers once the rest have begun, before it skips them.
    `inf` always waits, and makes runs reproducible. `auto` waits for as long as their gradients
    are worth. That is the default, but for `join` with under 34 workers, where it is `inf`."""
    step_timeout: float | None
    """To wait for a live worker's gradient. By default 600."""
    join_timeout: float | None
    """Without progress, before `join` gives up. By default 300."""
    write_off_after: float | None
    """Of absence, before a residual is written off. By default 600."""


class Recovery(TypedDict, total=False):
    lockstep: bool
    """Every step has all `workers`, and the loss of one ends them all with `WorkerLost`."""
    exit_on_loss: bool | None
    """False lets the process outlive that, as workers that are threads need."""
    generation: int | None
    """How often the launcher has started the whole job again. A larger one replaces a run."""
    # Gains a worker that returns to a job after `leave()` or `close()`, or runs it again. Off since
    # a restart could then enter a later job of the same name. Turn it on if every `join` of this
    # name is for one job. See journal/a-name-serves-one-job.md.
    rejoin: bool | None
    """This worker may enter a job that it has finished."""
    min_workers: int | None
    """Fewer than this refuse to go on. By default a majority of the job's size as it changes."""
    state_dir: str | os.PathLike[str] | None
    """Where the residual outlives this process. By default shared memory."""
    record: str | os.PathLike[str] | Literal[False] | None
    """A folder or an object store's URL, in which the job keeps a record for `ringsum report`."""
    history: int | None
    """At least this many steps are kept for an evicted worker, whatever their size. By default as
    many as fit in one gradient's size."""
    save_state: Callable[[], bytes] | None
    """In place of `state`, for a small model: returns it as bytes."""
    load_state: Callable[[bytes], object] | None
    """Takes what another worker's `save_state` returned."""
    stateless: bool | None
    """This worker may enter a running job with no `state`, since its gradients depend on no earlier
    step, or its script fetches the current weights by itself."""
    # Gains first workers that need no common seed or checkpoint; its time was not measured against
    # a start without it. Off since it needs `state` or `save_state`, and the job then needs all its
    # workers until that has spread. Turn it on if they may start with different weights. See
    # journal/state-transfer.md.
    same_start: bool
    """The first workers, too, all hold one worker's state when `join` returns."""
    # Gains up to 2% beside a slow worker, and more in a small ring. Off since only the script knows
    # that no worker has data of its own. `Job` turns it on. See journal/one-rule.md.
    repeats_work: bool
    """The script computes a skipped batch again, so a slow worker's data need not be waited for."""


class Options(Compression, Network, Timeouts, Recovery, total=False):
    """All of them."""
