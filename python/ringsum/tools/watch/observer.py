"""Asks a job how it is: one read of the store and a few calls to members, whatever its size.

Only while racks may help does it ask every member, and then once a minute at most.
"""

import json
import os
import time
from contextlib import suppress
from typing import Any

from ringsum import _core
from ringsum.tools.watch import findings, racks
from ringsum.tools.watch.status import (
    Absentee,
    Finding,
    Member,
    Metrics,
    Rendezvous,
    Ring,
    Sample,
    State,
    Status,
    Transfer,
    WriteOff,
)

_SURVEY_EVERY_SECONDS = 60.0


class Observer:
    """By default the secret is `RINGSUM_SECRET`. Raises ValueError if the URL makes no sense."""

    def __init__(self, coordinator: str, job: str, secret: str | None = None) -> None:
        self.coordinator = coordinator
        self.job = job
        self.secret = secret or os.environ.get("RINGSUM_SECRET")
        self.native = _core.Observer(coordinator, job, self.secret)
        """For the orders and questions whose answers need no reading."""
        self._next_survey = 0.0
        self._flows: list[racks.Flow] = []

    def look(self) -> Status:
        try:
            seen = json.loads(self.native.look())
        except (ConnectionError, PermissionError) as error:
            return self._status(State.UNREACHABLE, [findings.of_store(error)])
        if seen["rendezvous"]:
            rendezvous = Rendezvous(**seen["rendezvous"])
            return self._status(
                State.FORMING, [findings.of_rendezvous(rendezvous)], rendezvous=rendezvous
            )
        if not seen["metrics"]:
            state, finding = findings.of_no_answer(self.job, seen["unanswered"])
            return self._status(state, [finding])
        if not seen["ring"]:
            return self._status(State.CHANGING, [findings.of_lost_view(self.job)])
        ring, metrics = _ring(seen["ring"]), _metrics(seen["metrics"])
        return self._status(
            _state(metrics),
            findings.of_ring(ring, metrics, self._advice(ring, metrics)),
            ring=ring,
            metrics=metrics,
            transfers=[Transfer(**each) for each in seen["transfers"]],
        )

    def _advice(self, ring: Ring, metrics: Metrics) -> Finding | None:
        has_racks = len({member.rack for member in ring.members}) > 1
        if has_racks or _state(metrics) is not State.STEPPING or not racks.may_help(metrics):
            return None
        if time.monotonic() >= self._next_survey:
            self._next_survey = time.monotonic() + _SURVEY_EVERY_SECONDS
            with suppress(ConnectionError, PermissionError):
                self._flows = [racks.Flow(**each) for each in json.loads(self.native.survey())]
        return racks.suggest(ring, metrics, self._flows)

    def _status(self, state: State, found: list[Finding], **parts: Any) -> Status:
        return Status(self.job, self.coordinator, state, found, **parts)


def _state(metrics: Metrics) -> State:
    if metrics.blocked:
        return State.BLOCKED
    if metrics.changing:
        return State.CHANGING
    is_waiting = metrics.awaited or metrics.silent or metrics.awaited_in_collective
    return State.WAITING if is_waiting or findings.is_idling(metrics) else State.STEPPING


def _ring(fields: dict[str, Any]) -> Ring:
    for key, kind in [("members", Member), ("absent", Absentee), ("write_offs", WriteOff)]:
        fields[key] = [kind(**each) for each in fields[key]]
    return Ring(**fields)


def _metrics(fields: dict[str, Any]) -> Metrics:
    del fields["model_steps"], fields["flows"]  # The ring's fields and a survey have those.
    fields["recent"] = [Sample(**each) for each in fields["recent"]]
    return Metrics(**fields)
