"""A mount may show the others' writes, and yet keep its own to itself, as an overlay does."""

import pytest
from open_bugs import given, is_open
from ringsum.checkpoints.log import LOG
from ringsum.core.storage import Disk
from simulated_run import assert_readable


class Overlay:
    """It keeps only its entries of the log to itself."""

    def __init__(self, shared, own):
        self._shared, self._own = Disk(shared), Disk(own)

    def __getattr__(self, verb):
        def call(name, *data):
            is_own = name.startswith(f"{LOG}/") and (verb == "create" or self._own.stat(name))
            return getattr(self._own if is_own else self._shared, verb)(name, *data)

        return call


@pytest.mark.parametrize("crew", [3, pytest.param(2, marks=is_open("a-private-log-is-trusted"))])
def test_a_run_saves_though_one_worker_sees_entries_of_its_own(launch, location, tmp_path, crew):
    def start(workers):
        (run := launch(workers))[0].mount.storage = Overlay(location, tmp_path / "own")
        return run.start()

    launch().start().save(1).close()
    start(1).close()
    given(any((tmp_path / "own").rglob("*.json")), "the lone run's claim is private")
    (run := start(crew)).begin(2)
    run.until(lambda: run.confirmed or run.any.state_dict()["stage"][0] == "Resting")
    assert run.confirmed
    assert run.save(3, 4) and assert_readable(location) == [1, 2, 3, 4]


def test_a_worker_that_alone_sees_a_real_entry_still_makes_the_claim(launch, location):
    class Stale(Disk):
        def stat(self, name):
            return None if name == f"{LOG}/00000003.json" else super().stat(name)

    launch().start().save(1).close()
    launch().start().close()
    run = launch()
    for rank in 1, 2:
        run[rank].mount.storage = Stale(location)
    assert run.start().save(2) and assert_readable(location) == [1, 2]
