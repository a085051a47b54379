"""A worker that restarts while the others set up does not wait for them once they have gone."""

from contextlib import closing

import pytest
import ringsum
from ringsum.core import set_up
from ringsum.core.settings import resolve
from ringsum.tools.watch.observer import Observer
from ringsum.tools.watch.status import State
from support import until
from threaded_job import Job, crash


def test_a_latecomer_gives_up_on_a_set_up_whose_workers_are_gone(job: Job) -> None:
    def start(name: str, **settings: float) -> ringsum.Collectives:
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        return ringsum.Collectives(name=name, workers=2, timeout=30, **place, **settings)

    first, other = job.each(["w0", "w1"], start)
    first._set_up.ring._detach()
    again = start("w0", join_timeout=8)
    other._set_up.ring._detach()
    with pytest.raises(ringsum.JoinError, match="restart it too"):
        again.broadcast(1, "w0")
    again.close()


def settings_of(job: Job, name: str) -> dict[str, object]:
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    return {"name": name, "workers": 2, "job": "job", **place}


@pytest.mark.xfail(strict=True, raises=ringsum.JoinError, reason="it is bound to the dead set-up")
def test_a_latecomer_to_a_set_up_that_dies_joins_the_next_one(job: Job) -> None:
    def start(name: str, **settings: float) -> ringsum.Collectives:
        return ringsum.Collectives(timeout=30, **settings_of(job, name), **settings)

    def begin(collectives: ringsum.Collectives) -> int:
        with closing(collectives):
            return collectives.broadcast(1, "w0")

    first, other = job.each(["w0", "w1"], start)
    first._set_up.ring._detach()
    again = start("w0", join_timeout=4)
    other._set_up.ring._detach()
    restart = job.start(lambda: begin(start("w1", join_timeout=4)))
    try:
        assert begin(again) == 1
    finally:
        restart.exception()


@pytest.mark.xfail(strict=True, raises=ringsum.JoinError, reason="they wait at two rendezvous")
def test_a_latecomer_that_has_read_all_of_a_dead_set_up_meets_the_others_restarts(job: Job) -> None:
    def start(name: str, **settings: float) -> ringsum.Collectives:
        return ringsum.Collectives(timeout=30, **settings_of(job, name), **settings)

    first, other = job.each(["w0", "w1"], start)
    job.each([first, other], ringsum.Collectives.barrier)
    first._set_up.ring._detach()
    with closing(start("w0")) as again:
        again.barrier()
        other._set_up.ring._detach()
        joining = job.start(job.join, "w0", {"w": (1,)}, workers=2, job="job", join_timeout=4)
        try:
            start("w1", join_timeout=4).close()
        finally:
            joining.exception()


def restart_before_the_first_barrier(job: Job) -> tuple[set_up.SetUp, ringsum.Ring]:
    """Returns w0's restart, which has found no log, and w1's small ring."""
    lost, other = job.each(
        ["w0", "w1"],
        lambda name: set_up._join("job" + set_up.SUFFIX, resolve(**settings_of(job, name))),
    )
    crash(lost)
    return set_up.SetUp(None, settings_of(job, "w0")), other


def test_a_restart_does_not_keep_a_dead_set_up_alive_for_the_next_one(job: Job) -> None:
    latecomer, other = restart_before_the_first_barrier(job)
    crash(other)
    restart = job.start(set_up.SetUp, None, settings_of(job, "w1"))
    observer = Observer(job.coordinator.url, "job" + set_up.SUFFIX)
    until(lambda: restart.done() or observer.look().state == State.FORMING)
    assert not restart.done()
    latecomer.close()
    both = [set_up.SetUp(None, settings_of(job, "w0")), restart.result()]
    assert [each._is_founder() for each in both] == [True, True]
    job.each(both, set_up.SetUp.close)


def test_a_set_up_goes_on_past_a_restart_that_came_before_its_first_barrier(job: Job) -> None:
    latecomer, other = restart_before_the_first_barrier(job)
    with other:
        assert ringsum.Collectives(other).gather_bytes(b"7", "seed") == {"w1": b"7"}
        assert latecomer.recall("seed", 0, 60).parts == {"w1": b"7"}
        latecomer.close()


def test_a_restart_that_has_found_its_job_waits_for_no_second_set_up(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It finds the job only once it has come to the set-up's rendezvous."""
    observer = Observer(job.coordinator.url, "job" + set_up.SUFFIX)

    def is_waiting() -> bool:
        rendezvous = observer.look().rendezvous
        return bool(rendezvous and rendezvous.present)

    monkeypatch.setattr(set_up.SetUp, "_has_begun", lambda _: is_waiting())
    assert set_up.SetUp(None, settings_of(job, "w1")).ring is None
    until(lambda: not is_waiting())


@pytest.mark.xfail(strict=True, raises=ringsum.JoinError, reason="the first ring needs all")
def test_a_job_starts_without_a_worker_that_its_set_up_has_gone_on_without(job):
    """As Lightning's `fit()` would have to, after a `test()` that lost a worker for good."""
    settings = {"workers": 3, "coordinator": job.coordinator.url}
    calls = job.each(range(3), lambda at: ringsum.Collectives(name=f"w{at}", **settings))
    calls.pop().close()
    try:
        assert job.each(calls, lambda each: each.sum(1)) == [2, 2]
        job.each(["w0", "w1"], lambda name: job.join(name, workers=3, join_timeout=2))
    finally:
        job.each(calls, ringsum.Collectives.close)
