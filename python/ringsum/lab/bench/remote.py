"""Runs one worker of a benchmark on a real fleet.

Every machine conducts its own worker, in a process apart from it. Those processes merge their
reports over a ring of their own, which also keeps them in time.
"""

from contextlib import closing
from functools import reduce

import ringsum
from ringsum.core.addresses import later_port
from ringsum.core.settings import resolve
from ringsum.lab.bench import worker
from ringsum.lab.bench.conductor import Record, conduct
from ringsum.lab.bench.job import BenchJob
from ringsum.lab.bench.local import relay
from ringsum.lab.bench.section import Message, Section, merge
from ringsum.lab.site import Site


class RemoteFleet:
    """Meets the others through the job's store, so it needs no settings beyond a trainer's."""

    def __init__(self) -> None:
        settings = resolve()
        listen, advertise = later_port(settings.listen, 1), later_port(settings.advertise, 1)
        ring = ringsum.join({"unused": (1,)}, lockstep=True, listen=listen, advertise=advertise)
        self._all, self.workers = ringsum.Collectives(ring), settings.workers
        self.close = ring.close

    def run(self, job: BenchJob) -> Record | None:
        """The first machine's job counts. It gets the record, and the others None."""

        def ask(**message: object) -> Message:
            report = own.ask(**message)
            books = {key: self._all.sum(each) for key, each in report.pop("books", {}).items()}
            return reduce(merge, self._all.gather_objects(report).values()) | {"books": books}

        # A new process for each job, so that its peak memory is its own.
        with closing(Site(None)) as site:
            folder, name = site.supervisor.directory, self._all.name
            env = {"RINGSUM_NAME": name, "RINGSUM_RANK": str(self._all.rank)}
            own = Section(folder, [site.process(name, worker.command(folder), env, relay)])
            record = conduct(self._all.broadcast_object(job), ask)
            own.finish()
        return record if self._all.is_leader else None
