"""Looks at a job from a test, directly or through the command."""

import os
import subprocess
import sys
import time
from collections.abc import Callable

import pytest
from ringsum.lab import Fleet
from ringsum.tools.watch import Cause, Observer, Status


def look_until(observer: Observer, condition: Callable[[Status], object]) -> Status:
    deadline = time.monotonic() + 120
    while not condition(status := observer.look()):
        assert time.monotonic() < deadline, status
        time.sleep(0.1)
    return status


def blames(status: Status) -> dict[Cause, list[str]]:
    return {finding.cause: finding.workers for finding in status.findings}


def command(*words: str, **env: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-m", "ringsum", *words],
        env={**os.environ, "COLUMNS": "200", **env},
        capture_output=True,
        text=True,
    )


def observe(fleet: Fleet, monkeypatch: pytest.MonkeyPatch) -> Observer:
    monkeypatch.setenv("RINGSUM_SECRET", fleet.secret)
    return Observer(fleet.store.url, fleet.env["RINGSUM_JOB"])
