"""A coordinator with a disk comes back with all that it knew."""

import os
import random
import re
import subprocess
import sys
from contextlib import ExitStack

import pytest
import ringsum
from ringsum import _core
from ringsum.lab import Fleet
from support import needs_root, until

SECRET = "a secret of the disk's tests"
VALUES = {f"key-{at}": f"value-{at}".encode() + bytes(range(100)) * at for at in range(3)}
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


def served(folder, write=None):
    """What one life of a coordinator finds under the keys of `VALUES`."""
    with ringsum.Coordinator(data_dir=folder, secret=SECRET) as coordinator:
        store = _core.Store(coordinator.url, SECRET)
        found = {key: store.read(key) for key in VALUES}
        for key, value in (write or {}).items():
            assert store.swap(key, found[key][0], value)
        return {key: value for key, (_, value) in found.items() if value}


def test_a_table_that_was_cut_short_is_named_and_set_aside(tmp_path, capfd):
    served(tmp_path, VALUES)
    os.truncate(tmp_path / "table.redb", 5000)
    assert served(tmp_path, VALUES) == {}
    assert f"is damaged, and has been moved to {tmp_path}" in capfd.readouterr().err
    assert (tmp_path / "table.redb.damaged").stat().st_size == 5000
    assert served(tmp_path) == VALUES


def harms(whole):
    """Each page that is in use overwritten, a bit of each key and value, and bits at random."""
    pages = [at for at in range(0, len(whole), 4096) if any(whole[at : at + 4096])]
    yield from ((at, b"\xee" * 4096) for at in pages)
    dice, used = random.Random(0), [at for at, byte in enumerate(whole) if 0 < byte < 255]
    named = [found.start() for found in re.finditer(rb"key-|value-", whole)]
    for at in named + dice.sample(used, 60):
        yield at, bytes([whole[at] ^ 1 << dice.randrange(8)])


def test_a_damaged_table_is_served_whole_or_not_at_all(tmp_path, capfd):
    served(tmp_path, VALUES)
    whole, emptied = (table := tmp_path / "table.redb").read_bytes(), 0
    for at, harm in harms(whole):
        table.write_bytes(whole[:at] + harm + whole[at + len(harm) :])
        found, said = served(tmp_path, VALUES), capfd.readouterr().err
        assert found == ({} if "is damaged" in said else VALUES), at
        assert "without its disk" not in said, at
        emptied += not found
    assert emptied


def test_a_coordinator_that_cannot_write_its_seal_serves_its_disk_and_says_so(tmp_path):
    served(tmp_path / "data", VALUES)
    command = [sys.executable, "-m", "ringsum", "coordinator", "--listen", "127.0.0.1:0"]
    env = {"RINGSUM_SECRET": SECRET, "_RINGSUM_SEAL_DIR": str(shm := tmp_path / "no room")}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with ExitStack() as stack:
        command += ["--data-dir", str(tmp_path / "data")]
        server = stack.enter_context(subprocess.Popen(command, env=os.environ | env, **pipes))
        stack.callback(server.kill)
        assert (line := server.stdout.readline()).startswith("serving"), server.stderr.read()
        assert _core.Store(line.split()[1], SECRET).read("key-1")[1] == VALUES["key-1"]
        assert str(shm) in server.stderr.readline()


ON_A_DISK_THAT_FILLS = """
import os, subprocess, sys
from ringsum import _core
subprocess.run("mkdir disk && mount -t tmpfs -o size=8m tmpfs disk", shell=True, check=True)
command = [sys.executable, "-m", "ringsum", "coordinator", "--listen=127.0.0.1:0"]
for life in range(2):
    pipes = {"stdout": subprocess.PIPE, "stderr": open("disk/log", "a"), "text": True}
    with subprocess.Popen([*command, "--data-dir=disk/data"], **pipes) as server:
        try:
            store = _core.Store(server.stdout.readline().split()[1], os.environ["RINGSUM_SECRET"])
            for key in "abcdefgh":
                subprocess.run("cat /dev/zero >> disk/filler", shell=True)
                assert store.swap(key, store.read(key)[0], value := os.urandom(300_000))
                assert store.read(key)[1] == value
        finally:
            server.kill()
"""


@needs_root
def test_a_coordinator_serves_and_restarts_though_its_data_and_its_log_have_a_full_disk(tmp_path):
    env = os.environ | {"RINGSUM_SECRET": SECRET, "_RINGSUM_SEAL_DIR": str(tmp_path)}
    command = ["unshare", "-m", sys.executable, "-c", ON_A_DISK_THAT_FILLS]
    subprocess.run(command, cwd=tmp_path, env=env, check=True)
