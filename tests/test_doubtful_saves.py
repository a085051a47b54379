"""A save that cannot be what the script meant fails aloud, and so does a job left without one."""

import errno
from pathlib import Path

import pytest
from ringsum import CallMismatch, SaveFailed, Unfinished
from test_saving import contents, file_of, folder_of, refuse, start, visible
from threaded_job import crash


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


class Killed(BaseException):
    pass


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a merge renames entries one by one")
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


@pytest.mark.xfail(strict=True, raises=CallMismatch, reason="the next call must be the same save")
def test_a_script_that_is_interrupted_in_a_save_can_save_under_another_name(job, tmp_path):
    _, (group,) = start(job, 1)

    def interrupted(_):
        raise Killed

    with pytest.raises(Killed):
        group.save(interrupted, tmp_path / "periodic")
    group.save(file_of("1"), tmp_path / "interrupted")
