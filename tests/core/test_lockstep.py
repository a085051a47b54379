"""Real processes in lockstep wait a fault out, or all name one culprit and exit with 75."""

import signal
import subprocess
import time

import pytest
from lockstep_crew import Crew, answers, ask, codes, end, tell, verdict
from ringsum.core.errors import LOST
from support import needs_root

pytestmark = pytest.mark.timeout(90)
FOR_EVER = "steps(10**6)"


@pytest.fixture
def crew(tmp_path):
    with Crew(tmp_path) as crew:
        yield crew


@pytest.fixture
def fleet(tmp_path):
    with Crew(tmp_path, hosts=4) as crew:
        yield crew


@pytest.fixture(scope="module")
def unbroken(tmp_path_factory):
    with Crew(tmp_path_factory.mktemp("unbroken")) as crew:
        sums = ask(crew.launch(4), "steps(200)")
    assert {members for _, members in sums[0]} == {4}
    return sums


def but(workers, rank):
    return workers[:rank] + workers[rank + 1 :]


@pytest.mark.parametrize("victim", [0, 3])
@pytest.mark.parametrize("call", [FOR_EVER, "[barrier() for _ in range(10**9)]"])
def test_all_name_a_killed_worker_and_have_exited_within_three_seconds(crew, victim, call):
    workers = crew.launch(5, schedule="flat")
    ask(workers, "steps(3)")
    tell(workers, call)
    workers[victim].kill()
    killed = time.monotonic()
    assert verdict(but(workers, victim)) == ("WorkerLost", [f"w{victim}"], "died")
    assert codes(but(workers, victim)) == {LOST}
    assert time.monotonic() - killed < 3


def test_a_loss_ends_scripts_that_swallow_it_hold_the_gil_or_make_no_call(crew):
    workers = crew.launch(4)
    ask(workers, "steps(1)")
    workers[0].tell(f"swallow(lambda: {FOR_EVER})")
    workers[1].tell("hold_the_gil()")
    workers[3].kill()
    killed = time.monotonic()
    assert verdict(workers[:1]) == ("WorkerLost", ["w3"], "died")
    assert codes(workers[:3]) == {LOST}
    assert time.monotonic() - killed < 3.5


def test_a_script_that_swallows_a_loss_and_ends_does_not_exit_with_0(crew):
    workers = crew.launch(2)
    workers[1].kill()
    assert ask(workers[:1], "swallow(barrier)")[0]["workers"] == ["w1"]
    assert end(workers[:1]) == {LOST}


def test_a_script_that_another_library_ends_first_is_not_named(crew):
    workers = crew.launch(4)
    ask(workers, "steps(1)")
    tell(workers[2:], FOR_EVER)
    workers[1].kill()
    workers[1].wait()
    workers[0].tell("1 / 0")
    assert verdict(workers[2:]) == ("WorkerLost", ["w1"], "died")
    assert codes(but(workers, 1)) == {LOST}


def test_a_script_that_has_failed_by_itself_does_not_exit_as_a_bystander_of_its_other_ring(crew):
    workers = crew.launch(3)
    ask(workers, "globals().update(first=ring) or join(workers=3, job='second')")
    workers[0].tell("first.__exit__(None, OSError(), None)")
    assert codes(workers[1:]) == {LOST}
    assert codes(workers[:1]) == {1}


@pytest.mark.parametrize("failing", ["1 / 0", "ring.__exit__(None, OSError(), None), os._exit(1)"])
def test_a_script_that_fails_after_a_collective_has_passed_the_answer_on(crew, failing):
    root, *rest = crew.launch(3)
    tell(rest, "barrier()")
    time.sleep(0.5)
    rest[0].send_signal(signal.SIGSTOP)
    root.tell(f"barrier(), {failing}")
    time.sleep(0.5)
    rest[0].send_signal(signal.SIGCONT)
    assert answers(rest) == [3, 3]
    assert codes([root]) == {1}
    assert codes(rest) == {LOST}


def test_a_worker_that_takes_the_coordinator_with_it_is_named(crew):
    workers = crew.launch(5, schedule="flat")
    tell(workers, FOR_EVER)
    crew.coordinator.close()
    workers[0].kill()
    assert verdict(workers[1:]) == ("WorkerLost", ["w0"], "died")
    assert codes(workers[1:]) == {LOST}


def test_with_no_exit_on_loss_every_later_call_raises_the_same(crew):
    workers = crew.launch(3, {"RINGSUM_EXIT_ON_LOSS": 0})
    workers[2].kill()
    for call in ("barrier", "lambda: steps(1)", "lambda: list(ring.catch_up())", "barrier"):
        tell(workers[:2], f"swallow({call})")
        assert verdict(workers[:2]) == ("WorkerLost", ["w2"], "died")
    assert end(workers[:2]) == {0}


