import gc
import os
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from ringsum.core import joining
from ringsum.lab.namespace import Namespace
from support import importing_from
from threaded_job import Job

QUICK_START = Path(__file__).with_name("quick_start")
LONGEST = (
    "test_whispers_word_error_rate_falls",
    "test_an_overloaded_machine_removes_nobody",
    "test_the_defaults_train_like_float32",
    "test_of_many_that_create_one_name_one_wins[s3]",
    "test_memory_and_descriptors_stay_flat",
    "test_at_the_time_limits_warning_a_job_saves_requeues_and_repeats_no_step[job-3]",
    "test_residuals_stay_bounded_through_hundreds_of_hand_overs",
)


def pytest_configure() -> None:
    """The tests start thousands of processes, so what each pays to start and to end counts."""
    os.environ.update(importing_from(QUICK_START))
    # On import, NumPy would start a thread for each core, and each would spin for 0.1 s.
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_WAIT_POLICY="passive")


@pytest.hookimpl(trylast=True)  # After `-m` and `-k`.
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Each process of pytest begins with an equal run of the list. The longest tests head a run
    each, or all might wait minutes for one at the end."""
    each = len(items) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)) + 1
    longest = [item for item in items if item.name.startswith(LONGEST)]
    items[:] = [item for item in items if item not in longest]
    for number, item in enumerate(longest):
        items.insert(number * each, item)


@pytest.fixture
def job(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Job]:
    """Whatever the test starts is of this one job, however often it is launched."""
    monkeypatch.setenv("RINGSUM_JOB", "default")
    monkeypatch.setenv("RINGSUM_REJOIN", "1")
    with Job(tmp_path) as job:
        yield job


@pytest.fixture
def stock_python(monkeypatch: pytest.MonkeyPatch) -> None:
    """For tests of imports and exits: a script that uses PyTorch gets no quick start."""
    folders = os.environ["PYTHONPATH"].split(":")
    monkeypatch.setenv("PYTHONPATH", ":".join(each for each in folders if each != str(QUICK_START)))


@pytest.fixture
def own_loopback() -> Iterator[None]:
    """For a program that frees a port and binds it seconds later, as torchrun does if it shares no
    store. Another test could take the port meanwhile, and without root it still can."""
    with ExitStack() as stack:
        if os.geteuid() == 0:
            namespace = stack.enter_context(closing(Namespace()))
            namespace.run(["ip", "link", "set", "lo", "up"], [])
            stack.enter_context(namespace.entered())
        yield


@pytest.fixture(autouse=True)
def simulated_device(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """Its copies are slow, so that whatever fails to wait for one is sure to be early."""
    if request.node.get_closest_marker("simulated_device"):
        monkeypatch.setenv("RINGSUM_SIMULATED_DEVICE", "1e9,0.002")


@pytest.fixture(autouse=True)
def no_half_copies() -> None:
    """A process remembers an interrupted `join` for good, and each test stands for a new one."""
    joining._overwritten.clear()


@pytest.fixture(autouse=True, scope="session")
def short_collections() -> Iterator[None]:
    """Walking all that the tests import, the collector would stop their threads for a second."""
    gc.freeze()
    yield
    gc.unfreeze()
