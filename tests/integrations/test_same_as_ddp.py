"""At 32 bits, a script ends as it does on its framework's own DDP, under the same kill."""

import os
import subprocess
import sys

import pytest
import ringsum
import torch
from framework_trials import COMMON, FRAMEWORKS, HERE, SECRET, run

LOST = 75


def compare(framework, folder, fault=None, stock_fault=None, workers=3, **options):
    options |= {"workers": workers, "restarts": int(fault is not None), "habits": True}
    if framework == "lightning":  # By default it ends as with no kill, which the sweep checks.
        options["more"] = options.get("more", {}) | {"strategy": {"resume_in_epoch": False}}
    ours = run(framework, folder / "ours", fault=fault, **options).succeeded()
    stock = run(framework, folder / "stock", fault=stock_fault or fault, stock=True, **options)
    assert len(stock.succeeded().codes) == len(ours.codes) == 1 + options["restarts"]
    if fault:
        assert ours.codes[0] == [-9 if rank == fault[0] else LOST for rank in range(workers)]
        assert ours.recorded("step")[0][0] > 1, "it has not resumed"
    assert ours.recorded("backend") == [["ringsum"]] * workers and all(ours.recorded("bytes"))
    for kind in "samples", "validated", "step", "best":
        assert ours.recorded(kind) == stock.recorded(kind), kind
    torch.testing.assert_close(
        ours.recorded("score"), stock.recorded("score"), rtol=1e-4, atol=1e-6
    )
    torch.testing.assert_close(ours.weights, stock.weights, rtol=0, atol=1e-6)
    assert ours.files == stock.files
    return ours


@pytest.mark.parametrize(
    "fault",
    [None, [1, "pass", 23], [0, "pass", 23], [2, "validation", 4]],
    ids=["no kill", "in a pass", "of rank 0", "in a validation"],
)
@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_job_ends_as_under_ddp_with_the_same_kill(framework, fault, tmp_path):
    # SpeechBrain's rank 0 goes on from a validation into a save, which stock DDP then tears.
    is_torn = framework == "speechbrain" and fault and "validation" in fault
    compare(framework, tmp_path, fault, [0, *fault[1:]] if is_torn else None)


@pytest.mark.parametrize(
    ("framework", "victim"),
    [*zip(FRAMEWORKS, [3, 2, 1, 0, 3], strict=True), ("transformers", 0)],
)
def test_two_replicas_of_two_end_as_under_ddp_with_the_same_kill(framework, victim, tmp_path):
    # With four processes, Accelerate's script trains for only one epoch.
    fault = [victim, "pass", 9 if framework == "accelerate" else 17]
    ours = compare(framework, tmp_path, fault, workers=4, ringsum={"bits": 32, "replica": 2})
    assert all(each == [["w0", "w1"]] * len(each) != [] for each in ours.recorded("members"))


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_kill_in_a_save_ends_as_ddp_does_if_killed_just_before_it(framework, tmp_path):
    last_batch = 12 if framework == "speechbrain" else 16
    compare(framework, tmp_path, [0, "save", 2], [0, "pass", last_batch])


@pytest.mark.parametrize("framework", ["transformers", "accelerate", "speechbrain"])
def test_the_kill_in_a_save_tears_a_checkpoint_of_stock_ddp(framework, tmp_path):
    stock = run(framework, tmp_path, stock=True, fault=[0, "save", 2], restarts=1)
    assert stock.codes[0][0] == -9 and 1 in stock.codes[1]
    assert not stock.recorded("samples")


@pytest.mark.parametrize(
    ("framework", "data"),
    [
        ("accelerate", "stream"),
        ("accelerate", "lazy"),
        ("lightning", "lazy"),
        ("lightning", "raised seed"),
    ],
)
def test_a_scripts_own_sampler_or_stream_gives_ddps_batches_after_a_kill(framework, data, tmp_path):
    compare(framework, tmp_path, [1, "pass", 21], data=data)


def test_trainer_resumes_a_streams_second_pass_with_the_batches_of_an_unbroken_run(tmp_path):
    options = {"data": "stream", "habits": True}
    stock = run("transformers", tmp_path / "stock", stock=True, **options).succeeded()
    ours = run("transformers", tmp_path / "ours", fault=[1, "pass", 21], restarts=1, **options)
    assert ours.succeeded().codes[0] == [LOST, -9, LOST] and ours.recorded("step")[0][0] == 9
    for kind in "samples", "validated", "step", "best", "score":
        for rest, whole in zip(ours.recorded(kind), stock.recorded(kind), strict=True):
            tail = whole[-len(rest) :]
            assert rest == (pytest.approx(tail, rel=1e-4, abs=1e-6) if kind == "score" else tail)
    torch.testing.assert_close(ours.weights, stock.weights, rtol=0, atol=1e-6)
    assert ours.files == stock.files


@pytest.mark.parametrize(
    ("framework", "more"),
    [
        ("transformers", {"ignore_data_skip": True, "auto_find_batch_size": True}),
        ("transformers", {"save_total_limit": 1, "greater_is_better": True}),
        ("accelerate", {"automatic": True, "loading": {"dispatch_batches": True}}),
        ("accelerate", {"saves early": True}),
        ("lightning", {"manual": True, "reload_dataloaders_every_n_epochs": 1}),
        ("fabric", {"apart": True}),
    ],
    ids=lambda value: value if isinstance(value, str) else next(iter(value)),
)
def test_a_frameworks_rarer_options_end_as_under_ddp(framework, more, tmp_path):
    compare(framework, tmp_path, [1, "pass", 23], more=more)


@pytest.mark.parametrize("framework", [*FRAMEWORKS, "pytorch_lightning"])
def test_with_no_fault_the_weights_steps_and_logs_are_those_of_its_own_ddp(framework, tmp_path):
    with ringsum.Coordinator("127.0.0.1:0", secret=SECRET) as store:
        command = [
            sys.executable,
            HERE / "scripts/option_tables.py",
            framework,
            store.url,
            tmp_path,
        ]
        subprocess.run(command, env=os.environ | COMMON | {"RINGSUM_SECRET": SECRET}, check=True)


@pytest.mark.parametrize(
    "case",
    [
        "accelerate_splits_batches_and_sums_each",
        "accelerate_trains_twice_on_the_scripts_gloo_group",
        "accelerate_trains_a_gan",
        "lightning_fits_tests_and_fits_again",
        "lightning_averages_weights",
        "lightning_prunes_and_accumulates_later",
        "trainer_loads_its_best_and_trains_again",
    ],
)
def test_a_script_that_was_refused_before_lockstep_ends_as_under_ddp(case, tmp_path):
    command = [str(HERE / "scripts/once_refused.py"), case]
    stock = run(None, tmp_path / "stock", command=command, stock=True).succeeded()
    ours = run(None, tmp_path / "ours", command=command).succeeded()
    assert ours.recorded("samples") == stock.recorded("samples") and ours.files == stock.files
    torch.testing.assert_close(ours.recorded("score"), stock.recorded("score"), rtol=1e-4, atol=0)
    torch.testing.assert_close(ours.weights, stock.weights, rtol=0, atol=1e-6)


def test_a_pause_of_the_writer_is_waited_out_and_changes_nothing(tmp_path):
    ours = run("transformers", tmp_path / "ours", fault=[0, "save", 2], pause=True).succeeded()
    stock = run("transformers", tmp_path / "stock", stock=True).succeeded()
    assert ours.recorded("samples") == stock.recorded("samples") and ours.files == stock.files
    torch.testing.assert_close(ours.weights, stock.weights, rtol=0, atol=1e-6)
