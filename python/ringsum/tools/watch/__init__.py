"""Watching a job from outside: in a terminal, on a web page, or through Prometheus.

`observer` asks the job, `findings` says what is wrong with it, and the rest only show the `Status`.
"""

from ringsum.tools.watch.observer import Observer
from ringsum.tools.watch.status import Cause, Finding, State, Status

__all__ = ["Cause", "Finding", "Observer", "State", "Status"]
