"""Each member's note is committed with its round, and reaches every worker that is given it."""

import pickle

import numpy as np
import pytest
import ringsum
from support import until
from threaded_job import gradient

SHAPES = {"weight": (40, 300), "bias": (7,)}
NAN = {name: np.full(shape, np.nan, np.float32) for name, shape in SHAPES.items()}


def say(ring, note, tensors=None):
    """Abstains, unless it is given tensors. Returns the step or the refusal."""
    pending = ring.begin()
    for name, values in (tensors or {}).items():
        pending.add(name, values)
    if note is not None:
        pending.note(note)
    try:
        return pending.finish()
    except ringsum.BadInput as refusal:
        return refusal


def record(outcome):
    return type(outcome), outcome.members, outcome.skipped, list(outcome.notes.items())


@pytest.mark.parametrize(("workers", "schedule"), [(1, "auto"), (5, "flat"), (20, "nested")])
def test_every_member_gets_every_note_in_the_order_of_the_ring(job, workers, schedule):
    rings = job.found(workers, SHAPES, schedule=schedule)
    for number in range(3):
        rng = np.random.default_rng(number)
        notes = {name: rng.bytes(rng.integers(0, 200)) for name in rings[0].members}
        steps = job.each(rings, lambda r, n=notes: r.allreduce(gradient(SHAPES, 1), note=n[r.name]))
        assert all(list(step.notes.items()) == list(notes.items()) for step in steps)


def test_an_abstainer_has_its_note_and_a_member_that_gave_none_has_none(job):
    rings = job.found(4, SHAPES)
    given = [(b"idle", None), (None, gradient(SHAPES, 1)), (b"", gradient(SHAPES, 2)), (None, None)]
    for step in job.each(range(4), lambda i: say(rings[i], *given[i])):
        assert (step.members, step.skipped) == (("w1", "w2"), ("w0", "w3"))
        assert step.notes == {"w0": b"idle", "w2": b""}


def test_a_round_in_which_all_abstain_commits_its_notes(job):
    rings = job.found(3, SHAPES)
    for step in job.each(rings, lambda ring: say(ring, ring.name.encode())):
        assert step.members == ()
        assert step.notes == {"w0": b"w0", "w1": b"w1", "w2": b"w2"}


def test_a_round_of_notes_only_leaves_a_checkpoint_as_exact_as_it_was(job):
    rings = job.found(3, SHAPES)
    job.each(rings, lambda ring: say(ring, b"before any gradient"))
    assert all(ring.state_dict()["exact"] for ring in rings)
    job.each(range(3), lambda i: say(rings[i], None, gradient(SHAPES, i)))
    job.each(rings, lambda ring: say(ring, b"after one"))
    assert not any(ring.state_dict()["exact"] for ring in rings)


def test_a_round_of_exact_tensors_only_leaves_a_checkpoint_as_exact_as_it_was(job):
    rings = job.found(3, SHAPES, exact=["bias"])
    for name, is_exact in ("bias", True), ("weight", False), ("bias", False):
        given = [{name: gradient(SHAPES, 0)[name]}, {}, {}]
        job.each(range(3), lambda i, given=given: say(rings[i], None, given[i]))
        assert {ring.state_dict()["exact"] for ring in rings} == {is_exact}


@pytest.mark.parametrize("bad", [NAN, {"weight": NAN["bias"]}], ids=["nan", "shape"])
def test_a_refused_round_commits_its_notes(job, bad):
    rings = job.found(3, SHAPES)
    given = [gradient(SHAPES, 0), bad, gradient(SHAPES, 2)]
    for refusal in job.errors(range(3), lambda i: rings[i].allreduce(given[i], note=bytes([i]))):
        # A tensor of the wrong shape is never added, so that worker has added nothing.
        assert (refusal.worker, refusal.skipped) == ("w1", () if bad is NAN else ("w1",))
        assert refusal.notes == {"w0": b"\0", "w1": b"\1", "w2": b"\2"}
        assert record(pickle.loads(pickle.dumps(refusal))) == record(refusal)
    assert record(rings[0].last_outcome) == record(refusal)


