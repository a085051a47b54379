"""A worker that `multiprocessing` has forked ends as a script does."""

import subprocess
import sys

import pytest

SCRIPT = """
import multiprocessing, sys, threading, time
import numpy as np, ringsum

url, folder, ending = sys.argv[1:]
context = multiprocessing.get_context("fork")
has_ended = context.Event()

def train(ring):
    threading.current_thread() is threading.main_thread() or threading.main_thread().join()
    ring.allreduce({"x": np.ones(1, np.float32)})

def work(rank):
    global ring
    place = {"coordinator": url, "state_dir": folder, "name": f"w{rank}", "workers": 2}
    ring = ringsum.join({"x": (1,)}, lockstep=True, **place)
    if rank and ending == "thread":
        return threading.Thread(target=train, args=[ring]).start()
    train(ring)
    if rank:
        assert ending != "raises"
    else:
        has_ended.wait()
        time.sleep(60 if ending == "raises" else 5)  # A loss would end this process meanwhile.

workers = [context.Process(target=work, args=[rank]) for rank in range(2)]
for each in workers:
    each.start()
workers[1].join()
has_ended.set()
workers[0].join()
print(*(each.exitcode for each in workers))
"""


@pytest.mark.usefixtures("stock_python")
@pytest.mark.parametrize(
    ("ending", "codes"), [("returns", "0 0"), ("thread", "0 0"), ("raises", "75 1")]
)
def test_only_a_forked_worker_that_fails_is_lost(job, ending, codes):
    command = [sys.executable, "-c", SCRIPT, job.coordinator.url, job.state_dir, ending]
    end = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert end.stdout.strip() == codes, end.stderr


SWALLOWS = """
import multiprocessing, os, sys
import numpy as np, ringsum

def work(rank):
    place = {"coordinator": sys.argv[1], "state_dir": sys.argv[2], "name": f"w{rank}", "workers": 2}
    ring = ringsum.join({"x": (1,)}, lockstep=True, **place)
    try:
        while ring.allreduce({"x": np.ones(1, np.float32)}):
            rank and os._exit(9)
    except ringsum.WorkerLost:
        print("caught")

workers = [multiprocessing.get_context("fork").Process(target=work, args=[n]) for n in range(2)]
[each.start() for each in workers], [each.join() for each in workers]
print(workers[0].exitcode)
"""


@pytest.mark.usefixtures("stock_python")
def test_a_forked_worker_that_swallows_a_loss_exits_with_75(job):
    command = [sys.executable, "-c", SWALLOWS, job.coordinator.url, job.state_dir]
    end = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert end.stdout.split()[-1] == "75", end.stderr
