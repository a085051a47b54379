"""What the agents start: the recording worker, which is told nothing but its host's name."""

import json
import os
import runpy
import socket
import time

from crew import record_errors

host, size = socket.gethostname(), json.loads(os.environ["CHECK_CASE"])["sizes"][0]
who = dict(name=None, launch=0, host=host, life=time.time(), process=os.getpid(), size=size)
os.environ.update(CHECK_WHO=json.dumps(who), CHECK_HOST=host)
record_errors()
runpy.run_module("job.worker", run_name="__main__")