def test_notes_that_fill_the_bound_pass_though_they_come_before_a_member_begins(job):
    rings = job.found(4, SHAPES, straggler_wait=float("inf"))
    rng, mebibyte = np.random.default_rng(0), 1 << 20
    for last in rings:
        sizes = iter([17 * mebibyte, 1, ringsum.NOTES_BYTES - 17 * mebibyte - 1])
        notes = {ring.name: rng.bytes(0 if ring is last else next(sizes)) for ring in rings}
        early = [job.start(say, ring, notes[ring.name]) for ring in rings if ring is not last]
        until(lambda last=last: all(ring._is_in_call for ring in rings if ring is not last))
        steps = [say(last, b""), *(future.result() for future in early)]
        assert all(step.notes == notes and step.report.attempts == 1 for step in steps)


def test_notes_beyond_the_bound_refuse_the_round_and_name_the_largest(job):
    rings = job.found(3, SHAPES)
    half = ringsum.NOTES_BYTES // 2
    for sizes in ([3, half + 1, half], [3, 5 * half, 0]):
        notes = {ring.name: bytes(size) for ring, size in zip(rings, sizes, strict=True)}
        for refusal in job.each(rings, lambda r, n=notes: say(r, n[r.name], gradient(SHAPES, 0))):
            assert (refusal.worker, refusal.tensor) == ("w1", "note")
            assert refusal.notes == {name: notes[name] for name in ("w0", "w2")}
    job.step(rings)


def test_a_note_that_is_not_bytes_is_rejected_before_anything_is_sent(job):
    (ring,) = job.found(1, SHAPES)
    for note in ("text", 3):
        with pytest.raises(TypeError, match="a note must be bytes"):
            ring.allreduce(gradient(SHAPES, 0), note=note)
    assert ring.allreduce(gradient(SHAPES, 0), note=bytearray(b"ok")).notes == {"w0": b"ok"}


@pytest.mark.parametrize(
    "settings",
    [{"straggler_wait": 0.05}, {"straggler_wait": float("inf"), "step_timeout": 2}],
    ids=["skipped", "evicted"],
)
def test_a_worker_that_was_away_replays_the_notes_and_the_skipped_of_each_round(job, settings):
    *present, away = job.found(3, SHAPES, **settings)
    job.each([*present, away], lambda ring: say(ring, None, gradient(SHAPES, 0)))
    large = np.random.default_rng(0).bytes(3 << 20)
    rounds = [
        [(b"a", gradient(SHAPES, 1)), (b"b", None)],
        [(b"c", NAN), (b"d", None)],
        [(large, None), (None, gradient(SHAPES, 2))],
    ]
    seen = [job.each(range(2), lambda i, r=r: record(say(present[i], *r[i])))[0] for r in rounds]
    assert [kind for kind, *_ in seen] == [ringsum.Step, ringsum.BadInput, ringsum.Step]
    assert [len(notes) for *_, notes in seen] == [2, 2, 1]
    assert [record(say(away, b"too late")) for _ in rounds] == seen


def test_a_cancelled_call_that_is_made_again_with_another_note_commits_one_of_them(job):
    rings = job.found(2, SHAPES, straggler_wait=float("inf"))
    for first, other in (rings, rings[::-1]):
        call = job.start(first.allreduce, gradient(SHAPES, 0), note=b"old")
        until(lambda first=first: first._is_in_call)
        first.cancel()
        assert isinstance(call.exception(), ringsum.Cancelled)
        steps = job.each([first, other], lambda r: r.allreduce(gradient(SHAPES, 0), note=b"new"))
        assert record(steps[0]) == record(steps[1])
        assert steps[0].notes[first.name] in (b"old", b"new")
