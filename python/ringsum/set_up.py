"""Collectives before the first step: the ring that carries them, and a log of their answers.

Scripts call collectives before they have a model, and so before they can join the job. The job's
first workers form a small ring of its own for those. A worker that starts later runs the same lines
when the others are long past them, so it is answered from a log that every worker keeps.
"""

import base64
import json
import threading
import time
from collections import defaultdict
from collections.abc import Mapping
from concurrent.futures import Future, wait
from typing import Any

from ringsum import _core
from ringsum.errors import StepAborted
from ringsum.joining import join
from ringsum.ring import Ring
from ringsum.settings import Settings, resolve

_LOG_BYTES = 1 << 23
_POLL_SECONDS = 0.25

Gathered = dict[str, bytes]


class SetUp:
    def __init__(self, ring: Ring | None, given: Mapping[str, Any]) -> None:
        self.ring = ring
        """What carries collectives now. None for a latecomer, until its ring is attached."""
        self._own_ring: Ring | None = None
        self._observers: list[_core.Observer] = []
        self._log = b""
        self.is_complete = self._has_ended = False
        self._answers: defaultdict[str, list[Gathered]] = defaultdict(list)
        self._recorded: set[object] = set()
        if ring is None:
            settings = resolve(**given)
            self.name = settings.name
            self.ring = self._own_ring = self._find_job(settings)
        else:
            self.name = ring.name
            self.attach(ring)

    def attach(self, ring: Ring) -> None:
        # The job's ring needs all the first workers, so none of them still needs the small one.
        self.ring = ring
        if ring._core.collective_round() is None and not self.is_complete:
            self._fetch()
        self._publish()
        self.close()

    def close(self) -> None:
        if self._own_ring is not None:
            self._own_ring.close()
        self._own_ring, self._observers = None, []

    def record(self, call: object, kind: str, gathered: Gathered) -> None:
        """Once for each `call`, although it may be made again after an exception."""
        texts = {name: base64.b64encode(data).decode() for name, data in gathered.items()}
        line = json.dumps([kind, texts]).encode() + b"\n"
        if call not in self._recorded and len(self._log) + len(line) <= _LOG_BYTES:
            self._log += line
            self._recorded.add(call)
        self._publish()

    def end(self) -> None:
        """This worker has made a step, so none of its later calls is part of setting up."""
        self._has_ended = True

    def recall(self, kind: str, index: int, timeout: float, needed: bool) -> Gathered:
        """An answer of this kind, or nothing. Restarts may differ in calls of other kinds."""
        if self._has_ended or not needed:
            return {}
        deadline = time.monotonic() + timeout
        while index >= len(self._answers[kind]) and not self.is_complete:
            if time.monotonic() > deadline:
                raise StepAborted(
                    f"{self.name} joined a job that had begun, and called a {kind} for which no "
                    "worker has an answer. Every worker must make the same calls while it sets up"
                )
            if not self._fetch():
                time.sleep(_POLL_SECONDS)
        return self._answers[kind][index] if index < len(self._answers[kind]) else {}

    def _find_job(self, settings: Settings) -> Ring | None:
        """The small ring, or None if it turns out that the job has begun without this process."""
        jobs = (settings.job, f"{settings.job}-set-up")
        self._observers = [_core.Observer(settings.coordinator, j, settings.secret) for j in jobs]
        if self._fetch():
            return None
        joined: Future[Ring] = Future()

        def join_small_ring() -> None:
            try:
                joined.set_result(_join(jobs[1], settings))
            except BaseException as error:
                joined.set_exception(error)

        # The store may have forgotten a running job for a moment, so we go on looking for one.
        threading.Thread(target=join_small_ring, daemon=True).start()
        while not wait([joined], timeout=8 * _POLL_SECONDS).done:
            if self._fetch():
                joined.add_done_callback(
                    lambda late: None if late.exception() else late.result().close()
                )
                return None
        return joined.result()

    def _fetch(self) -> bool:
        """Takes in what the log has gained. Returns whether there was anything new."""
        found = self.ring._core.fetch_set_up_log() if self.ring is not None else None
        for observer in self._observers:
            try:
                found = found or observer.set_up_log()
            except ConnectionError:
                break
        if found is None:
            return False
        log, is_complete = found
        self.is_complete |= is_complete
        if not log.startswith(self._log) or log == self._log:
            return is_complete
        for kind, texts in map(json.loads, log[len(self._log) :].splitlines()):
            self._answers[kind].append({name: base64.b64decode(t) for name, t in texts.items()})
        self._log = log
        self._publish()
        return True

    def _publish(self) -> None:
        """A latecomer publishes no log until it has the whole, or others would take it for that."""
        if self.ring is not None and (self.is_complete or self.ring._core.collective_round() == 0):
            self.ring._core.publish_set_up_log(self._log)


def _join(job: str, settings: Settings) -> Ring:
    """The job needs all its first workers anyway, so this ring never goes on without one."""
    shared = ("coordinator", "name", "workers", "secret", "join_timeout", "step_timeout")
    return join(
        {"unused": (1,)},
        **{key: getattr(settings, key) for key in shared},
        job=job,
        min_workers=settings.workers,
        history=0,
        state_dir=settings.state_dir,
        listen=_next_port(settings.listen),
        advertise=_next_port(settings.advertise),
    )


def _next_port(address: str | None) -> str | None:
    """Both rings are open for a moment, so they cannot share a fixed port."""
    if address is None:
        return None
    host, _, port = address.rpartition(":")
    return f"{host}:{int(port) and int(port) + 1}"
