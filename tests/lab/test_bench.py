"""`ringsum bench` end to end: on loopback, in the lab, as a fleet, and beside its peers."""

import json
import re
import subprocess
import sys

import pytest
from ringsum.lab.network import HOST_DEVICE
from support import needs_root

RINGSUM = [sys.executable, "-m", "ringsum"]
BRIEF = ["--values=1e6", "--bits=2", "--warmup=1", "--steps=3"]
MOST_WITH_A_TABLE = 18
"""2 bits give under 16x, but the idle rows of the speech model's table cost nothing."""


def bench(*options, launcher=()):
    printed = subprocess.check_output([*launcher, *RINGSUM, "bench", "--json", *BRIEF, *options])
    return [json.loads(line[line.index(b"{") :]) for line in printed.splitlines()]


def test_ringsum_is_compressed_lossy_and_right_and_tcp_moves_the_same_bytes():
    ours, tcp = bench("-n3", "--mix=one", "--backend=ringsum", "--backend=tcp")
    assert ours["wrong"] == 0
    assert 12 < ours["compression"] < 16
    assert 0.01 < ours["error"] < 1
    assert tcp["compression"] == pytest.approx(ours["compression"], rel=1e-3)


def test_a_streamed_step_is_right_and_its_trace_shows_every_worker(tmp_path):
    trace = tmp_path / "trace.json"
    (result,) = bench("-n2", "--forward=0.05", "--backward=0.1", f"--trace={trace}")
    assert result["wrong"] == 0
    assert min(result["step_seconds"]) > 0
    events = json.loads(trace.read_text())["traceEvents"]
    exposed = {(e["pid"], e["args"]["step"]): e for e in events if e["name"] == "exposed"}
    assert exposed.keys() == {(process, step) for process in (1, 2) for step in range(4)}
    for (process, number), span in exposed.items():
        step = [e for e in events if e["pid"] == process and e["args"].get("step") == number]
        assert {"add", "encode", "decode", "send message", "receive result"} <= {
            e["name"] for e in step
        }
        (commit,) = (e for e in step if e["name"] == "commit")
        assert span["ts"] < commit["ts"] < span["ts"] + span["dur"]


@pytest.mark.parametrize("model", [["--dtype=bfloat16"], ["--device=simulated"]])
def test_a_step_through_data_parallel_is_compressed_and_right(model):
    (result,) = bench("-n2", "--backend=torch", "--backward=0.05", *model)
    assert result["wrong"] == 0
    assert 12 < result["compression"] < MOST_WITH_A_TABLE
    assert 0.01 < result["error"] < 1


def test_a_step_through_job_sleeps_for_all_its_micro_batches_and_is_right():
    options = "--forward=0.1", "--backward=0.2", "--micro-batches=4"
    (result,) = bench("-n2", "--backend=job", *options)
    assert result["wrong"] == 0 and min(result["step_seconds"]) > 0
    assert 12 < result["compression"] < MOST_WITH_A_TABLE


def test_workers_of_a_fleet_find_one_another_and_just_one_reports():
    results = bench("--values=1000", "--bits=32", launcher=[*RINGSUM, "run", "-n3"])
    assert [(r["job"]["workers"], r["job"]["values"]) for r in results] == [(3, 10**6), (3, 1000)]
    assert all(result["wrong"] == 0 and result["error"] < 1e-12 for result in results)


@needs_root
def test_a_fleet_is_checked_whole_and_no_link_carries_samples_in_every_step():
    workers, steps = 19, 30
    then_count = ["sh", "-c", '"$@" && cat /proc/net/dev', "sh"]
    lab = [*RINGSUM, "lab", f"-n{workers}", "--store=etcd", *then_count]
    options = ["--values=2e4", f"--steps={steps}", "--backend=ringsum", "--backend=tcp"]
    printed = subprocess.check_output([*lab, *RINGSUM, "bench", "--json", *options], text=True)

    ours, tcp = (json.loads(text) for text in re.findall(r"{.*}", printed))
    assert ours["wrong"] == 0
    assert tcp["compression"] == pytest.approx(ours["compression"], rel=1e-3)
    received = [int(count) for count in re.findall(rf"{HOST_DEVICE}:\s*(\d+)", printed)]
    assert len(received) == workers
    # A sample is 64 KiB.
    assert max(received) < workers * steps * 65536


@needs_root
@pytest.mark.parametrize(
    ("backend", "bits_a_value"),
    [("ringsum", 2), ("tcp", 2), ("gloo-fp16", 16), ("gloo", 32)],
)
def test_no_backend_finds_a_way_round_the_shaped_links(backend, bits_a_value):
    (result,) = bench("-n3", "--rack-size=2", "--rate=100mbit", f"--backend={backend}")
    assert not result["wrong"]
    # A link's burst lets the first 72 KiB through at once.
    assert result["floor_multiple"] > 0.7 * bits_a_value / 2


def test_workers_that_cannot_join_end_the_benchmark_with_their_reason():
    done = subprocess.run([*RINGSUM, "bench", "-n2", "--bits=9"], capture_output=True, text=True)
    assert done.returncode == 1
    assert "of the benchmark failed" in done.stderr
    assert "bits" in done.stderr


def test_the_table_has_a_cell_under_every_heading():
    printed = subprocess.check_output([*RINGSUM, "bench", "-n2", *BRIEF], text=True)
    *_, titles, _, row = printed.splitlines()
    assert len(row) == len(titles)
    assert row[: titles.index("#wrong") + len("#wrong")].split()[-1] == "0"


def test_by_default_it_compresses_as_a_job_does():
    printed = subprocess.check_output([*RINGSUM, "bench", "--json", "-n2", "--values=2e6"])
    result = json.loads(printed)
    assert result["wrong"] == 0
    assert result["compression"] > 16
