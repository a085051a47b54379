"""Serves S3 to the run's machines."""

import signal
import sys
from pathlib import Path

from crew import record
from machines import HUB

sys.path.append(str(Path(__file__).parents[2]))
from s3_server import s3_server

# The server's index would refuse some folders for good once its disk had been full.
(index := Path("index").absolute()).mkdir()
Path("storage/filerldb2").symlink_to(index)
with s3_server(Path("storage").absolute(), HUB, spare="0") as environment:
    record("s3", environment=environment)
    signal.pause()