@pytest.mark.parametrize("paused", [[0], [2], [0, 1, 2]])
def test_a_pause_within_the_patience_changes_no_bit(crew, unbroken, paused):
    workers = crew.launch(4, heartbeat_timeout=0.5)
    tell(workers, "steps(200)")
    for sign, seconds in ((signal.SIGCONT, 0.1), (signal.SIGSTOP, 3), (signal.SIGCONT, 0)):
        for rank in paused:
            workers[rank].send_signal(sign)
        time.sleep(seconds)
    assert answers(workers) == unbroken
    assert end(workers) == {0}


def test_a_new_ring_changes_no_bit_once_owners_hold_part_of_each_sum_back(crew, unbroken):
    workers = crew.launch(4, heartbeat_timeout=0.5)
    ask(workers, "steps(150)")
    workers[2].send_signal(signal.SIGSTOP)
    tell(workers, "steps(1)")
    time.sleep(3)
    workers[2].send_signal(signal.SIGCONT)
    assert answers(workers) == [sums[150:151] for sums in unbroken]
    assert ask(workers, "steps(49)") == [sums[151:] for sums in unbroken]


def test_a_job_that_is_suspended_whole_for_longer_than_the_patience_goes_on(crew, unbroken):
    workers = crew.launch(4, patience=3)
    tell(workers, "steps(200)")
    for sign, seconds in ((signal.SIGSTOP, 5), (signal.SIGCONT, 0)):
        for worker in workers:
            worker.send_signal(sign)
        time.sleep(seconds)
    assert answers(workers) == unbroken


@pytest.mark.parametrize("call", ["steps(1)[0][1]", "barrier(5)"])
def test_the_time_for_which_a_job_is_suspended_makes_no_busy_worker_late(crew, call):
    workers = crew.launch(3, step_timeout=5)
    tell(workers[1:], call)
    for sign, seconds in ((signal.SIGCONT, 2), (signal.SIGSTOP, 5), (signal.SIGCONT, 1)):
        for worker in workers:
            worker.send_signal(sign)
        time.sleep(seconds)
    workers[0].tell(call)
    assert answers(workers) == [3] * 3


def test_a_worker_that_wakes_after_the_patience_names_itself_as_the_others_did(crew):
    workers = crew.launch(4, patience=3)
    ask(workers, "steps(1)")
    tell(workers, FOR_EVER)
    workers[1].send_signal(signal.SIGSTOP)
    paused = time.monotonic()
    assert verdict(but(workers, 1)) == ("WorkerLost", ["w1"], "silent")
    assert codes(but(workers, 1)) == {LOST}
    assert 3 < time.monotonic() - paused < 3 + 4
    workers[1].send_signal(signal.SIGCONT)
    assert verdict([workers[1]]) == ("WorkerLost", ["w1"], "silent")
    assert codes(workers) == {LOST}


def test_a_worker_that_slept_through_a_death_names_the_dead_and_not_those_that_followed(crew):
    workers = crew.launch(4, heartbeat_timeout=0.5)
    ask(workers, "steps(1)")
    tell(workers, FOR_EVER)
    workers[1].send_signal(signal.SIGSTOP)
    time.sleep(1.5)  # Until its links have been closed, so that it is told nothing.
    workers[2].kill()
    assert codes([workers[0], workers[3]]) == {LOST}
    workers[1].send_signal(signal.SIGCONT)
    assert verdict(but(workers, 2)) == ("WorkerLost", ["w2"], "died")


@needs_root
def test_a_cut_within_the_patience_changes_no_bit(fleet, unbroken):
    workers = fleet.launch(4, heartbeat_timeout=0.5)
    tell(workers, "[*steps(100), *steps(25 * barrier())]")
    fleet.network.isolate(["w0"])
    time.sleep(4)
    fleet.network.heal()
    assert answers(workers) == unbroken


@needs_root
def test_a_collective_waits_out_a_cut(fleet):
    workers = fleet.launch(4, heartbeat_timeout=0.5)
    ask(workers, "barrier()")
    fleet.network.isolate(["w2"])
    tell(workers, "barrier()")
    time.sleep(4)
    fleet.network.heal()
    assert answers(workers) == [4] * 4


@needs_root
def test_links_that_are_reset_again_and_again_change_no_bit(fleet, unbroken):
    workers = fleet.launch(4)
    tell(workers, "steps(200)")
    # Only large packets, so that it can still be dialled.
    rules = """table ip resets { chain in { type filter hook input priority 0;
        meta l4proto tcp meta length > 4000 counter reject with tcp reset; }; }"""
    with fleet.on("w1"):
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        time.sleep(2)
        assert "packets 0 " not in subprocess.check_output(["nft", "list ruleset"], text=True)
        subprocess.run(["nft", "delete table ip resets"], check=True)
    assert answers(workers) == unbroken


@needs_root
@pytest.mark.parametrize("others", [["w1", "w2", "w3"], ["w1", "w2", "w3", "store"]])
def test_both_sides_of_a_lasting_cut_name_the_smaller(fleet, others):
    workers = fleet.launch(4, patience=3)
    ask(workers, "steps(1)")
    tell(workers, FOR_EVER)
    fleet.network.cut(["w0"], others)
    assert verdict(workers) == ("WorkerLost", ["w0"], "silent")
    assert codes(workers) == {LOST}


