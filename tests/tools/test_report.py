"""`ringsum report` on records whose faults are known, and its page in real Chromium."""

import gzip
import json
import shutil

import made_record
import numpy as np
import pytest
from made_record import Run
from playwright.sync_api import expect
from ringsum.checkpoints.log import Checkpoint, Entry, Log, name_of
from ringsum.core.storage import storage_at
from ringsum.tools.report import account_for, read_record, summarize
from ringsum.tools.report.page import render
from watching import command

STEPS = 20_000
HOSTILE_NAME = "<img src=x onerror=alert(1)>"


def summary_of(folder):
    return summarize(account_for(read_record(str(folder))))


@pytest.fixture(scope="module")
def made(tmp_path_factory):
    def name(rank):
        return HOSTILE_NAME if rank == made_record.SLOW else f"node{rank}"

    folder = tmp_path_factory.mktemp("record")
    return folder, made_record.make(folder, STEPS, name=name)


def test_each_fault_has_its_cost_and_its_host_though_the_writers_clocks_differ(made):
    folder, costs = made
    summary = summary_of(folder)
    assert {cause: summary.seconds[cause] for cause in costs} == pytest.approx(costs, rel=0.02)
    assert [host.host for host in summary.hosts[:3]] == [HOSTILE_NAME, "node408", "node33"]
    assert (summary.runs, summary.steps_kept, summary.steps_repeated) == (2, STEPS, STEPS // 200)
    assert summary.goodput == pytest.approx(1.505 * STEPS / (summary.ended - summary.began), 0.002)
    assert [(fault.worker, fault.step) for fault in summary.faults] == [("w33", 0.3 * STEPS - 1)]


def test_the_page_shows_goodput_and_the_costliest_host_first_and_needs_nothing_else(
    made, page, tmp_path
):
    shown = command("report", str(made[0]), "-o", str(path := tmp_path / "report.html"))
    goodput = f"{summary_of(made[0]).goodput:.1%}"
    assert f"Goodput {goodput}" in shown.stdout and f"{HOSTILE_NAME} cost most" in shown.stdout
    requests, errors = [], []
    page.on("request", lambda request: requests.append(request.url))
    page.on("console", lambda message: errors.append(message.text))
    page.set_viewport_size({"width": 1440, "height": 900})
    page.goto(path.as_uri())

    expect(page.locator("#goodput output")).to_have_text(goodput)
    expect(page.locator("#worst output")).to_have_text(HOSTILE_NAME)
    expect(page.locator("#share-slow")).to_be_in_viewport(ratio=1)
    expect(page.locator("#time [data-key=repeated]")).to_contain_text("2.5 min")
    expect(page.locator("#incidents [data-key=network]")).to_contain_text("w408 on node408")
    expect(page.locator("#faults")).to_contain_text("it went silent")
    expect(page.locator("#faults-marked use")).to_have_count(1)
    assert (requests, errors) == ([path.as_uri()], [])
    page.set_viewport_size({"width": 400, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") == 400


@pytest.mark.parametrize("steps", [1, 2])
def test_a_job_that_has_only_just_begun_has_a_page_too(tmp_path, steps):
    Run(1, made_record.BEGAN, 0, steps).write(tmp_path, "a")
    accounts = account_for(read_record(str(tmp_path)))
    assert f"at step {steps}" in render(accounts, summarize(accounts))


def test_last_covers_only_the_records_end(made):
    shown = json.loads(command("report", str(made[0]), "--json", "--last", "4h").stdout)
    assert sum(shown["seconds"].values()) == pytest.approx(4 * 3600, abs=0.02)
    assert shown["hosts"][0]["host"] == "node408" and not shown["faults"]


def test_a_healthy_job_with_uneven_steps_blames_nobody(tmp_path):
    Run(1, made_record.BEGAN, 0, 3000).write(tmp_path, "a")
    summary = summary_of(tmp_path)
    assert summary.goodput > 0.999 and not summary.incidents
    assert summary.outcome == "still running, or killed"


def test_a_worker_that_is_slow_from_start_to_end_is_not_taken_for_usual(tmp_path):
    run = Run(1, made_record.BEGAN, 0, 1000)
    run.make_late(slice(None), 8, 0.5)
    run.write(tmp_path, "a")
    (host,) = summary_of(tmp_path).hosts
    assert host.workers == pytest.approx({"w8": 600}, rel=0.02)


def test_workers_that_are_skipped_are_charged_their_share_of_each_step(tmp_path):
    run = Run(1, made_record.BEGAN, 0, 1000)
    run.columns["skips"][100:300], run.columns["gradients"][100:300] = 2, 998
    run.columns["skipped"][100:300] = np.resize([80, 88], 200)
    run.write(tmp_path, "a")
    costs = {host.host: host.causes.get("skipped") for host in summary_of(tmp_path).hosts[:2]}
    assert costs == pytest.approx({"node010": 0.3, "node011": 0.3}, rel=0.02)


@pytest.mark.parametrize(
    ("first_steps", "has_finished", "repeated"),
    [([0, 80, 160], False, 40), ([0, 80, 50], False, 150), ([0, 0], False, 100), ([0, 0], True, 0)],
    ids=["two resumes", "a rollback", "a crash before any save", "a new stage"],
)
def test_steps_count_as_repeated_if_a_later_run_began_before_them(
    tmp_path, first_steps, has_finished, repeated
):
    for number, first_step in enumerate(first_steps):
        run = Run(number, made_record.BEGAN + 1000 * number, first_step, 100)
        if has_finished:
            run.note(100, "finished")
        run.write(tmp_path, "a")
    assert summary_of(tmp_path).steps_repeated == repeated


def test_a_run_that_steps_on_after_another_has_replaced_it_is_cut_off_there(tmp_path):
    Run(1, made_record.BEGAN, 0, 1000).write(tmp_path, "a")
    Run(2, made_record.BEGAN + 600, 300, 100).write(tmp_path, "a")
    summary = summary_of(tmp_path)
    assert sum(summary.seconds.values()) == pytest.approx(750, abs=3)
    assert min(summary.seconds.values()) >= 0 and summary.step == 400


def test_a_torn_page_is_made_up_for_by_the_other_writer_and_a_gap_is_admitted(made, tmp_path):
    pages = shutil.copytree(made[0], tmp_path / "copy") / "_ringsum/record"
    first, second = sorted(pages.glob("*1-?-000002.json.gz"))
    first.write_bytes(first.read_bytes()[:100])
    summary = summary_of(tmp_path / "copy")
    assert summary.seconds["compute"] == pytest.approx(summary_of(made[0]).seconds["compute"])
    assert first.name in summary.remarks[0]
    second.write_bytes(b"")
    summary = summary_of(tmp_path / "copy")
    assert summary.seconds["unrecorded"] == pytest.approx(1.5 * 2048, rel=0.02)
    assert "missing from the record" in summary.remarks[0]


def test_bad_input_is_named(made, tmp_path):
    def error(*words):
        shown = command("report", *map(str, words))
        assert shown.returncode in (1, 2)
        assert "Traceback" not in shown.stderr
        return shown.stderr

    assert "holds no record" in error(tmp_path / "nothing")
    assert "write it like 90m" in error(made[0], "--last", "12")
    assert "cannot write the page" in error(made[0], "-o", tmp_path)
    (pages := tmp_path / "_ringsum/record").mkdir(parents=True)
    (pages / "a-b-0.json.gz").write_bytes(gzip.compress(b'{"version": 2}'))
    assert "a later release" in error(tmp_path)


def test_only_the_branch_that_was_left_is_lost_when_a_rollback_is_undone(tmp_path):
    for number, (first, last) in enumerate([(0, 400), (100, 120), (400, 450)]):
        run = Run(number, made_record.BEGAN + 1000 * number, first, last - first)
        for step in (first + 100, last) if number == 0 else (last,):
            run.note(step - first, "saved", why=f"step-{step:08}-run-{number + 1}-save-1")
        run.write(tmp_path, "a")
    summary = summary_of(tmp_path)
    assert (summary.steps_kept, summary.steps_repeated) == (450, 20)


@pytest.mark.parametrize("has_saved", [True, False])
def test_a_rollback_to_the_older_of_two_checkpoints_of_a_step_loses_the_newer_run(
    tmp_path, has_saved
):
    log = Log(storage_at(str(tmp_path)), str(tmp_path))
    runs = [(0, 100, [40, 100]), (40, 120, [100, 120]), (100, 150, [150] * has_saved)]
    for number, (first, last, saves) in enumerate(runs, 1):
        start = [Checkpoint(name_of(first, 1, 1), first, (), {}, 0)] * (first > 0)
        log.append(Entry(number, "claim", run=f"{number:016x}", kept=start))
        run = Run(number, made_record.BEGAN + 1000 * number, first, last - first)
        for step in saves:
            run.note(step - first, "saved", why=name_of(step, number, 1))
        run.write(tmp_path, "a")
    accounts = account_for(read_record(str(tmp_path)))
    is_second = abs(accounts.edges[1:] - made_record.BEGAN - 2500) < 499.9
    assert accounts.rows["repeated"][is_second].sum() == accounts.rows["repeated"].sum() == 80
