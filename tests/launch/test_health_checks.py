"""A health check keeps a sick host out, and holds no other up. Checks and workers are stand-ins."""

import signal

import pytest
from open_bugs import given
from ringsum.launch import warm
from ringsum.launch.roster import host_of
from staged_fleet import StagedFleet, Worker, staged


class Process(Worker):
    """A check ends with its host's code in `fleet.codes`, or hangs if that is None."""

    def __init__(self, host, name, *rest):
        super().__init__(host, name, *rest)
        if name == "health" or name.startswith("spare"):
            host.workers.remove(self)
            self.returncode = 0

    def start(self, env=None):
        super().start(env)

    def script(self):
        if self.name == "health":
            self.returncode = self.host.fleet.codes.get(host_of(self.host.name), 0)
        elif not self.name.startswith("spare"):
            self.join()
            if self.host.fleet.is_in_lockstep:
                self.report("lockstep")

    def inherit(self, _):
        """It starts anew."""

    def signal(self, number):
        """It hangs in a driver."""

    def kill(self):
        self.exit(-signal.SIGKILL)


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    fleet = staged(StagedFleet(tmp_path), monkeypatch, Process)
    fleet.options, fleet.codes, fleet.is_in_lockstep = {"health_check": "check"}, {}, False
    monkeypatch.setattr(warm, "kill_together", lambda them: [it.kill() for it in them])
    return fleet


@pytest.mark.parametrize(("spares", "seconds", "training"), [("d", 15, "acd"), ("", 80, "ac")])
def test_a_check_that_hangs_does_not_hold_up_the_restart_of_the_others(
    fleet, spares, seconds, training
):
    fleet.is_in_lockstep = True
    _, sick, *_ = fleet.start("abc", spares)
    fleet.codes["b"] = None
    sick.workers[0].exit(1)
    fleet.wait(seconds)
    assert (fleet.training, fleet.roster.generation) == ([*training], 1)
    fleet.wait(700)
    assert "  unfit  b: fails its health check" in fleet.listing()


def test_a_warm_spare_that_falls_sick_takes_no_place(fleet):
    fleet.options["warms_up"] = True
    lost, *_, sick, _ = fleet.start("abc", "de")
    given(sick.agent._warm, "the spare is warm")
    fleet.codes["d"] = 1
    fleet.wait(70)
    lost.is_silent = True
    fleet.wait(60)
    assert fleet.training == [*"bce"]
