"""Racks spare the link between two sites."""

import sys
from statistics import median

import timed_worker
from ringsum.lab import Fleet, Topology
from ringsum.tools.watch import Observer
from support import needs_root
from watching import look_until

pytestmark = needs_root


def step_seconds(folder, *, has_racks):
    words = [sys.executable, timed_worker.__file__, str(folder), "2e6", "elastic"]
    topology = Topology(rate=200e6, rack_size=4)
    with Fleet(words, 8, topology=topology, env={"RINGSUM_MIN_WORKERS": "8"}) as fleet:
        for rack in fleet.network.racks:
            fleet.network.set_uplink_rate(rack, 5e6)
        for worker in () if has_racks else fleet.workers.values():
            del worker.env["RINGSUM_RACK"]
        fleet.start()
        with fleet.workers["w0"].on_its_host():
            job = fleet.store.url, fleet.env["RINGSUM_JOB"], fleet.secret
            look_until(Observer(*job), lambda status: status.metrics and status.metrics.step >= 8)
            status = look_until(Observer(*job), lambda status: status.state == "stepping")
    return median(s.period_s for s in status.metrics.recent[-5:])


def test_racks_shorten_a_step_between_two_sites_with_a_slow_link(tmp_path):
    before = step_seconds(tmp_path, has_racks=False)
    assert step_seconds(tmp_path, has_racks=True) < before * 0.7
