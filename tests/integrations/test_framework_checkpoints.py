"""A framework's checkpoint is whole, resumes exactly, and is never destroyed by ringsum."""

import shutil
import tarfile
from itertools import dropwhile, pairwise

import pytest
import torch
from framework_trials import FRAMEWORKS, HERE, KEEPING_PLACE, Outcome, run
from ringsum.tools.report import account_for, read_record, summarize

COMPRESSED = {"ringsum": {}}
KILL = {"fault": [1, "pass", 23], "restarts": 1}


@pytest.mark.parametrize("lengths", [False, True], ids=["shuffled", "with lengths"])
@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_compressed_job_resumes_inside_an_epoch_with_the_same_bits(framework, lengths, tmp_path):
    options = COMPRESSED | {"more": KEEPING_PLACE.get(framework, {}), "lengths": lengths}
    unbroken = run(framework, tmp_path / "unbroken", **options).succeeded()
    resumed = run(framework, tmp_path / "resumed", **options, **KILL).succeeded()
    for whole, rest in zip(unbroken.recorded("samples"), resumed.recorded("samples"), strict=True):
        assert 0 < len(rest) < len(whole) and whole[-len(rest) :] == rest
    assert resumed.weights.equal(unbroken.weights)
    assert not any(map(any, resumed.recorded("write-offs")))


@pytest.mark.parametrize(
    ("name", "first_step"),
    [
        *((name, 9) for name in ("transformers", "speechbrain", "lightning", "fabric")),
        ("accelerate", 17),
        ("accelerate-last-step", 13),
    ],
)
def test_a_checkpoint_from_before_lockstep_resumes_at_its_place(name, first_step, tmp_path):
    framework = name.partition("-")[0]
    more = {"epochs": True} if framework in ("accelerate", "fabric") else {}
    more |= {"loading": {"use_seedable_sampler": True}} if "last-step" in name else {}
    for folder, options in (tmp_path / "compressed", COMPRESSED), (tmp_path / "exact", {}):
        with tarfile.open(HERE / "released" / f"{name}.tar.xz") as archive:
            archive.extractall(folder, filter="data")
        resumed = run(framework, folder, more=more, **options).succeeded()
        expected = Outcome(folder / "expected", [[0]])
        assert resumed.recorded("step") == [[*range(first_step, 19)]] * 3
        assert resumed.recorded("samples") == expected.recorded("samples")
        assert "written off" not in resumed.log
    torch.testing.assert_close(resumed.weights, expected.weights, rtol=0, atol=1e-6)


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_checkpoint_of_ddp_resumes_on_ringsum_and_the_reverse(framework, tmp_path):
    run(framework, tmp_path / "a", stock=True, fault=KILL["fault"])
    run(framework, tmp_path / "b", fault=KILL["fault"])
    ours = run(framework, tmp_path / "a").succeeded()
    stock = run(framework, tmp_path / "b", stock=True).succeeded()
    assert ours.recorded("step") == stock.recorded("step") and ours.recorded("step")[0][0] > 8
    torch.testing.assert_close(ours.weights, stock.weights, rtol=0, atol=1e-6)


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_the_record_counts_the_frameworks_steps_through_a_restart(framework, tmp_path):
    options = {"more": KEEPING_PLACE.get(framework, {}), "env": {"RINGSUM_RECORD": "kept"}}
    resumed = run(framework, tmp_path, **options, **KILL).succeeded()
    before, after = (resumed.recorded("step", start)[0] for start in (0, 1))
    summary = summarize(account_for(read_record(str(tmp_path / "kept"))))
    assert (summary.step, summary.steps_kept) == (after[-1], after[-1])
    assert summary.steps_repeated == len({*before} & {*after}) and summary.saves
    assert [fault.worker for fault in summary.faults] == ["w1"]


