"""Runs the cases of a script that uses `forked_replicas`, which imports PyTorch only once."""

import json
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def cases_of(script):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, Path(__file__).with_name(script)], **pipes) as server:

        def run(folder, case):
            print(json.dumps([str(folder), *case.split()]), file=server.stdin, flush=True)
            code = int(server.stdout.readline())
            assert code == 0, (folder / "output").read_text()

        yield run
