"""What `Ring.timeline` shows of a step."""

import time
from collections import Counter

from threaded_job import Job

SHAPES = {"weight": (300, 300), "bias": (300,)}


def test_a_timeline_shows_each_chunk_s_journey_from_the_caller_to_the_commit(job: Job) -> None:
    rings = job.found(2, SHAPES, threads=2)
    with rings[0].timeline() as ours, rings[1].timeline() as theirs:
        began = time.monotonic()
        job.step(rings)

    def subjects(events, name):
        return Counter(event.subject for event in events if event.name == name)

    assert subjects(ours, "add") == Counter(SHAPES.keys())
    chunks = subjects(ours, "encode")
    assert len(chunks) > 1
    assert chunks == subjects(ours, "decode") == Counter(range(len(chunks)))
    assert subjects(ours, "send message") + subjects(ours, "send result") == chunks
    for kind in ("message", "result"):
        assert subjects(ours, f"send {kind}") == subjects(theirs, f"receive {kind}")

    last = {event.name: event for event in ours}
    ends = [last[name].start + last[name].seconds for name in ("add", "finish", "decode", "ready")]
    assert sorted(ends) == ends and ends[-1] <= last["commit"].start
    assert began < last["commit"].start < time.monotonic()
    assert last["encode"].seconds > 0
    assert last["add"].thread == "caller" and last["receive result"].thread.startswith("network")


def test_a_timeline_keeps_only_its_first_events_and_none_from_before_it(job: Job) -> None:
    rings = job.found(2, SHAPES)
    with rings[0].timeline(limit=5) as full:
        job.step(rings)
    job.step(rings)
    with rings[0].timeline() as idle:
        pass
    assert len(full) == 5 and "commit" not in {event.name for event in full}
    assert {event.name for event in idle} <= {"write"}
