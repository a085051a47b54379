"""Asks a job how it is: one read of the store and a few calls to members, whatever its size."""

import json
import os
from typing import Any

from ringsum import _core
from ringsum.tools.watch import findings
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


class Observer:
    """By default the secret is `RINGSUM_SECRET`. Raises ValueError if the URL makes no sense."""

    def __init__(self, coordinator: str, job: str, secret: str | None = None) -> None:
        self.coordinator = coordinator
        self.job = job
        self.secret = secret or os.environ.get("RINGSUM_SECRET")
        self.native = _core.Observer(coordinator, job, self.secret)
        """For the orders and questions whose answers need no reading."""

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
            findings.of_ring(ring, metrics),
            ring=ring,
            metrics=metrics,
            transfers=[Transfer(**each) for each in seen["transfers"]],
        )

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
    del fields["model_steps"], fields["flows"]
    fields["recent"] = [Sample(**each) for each in fields["recent"]]
    return Metrics(**fields)
