"""A launcher's later generation replaces a run at once, and an earlier one never does."""

import signal
import time

import pytest
from lockstep_crew import Crew, answers, ask, codes, end, tell, verdict
from ringsum.core.errors import LOST

pytestmark = pytest.mark.timeout(90)
COUNTS = ["RINGSUM_GENERATION", "SLURM_RESTART_COUNT", "TORCHELASTIC_RESTART_COUNT"]


@pytest.fixture
def crew(tmp_path):
    with Crew(tmp_path) as crew:
        yield crew


def members_of_a_step(workers):
    return {made[0][1] for made in ask(workers, "steps(1)")}


@pytest.mark.parametrize(("count", "size"), list(zip(COUNTS, [2, 3, 4], strict=True)))
def test_a_later_generation_of_any_size_does_not_wait_for_a_silent_run(crew, count, size):
    old, new = crew.launch(3), crew.start(range(size), **{count: 1})
    ask(old, "steps(1)")
    for worker in old:
        worker.send_signal(signal.SIGSTOP)
    began = time.monotonic()
    ask(new, f"join(workers={size})")
    assert members_of_a_step(new) == {size}
    assert time.monotonic() - began < 2.5
    for worker in old:
        worker.send_signal(signal.SIGCONT)
    assert codes(old) == {LOST}
    assert members_of_a_step(new) == {size}


@pytest.mark.parametrize("lockstep", [True, False])
def test_a_live_run_ends_when_a_later_generation_replaces_it(crew, lockstep):
    old = crew.launch(3, lockstep=lockstep, exit_on_loss=False)
    assert ask(old, "ring.is_replaced()") == [False] * 3
    tell(old, "swallow(lambda: steps(10**6))")
    new = crew.launch(2, lockstep=lockstep, generation=1)
    expected = ("WorkerLost", [], "replaced") if lockstep else ("RingDead", None, None)
    assert verdict(old) == expected
    assert ask(old + new, "ring.is_replaced()") == [True] * 3 + [False] * 2
    assert members_of_a_step(new) == {2}


def test_a_worker_that_has_outlived_its_run_ends_when_that_is_replaced(crew):
    old = crew.launch(2)
    assert end(old[1:]) == {0}
    crew.launch(2, generation=1)
    assert codes(old[:1]) == {LOST}


@pytest.mark.parametrize("lockstep", [True, False])
def test_stragglers_of_an_earlier_generation_are_refused_by_a_live_run(crew, lockstep):
    new = crew.launch(2, lockstep=lockstep, generation=2)
    for refusal in ask(crew.start([0, 1]), f"join(workers=2, lockstep={lockstep}, generation=1)"):
        assert refusal["error"] == "JoinError" and "of generation 2" in refusal["message"]
    assert members_of_a_step(new) == {2}


@pytest.mark.parametrize("first", ["straggler", "successor"])
def test_a_straggler_takes_no_place_in_a_later_generations_rendezvous(crew, first):
    [straggler], new = crew.start([1]), crew.start([0, 1], RINGSUM_GENERATION=1)
    for worker in [straggler, new[0]][:: 1 if first == "straggler" else -1]:
        worker.tell("join(workers=2)")
        time.sleep(0.5)
    assert "of generation 1" in straggler.answer()["message"]
    new[1].tell("join(workers=2)")
    assert len(set(answers(new))) == 1 and members_of_a_step(new) == {2}


@pytest.mark.parametrize("fate", ["finished", "lost", "killed"])
def test_a_fresh_launch_follows_a_later_generation_that_has_ended(crew, fate):
    old = crew.launch(3, generation=5)
    ask(old, "steps(1)")
    for worker in old[: {"finished": 0, "lost": 1, "killed": 3}[fate]]:
        worker.kill()
    end(old) if fate == "finished" else codes(old)
    assert members_of_a_step(crew.launch(3)) == {3}


def test_a_fresh_launch_follows_a_run_of_which_some_are_dead_and_the_rest_silent(crew):
    old = crew.launch(3)
    for worker, sign in zip(old, [signal.SIGSTOP, signal.SIGKILL, signal.SIGKILL], strict=True):
        worker.send_signal(sign)
    assert members_of_a_step(crew.launch(3)) == {3}


def test_machines_whose_torchruns_have_counted_differently_form_one_run(crew):
    old = crew.launch(3)
    new = crew.start([0, 1]) + crew.start([2], TORCHELASTIC_RESTART_COUNT=1)
    assert len(set(ask(new, "join(workers=3)"))) == 1
    assert codes(old) == {LOST} and members_of_a_step(new) == {3}


def test_one_machines_restart_count_does_not_replace_a_job_that_goes_on_without_it(crew):
    old = crew.launch(1, lockstep=False)
    [run] = ask(old, "steps(1) and ring.run_id")
    restart = crew.start([1], TORCHELASTIC_RESTART_COUNT=3)
    assert ask(restart, "join(workers=1, lockstep=False)") == [run]
    assert ask(old, "ring.is_replaced()") == [False]
