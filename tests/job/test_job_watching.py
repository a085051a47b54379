"""What an operator can see of a running `Job`: stacks, a timeline, metrics, and the report."""

import ctypes
import errno
import json
import os
import re
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from signal import SIGSTOP, SIGTERM
from types import SimpleNamespace

import pytest
from crews import launch  # noqa: F401
from job_scripts import Script, variant
from replica_crews import LAYOUTS, OnReplicas, replicas  # noqa: F401
from ringsum.checkpoints import Folder
from ringsum.core import storage
from ringsum.core.errors import LOST
from ringsum.launch.identity import Claim
from ringsum.launch.reasons import Health
from ringsum.launch.roster import Report, Roster
from ringsum.tools.report import account_for, read_record, summarize
from ringsum.tools.watch import Observer
from ringsum.tools.watch.metrics import StatusCollector
from watching import command, look_until

ROOT = Path(__file__).parents[2]


class Endless(Script):
    epochs, options = None, {"save_every": None}


def ask(crew, *words):
    return command(*words, "--coordinator", crew._coordinator.url)


def holding_the_lock():
    ctypes.PyDLL(None).sleep(600)


def spinning():
    while True:
        pass


@pytest.mark.parametrize("hang", [holding_the_lock, spinning])
def test_a_hung_worker_shows_its_stack_when_asked_and_by_itself(launch, hang):
    class Hanging(Endless):
        options = {"save_every": None, "step_timeout": 2}

        def loss(self, items):
            if self.name == "w1" and self.job.step >= 3:
                hang()
            return super().loss(items)

    crew = launch(Hanging)
    crew.wait_for(lambda: f"in {hang.__name__}" in crew.output("w1"))
    assert "w1 has not come to its ring" in crew.output("w1")
    assert "has not come to its ring" not in crew.output("w[02]")
    groups = re.split(r"(?m)^(w.*):$", ask(crew, "stacks").stdout)
    places = dict(zip(groups[1::2], groups[2::2], strict=True))
    assert f"in {hang.__name__}" in places.pop("w1").splitlines()[1]
    assert ", ".join(sorted(places)) == "w0, w2"
    assert all("in main" in each and hang.__name__ not in each for each in places.values())
    assert ask(crew, "stacks", "w1").stdout.count("Thread 0x") > 1
    assert "no worker w7" in ask(crew, "stacks", "w7").stderr
    crew.wait_until_it_counts("w0")


def hanging_replica(**options):
    class Hanging(OnReplicas):
        epochs = None

        def loss(self, items):
            if self.name == "w1.1" and self.job.step >= 3 and self.once("hang"):
                print("it hangs now", flush=True)
                holding_the_lock()
            return super().loss(items)

    return variant(Hanging, options={"save_every": None, **options})


def test_stacks_show_each_process_of_a_replica(replicas):
    crew = replicas(hanging_replica(), "sharded")
    crew.wait_for(lambda: "it hangs now" in crew.output())
    groups = re.split(r"(?m)^(w.*):$", ask(crew, "stacks").stdout)
    pairs = zip(groups[1::2], groups[2::2], strict=True)
    places = {name: text for names, text in pairs for name in names.split(", ")}
    assert {*places} == {*crew.processes}
    assert "in holding_the_lock" in places.pop("w1.1").splitlines()[1]
    assert all("in main" in each and "holding_the_lock" not in each for each in places.values())


def test_a_stopped_or_dead_process_hides_no_others_stacks():
    serving = "from ringsum import _core; print(_core.serve_stacks(), flush=True); input()"
    asking = (
        "import sys, ringsum._core as c; c.join_stacks(sys.argv[1:]); print(c.replica_stacks())"
    )
    with ExitStack() as stack:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        starts = (subprocess.Popen([sys.executable, "-c", serving], **pipes) for _ in range(3))
        stopped, dead, _ = servers = [*map(stack.enter_context, starts)]
        for each in servers:
            stack.callback(each.kill)
        addresses = [each.stdout.readline().strip() for each in servers]
        stopped.send_signal(SIGSTOP)
        os.waitpid(stopped.pid, os.WUNTRACED)
        dead.kill()
        dead.wait()
        said = subprocess.check_output([sys.executable, "-c", asking, *addresses], text=True)
    texts = re.split(r"Process \d:\n", said)[1:]
    assert ["No answer" in each for each in texts] == [True, True, False]
    assert "in <module>" in texts[2]


@LAYOUTS
def test_a_replicas_hung_process_shows_its_stack_by_itself(replicas, layout):
    crew = replicas(hanging_replica(step_timeout=20), layout)
    assert crew.code("w1") == 1
    assert "in holding_the_lock" in crew.output("w1").partition("Process 1:")[2]


def test_asking_for_stacks_again_and_again_harms_no_worker(launch):
    crew = launch(Endless)
    crew.reach(3)
    observer = Observer(crew._coordinator.url, "default")
    for _ in range(100):
        assert all(
            "in main" in each["Ok"] for each in json.loads(observer.native.stacks([])).values()
        )
    crew.release()
    crew.ends()


