"""Forks workers from a process that has imported the frameworks, since a cold start takes 15 s.

It reads a job from each line of its input. As torchrun does, it ends all workers once one has
failed. It answers with their exit codes.
"""

import gc
import importlib
import json
import os
import runpy
import signal
import sys
import time

IMPORTS = ["torch._dynamo", "transformers.trainer", "transformers.trainer_seq2seq", "lightning"]
IMPORTS += ["transformers.models.wav2vec2.modeling_wav2vec2", "torchmetrics", "speechbrain"]


def wait(pids, grace):
    codes, deadline = {}, None
    while len(codes) < len(pids):
        time.sleep(0.01)
        for pid in {*pids} - {*codes}:
            if deadline and time.monotonic() > deadline:
                os.kill(pid, signal.SIGKILL)
            ended, status = os.waitpid(pid, os.WNOHANG)
            if ended:
                codes[pid] = os.waitstatus_to_exitcode(status)
                deadline = deadline or (status and time.monotonic() + grace)
    return [codes[pid] for pid in pids]


def serve():
    """Returns only in a worker, with its command."""
    for line in sys.stdin:
        job, pids = json.loads(line), []
        for variables in job["workers"]:
            if not (pid := os.fork()):
                os.chdir(job["folder"])
                os.environ.update(variables)
                log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
                os.dup2(log, 1)
                os.dup2(log, 2)
                return job["command"]
            pids.append(pid)
        print(json.dumps(wait(pids, job["grace"])), flush=True)
    sys.exit()


if __name__ == "__main__":
    for name in IMPORTS:
        importlib.import_module(name)
    gc.freeze()  # Or each worker would take a second to exit.
    sys.argv = serve()
    sys.path[0] = os.path.dirname(sys.argv[0])
    runpy.run_path(sys.argv[0], run_name="__main__")
