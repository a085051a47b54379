"""A donor gives a copy once it has made an interrupted call again."""

import threading
from contextlib import suppress

import ringsum
from open_bugs import given, is_open
from support import Interrupt
from threaded_job import Job, gradient

SHAPES = {"w": (4,)}


@is_open("an-interrupted-donor-fails-its-joiner")
def test_a_joiner_gets_a_copy_from_a_donor_that_was_interrupted_in_its_save(job: Job) -> None:
    is_armed, loaded = threading.Event(), []

    def save() -> bytes:
        if is_armed.is_set():
            is_armed.clear()
            raise Interrupt
        return b"model"

    state = {"save_state": save, "load_state": loaded.append}
    [donor] = job.found(1, SHAPES, **state)
    donor.allreduce(gradient(SHAPES))
    is_armed.set()
    while is_armed.is_set() and not loaded:  # A join may time out before it has asked.
        joining = job.start(job.join, "joiner", SHAPES, workers=1, join_timeout=3, **state)
        while not (joining.done() or loaded):
            with suppress(Interrupt):
                donor.allreduce(gradient(SHAPES))
    given(not is_armed.is_set(), "the donor is interrupted")
    given(loaded or isinstance(joining.exception(), ringsum.JoinError), "no other error comes")
    assert loaded == [b"model"], joining.exception()