def test_a_trace_shows_who_is_slow_and_that_the_others_wait(launch, tmp_path):
    class Uneven(Endless):
        micro_batches, options = 1, {"save_every": None, "straggler_wait": float("inf")}

        def loss(self, items):
            time.sleep(0.3 * (self.name == "w2"))
            return super().loss(items)

    crew = launch(Uneven)
    crew.reach(3)
    done = ask(crew, "trace", "--steps", "2", "-o", str(tmp_path / "trace.json"))
    assert done.returncode == 0, done.stderr
    events = json.loads((tmp_path / "trace.json").read_text())["traceEvents"]
    names = {e["pid"]: e["args"]["name"] for e in events if e["name"] == "process_name"}
    seconds, counts = Counter(), Counter()
    for event in events:
        seconds[names[event["pid"]], event["name"]] += event.get("dur", 0) / 1e6
        counts[names[event["pid"]], event["name"]] += 1
    assert [counts[name, "compute"] for name in names.values()] == [2, 2, 2]
    assert seconds["w2", "compute"] > 0.55
    assert seconds["w0", "compute"] < seconds["w0", "wait for the sums"]
    assert [name for name in names.values() if counts[name, "send message"]] == ["w2"]
    crew.wait_until_it_counts("w2")


def samples_of(status):
    roster = Roster(Claim(), 1, present=[*"abcde"], benched=["b"])
    well = Report(Claim(), 1)
    reports = {"d": well._replace(health=Health.SICK), "e": well._replace(has_given_up=True)}
    board = SimpleNamespace(roster=lambda: roster, reports=lambda _: reports)
    families = StatusCollector(lambda: status, board).collect()
    return {sample.name: sample.value for family in families for sample in family.samples}


def test_a_jobs_metrics_are_true_and_are_those_of_the_guide_and_the_dashboard(launch):
    began, crew = time.time(), launch(variant(Endless, options={"save_every": None, "bits": 2}))
    crew.reach(3)
    observer, before_the_save = Observer(crew._coordinator.url, "default"), time.time()
    assert began < observer.look().metrics.figures["saved_at"] < before_the_save
    assert ask(crew, "save").returncode == 0
    crew.start("w3")
    crew.wait_until_it_counts("w3")
    looks = [Observer(crew._coordinator.url, "default").look() for _ in range(30)]
    assert len({each.metrics.figures["saved_at"] for each in looks}) == 1, "w3 knows it too"
    status = look_until(observer, lambda seen: seen.metrics and "loss" in seen.metrics.figures)
    samples = samples_of(status)
    assert -0.5 < samples["ringsum_checkpoint_age_seconds"] < time.time() - before_the_save + 0.5
    crew.wait_for(lambda: samples["ringsum_loss"] in [e.get("loss") for e in crew.events("log")])
    per_batch = samples["ringsum_weight_per_second"] / samples["ringsum_batches_per_second"]
    assert 3 < per_batch <= 4.001 and samples["ringsum_spares"] == 2

    def named(path):
        return {*re.findall(r"\bringsum_\w+", (ROOT / path).read_text())} - {"ringsum_job"}

    of_culprits = {"ringsum_worker_at_fault", "ringsum_worker_skips_total"}
    assert named("docs/metrics.md") == samples.keys() | of_culprits
    used = named("examples/fleet/dashboard.json") | named("examples/fleet/alerts.yml")
    assert used <= samples.keys() | of_culprits


def test_the_report_blames_no_host_for_a_drain_or_for_the_spare_that_follows(launch):
    crew = launch(variant(Endless, options={"save_every": None, "bits": 2}), 4)
    crew.reach(3)
    crew.signal("w3", SIGTERM)
    assert crew.code("w3") == 128 + SIGTERM
    crew.start("w4")
    crew.wait_until_it_counts("w4")
    crew.release()
    crew.ends(0, 0, 0, 128 + SIGTERM, 0)
    summary = summarize(account_for(read_record(str(crew.folder / "exp"))))
    assert summary.seconds["absent"] > 0 and not summary.faults
    assert not any({"fault", "absent"} & host.causes.keys() for host in summary.hosts)


def test_a_pause_gives_up_with_the_storages_error_and_the_job_pauses_once_that_is_mended(launch):
    def main(script):
        def create(place, name, data, create=storage.Disk.create):
            if Path("down").exists():
                raise OSError(errno.EIO, "The filer is gone")
            return create(place, name, data)

        storage.Disk.create = create
        Script.main(script)

    crew = launch(variant(Endless, main=main), RINGSUM_SAVE_DEADLINE="1")
    crew.reach(3)
    (crew.folder / "down").touch()
    failed = ask(crew, "pause", "--timeout", "60")
    assert failed.returncode == 1 and re.search("The filer is gone.*keeps trying", failed.stderr)
    (crew.folder / "down").unlink()
    crew.ends(LOST, LOST, LOST)
    assert Folder(crew.folder / "exp").newest().tags == ("paused",)
