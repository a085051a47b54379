"""A `Job` keeps a record in its folder, through deaths, sick mounts and resumes."""

import errno
import threading
import time
from signal import SIGKILL, SIGTERM

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import ITEMS, Script, variant
from ringsum.checkpoints import Folder
from ringsum.core import record, storage
from ringsum.core.errors import LOST
from ringsum.tools.report import account_for, read_record, summarize
from ringsum.tools.watch import Observer
from ringsum.tools.watch.terminal import draw
from ringsum.torch import Batches
from s3_server import client_of, s3_environment  # noqa: F401
from watching import look_until


class Evaluating(Script):
    """It has more rounds than steps."""

    epochs = None

    def add_tasks(self):
        self.job.evaluate("valid", lambda items: {"n": len(items)}, Batches(range(40), 4), steps=3)


def summary_of(location):
    return summarize(account_for(read_record(str(location))))


def check_is_whole(summary, steps):
    assert (summary.step, summary.steps_kept) == (steps, steps)
    assert not summary.remarks and summary.outcome == "finished or paused"


@pytest.mark.parametrize("place", ["disk", "s3"])
def test_the_death_of_a_writer_is_in_the_record_and_leaves_no_gap(launch, tmp_path, place, request):
    environment = request.getfixturevalue("s3_environment") if place == "s3" else {}
    location = f"s3://tests/{tmp_path.name}" if environment else str(tmp_path / "exp")
    faults, options = [("w0", "loss", 14, SIGKILL)], {"checkpoints": location}
    script = variant(Evaluating, steps=35, faults=faults, options=options)
    launch(script, RINGSUM_HOST="node7", **environment).ends(-SIGKILL, 0, 0)
    with client_of(environment):
        summary = summary_of(location)
    check_is_whole(summary, 35)
    assert [(each.worker, each.host, each.why) for each in summary.faults] == [
        ("w0", "node7", "its process is gone")
    ]
    assert summary.faults[0].step == 14 and summary.seconds["absent"] > 0
    assert [save.name[:13] for save in summary.saves] == [f"step-{n:08}" for n in (10, 20, 30, 35)]
    assert summary.seconds["evaluating"] > 0


@pytest.mark.parametrize("sick", [{"w0"}, {"w0", "w1", "w2"}], ids=["one", "all"])
@pytest.mark.parametrize("sickness", ["hung", "full"])
def test_a_record_that_cannot_be_written_costs_no_step_and_no_checkpoint(launch, sick, sickness):
    def main(script):
        def replace(place, name, data, replace=storage.Disk.replace):
            if script.name in sick and name.startswith(record.FOLDER):
                threading.Event().wait(None if sickness == "hung" else 0)
                raise OSError(errno.ENOSPC, "No space left on device")
            replace(place, name, data)

        storage.Disk.replace = replace
        Script.main(script)

    crew = launch(variant(Script, main=main, steps=25, epochs=None)).ends()
    assert Folder(crew.folder / "exp").newest().step == 25
    assert crew.output("w0").count("cannot write the job's record") == (sickness == "full")
    if len(sick) == 1:
        check_is_whole(summary_of(crew.folder / "exp"), 25)


def test_the_record_the_status_and_the_log_go_on_through_a_pause_and_a_whole_restart(launch):
    crew = launch(variant(Evaluating, options={"save_every": None}))
    crew.reach(20)
    for name in crew.processes:
        crew.signal(name, SIGTERM)
    crew.ends(LOST, LOST, LOST)
    paused = Folder(exp := crew.folder / "exp").newest().step

    faults = [("w1", "loss", paused + 8, SIGKILL)]
    crew = launch(variant(Evaluating, options={"save_every": None}, faults=faults), RINGSUM_JOB="j")
    crew.reach(paused + 20)
    status = look_until(Observer(crew._coordinator.url, "j"), lambda status: status.metrics)
    made = max(event["step"] for event in crew.events("update"))
    assert paused + 20 <= status.metrics.step <= made + 2
    assert status.ring.absent[0].since_step == paused + 8
    assert f"w1 evicted from step {paused + 8}:" in crew.output("w0")
    crew.wait_for(lambda: summary_of(exp).step >= paused + 20)
    crew.close()
    killed = summary_of(exp).step

    launch(variant(Evaluating, steps=paused + 5)).ends()
    check_is_whole(summary := summary_of(exp), paused + 5)
    assert (summary.runs, summary.steps_repeated) == (3, killed - paused)
    assert min(summary.seconds[cause] for cause in ("stopped", "restart", "repeated")) > 0


def test_a_job_keeps_no_record_if_it_is_told_not_to(launch):
    crew = launch(variant(Script, options={"record": False}, epochs=1), 2).ends()
    assert not (crew.folder / "exp" / record.FOLDER).exists()


def test_the_log_the_status_and_the_report_split_a_steps_time(launch):
    """Each part sleeps, and so takes at least that long."""

    class Timed(Script):
        epochs, options = None, {"straggler_wait": float("inf")}

        def data(self):
            return Batches(range(ITEMS), 4, lambda items: time.sleep(0.02) or torch.tensor(items))

        def loss(self, items):
            time.sleep(0.01)
            return super().loss(items)

        def update(self):
            time.sleep(0.03)

    (crew := launch(Timed, 2)).reach(8)
    status = look_until(Observer(crew._coordinator.url, "default"), lambda status: status.metrics)
    crew.release()
    least = {"data": 0.04, "compute": 0.02, "others": 0, "sum": 0, "update": 0.03}
    logged = next(e["ringsum"] for e in crew.ends().events("log") if e["step"] == 5)
    seconds = summary_of(crew.folder / "exp").seconds
    for part, floor in least.items():
        assert min(logged[f"{part}_seconds"], status.metrics.recent[-1].split[part]) >= 0.99 * floor
    assert min(seconds["data"], seconds["compute"], seconds["update"]) > 0.02
    assert status.metrics.recent[-1].batch_s >= 0.01
    assert any("the update" in str(line) for line in draw(status).renderables)
