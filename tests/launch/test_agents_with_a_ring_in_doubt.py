"""A `Job` at its default timeouts, whose store comes back empty while hosts die."""

import random
import signal
import time

import pytest
from hosts import hosts  # noqa: F401
from ringsum.launch import rules
from ringsum.launch.roster import FAILING, RUNNING, Report, Roster, Seat, host_of
from support import needs_root, until
from test_agents_at_random import NAMES, STORES
from test_results_under_agents import SECONDS_TO_MEND, Trial, judge
from test_roll_calls import AGENTS, HOSTS, TERMS

LONG = pytest.mark.long


@needs_root
@pytest.mark.parametrize("hosts", STORES[:1], ids=["coordinator"], indirect=True)
@pytest.mark.parametrize(
    ("before", "after"), [(0, 2), pytest.param(1, 1, marks=LONG), pytest.param(0, 1, marks=LONG)]
)
def test_a_job_resumes_soon_if_its_ring_cannot_go_on_and_not_otherwise(hosts, before, after):
    trial = Trial(hosts, "job", random.Random(2))
    trial.within(SECONDS_TO_MEND, lambda: trial.is_whole() and trial.lines("confirmed"))
    seated, began = [host_of(seat.agent) for seat in hosts.roster().seats], time.time()
    hosts.signal_everything(signal.SIGKILL, *seated[:before])
    until(lambda: any(line["members"] == 3 - before for line in trial.lines("step", began)))
    for member in hosts.lab.store.members.values():
        member.kill()
    hosts.signal_everything(signal.SIGKILL, *seated[before : before + after])
    trial.mend()
    trial.within(SECONDS_TO_MEND, trial.is_whole)
    assert hosts.roster().generation == (before + after > 1)
    (hosts.folder / "end").touch()
    assert hosts.codes(*NAMES) == [0] * len(NAMES)
    judge(trial)


def phase_after(newcomer, failures=0, present=AGENTS):
    """All hosts but the last are in a ring that cannot go on."""
    stuck = Report(TERMS.claim, HOSTS, roll=1, ticket=1, is_in_a_ring=True, is_stuck=True)
    reports = dict.fromkeys(present, stuck) | {AGENTS[-1]: stuck._replace(**newcomer)}
    seats = [Seat(agent, 1) for agent in AGENTS]
    roster = Roster(TERMS.claim, 1, phase=RUNNING, present=present, size=HOSTS, seats=seats)
    roster.failures = failures
    return rules.decide(roster, TERMS, rules.Sight(reports, 0, 0, set, set)).phase


def test_a_ring_is_left_alone_while_anything_else_could_mend_it():
    waits = {"is_in_a_ring": False, "has_a_newcomer": True}
    assert phase_after(waits) == FAILING
    assert phase_after({}) == RUNNING, "nobody was replaced, so the network may heal"
    assert phase_after({"is_in_a_ring": False, "is_stuck": False}) == RUNNING, "one is starting"
    assert phase_after(waits, present=AGENTS[1:]) == RUNNING, "a silent host has its seat"
    assert phase_after(waits, failures=TERMS.restarts) == RUNNING, "the job would fail"
