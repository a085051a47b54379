"""A signal handler runs inside a call, perhaps while that call overwrites the state."""

import signal
import threading

import numpy as np
import ringsum
from open_bugs import given


class Signalled:
    """A buffer whose process gets a signal each time that it has been written to."""

    def __init__(self):
        self.values = np.zeros(5 << 20, np.uint8)
        self.nbytes = self.values.nbytes

    def read(self, start, stop):
        return self.values[start:stop]

    def write(self, start, values):
        self.values[start : start + len(values)] = values
        signal.raise_signal(signal.SIGUSR1)

    def describe(self):
        return b"", [self]

    def prepare(self, _header):
        return [self]

    def loaded(self):
        pass


def test_state_dict_raises_in_a_handler_while_the_state_is_half_copied(job):
    states, shapes = [Signalled(), Signalled()], {"w": (8,)}
    donor, ring = job.each(
        range(2), lambda i: job.join(f"w{i}", shapes, workers=2, state=states[i])
    )
    job.step([donor, ring])
    states[0].values[...] = 1
    torn, refused, is_done = [], [], threading.Event()

    def save(*_):
        if states[1].values.any() and not states[1].values.all():
            try:
                torn.append(ring.state_dict())
            except ringsum.Error as error:
                refused.append(error)

    def give_a_copy():
        while not is_done.wait(0.01):
            list(donor.catch_up())

    giving, inherited = job.start(give_a_copy), signal.signal(signal.SIGUSR1, save)
    try:
        ring.take_copy()
    finally:
        signal.signal(signal.SIGUSR1, inherited)
        is_done.set()
    giving.result()
    given(torn or refused, "a signal comes while the state is half copied")
    assert not torn
