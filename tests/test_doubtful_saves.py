"""A save that cannot be what the script meant fails aloud, and so does a job left without one."""

import contextlib
import errno
from pathlib import Path

import pytest
import ringsum
from ringsum import SaveFailed, Unfinished
from support import until
from test_saving import contents, file_of, folder_of, refuse, start, visible
from threaded_job import SHAPES, crash, gradient


def test_a_collective_inside_the_writers_function_fails_the_save_once(job, tmp_path):
    _, groups = start(job)
    writers = []

    def save(group):
        def write(draft):
            if not writers:  # Or the save would start again for ever.
                writers.append(group.name)
                group.barrier()
            Path(draft).write_text("1")

        group.save(write, tmp_path / "out" / "last")

    errors = job.errors(groups, save)
    assert all(isinstance(each, SaveFailed) and "no collective" in str(each) for each in errors)
    job.each(groups, save)
    assert contents(tmp_path / "out") == {"last": "1"}


def test_a_file_beside_the_draft_is_not_thrown_away_in_silence(job, tmp_path):
    _, groups = start(job)
    folder_of(last="old")(out := tmp_path / "out")

    def write(draft):
        Path(draft).write_text("graph")
        Path(f"{draft}.data").write_text("weights")

    errors = job.errors(groups, lambda group: group.save(write, out / "last"))
    assert all(isinstance(each, SaveFailed) and "last.data" in str(each) for each in errors)
    assert contents(out) == {"last": "old"}


@pytest.mark.parametrize("then", ["nothing", "another save", "rank 0's word"])
def test_a_job_whose_last_save_of_its_result_failed_has_not_succeeded(job, tmp_path, then):
    rings, groups = start(job)

    def save(group, write):
        group.save(write, tmp_path / "final", is_result=True)

    job.each(groups, lambda group: save(group, file_of("1")))
    job.step(rings)
    assert all(job.errors(groups, lambda group: save(group, refuse(errno.ENOSPC))))
    if then == "another save":
        job.each(groups, lambda group: save(group, file_of("2")))
    elif then == "rank 0's word":
        groups[0].declare_result()
    errors = job.errors(groups, lambda group: group.finish())
    assert [isinstance(each, Unfinished) for each in errors] == [then == "nothing"] * 3


def test_a_worker_that_missed_a_failed_save_of_the_result_does_not_vouch_for_it(job, tmp_path):
    rings, groups = start(job, min_workers=2, straggler_wait=0.1)

    def save(group, write):
        group.save(write, tmp_path / "final", is_result=True)

    def step(ring):
        return ring.allreduce(gradient(ring.shapes, 0))

    job.each(groups, lambda group: save(group, file_of("1")))
    for _ in range(2):
        job.each(rings[:2], step)
    assert all(job.errors(groups[:2], lambda group: save(group, refuse(errno.ENOSPC))))
    while rings[2].next_step < rings[0].next_step:
        [*rings[2].catch_up()]
    errors = job.errors(groups, lambda group: group.finish())
    assert all(isinstance(each, Unfinished) for each in errors), errors


class Killed(BaseException):
    pass


def test_a_job_that_is_killed_in_a_merge_leaves_one_whole_save(job, tmp_path, monkeypatch):
    rings, (group,) = start(job, 1)
    out, replace = tmp_path / "out", Path.replace
    group.save(folder_of(a="1", b="1"), out, merge=True)

    def die_at_the_second(source, target):
        if Path(target) == out / "b":
            raise Killed
        return replace(source, target)

    monkeypatch.setattr(Path, "replace", die_at_the_second)
    with pytest.raises(Killed):
        group.save(folder_of(a="2", b="2"), out, merge=True)
    crash(rings[0])
    assert len({*visible(out).values()}) == 1


def test_a_script_that_is_interrupted_in_a_save_can_save_under_another_name(job, tmp_path):
    _, (group,) = start(job, 1)

    def interrupted(_):
        raise Killed

    with pytest.raises(Killed):
        group.save(interrupted, tmp_path / "periodic")
    group.save(file_of("1"), tmp_path / "interrupted")


@pytest.mark.parametrize("interrupted", [1, 3], ids=["the writer", "all"])
def test_a_save_that_is_interrupted_anywhere_is_followed_by_other_calls(job, tmp_path, interrupted):
    """Workers that were not interrupted still make it, and only then remove what it replaces."""
    _, groups = start(job)
    left = {}

    def interrupt(group, call):
        def ask(*args):
            left[group.name] -= 1
            if left[group.name] == -1:
                raise Killed
            return call(*args)

        group._call = ask

    def script(group, out):
        with contextlib.suppress(Killed):
            group.save(file_of("new"), out / "new", remove=[out / "old"])
        left[group.name] = -1
        assert len(group.barrier()) == 3
        group.save(file_of("last"), out / "last")

    for group in groups:
        interrupt(group, group._call)
    for calls in range(6):
        left.update({g.name: calls if i < interrupted else -1 for i, g in enumerate(groups)})
        folder_of(old="old")(out := tmp_path / f"out-{calls}")
        job.each(groups, lambda group, out=out: script(group, out))
        is_confirmed = interrupted == 1 or calls > 2
        expected = {"new": "new"} if is_confirmed else {"old": "old"}
        if not is_confirmed and calls == 2:  # The writer had renamed it, and told nobody.
            expected["new"] = "new"
        assert visible(out) == expected | {"last": "last"}


def test_a_skipped_member_saves_though_one_that_only_listens_asks_before_it_has_come(job, tmp_path):
    """Those that counted in the last step are lost, so a call has nobody level to wait for. An
    evicted worker, which adds nothing to it either, asks in the same way."""
    lost, *skipped = rings = job.found(3, min_workers=1, straggler_wait=0.2)
    _, writer, listener = map(ringsum.Collectives, rings)
    job.step(rings)
    lost.allreduce(gradient(SHAPES, 0))
    job.each(skipped, lambda ring: ring.allreduce(gradient(SHAPES, 0)))
    crash(lost)
    listener.only_listen()

    def write(draft):
        until(lambda: listener._place.index >= 2)
        Path(draft).write_text("1")

    first = job.start(writer.save, write, out := tmp_path / "out" / "last")
    until(lambda: writer._place.round == 2 and writer._place.index)
    assert listener.save(write, out).writer == first.result().writer == "w1"
    assert contents(out.parent) == {"last": "1"}
    calls, first = listener._place.index, job.start(listener.mean, 2.0)
    until(lambda: listener._place.index > calls or first.done())
    assert writer.mean(1.0) == first.result() == 1.0
