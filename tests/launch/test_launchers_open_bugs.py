"""What the launcher is known to get wrong."""

import json
import zlib

from open_bugs import is_open
from ringsum.core.secret import tag
from staged_fleet import fleet  # noqa: F401
from test_whose_launch import launch as launch_agents


@is_open("two-releases-agents-do-not-meet")
def test_an_agent_starts_nothing_beside_the_running_agents_of_an_earlier_release(fleet):
    key = f"ringsum/job/agents-{tag('agents 1', fleet.board().secret)[:12]}"
    roster = {"shape": "ringsum 0.2.0", "phase": "running", "present": ["old/life"]}
    fleet.values[key] = 1, zlib.compress(json.dumps(roster).encode())
    (host,) = launch_agents(fleet, "a", "train")
    assert not host.workers


@is_open("a-frozen-worker-keeps-its-seat")
def test_a_spare_replaces_a_host_whose_restart_hangs_before_it_joins(fleet):
    _, sick, *_ = fleet.start("abc", "d")
    (worker,) = sick.workers
    worker.script, worker.hangs = lambda: None, True
    worker.exit(1)
    fleet.wait(3600)
    assert fleet.training == [*"acd"]
