"""A joiner should cost the ring and the other joiners nothing. These are the open cases."""

import threading
import time
from concurrent import futures

import psutil
import pytest
from copied_models import Model, Training
from open_bugs import given, is_open
from ringsum.tools.watch import Observer
from support import until
from threaded_job import SHAPES, gradient


@is_open("a-slow-joiner-stops-the-ring-for-its-copy")
@pytest.mark.parametrize("slow_in", ["before_write", "loaded"])
def test_a_ring_with_a_quorum_waits_for_no_copy(job, slow_in):
    """Each copy takes more steps than the members keep, as that of a large frozen state does."""
    model, outlasted, was_awaited = Model(1), set(), []

    def outlast_the_history():
        copy = model.bytes_written // model.nbytes
        if copy not in outlasted:
            outlasted.add(copy)
            steps = len(training.steps)
            until(lambda: len(training.steps) > steps + 30 or "w3" in training.rings["w0"].members)
            was_awaited.append("w3" in training.rings["w0"].members)

    setattr(model, slow_in, outlast_the_history)
    with Training(job, 3, values=1 << 20, history=0) as training:
        training.add("w3", model)
    assert not any(was_awaited)


@is_open("a-slow-joiner-holds-back-the-joiners-behind-it")
def test_a_joiner_does_not_wait_behind_a_slower_one(job):
    slow, quick, hurries, lead = Model(1), Model(2), threading.Event(), []
    slow.before_write = lambda: hurries.wait(0.1)
    quick.before_write = lambda: lead.append(quick.bytes_written - slow.bytes_written)
    with Training(job, 2) as training:
        training.add("slow", slow)
        until(lambda: slow.bytes_written)
        training.add("quick", quick)
        until(lambda: quick.bytes_written > quick.nbytes // 8)
        early = list(lead)
        hurries.set()
    assert max(early) > 0


@is_open("joiners-need-three-times-the-open-files")
def test_a_joiner_costs_a_member_two_open_files(job):
    model, counts = Model(1), []

    def count_connections():
        own = psutil.Process().net_connections()
        counts.append(sum(each.laddr.port == port and bool(each.raddr) for each in own))

    model.before_write = lambda: len(counts) < 20 and count_connections()
    with Training(job, 1) as training:
        (member,) = Observer(job.coordinator.url, "default").look().ring.members
        port = int(member.address.rpartition(":")[2])
        training.add("w1", model)
    assert max(counts) <= 2


@is_open("a-newcomers-first-batch-stops-a-ring-with-a-quorum")
def test_a_newcomer_that_is_late_with_its_first_gradient_is_skipped(job):
    def train(ring):
        list(ring.catch_up())
        return ring.allreduce(gradient(SHAPES, 0))

    settings = {"straggler_wait": "auto", "save_state": bytes, "load_state": len}
    rings = job.found(3, **settings)
    newcomer = job.start(lambda: list(job.join("w3", workers=3, **settings).catch_up()))
    while not futures.wait(steps := [job.start(train, ring) for ring in rings], 8).not_done:
        if "w3" in steps[0].result().skipped:
            return
        time.sleep(0.02)
    given(newcomer.result() is not None, "the newcomer has been admitted")
    raise AssertionError("the ring has waited 8 s for it")
