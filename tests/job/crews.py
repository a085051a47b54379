"""Runs a `Script` as a job of real processes, which a test may kill, freeze and restart."""

import json
import multiprocessing
import os
import signal
from contextlib import suppress

import cloudpickle
import psutil
import pytest
import ringsum
import torch
from job_scripts import variant
from support import until

_PROCESSES = multiprocessing.get_context("forkserver")
_PROCESSES.set_forkserver_preload(["torch._dynamo", "ringsum.job", "pytest", "cloudpickle"])


def _work(pickled, folder, environment):
    os.setsid()
    os.chdir(folder)
    os.environ.update(environment)
    output = os.open(f"{os.environ['RINGSUM_NAME']}.out", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.dup2(output, 1)
    os.dup2(output, 2)
    cloudpickle.loads(pickled)().main()


class Crew:
    """One launch. All the launches of a test share its folder."""

    def __init__(self, folder, script, workers, number, environment):
        self.folder, self.script = folder, script
        self._coordinator = ringsum.Coordinator("127.0.0.1:0")
        (residuals := folder / f"residuals-{number}").mkdir()
        self._environment = {
            "RINGSUM_COORDINATOR": self._coordinator.url,
            "RINGSUM_JOB": "default",
            "RINGSUM_WORKERS": str(workers),
            "RINGSUM_STATE_DIR": str(residuals),
            **environment,
        }
        (folder / "released").unlink(missing_ok=True)
        self.processes = {}
        for rank in range(workers):
            self.start(f"w{rank}")

    def start(self, name, script=None):
        restarts = {"RINGSUM_RESTART_COUNT": "1"} if name in self.processes else {}
        ranks = {"RANK": name[1:], "WORLD_SIZE": self._environment["RINGSUM_WORKERS"]}
        environment = {**self._environment, **ranks, **restarts, "RINGSUM_NAME": name}
        arguments = cloudpickle.dumps(script or self.script), self.folder, environment
        self.processes[name] = process = _PROCESSES.Process(target=_work, args=arguments)
        process.start()

    def signal(self, name, number):
        """To the worker and its loader processes."""
        with suppress(ProcessLookupError):
            os.killpg(self.processes[name].pid, number)

    def code(self, name):
        until(lambda: self.processes[name].exitcode is not None)
        return self.processes[name].exitcode

    def codes(self):
        return [self.code(name) for name in self.processes]

    def ends(self, *codes):
        """By default all must exit with 0."""
        assert self.codes() == list(codes or [0] * len(self.processes)), self.output()
        return self

    def wait_for(self, condition):
        def holds():
            is_running = any(each.exitcode is None for each in self.processes.values())
            value = condition()
            assert value or is_running, self.output()
            return value

        return until(holds)

    def reach(self, step):
        self.wait_for(lambda: any(each["step"] >= step for each in self.events("update")))

    def wait_until_frozen(self, name):
        process = psutil.Process(self.processes[name].pid)
        self.wait_for(lambda: process.status() == psutil.STATUS_STOPPED)

    def wait_until_it_counts(self, name):
        """In a step that has yet to be made."""
        now = max((each["step"] for each in self.events("update")), default=0) + 1
        self.wait_for(
            lambda: any(e["step"] > now and name in e["members"] for e in self.events("update"))
        )

    def release(self):
        """Has a script that has no end of its own stop."""
        (self.folder / "released").touch()

    def output(self, name="w*"):
        return "\n".join(path.read_text() for path in sorted(self.folder.glob(f"{name}.out")))

    def events(self, kind):
        texts = (path.read_text() for path in self.folder.glob(f"{kind}-*.jsonl"))
        events = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
        return sorted(events, key=lambda event: event["time"])

    def result(self, name="w0"):
        return torch.load(self.folder / f"{name}.pt", weights_only=False)

    def close(self):
        for name, process in self.processes.items():
            if process.exitcode is None:
                self.signal(name, signal.SIGKILL)
                process.kill()
                process.join()
        self._coordinator.close()


@pytest.fixture
def launch(tmp_path):
    crews = []

    def launch(script, workers=3, **environment):
        crews.append(Crew(tmp_path, script, workers, len(crews), environment))
        return crews[-1]

    yield launch
    for crew in crews:
        crew.close()


def through_a_restart(launch, script, place="loss", step=7, **environment):
    """Kills w0 there, and ends the job once its restart has counted again."""
    script = variant(script, faults=[("w0", place, step, signal.SIGKILL)], epochs=None)
    crew = launch(script, **environment)
    assert crew.code("w0") == -signal.SIGKILL, crew.output()
    crew.start("w0")
    crew.wait_until_it_counts("w0")
    crew.release()
    return crew.ends()
