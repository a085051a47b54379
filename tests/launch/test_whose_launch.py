"""An agent enters its own launch, gets that one's result, or is refused. Workers are stand-ins."""

import signal

import pytest
from ringsum.launch.roster import Terms
from staged_fleet import Claim, fleet  # noqa: F401


def launch(fleet, names, command, *, are_own=False, least=1, **claim):
    fleet.terms = Terms(2, least, 1, 3, 20, 10, Claim(**claim))
    hosts = [fleet.add(name, command=command + name * are_own)[0] for name in names]
    fleet.wait(60)
    return hosts


def finish(fleet, workers=None):
    for worker in fleet.stepping:
        worker.report("finished")
    for worker in workers or fleet.stepping:
        worker.exit(0)
    fleet.wait(20)


def test_a_late_host_runs_neither_of_two_nameless_stages_again(fleet):
    for stage in "pretrain", "tune":
        hosts = launch(fleet, "ab", stage)
        finish(fleet)
        assert [host.code for host in hosts] == [0, 0]
    (late,) = launch(fleet, "c", "pretrain")
    fleet.wait(2000)
    assert (late.workers, late.code) == ([], 1)


def test_the_hosts_of_a_named_launch_may_differ_in_their_commands_in_each_stage(fleet):
    for stage in "pretrain", "tune":
        launch(fleet, "ab", stage, are_own=True, launch="7")
        assert fleet.training == [*"ab"]
        finish(fleet)
    (late,) = launch(fleet, "c", "pretrain", are_own=True, launch="7")
    assert (late.workers, late.code, fleet.result()) == ([], 0, 0)


@pytest.mark.parametrize(("host", "code"), [("b", 0), ("c", 1)])
def test_a_hosts_own_form_of_an_ended_stage_takes_no_seat_in_the_next(fleet, host, code):
    launch(fleet, "ab", "pretrain", are_own=True, launch="7")
    finish(fleet)
    launch(fleet, "ab", "tune", are_own=True, launch="7")[1].is_silent = True
    (late,) = launch(fleet, host, "pretrain", are_own=True, launch="7")
    assert (late.workers, late.code) == ([], code)


@pytest.mark.parametrize(("name", "step"), [("", "0"), ("7", "1")])
def test_another_command_is_refused_without_a_name_or_from_another_srun(fleet, name, step):
    launch(fleet, "a", "one", launch=name, step="0")
    (other,) = launch(fleet, "b", "two", launch=name, step=step)
    assert (other.workers, other.code, fleet.training) == ([], 1, ["a"])


def test_a_host_that_reboots_during_the_export_ends_with_its_launch_and_enters_the_next(fleet):
    _, rebooted = launch(fleet, "ab", "pretrain", least=2)
    finish(fleet, rebooted.workers)
    (back,) = fleet.add("b", command="pretrain")
    fleet.wait(2)
    finish(fleet)
    assert back.code == 0
    launch(fleet, "ab", "tune", least=2)
    assert fleet.training == [*"ab"]


def test_a_command_that_is_given_again_during_its_export_runs_again(fleet):
    _, second = launch(fleet, "ab", "train")
    finish(fleet, second.workers)
    fleet.hosts = {name.upper(): host for name, host in fleet.hosts.items()}
    again = launch(fleet, "ab", "train")
    finish(fleet)
    assert all(host.workers and host.code is None for host in again)


def test_an_agent_that_waits_for_its_own_launch_is_not_listed_as_a_spare(fleet):
    launch(fleet, "ab", "train", launch="one")
    launch(fleet, "c", "train", launch="two")
    assert fleet.spares == [] and "  waits  c, for another launch" in fleet.listing()


@pytest.mark.parametrize("was_drained", [False, True])
def test_a_hosts_next_stage_takes_no_seat_in_the_one_that_it_was_killed_or_drained_in(
    fleet, was_drained
):
    _, gone = launch(fleet, "ab", "pretrain", are_own=True, launch="7")
    if was_drained:
        gone.workers[0].ask_to_stop = lambda: gone.workers[0].exit(143)
        fleet.drain(gone)
    gone.is_silent = True
    (back,) = launch(fleet, "b", "tune", are_own=True, launch="7")
    assert (back.code, fleet.training) == (1, ["a"])
    launch(fleet, "b", "pretrain", are_own=True, launch="7")
    assert fleet.training == [*"ab"]


def test_a_host_may_return_after_a_reboot_with_another_date_in_its_command(fleet):
    _, gone = launch(fleet, "ab", "monday", are_own=True, launch="7")
    gone.is_silent = True
    launch(fleet, "b", "tuesday", launch="7", boot="second")
    assert fleet.training == [*"ab"]


def test_it_may_not_if_an_earlier_stage_had_the_launchs_name(fleet):
    launch(fleet, "ab", "pretrain on monday", launch="7")
    finish(fleet)
    launch(fleet, "ab", "tune on monday", launch="7")[1].is_silent = True
    (back,) = launch(fleet, "b", "pretrain on tuesday", launch="7", boot="second")
    assert (back.code, fleet.training) == (1, ["a"])


@pytest.mark.parametrize(
    ("names", "boot", "code"), [("ab", "", 1), ("b", "second", 0), ("c", "", 0)]
)
def test_a_launch_that_its_own_hosts_give_again_says_that_it_ran_nothing(fleet, names, boot, code):
    launch(fleet, "ab", "train", launch="7")
    finish(fleet)
    again = launch(fleet, names, "train", launch="7", boot=boot)
    assert {(len(host.workers), host.code) for host in again} == {(0, code)}


@pytest.mark.parametrize("was_signalled", [True, False])
def test_workers_are_told_that_the_last_slurm_jobs_launch_is_over(fleet, was_signalled):
    for host in (earlier := launch(fleet, "ab", "train", allocation="70")):
        assert "_RINGSUM_FOLLOWS" not in host.workers[0].told
        if was_signalled:
            host.agent.leave(signal.SIGTERM)
    fleet.wait(2)
    for host in earlier:
        host.is_silent = True
    launch(fleet, "cd", "train", allocation="71")
    if not was_signalled:
        fleet.wait(500)
        assert not fleet.stepping, "it may only be cut off"
        fleet.wait(100)
    assert [worker.told["_RINGSUM_FOLLOWS"] for worker in fleet.stepping] == ["70", "70"]
