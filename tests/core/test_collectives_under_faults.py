"""Real processes are killed and paused inside collectives and saves, and restarted together."""

import itertools
import json
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue

import pytest
import rotating_saves
from ringsum.lab import Fleet
from rotating_saves import turn_in

PATIENCE = 8
AT_ANY = [*itertools.product(["calling", "writing"], ["w0", "w2"])]
FAULTS = {
    "kill": AT_ANY * 3,
    "pause": AT_ANY,
    "freeze": [("writing", "w0"), ("calling", "w1")],
}


@pytest.mark.parametrize("fault", FAULTS)
def test_every_answer_is_right_and_no_confirmed_save_is_lost(tmp_path, fault):
    events, record, errors, draws = SimpleQueue(), [], [], random.Random(fault)

    def hear(name, line, is_error):
        if is_error:
            print(name, line)
            errors.append((name, line))
        else:
            record.append(json.loads(line))
            events.put(record[-1][0])

    def until_told(word):
        while not events.empty():
            events.get()
        while events.get(timeout=120) != word:
            pass

    def strike(fleet):
        until_told("saved")
        for index, (word, victim) in enumerate(FAULTS[fault]):
            until_told(word)
            time.sleep(draws.uniform(0, 0.01))
            worker = fleet.workers[victim]
            worker.signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
            if fault == "pause":
                time.sleep([1, 4][index in (1, 2)])  # The longer outlasts `heartbeat_timeout`.
                worker.signal(signal.SIGCONT)
            else:
                until_told("resumed")
            until_told("saved")

    command = [sys.executable, rotating_saves.__file__, str(tmp_path)]
    restarts = len(FAULTS[fault]) * (fault != "pause")
    with (
        ThreadPoolExecutor(1) as pool,
        Fleet(command, 3, env={"RINGSUM_PATIENCE": str(PATIENCE)}, output=hear) as fleet,
    ):
        fleet.start()
        striking = pool.submit(strike, fleet)
        striking.add_done_callback(lambda _: (tmp_path / "stop").touch())
        assert fleet.wait(restarts) == 0
        striking.result()
        assert {worker.starts for worker in fleet.workers.values()} == {1 + restarts}

    confirmed = 0
    for word, turn in record:
        assert word != "wrong" and (word != "resumed" or turn >= confirmed)
        confirmed = max(confirmed, turn * (word == "saved"))
    assert [*map(turn_in, [tmp_path / "last", *tmp_path.glob("turn-*")])] == [confirmed] * 2
    for _, victim in FAULTS[fault] if restarts else ():
        named_by = {name for name, line in errors if "WorkerLost" in line and victim in line}
        assert named_by >= {"w0", "w1", "w2"} - {victim}
