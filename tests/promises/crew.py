"""Starts scripts as processes of their own, and reads what they record.

A script is forked, so that it need not import PyTorch anew. It still imports ringsum by itself,
and ends as any script does, since ringsum acts at both of those moments.
"""

import json
import os
import runpy
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from types import SimpleNamespace

SECRET = "5f1c0d7e9a3b4c68d2e1"
IS_LISTENING = ["ss", "-Hltn", "sport = 7400"]


class Forked(BaseException):
    """Takes a child out of its parent's calls. Whoever catches it calls `run`."""

    def run(self):
        sys.argv = [str(self.args[0])]
        sys.path.insert(0, str(self.args[0].parent))
        runpy.run_path(sys.argv[0], run_name="__main__")


def record(kind, **fields):
    """Is called by the scripts."""
    who = json.loads(os.environ["CHECK_WHO"])
    entry = json.dumps(dict(kind=kind, t=time.time(), **who, **fields))
    with open(os.environ["CHECK_RECORD"], "ab", buffering=0) as file:
        file.write(f"\n{entry}\n".encode())


def record_errors():
    def hook(kind, error, trace):
        record("raised", text=f"{kind.__name__}: {error}")
        sys.__excepthook__(kind, error, trace)

    sys.excepthook = hook


class Process:
    def __init__(self, pid, who):
        self.pid, self.code = pid, None
        vars(self).update(who)

    def send(self, number):
        if self.code is None:
            with suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def poll(self):
        if self.code is None and (ended := os.waitpid(self.pid, os.WNOHANG))[0]:
            self.code = os.waitstatus_to_exitcode(ended[1])
        return self.code

    def kill(self):
        self.send(signal.SIGKILL)
        while self.poll() is None:
            time.sleep(0.002)


class Crew:
    def __init__(self, folder, host="127.0.0.1"):
        self.folder, self.path, self.records = folder, folder / "record.jsonl", []
        self.path.touch()
        self.logs, self.store_data = folder, folder / "store"
        self.offset, self.store, self.address = 0, None, f"{host}:7400"
        self.url = f"ringsum://{self.address}"
        os.environ.update(CHECK_RECORD=str(self.path), CHECK_WHO='{"name": "checker"}')
        os.environ.update(RINGSUM_SECRET=SECRET, RINGSUM_JOB="default")

    def start_store(self, keeps_data=False):
        """The coordinator. If there was one, it comes back empty, unless it keeps its data."""
        if self.store:
            self.store.kill()
            self.store.wait()
        command = [sys.executable, "-m", "ringsum", "coordinator", "--listen", self.address]
        command += ["--data-dir", self.store_data]
        if not keeps_data:
            shutil.rmtree(self.store_data, ignore_errors=True)
        with open(self.logs / "store.log", "a") as log:
            self.store = subprocess.Popen(command, stdout=log, stderr=log)
        while self.store.poll() is None and not subprocess.check_output(IS_LISTENING):
            time.sleep(0.05)

    def start(self, script, who, **environment):
        assert "ringsum" not in sys.modules
        sys.stdout.flush()
        if pid := os.fork():
            os.setpgid(pid, pid)
            return Process(pid, who)
        os.setpgid(0, 0)
        path = self.logs / f"{'.'.join(map(str, who.values()))}.log"
        log = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.dup2(log, 1)
        os.dup2(log, 2)
        os.chdir(self.folder)
        os.environ.update(CHECK_WHO=json.dumps(who), RINGSUM_COORDINATOR=self.url)
        os.environ.update({key: str(value) for key, value in environment.items()})
        record_errors()
        raise Forked(script)

    def read(self):
        """The records that are new. `records` has them all."""
        with open(self.path, "rb") as file:
            file.seek(self.offset)
            whole, _, _ = file.read().rpartition(b"\n")
        self.offset += len(whole)
        new = []
        for line in whole.split(b"\n"):
            with suppress(ValueError):  # It is empty, or its writer was killed.
                new.append(SimpleNamespace(**json.loads(line)))
        self.records += new
        return new
