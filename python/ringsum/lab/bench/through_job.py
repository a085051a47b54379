"""Times a step of a `Job`, from the end of one `update` to the start of the next.

The job owns its loop, so it runs on a thread, and stands still in `update` between timed steps.
Only the micro-batch that is handed in yields gradients. Adding up the others' is a part of the
compute, which here is a sleep.
"""

import shutil
import tempfile
import threading
from pathlib import Path
from queue import SimpleQueue

from torch import Tensor

from ringsum.job import Batches, Job
from ringsum.lab.bench.backends import Meeting
from ringsum.lab.bench.gradients import Tensors
from ringsum.lab.bench.trainer import Torch


class _Over(BaseException):
    """Ends the job without its last checkpoint."""


class ThroughJob(Torch):
    def join(self, meeting: Meeting) -> None:
        """Several machines must share TMPDIR, as they would a job's folder."""
        self._folder = Path(tempfile.gettempdir(), meeting.name)
        self._halts: SimpleQueue[BaseException | None] = SimpleQueue()
        self._orders: SimpleQueue[bool] = SimpleQueue()
        self._losses, parts = 0, self.job.micro_batches
        self._module.seconds = self.job.forward / parts, self.job.backward / parts
        self._trainer = Job(
            self._module,
            self._optimizer,
            checkpoints=self._folder,
            save_every=None,
            progress=False,
            job=meeting.name,
            straggler_wait=float("inf"),
            **self.job.ring_settings,
        )
        self._thread = threading.Thread(target=self._train, daemon=True)
        self._thread.start()
        self._wait()
        exchange = self._trainer._running and self._trainer._running[2]._exchange
        assert exchange
        self.ring = exchange.ring

    def step(self) -> Tensors:
        self._orders.put(True)
        self._wait()
        return {}

    def close(self) -> None:
        self.ring.close()
        self._orders.put(False)
        self._thread.join()
        shutil.rmtree(self._folder, ignore_errors=True)

    def _train(self) -> None:
        data = Batches(range(1 << 40), 1, list, shuffle=False)
        try:
            parts = self.job.micro_batches
            self._trainer.run(self._loss, data, update=self._halt, micro_batches=parts)
        except BaseException as error:
            self._halts.put(error)

    def _loss(self, _: object) -> tuple[Tensor, bool]:
        if not self._losses:
            self._halt()
        self._losses += 1
        self._module.yields = self._losses % self.job.micro_batches == 0
        return self._module.forward(), self._module.yields

    def _halt(self) -> None:
        self._halts.put(None)
        if not self._orders.get():
            raise _Over

    def _wait(self) -> None:
        if error := self._halts.get():
            raise error
