"""`--warm-spares`: a spare runs the script as far as its job, and waits there for a place."""

from collections.abc import Callable

from ringsum.launch.crew import fate
from ringsum.launch.process import Process, kill_together


class WarmWorkers:
    def __init__(self, processes: list[Process], generation: int) -> None:
        """They have that generation's variables, but for those of a place."""
        self.generation, self._processes = generation, processes
        for process in self._processes:
            process.start()

    def tend(self, say: Callable[[str], None]) -> None:
        for ended in [each for each in self._processes if not each.running]:
            self._processes.remove(ended)
            say(
                f"{fate(ended.name, ended.returncode or 0)} as a warm spare, so it will start "
                "cold. Its script must be the command itself, and need no rank before its job"
            )

    def take(self, workers: list[Process]) -> None:
        """Has each of these go on with a warm run when it is started, in place of a new one."""
        by_local_rank = {worker.env["LOCAL_RANK"]: worker for worker in workers}
        for warm in self._processes:
            by_local_rank[warm.env["LOCAL_RANK"]].inherit(warm)

    def stop(self) -> None:
        kill_together(self._processes)
