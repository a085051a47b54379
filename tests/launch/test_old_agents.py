"""An agent meets what the agents of earlier releases have written. Those are stand-ins."""

import json
import zlib

import pytest
from ringsum.core.secret import tag
from staged_fleet import Claim, Terms, fleet  # noqa: F401


@pytest.mark.parametrize(
    ("phase", "answers", "code", "training"),
    [("running", True, 1, []), ("running", False, None, ["a"]), ("gathering", True, None, ["a"])],
    ids=["they run", "they were killed", "they are too few to run"],
)
@pytest.mark.parametrize(
    ("form", "before_the_roll"), [(1, ["ringsum", 2, "", "", 1]), (3, [[], 2, "", 1])]
)
def test_an_agent_starts_nothing_beside_the_running_agents_of_an_earlier_release(
    fleet, phase, answers, code, training, form, before_the_roll
):
    key = f"ringsum/job/agents-{tag(f'agents {form}', fleet.board().secret)[:12]}"

    def write(key, fields):
        fleet.values[key] = 1, zlib.compress(json.dumps(fields).encode())

    write(key, {"phase": phase, "present": ["old/life"], "buckets": 1, "roll": 7, "serial": 9})
    fleet.terms = Terms(1, 1, 1, 3, 20, 10, Claim())
    (host,) = fleet.add("a")
    for _ in range(60):
        roll = json.loads(zlib.decompress(fleet.values[key][1]))["roll"] if answers else 7
        write(f"{key}/0", {"old/life": [*before_the_roll, roll]})
        fleet.wait(1)
    assert (host.code, len(host.workers), fleet.training) == (code, len(training), training)