@needs_root
def test_a_job_that_has_lost_a_machine_starts_again_at_once_with_no_generation(fleet):
    workers = fleet.launch(4, patience=3)
    again = fleet.start(range(1, 4))
    tell(workers, FOR_EVER)
    fleet.network.isolate(["w0"])
    workers[0].kill()
    assert verdict(workers[1:]) == ("WorkerLost", ["w0"], "silent")
    assert codes(workers[1:]) == {LOST}
    ended = time.monotonic()
    ask(again, "join(workers=3)")
    assert [made[0][1] for made in ask(again, "steps(1)")] == [3] * 3
    assert time.monotonic() - ended < 2.5


@needs_root
def test_a_link_that_stays_slow_is_a_loss(tmp_path):
    with Crew(tmp_path, hosts=5, rate=25e6) as crew:
        workers = crew.launch(5, {"VALUES": 1_500_000}, patience=8)
        ask(workers, "steps(3)")
        crew.network.set_rate("w2", 2.5e6)
        slowed = time.monotonic()
        tell(workers, FOR_EVER)
        assert verdict(workers) == ("WorkerLost", ["w2"], "slow")
        assert codes(workers) == {LOST} and time.monotonic() - slowed > 8


@pytest.mark.parametrize("call", ["steps(1)[0][1]", "barrier()"])
def test_a_worker_that_is_busy_for_longer_than_the_patience_is_no_loss(crew, call):
    workers = crew.launch(3, patience=2)
    tell(workers[1:], call)
    ask(workers[:1], "ctypes.PyDLL(None).sleep(5)")
    workers[0].tell(call)
    assert answers(workers) == [3] * 3


@pytest.mark.parametrize(
    ("call", "error", "cause"),
    [("steps(1)", "WorkerLost", "idle"), ("barrier(2)", "CollectiveTimeout", "late")],
)
def test_workers_that_never_come_to_a_call_are_named_and_exit_too(crew, call, error, cause):
    workers = crew.launch(4, step_timeout=2)
    tell(workers[:2], "hold_the_gil()")
    tell(workers[2:], call)
    assert verdict(workers[2:]) == (error, ["w0", "w1"], cause)
    assert codes(workers) == {LOST}


def test_a_worker_that_steps_past_a_collective_is_named_at_once(crew):
    workers = crew.launch(3)
    tell(workers[:2], "barrier()")
    workers[2].tell("steps(1)")
    assert verdict(workers) == ("WorkerLost", ["w2"], "passed")


@pytest.mark.parametrize("ending", ["None", "ring.close()", "globals().update(ring=None)"])
def test_one_worker_may_go_on_for_long_after_the_others_have_ended(crew, ending):
    workers = crew.launch(4, patience=1.5, step_timeout=2)
    ask(workers, "steps(2), barrier()")
    ask(workers[1:], ending)
    assert end(workers[1:]) == {0}
    assert ask(workers[:1], "ctypes.CDLL(None).sleep(5), ring.is_replaced()") == [[0, False]]
    assert end(workers) == {0}


@pytest.mark.parametrize("going", ["ring.close()", "ring.leave()"])
@pytest.mark.parametrize("call", ["steps(1)", "barrier()"])
def test_a_call_that_needs_a_worker_which_has_gone_is_a_loss(crew, going, call):
    workers = crew.launch(3)
    ask(workers, "steps(2), barrier()")
    workers[1].tell(going)
    tell(but(workers, 1), call)
    assert verdict(but(workers, 1)) == ("WorkerLost", ["w1"], "closed")
    assert codes(but(workers, 1)) == {LOST}


@pytest.mark.parametrize("rank", [1, 3])
def test_no_process_enters_a_live_run(crew, rank):
    workers = crew.launch(3)
    [refusal] = ask(crew.start([rank]), "join(workers=3, join_timeout=2)")
    assert refusal["error"] == "JoinError" and "admits nobody" in refusal["message"]
    assert [made[0][1] for made in ask(workers, "steps(1)")] == [3] * 3


def test_a_scripts_second_job_waits_for_a_worker_that_is_still_in_its_first(crew):
    workers = crew.launch(3)
    [first] = set(ask(workers, "barrier() and ring.run_id"))
    tell(workers[1:], "ring.close() or join(workers=3, bits=4)")
    workers[0].tell("ctypes.CDLL(None).sleep(2) or ring.close() or join(workers=3, bits=4)")
    [second] = set(answers(workers))
    assert second != first and ask(workers, "barrier()") == [3] * 3
    assert end(workers) == {0}


@pytest.mark.parametrize(("variables", "given"), [({"RINGSUM_PATIENCE": 9}, None), ({}, 9)])
def test_a_patience_outside_lockstep_is_refused_with_the_setting_to_use(crew, variables, given):
    workers = crew.start([0], **variables)
    [refusal] = ask(workers, f"join(workers=1, lockstep=False, patience={given})")
    assert refusal["error"] == "SettingError" and "heartbeat_timeout" in refusal["message"]
