"""`ringsum plan` counts what a real step sends, and blames the right resource."""

import json
import os
import subprocess
import sys
import time

import pytest
from ringsum.tools.forecast import FleetSpec, forecast
from threaded_job import Job, gradient


@pytest.mark.parametrize("schedule", ["flat", "nested", "direct"])
def test_the_forecast_counts_the_bytes_that_are_really_sent(job: Job, schedule: str) -> None:
    shapes, began = {"weight": (2000, 1024)}, time.monotonic()
    rings, tensors = job.found(20, shapes, schedule=schedule), gradient(shapes, 0)
    job.each(rings, lambda ring: ring.allreduce(tensors))
    cost = forecast(FleetSpec(20, 2000 * 1024, 1e9, rack_size=20, schedule=schedule)).cost
    # Not `bytes_sent`, in which pings add 0.34% for each second that the workers wait.
    chunks = sum(ring._core.payload_received() for ring in rings)
    assert chunks / 20 == pytest.approx(cost.mean_bytes, rel=0.02)
    sent, pings = sum(ring.bytes_sent for ring in rings), 0.005 * (time.monotonic() - began)
    assert chunks <= sent <= 20 * cost.mean_bytes * (1.02 + pings)


@pytest.mark.parametrize(
    ("options", "limit"),
    [
        ("", "cores"),
        ("--cores 16", "codec threads"),
        ("--cores 16 --threads 16", "links"),
        ("--slowness 0.5", "links"),
        ("--oversubscription 32", "uplinks"),
        ("--halls 2 --line-rate 1gbit", "line"),
        ("--cores 1", "cores"),
        ("--slowness 2", "cores"),
    ],
)
def test_the_command_names_what_limits_the_reference_job(options: str, limit: str) -> None:
    arguments = f"plan -n 256 --values 1.2e9 --rate 10gbit {options}".split()
    output = subprocess.check_output([sys.executable, "-m", "ringsum", *arguments], text=True)
    assert f"limited by  {limit} (" in output


def test_only_the_last_micro_batch_hides_any_of_the_sum() -> None:
    command = [sys.executable, "-m", "ringsum", "plan", "--json", "--backward=1.0"]
    command += ["-n256", "--values=1.2e9", "--rate=10gbit"]
    one = json.loads(subprocess.check_output(command))
    four = json.loads(subprocess.check_output([*command, "--micro-batches=4"]))
    assert one["exposed_seconds"] < 0.1
    assert four["exposed_seconds"] == pytest.approx(one["seconds"] - 0.25)


def test_two_halls_cost_two_round_trips_and_one_and_a_half_results() -> None:
    near, far = (
        forecast(FleetSpec(256, 10**9, 1e10, halls=2, line_round_trip=it)) for it in (0, 0.03)
    )
    assert far.seconds == pytest.approx(near.seconds + 0.06)
    assert far.cost.line_bytes == pytest.approx(1.5 * 10**9 * 2.1 / 8, rel=0.03)


def test_no_backward_pass_hides_what_its_own_tensors_cost() -> None:
    def exposed(**settings):
        return forecast(FleetSpec(8, 10**7, 1e10, **settings)).exposed(backward=100)

    assert exposed(tensors=10) < exposed(is_numpy=True) < exposed() < exposed(tensors=3600) / 5


def test_servers_of_eight_are_sized_whole_or_sharded() -> None:
    command = [sys.executable, "-m", "ringsum", "plan", "-n512", "--values=7e9", "--rate=25gbit"]
    command += ["--slowness=0.5"]
    single, whole, sharded = (
        json.loads(subprocess.check_output([*command, "--json", *more]))
        for more in ([], ["--processes=8"], ["--processes=8", "--sharded"])
    )
    assert (whole["gpu_bytes"], sharded["gpu_bytes"]) == (16 * 7e9, 2 * 7e9)
    assert whole["seconds"] - sharded["seconds"] == pytest.approx(4 * 7e9 * 7 / 8 / 25e9)
    assert sharded["sent_bytes"] == single["sent_bytes"] == pytest.approx(7e9 / 2, rel=0.1)
    assert sharded["memory_bytes"] - single["memory_bytes"] == pytest.approx(4 * 7e9)
    assert single["core_seconds"] < sharded["core_seconds"] < 1.3 * single["core_seconds"]
    assert (single["limited_by"], sharded["limited_by"]) == ("cores", "links")
    text = subprocess.check_output([*command, "--processes=8", "--sharded"], text=True)
    assert "8.75e+08 values, and has 14 GB on its GPU" in text
    refused = subprocess.run([*command, "--sharded"], capture_output=True, text=True)
    assert refused.returncode and "--processes" in refused.stderr


def test_a_measured_slowness_scales_every_cost_of_the_cpu() -> None:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    command = ["taskset", "-c", cores, sys.executable, "-m", "ringsum", "plan", "--json"]
    # So few values that messages, and not the codec, are most of the cost.
    command += ["-n256", "--values=3e6", "--rate=25mbit"]
    usual = json.loads(subprocess.check_output(command))
    measured = json.loads(subprocess.check_output([*command, "--measure"]))
    assert measured["slowness"] != usual["slowness"] == 1
    assert measured["core_seconds"] == pytest.approx(usual["core_seconds"] * measured["slowness"])


@pytest.mark.parametrize(
    ("options", "verdict"),
    [
        ("--micro-batches 4 --slowness 0.01", "pays, by"),
        ("--micro-batches 2 --slowness 0.01", "does not pay"),
        ("--micro-batches 4 --cores 2", "does not pay"),
    ],
)
def test_two_rounds_pay_only_with_many_micro_batches_and_cores_to_spare(options, verdict) -> None:
    words = f"plan -n 256 --values 1.2e9 --rate 10gbit --backward 1 {options}".split()
    said = subprocess.check_output([sys.executable, "-m", "ringsum", *words], text=True)
    assert f"two_rounds=True {verdict}" in said
