"""Each roll call costs the store a write from every host, and nothing compacts etcd."""

from dataclasses import replace

import pytest
from ringsum.launch import rules
from ringsum.launch.board import Board
from ringsum.launch.identity import Claim
from ringsum.launch.roster import RUNNING, Report, Roster, Seat, Terms
from staged_fleet import fleet  # noqa: F401

HOSTS, DAY = 4, 86_400
TERMS = Terms(HOSTS, 2, 1, 3, 60, 15, Claim())
AGENTS = [f"n{number}/life" for number in range(HOSTS)]


def rolls(roster, members, seconds):
    """The roster after so long with these members, and the times of its roll calls."""
    stepping, times = {f"w{number}" for number in members}, [0]
    for now in range(4, seconds, 4):
        report = Report(Claim(), HOSTS, roll=roster.roll, ticket=1, is_in_a_ring=True)
        reports = dict.fromkeys(AGENTS, report)
        sight = rules.Sight(reports, now - times[-1], now, lambda: stepping, set)
        last, roster = roster, rules.decide(roster, TERMS, sight)
        times += [now] * (roster.roll - last.roll)
    return roster, times[1:]


def test_a_worker_that_hangs_for_a_day_has_few_and_the_next_loss_is_noticed_at_once():
    seats = [Seat(agent, 1) for agent in AGENTS]
    roster = Roster(Claim(), 1, phase=RUNNING, present=AGENTS, size=HOSTS, seats=seats)
    roster, times = rolls(roster, [0, 1, 2], DAY)
    assert times[:3] == [8, 16, 24] and len(times) < 250 and times[-1] > DAY - 600
    assert rolls(roster, [0, 1], 20)[1] == [8, 16]
    roster, times = rolls(roster, range(HOSTS), 600)
    assert not times
    assert rolls(roster, [0, 1, 3], 20)[1] == [8, 16]


@pytest.fixture
def crowd(fleet, monkeypatch):
    """Twelve agents, whose roll calls are spaced as those of 3,000 are."""
    monkeypatch.setattr(rules, "ANSWERS_A_SECOND", 12 / 60)
    fleet.start("abcdefgh", "wxyz")
    return fleet.hosts


@pytest.mark.parametrize("head_start", [0, 5, 20])
def test_a_call_that_one_dead_host_misses_does_not_keep_spares_from_others_seats(
    fleet, crowd, head_start
):
    fleet.wait(100)
    crowd["a"].is_silent = True
    fleet.wait(3 + head_start)
    for name in "bcd":
        crowd[name].is_silent = True
    fleet.wait(60)
    assert fleet.training == [*"efghwxyz"]


def test_no_host_is_lost_while_a_slow_store_still_takes_answers(fleet, crowd, monkeypatch):
    file, last, present = Board.file, [0], fleet.roster.present

    def slowly(*arguments):
        if is_its_turn := fleet.now >= last[0] + 10:
            last[0] = fleet.now
        return is_its_turn and file(*arguments)

    monkeypatch.setattr(Board, "file", slowly)
    (board := fleet.board()).replace(replace(roster := board.roster(), roll=roster.roll + 1))
    for _ in range(150):
        fleet.wait(1)
        assert fleet.roster.present == present
    assert {it.roll for it in board.reports(roster).values()} == {roster.roll + 1}
