from collections.abc import Iterator
from pathlib import Path

import pytest
from ringsum.core import joining
from threaded_job import Job


@pytest.fixture
def job(tmp_path: Path) -> Iterator[Job]:
    with Job(tmp_path) as job:
        yield job


@pytest.fixture(autouse=True)
def simulated_device(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """Its copies are slow, so that whatever fails to wait for one is sure to be early."""
    if request.node.get_closest_marker("simulated_device"):
        monkeypatch.setenv("RINGSUM_SIMULATED_DEVICE", "1e9,0.002")
    if request.node.get_closest_marker("gpu_codec"):
        monkeypatch.setenv("RINGSUM_GPU_CODEC", "cache")


@pytest.fixture(autouse=True)
def no_half_copies() -> None:
    """A process remembers an interrupted `join` for good, and each test stands for a new one."""
    joining._overwritten.clear()
