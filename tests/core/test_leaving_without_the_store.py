"""A worker wants to leave while the store is down."""

from concurrent.futures import wait

from open_bugs import is_open
from threaded_job import SHAPES, gradient


@is_open("a-leave-halts-the-ring-while-the-store-is-down")
def test_the_others_train_on_while_a_leaver_waits_for_the_store(job):
    *rings, leaver = job.found(3)
    job.step([*rings, leaver])
    job.coordinator.close()
    job.start(leaver.leave, 60)

    def train(ring):
        for step in range(5):
            ring.allreduce(gradient(SHAPES, step))

    training = [job.start(train, ring) for ring in rings]
    wait(training, 3)
    assert [ring.next_step for ring in rings] == [6, 6]
