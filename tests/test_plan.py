"""`ringsum plan` counts what a real step sends, and blames the right resource."""

import subprocess
import sys

import pytest
from ringsum.forecast import Fleet, forecast
from threaded_job import Job, gradient


@pytest.mark.parametrize("schedule", ["flat", "nested", "direct"])
def test_the_forecast_counts_the_bytes_that_are_really_sent(job: Job, schedule: str) -> None:
    shapes = {"weight": (2000, 1024)}
    rings, tensors = job.found(20, shapes, schedule=schedule), gradient(shapes, 0)
    job.each(rings, lambda ring: ring.allreduce(tensors))
    cost = forecast(Fleet(20, 2000 * 1024, 1e9, rack_size=20, schedule=schedule)).cost
    assert sum(ring.bytes_sent for ring in rings) / 20 == pytest.approx(cost.mean_bytes, rel=0.02)


@pytest.mark.parametrize(
    ("options", "limit"),
    [("", "links"), ("--oversubscription 32", "uplinks"), ("--cores 1", "cores")],
)
def test_the_command_names_what_limits_the_reference_job(options: str, limit: str) -> None:
    arguments = f"plan -n 256 --values 1.2e9 --rate 10gbit {options}".split()
    output = subprocess.check_output([sys.executable, "-m", "ringsum", *arguments], text=True)
    assert f"limited by  {limit} (" in output
