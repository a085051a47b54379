"""A coordinator with a disk comes back with all that it knew."""

import os
import subprocess
import sys
from contextlib import ExitStack

import pytest
import ringsum
from ringsum.lab import Fleet
from support import until

WORKER = """
import time, numpy as np, ringsum
with ringsum.join({"w": (4,)}, bits=32) as ring:
    while True:
        step = ring.allreduce({"w": np.ones(4, np.float32)})
        print(ring.run_id, step.number, len(step.members), step.sums["w"][0])
        list(ring.catch_up())
        time.sleep(0.05)
"""


def test_a_run_outlives_its_coordinator_and_most_of_its_workers_at_once():
    steps = []

    def hear(name, line, is_error):
        if not is_error:
            steps.append((name, *line.split()))

    with Fleet([sys.executable, "-c", WORKER], 5, has_disk=True, output=hear) as fleet:
        fleet.start()
        until(lambda: len({step[0] for step in steps}) == 5)
        lost = [*fleet.store.members.values(), *list(fleet.workers.values())[:3]]
        for process in lost:
            process.kill()
        before = len(steps)
        for process in lost:
            process.start()
        until(lambda: len({step[0] for step in steps[before:] if step[3] == "5"}) == 5)
    assert len({step[1] for step in steps}) == 1
    assert len({step[2] for step in steps}) == len({step[2:] for step in steps})


def test_two_coordinators_may_each_take_any_port(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    command = [sys.executable, "-m", "ringsum", "coordinator", "--listen", "127.0.0.1:0"]
    with ExitStack() as stack:
        for _ in range(2):
            server = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            stack.callback(server.kill)
            assert server.stdout.readline().startswith(b"serving")


def test_a_url_is_no_data_dir(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(ringsum.Error, match="is a URL"):
        ringsum.Coordinator(data_dir="s3://bucket/coordinator")


def test_a_table_that_was_cut_short_is_named(tmp_path):
    ringsum.Coordinator(data_dir=tmp_path).close()
    os.truncate(tmp_path / "table.redb", 5000)
    with pytest.raises(ringsum.Error, match=r"table\.redb is damaged.* --data-dir"):
        ringsum.Coordinator(data_dir=tmp_path)


def test_no_overwritten_page_of_a_table_is_a_panic(tmp_path):
    ringsum.Coordinator(data_dir=tmp_path).close()
    whole, refused = (table := tmp_path / "table.redb").read_bytes(), 0
    for at in (at for at in range(0, len(whole), 4096) if any(whole[at : at + 4096])):
        table.write_bytes(whole[:at] + b"\xee" * 4096 + whole[at + 4096 :])
        try:
            ringsum.Coordinator(data_dir=tmp_path).close()
        except ringsum.Error as error:
            refused += "--data-dir" in str(error)
    assert refused