def contents(folder):
    return {path: path.read_bytes() for path in (folder / "out").rglob("*") if path.is_file()}


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_run_that_does_not_resume_keeps_what_it_saves_over(framework, tmp_path):
    run(framework, tmp_path, keep=None).succeeded()
    for by_the_clock in (tmp_path / "out").glob("CKPT+2*"):
        shutil.rmtree(by_the_clock)  # SpeechBrain itself keeps only the newest of those.
    (tmp_path / "out/export.pt").unlink()
    before = contents(tmp_path)
    run(framework, tmp_path, keep=None, resumes=False, width=40).succeeded()
    after = contents(tmp_path)
    assert any(after[path] != data for path, data in before.items())
    assert not [path for path, data in before.items() if data not in after.values()]


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_full_disk_fails_the_save_on_all_and_spares_the_last_checkpoint(framework, tmp_path):
    job = run(framework, tmp_path, fault=[0, "save", 2], full_disk=True, keep=1, restarts=1)
    assert {*job.succeeded().codes[0]} in ({1}, {1, 75})
    for rank in range(3):
        assert f"[rank{rank}]: ringsum.core.errors.SaveFailed" in job.log
    assert job.recorded("step")[0][0] == 5


def torn(job):
    """The checkpoints whose files changed while they were there. A name may be used again."""
    pairs = pairwise(job.succeeded().recorded("checkpoints")[0])
    return {name for old, new in pairs for name in old.keys() & new if old[name] != new[name]}


@pytest.mark.parametrize(
    ("framework", "more"),
    [*((each, {}) for each in FRAMEWORKS), ("accelerate", {"automatic": True})],
    ids=str,
)
def test_every_moment_of_a_save_and_a_rotation_has_only_whole_checkpoints(
    framework, more, tmp_path
):
    job = run(framework, tmp_path, watch=True, keep=1, more=more)
    assert not torn(job)
    moments = [*dropwhile(lambda seen: not seen, job.recorded("checkpoints")[0])]
    rotates = bool(more) or framework not in ("accelerate", "fabric")
    assert all(moments) and moments[0].keys().isdisjoint(moments[-1]) == rotates


@pytest.mark.parametrize("framework", ["transformers", "speechbrain"])
def test_stock_ddp_has_moments_with_a_torn_checkpoint(framework, tmp_path):
    assert torn(run(framework, tmp_path, watch=True, keep=1, stock=True))


@pytest.mark.parametrize("batch", [6, 11], ids=["inside a step", "at the epoch's last batch"])
def test_lightning_resumes_in_an_epoch_with_the_weights_of_an_unbroken_run(batch, tmp_path):
    more = KEEPING_PLACE["lightning"] | {"saves at": [1, batch]}
    unbroken = run("lightning", tmp_path / "unbroken").succeeded()
    resumed = run("lightning", tmp_path / "resumed", more=more, fault=[1, "pass", 27], restarts=1)
    assert len(resumed.succeeded().codes) == 2
    torch.testing.assert_close(resumed.weights, unbroken.weights, rtol=0, atol=1e-6)
    ours, theirs = resumed.recorded("score")[0], unbroken.recorded("score")[0]
    torch.testing.assert_close(ours, theirs[-len(ours) :], rtol=1e-4, atol=1e-6)


def test_lightning_keeps_its_place_after_a_resume_from_an_epochs_last_batch(tmp_path):
    run(None, tmp_path, workers=1, command=[str(HERE / "scripts/resumed_twice.py")]).succeeded()


def test_accelerates_epochs_refuse_a_checkpoint_that_has_no_place_in_the_data(tmp_path):
    run("accelerate", tmp_path, stock=True, fault=KILL["fault"])
    job = run("accelerate", tmp_path, more=KEEPING_PLACE["accelerate"])
    assert all(job.codes[0]) and "resume_at(steps)" in job.log and not job.recorded("samples")


def test_an_accelerate_checkpoint_that_may_lack_its_epochs_end_is_refused(tmp_path):
    with tarfile.open(HERE / "released" / "accelerate-last-step.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    saved = torch.load(path := tmp_path / "out" / "step-12" / "ringsum.pt")
    for key in "is_ending", "ended_order":
        saved["loader"].pop(key, None)
    torch.save(saved, path)
    refused = run("accelerate", tmp_path, more={"epochs": True})
    assert "loader.resume_at(2 * loader.steps_per_epoch)" in refused.log
    assert not any(refused.recorded("step"))
