"""What a healthy job asks of its storage does not grow with its workers or its steps' length."""

import threading

from crews import launch  # noqa: F401
from job_scripts import Script
from ringsum.job import watchdog


def test_the_members_of_a_live_ring_do_not_look_for_the_jobs_end_during_a_long_step(launch):
    class Slow(Script):
        steps, epochs = 3, None

        def main(self):
            watchdog._SECONDS_OF_QUIET = 0.01
            self.looked, look = threading.Event(), watchdog.Watchdog._look
            watchdog.Watchdog._look = lambda own: self.looked.set() or look(own)
            super().main()

        def update(self):
            super().update()
            if self.job.step == 2:
                self.looked.clear()
                self.record("looked", value=self.looked.wait(0.5))

    looks = launch(Slow, 2).ends().events("looked")
    assert [each["value"] for each in looks] == [False, False]
