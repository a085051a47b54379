"""A generation keeps all its ranks until each is accounted for. The workers are stand-ins."""

import signal

import pytest
from open_bugs import given
from ringsum.tools.cli import hosts as commands
from staged_rings import rings  # noqa: F401

of_join = pytest.mark.parametrize("rings", ["join"], indirect=True)


def shrink(rings, hosts):
    rings.command(commands.resize, hosts)
    given(rings.until(lambda: len(rings.stepping) == hosts, 200), "the job has shrunk")
    rings.wait(10)


def finish(rings):
    rings.may_finish = True
    assert rings.until(lambda: not rings.awake, 200)
    return rings.result()


@pytest.mark.parametrize("restarts", [0, 3])
def test_a_shrunken_job_runs_what_follows_it_on_every_rank_at_no_cost_in_restarts(rings, restarts):
    rings.train(3, restarts=restarts)
    shrink(rings, 2)
    assert (finish(rings), rings.roster.failures) == (0, 0)
    assert {(2, 0), (2, 1)} <= rings.parts


@pytest.mark.parametrize("restarts", [0, 3])
def test_a_shrunken_scripts_next_job_does_not_wait_for_the_hosts_that_it_gave_up(rings, restarts):
    rings.jobs = 2
    rings.train(3, restarts=restarts)
    shrink(rings, 2)
    assert (finish(rings), rings.finished, rings.roster.failures) == (0, 2, 0)


def test_a_shrunken_job_whose_workers_all_crash_starts_again_at_its_new_size(rings):
    rings.train(3)
    shrink(rings, 2)
    for worker in rings.stepping:
        worker.exit(1)
    rings.wait(60)
    assert [worker.told["WORLD_SIZE"] for worker in rings.stepping] == ["2", "2"]


@of_join
def test_a_job_of_join_goes_on_and_succeeds_though_a_resize_takes_its_quorum(rings):
    rings.train(4)
    shrink(rings, 2)
    assert (finish(rings), rings.roster.failures) == (0, 0)


@pytest.mark.parametrize("rings", ["job", "join"], indirect=True)
@pytest.mark.parametrize("rank", "01")
def test_a_launch_fails_if_one_command_exits_with_0_and_so_no_ring_forms(rings, rank):
    rings.exits_at_once = rank
    with pytest.raises(pytest.fail.Exception, match="all workers train"):
        rings.train(3)
    assert {host.code for host in rings.hosts.values()} == {1}
    assert f"no ring can form without n{rank}" in rings.listing()[-1]


@of_join
@pytest.mark.parametrize("number", [0, signal.SIGTERM], ids=["drained", "preempted"])
@pytest.mark.parametrize(("rank", "spares", "code"), [(0, 0, 1), (0, 1, 0), (2, 0, 0)])
def test_a_job_of_join_succeeds_only_with_its_rank_0(rings, number, rank, spares, code):
    rings.train(3, spares)[rank].agent.leave(number)
    rings.wait(30)
    assert finish(rings) == code


@pytest.mark.parametrize(("restarts", "training", "code"), [(3, ["n0"], None), (0, [], 70)])
def test_one_of_two_workers_does_not_wait_for_the_other_once_that_has_failed_for_good(
    rings, restarts, training, code
):
    survivor, broken = rings.train(2, restarts=restarts)
    broken.workers[0].exit(70)
    rings.wait(60)
    assert (rings.training, survivor.code) == (training, code)
