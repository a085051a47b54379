"""The status suggests racks where they shorten a step, and nowhere else."""

import sys
from statistics import median

import pytest
import timed_worker
from ringsum.lab import Fleet, Topology
from ringsum.tools.watch import Cause, Observer
from support import needs_root
from watching import look_until

pytestmark = needs_root
SITES = [[f"node{rank}" for rank in range(first, first + 4)] for first in (0, 4)]


def look(folder, *, rate=200e6, uplink=None, slow_link=None, has_racks=False):
    """Two sites of four. Returns the suggestion, if any, and the seconds of a step."""
    words = [sys.executable, timed_worker.__file__, str(folder), "2e6", "elastic"]
    topology = Topology(rate=rate, rack_size=4)
    with Fleet(words, 8, topology=topology, env={"RINGSUM_MIN_WORKERS": "8"}) as fleet:
        for rack in fleet.network.racks if uplink else ():
            fleet.network.set_uplink_rate(rack, uplink)
        if slow_link:
            fleet.network.set_rate("w3", slow_link)
        for worker in () if has_racks else fleet.workers.values():
            del worker.env["RINGSUM_RACK"]
        fleet.start()
        with fleet.workers["w0"].on_its_host():
            job = fleet.store.url, fleet.env["RINGSUM_JOB"], fleet.secret
            look_until(Observer(*job), lambda status: status.metrics and status.metrics.step >= 8)
            status = look_until(Observer(*job), lambda status: status.state == "stepping")
    return status.finding(Cause.RACKS), median(s.period_s for s in status.metrics.recent[-5:])


def test_two_sites_with_a_slow_link_are_told_to_set_racks_until_they_have(tmp_path):
    suggestion, before = look(tmp_path, uplink=5e6)
    assert suggestion.racks == SITES and not suggestion.workers
    suggestion, after = look(tmp_path, uplink=5e6, has_racks=True)
    assert suggestion is None
    assert after < before * 0.7


@pytest.mark.parametrize(
    "network", [{}, {"rate": 10e6}, {"slow_link": 10e6}], ids=["fast", "all slow", "one slow"]
)
def test_racks_are_not_suggested_where_no_link_lies_between_groups(tmp_path, network):
    assert look(tmp_path, **network)[0] is None
