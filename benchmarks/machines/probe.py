"""What one worker measures of itself. It writes a line of JSON for each step, and for each upload.

The moments come from the ring's timeline, and the loads from the kernel's counters.
"""

import json
import threading
import time
from collections import deque
from contextlib import ExitStack
from itertools import count, pairwise
from pathlib import Path
from typing import Any, NamedTuple

import psutil
from ringsum import Ring
from ringsum.core.storage import Bucket
from ringsum.core.timeline import Event

SLOT_SECONDS = 0.04
MOMENTS = {"handed": "finish", "encoded": "encode", "received": "receive result"}
MOMENTS |= {"ready": "ready", "commit": "commit"}


class _Sample(NamedTuple):
    at: float
    cpu: float
    sent: int
    got: int


def _slot(first: _Sample, last: _Sample, origin: float) -> list[int]:
    """Its end, its length and its CPU in ms, and then the KiB sent and received."""
    seconds = last.at - origin, last.at - first.at, last.cpu - first.cpu
    moved = last.sent - first.sent, last.got - first.got
    return [*(round(1e3 * each) for each in seconds), *(each >> 10 for each in moved)]


def counters(card: str) -> dict[str, float]:
    net, disk = psutil.net_io_counters(pernic=True)[card], psutil.disk_io_counters()
    cores = psutil.cpu_times()
    return {
        "sent": net.bytes_sent,
        "got": net.bytes_recv,
        "cpu": time.process_time(),
        "machine": sum(cores) - cores.idle - cores.iowait - cores.steal,
        "stolen": cores.steal,
        "disk": disk.busy_time / 1e3 if disk else 0.0,
    }


class Probe:
    def __init__(self, path: Path, card: str) -> None:
        self._file, self._card = path.open("a", buffering=1), card
        self._to_wall = time.time() - time.monotonic()
        self._samples: deque[_Sample] = deque(maxlen=2000)
        self._recording = ExitStack()
        self._events: list[Event] = []
        self._counted = counters(card)
        self._began: float | None = None
        self._applied: list[dict[str, Any]] = []
        self.say(at=psutil.Process().create_time(), launched=True)
        threading.Thread(target=self._sample, daemon=True).start()
        self._time_uploads()

    def say(self, **record: Any) -> None:
        rounded = {k: round(v, 3) if isinstance(v, float) else v for k, v in record.items()}
        line = json.dumps({"at": round(time.time(), 3)} | rounded, separators=(",", ":"))
        self._file.write(line + "\n")

    def begin(self, ring: Ring) -> None:
        """At each batch. A step's first writes the last step's line, while its pass sleeps."""
        if self._began is not None and not self._applied:
            return
        now, counted = time.monotonic(), counters(self._card)
        self._recording.close()
        events, self._events = self._events, self._recording.enter_context(ring.timeline())
        if self._began is not None:
            used = {key: value - self._counted[key] for key, value in counted.items()}
            used["memory"] = psutil.Process().memory_info().rss >> 20
            self._applied[0] |= used | self._phases(events, self._began, now)
        for record in self._applied:
            self.say(**record)
        self._began, self._applied, self._counted = now, [], counted

    def applied(self, began: float, **record: Any) -> None:
        """A step that this worker has only replayed gets no phases."""
        self._applied.append(
            {"at": began + self._to_wall, "update": time.monotonic() - began} | record
        )

    def _phases(self, events: list[Event], began: float, now: float) -> dict[str, Any]:
        """Seconds after the step's first batch began."""
        updated = self._applied[0]["at"] - self._to_wall
        events = [event for event in events if event.start < updated]
        ends = {event.name: event.start + event.seconds - began for event in events}
        phases: dict[str, Any] = {key: ends[name] for key, name in MOMENTS.items() if name in ends}
        phases |= {"began": began + self._to_wall, "next": now - began}
        phases["codec"] = sum(event.seconds for event in events)
        handed = began + phases.get("handed", 0.0)
        samples = [each for each in [*self._samples] if handed - SLOT_SECONDS < each.at]
        phases["slots"] = [_slot(a, b, began) for a, b in pairwise(samples) if a.at < updated]
        return phases

    def _sample(self) -> None:
        card = Path("/sys/class/net", self._card, "statistics")
        for slot in count():
            if slot % 128 == 127:
                self.say()  # The machine is up, though it may wait outside the ring.
            sent, got = (int((card / f"{way}_bytes").read_bytes()) for way in ("tx", "rx"))
            self._samples.append(_Sample(time.monotonic(), time.process_time(), sent, got))
            time.sleep(SLOT_SECONDS)

    def _time_uploads(self) -> None:
        create = Bucket.create

        def timed(bucket: Bucket, name: str, data: bytes | memoryview) -> bool:
            began = time.monotonic()
            is_ours = create(bucket, name, data)
            self.say(upload=name, bytes=memoryview(data).nbytes, seconds=time.monotonic() - began)
            return is_ours

        Bucket.create = timed  # type: ignore[method-assign, assignment]
