"""A run that another has replaced may live on, as after a requeue, and must spoil no save."""

import subprocess
import sys

import numpy as np
import pytest
import ringsum
from ringsum.core import replaced
from test_saving import contents, file_of, folder_of, start, visible


@pytest.fixture
def out(tmp_path):
    (out := tmp_path / "out").mkdir()
    return out


def hear_from_the_store(monkeypatch, *answers):
    """The last is repeated. The ring itself still reaches the store, and so is not disturbed."""
    left = [*answers]
    monkeypatch.setattr(replaced, "_ask", lambda _: left.pop(0) if left[1:] else left[0])


def test_a_run_that_is_replaced_before_its_rename_leaves_the_next_ones_file(job, out, monkeypatch):
    """Its ring carries collectives until it next reads the store, which here it never does."""
    _, (old,) = start(job, 1)
    with ringsum.Coordinator() as other:
        _, (new,) = start(job, 1, coordinator=other.url, state_dir=out.parent / "new")
        new.save(file_of("100"), out / "last")
        hear_from_the_store(monkeypatch, True)
        with pytest.raises(ringsum.SaveFailed, match="another run has taken"):
            old.save(file_of("20"), out / "last")
        with pytest.raises(ringsum.SaveFailed, match="another run has taken"):
            old.remove([out / "last"])
    assert visible(out) == {"last": "100"}


@pytest.mark.parametrize("merge", [False, True])
def test_with_no_store_a_run_replaces_its_own_saves_and_waits_at_others(
    job, out, monkeypatch, merge
):
    _, (group,) = start(job, 1, timeout=60)
    hear_from_the_store(monkeypatch, None)

    def save(text):
        group.save(
            folder_of(last=text) if merge else file_of(text),
            out if merge else out / "last",
            merge=merge,
        )

    for text in "12":
        save(text)
    group.save(file_of("1"), out / "old")
    group.remove([out / "old"])
    assert contents(out) == {"last": "2"}
    (out / "draft").write_text("100")
    # An earlier test's leader may have had this thread, whose renames then count as our own.
    job.start((out / "draft").replace, out / "last").result()
    hear_from_the_store(monkeypatch, None, None, True)
    with pytest.raises(ringsum.SaveFailed, match="another run has taken"):
        save("3")
    assert visible(out) == {"last": "100"}
    hear_from_the_store(monkeypatch, None, None, False)
    save("4")
    assert contents(out) == {"last": "4"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like an outage")
def test_a_replaced_run_with_no_store_removes_nothing_that_the_next_has_resumed_from(
    job, out, monkeypatch
):
    _, (old,) = start(job, 1)
    old.save(file_of("10"), out / "10")
    hear_from_the_store(monkeypatch, None)
    old.save(file_of("20"), out / "20", remove=[out / "10"])
    assert "10" in visible(out)


FIRST_WRITER = """
import os, pathlib, sys, numpy, ringsum
url, folder = sys.argv[1:]
ring = ringsum.join(
    {"w": (1,)}, name="w0", workers=2, min_workers=1, coordinator=url, state_dir=folder
)
ring.allreduce({"w": numpy.ones(1, "f")})
group = ringsum.Collectives(ring)
for name in "old", "last":
    group.save(lambda draft: pathlib.Path(draft).write_text("1"), os.path.abspath(name))
input()
"""


def test_with_no_store_a_new_writer_replaces_what_its_own_run_has_saved(job, out, monkeypatch):
    """The first writer has a process of its own, since threads share what they have saved."""
    command = [sys.executable, "-c", FIRST_WRITER, job.coordinator.url, job.state_dir]
    with subprocess.Popen(command, cwd=out, stdin=subprocess.PIPE) as first:
        try:
            ring = job.join("w1", {"w": (1,)}, workers=2, min_workers=1)
            ring.allreduce({"w": np.ones(1, "f")})
            group = ringsum.Collectives(ring, timeout=60)
            assert [group.save(file_of("1"), out / n).writer for n in ("old", "last")] == ["w0"] * 2
        finally:
            first.kill()
    hear_from_the_store(monkeypatch, None)
    group.save(file_of("2"), out / "last", remove=[out / "old"])
    assert contents(out) == {"last": "2"}


def test_with_no_store_word_of_an_older_save_holds_up_no_writer(job, out, monkeypatch):
    """A restart hears of the set-up's saves, which the job may have replaced before it began."""
    (out / "first").write_text("0")
    (out / "last").write_text("1")
    monkeypatch.setattr(replaced, "_BEGAN", (out / "last").stat().st_ctime + 1)
    replaced.hear_of({str(out.resolve() / "last"): replaced._identity(out / "first")})
    _, (group,) = start(job, 1)
    hear_from_the_store(monkeypatch, None, True)
    group.save(file_of("2"), out / "last")
    assert (out / "last").read_text() == "2"
