"""Runs one machine's share of a fleet's hosts, and preempts them by a timetable.

    python -m benchmarks.machines.preempt RECORDS --machine 7 --machines 250 --each 4 -- \\
        ringsum run --hosts 1000 --host 'h{slot}-{life}' -- python -m benchmarks.machines.timed ...

The timetable follows from the seed, and begins with the job's first step, so machines need not
talk. A host that comes back has an empty disk. At the end all hosts are warned, so the job pauses.
"""

import argparse
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

QUIET_SECONDS, GAP_SECONDS, WARNED_SHARE = 45, 10, 0.7
WARNING_SECONDS, SILENT_SECONDS, AWAY_SECONDS = 30, 20, 15


def timetable(given: argparse.Namespace) -> Iterator[tuple[float, int, bool]]:
    """When each slot is preempted, and whether it is warned."""
    dice, each = random.Random(given.seed), given.each
    moments = range(QUIET_SECONDS, given.seconds, GAP_SECONDS)
    for at, slot in zip(
        moments, dice.sample(range(given.machines * each), len(moments)), strict=True
    ):
        yield at, slot, dice.random() < WARNED_SHARE
    for at, is_warned in (given.third_warned, True), (given.third_silent, False):
        for machine in dice.sample(range(given.machines), given.machines // 3):
            yield from ((at, machine * each + place, is_warned) for place in range(each))


class Host:
    def __init__(self, slot: int, command: list[str], records: Path) -> None:
        self._slot, self._command, self._records, self._lives = slot, command, records, 0
        self.start()

    def start(self) -> None:
        self._lives += 1
        command = [word.format(slot=self._slot, life=self._lives) for word in self._command]
        self._disk = TemporaryDirectory(dir="/dev/shm")
        environment = os.environ | {"RINGSUM_STATE_DIR": self._disk.name}
        with self._log().open("a") as log:
            self._process = psutil.Popen(
                command, env=environment, stdout=log, stderr=subprocess.STDOUT
            )

    def warn(self) -> None:
        with suppress(psutil.NoSuchProcess):
            self._process.terminate()

    def freeze(self) -> None:
        self._signal_all(signal.SIGSTOP)

    def kill(self) -> None:
        self._signal_all(signal.SIGKILL)
        self.note(f"ended with {self._process.wait()}")
        self._disk.cleanup()

    def note(self, what: str) -> None:
        with self._log().open("a") as log:
            print(f"[timetable] {time.time():.2f} {what}", file=log)

    def _log(self) -> Path:
        return self._records / f"{self._slot}.log"

    def _signal_all(self, number: int) -> None:
        with suppress(psutil.NoSuchProcess):
            for process in self._process, *self._process.children(recursive=True):
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(number)


def main(given: argparse.Namespace) -> None:
    slots = range(given.machine * given.each, (given.machine + 1) * given.each)
    hosts = {slot: Host(slot, given.command, given.records) for slot in slots}
    ends = (given.seconds, "warn"), (given.seconds + WARNING_SECONDS, "kill")
    events = [(when, slot, what) for when, what in ends for slot in slots]
    back_at = dict.fromkeys(slots, 0.0)
    for at, slot, is_warned in sorted(timetable(given)):
        if slot in hosts and at > back_at[slot]:
            end = at + (WARNING_SECONDS if is_warned else SILENT_SECONDS)
            back_at[slot] = end + AWAY_SECONDS
            its = (at, "warn" if is_warned else "freeze"), (end, "kill"), (back_at[slot], "start")
            events += [(when, slot, what) for when, what in its if when < given.seconds]
    while not any('"model"' in path.read_text() for path in given.records.glob("*.jsonl")):
        time.sleep(0.2)
    began = time.monotonic()
    for at, slot, what in sorted(events):
        time.sleep(max(0.0, began + at - time.monotonic()))
        hosts[slot].note(what)
        getattr(hosts[slot], what)()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, help="the folder that `timed` writes to")
    parser.add_argument("command", nargs="+", help="a host's; {slot} and {life} are filled in")
    parser.add_argument("--machine", type=int, required=True)
    parser.add_argument("--machines", type=int, required=True)
    parser.add_argument("--each", type=int, default=1, help="hosts on a machine")
    parser.add_argument("--seconds", type=int, default=400)
    parser.add_argument("--third-warned", type=float, default=120, metavar="SECOND")
    parser.add_argument("--third-silent", type=float, default=260, metavar="SECOND")
    parser.add_argument("--seed", type=int, default=0)
    main(parser.parse_args())
