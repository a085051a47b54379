"""A resume goes on where it stopped, with several models or loaders, or at a new size."""

from collections import Counter

import pytest
import torch
from framework_trials import HERE, needs_a_place_in_lightning, run
from open_bugs import given, is_open
from ringsum.integrations.unclaimed import Unclaimed


def staged(case, folder, workers=2, kills=(), more=None, **options):
    command, more = [str(HERE / "scripts/staged.py"), case], {"kills": kills, **(more or {})}
    return run(
        None, folder, workers=workers, restarts=len(kills), command=command, more=more, **options
    )


def batches(job):
    """Rank 0's, in all starts."""
    starts = (job.recorded("batch", start) for start in range(len(job.codes)))
    return [each for ranks in starts for record in ranks[:1] for each in record]


@pytest.mark.parametrize(
    ("case", "kills", "more"),
    [
        ("accelerates_gan", [3], {}),
        ("accelerates_second_optimizer", [5], {}),
        ("accelerates_late_loaders", [8, 17], {}),
        ("accelerates_late_loaders", [8], {"stages": [("", 16)]}),
        ("fabrics_gan", [3], {}),
        ("fabrics_gan", [3], {"saves_states": True}),
        ("fabrics_gan", [3], {"saves_states": True, "loads_by_hand": True}),
    ],
)
def test_a_killed_script_ends_as_an_unbroken_one(case, kills, more, tmp_path):
    unbroken = staged(case, tmp_path / "unbroken", more=more).succeeded()
    killed = staged(case, tmp_path / "killed", kills=kills, more=more).succeeded()
    assert len(killed.codes) == len(kills) + 1 and batches(killed) == batches(unbroken)
    assert killed.weights.equal(unbroken.weights)


@pytest.mark.parametrize("case", ["accelerates_gan", "fabrics_gan"])
def test_a_compressed_gan_resumes_at_its_batch(case, tmp_path):
    killed = staged(case, tmp_path, kills=[3], ringsum={}).succeeded()
    assert [step for step, _ in batches(killed)] == [*range(1, 9)]


def test_a_late_loader_takes_no_place_that_may_be_anothers(tmp_path):
    more = {"stages": [("", 16), ("", 16)]}
    killed = staged("accelerates_late_loaders", tmp_path, kills=[13], more=more)
    assert "Prepare all loaders before load_state()" in killed.log and len(batches(killed)) == 13


@pytest.mark.parametrize(
    ("arguments", "workers", "end"),
    [
        ({"max_steps": 24}, (4, 2), 24),
        ({"num_train_epochs": 3}, (4, 2), 14 + 8),
        ({"num_train_epochs": 3}, (2, 4), 14 + 11),
    ],
)
def test_trainer_ends_at_the_scripts_limit_and_its_schedules_end_after_a_change_of_size(
    arguments, workers, end, tmp_path
):
    for size, last in (workers[0], 14), (workers[1], 18), (workers[1], None):
        job = staged("trainer", tmp_path, size, more={"arguments": arguments, "killed_after": last})
    assert job.succeeded().recorded("end")[0] == [[end, 0.0]]


def test_trainer_ends_at_its_limit_after_a_change_of_accumulation(tmp_path):
    for accumulation, last in (2, 14), (1, None):
        arguments = {"max_steps": 24, "gradient_accumulation_steps": accumulation}
        job = staged("trainer", tmp_path, more={"arguments": arguments, "killed_after": last})
    assert job.succeeded().recorded("end")[0] == [[24, 0.0]]


def test_an_unnamed_late_loader_takes_no_place_whose_size_is_unknown():
    (unclaimed := Unclaimed()).keep({"places": [{"epoch": 2, "total": 3}], "marks": [[]]}, 0)
    assert unclaimed.claim(40, None) is None and unclaimed.claim(40, "second")


@pytest.mark.parametrize(("resumes", "first"), [(True, 8), (False, 1)])
def test_fabrics_second_model_resumes_alone_or_gives_only_its_weights(resumes, first, tmp_path):
    staged("fabrics_warm_start", tmp_path).succeeded()
    job = staged("fabrics_warm_start", tmp_path, more={"resumes": resumes}).succeeded()
    assert [step for step, _ in job.recorded("batch")[0]] == [*range(first, 10)]


def test_a_place_that_the_script_has_overruled_is_not_kept():
    saved = {"places": [{"epoch": 3, "total": 3}], "marks": [[]], "dataset_sizes": [16]}
    (unclaimed := Unclaimed()).keep(saved, 0)
    unclaimed.give_up(16)
    assert not unclaimed.rows


@is_open("a-warm-start-takes-the-old-loaders-place")
def test_a_warm_start_on_other_data_of_one_size_begins_at_its_start(tmp_path):
    staged("accelerates_warm_start", tmp_path, more={"kills": [6]})
    given((tmp_path / "last").exists(), "the first run has saved")
    job = staged("accelerates_warm_start", tmp_path, more={"count": 16})
    given(not any(job.codes[-1]), "the second run has ended well")
    assert len(job.recorded("batch")[0]) == 8


LIGHTNING = ("lightnings_fit", {"saves": {"every_n_train_steps": 2}})


@pytest.mark.parametrize(
    ("case", "more"),
    [
        ("trainer", {"arguments": {"num_train_epochs": 1}}),
        ("trainer", {"arguments": {"num_train_epochs": 1, "gradient_accumulation_steps": 2}}),
        pytest.param(*LIGHTNING, marks=needs_a_place_in_lightning),
    ],
)
def test_an_epoch_by_lengths_has_each_sample_once_through_two_changes_of_size(case, more, tmp_path):
    counts = Counter()
    for workers, last in (3, 2), (2, 4), (1, None):
        job = staged(case, tmp_path, workers, more=more | {"killed_after": last}, lengths=True)
        counts.update(x for rank in job.recorded("batch") for _, batch in rank for x in batch)
    job.succeeded()
    assert counts == Counter(range(96))


@pytest.mark.parametrize("bits", [32, 2])
def test_a_fit_resumes_with_a_layer_unfrozen(bits, tmp_path):
    def fitted(folder, **options):
        staged("lightnings_fit", folder, more={"is_frozen": True}, **options).succeeded()
        return staged("lightnings_fit", folder, more={"epochs": 2}, **options).succeeded()

    ours = fitted(tmp_path / "ours", ringsum={"bits": bits})
    assert [step for step, _ in batches(ours)] == [*range(13, 25)]
    if bits == 32:
        stock = fitted(tmp_path / "stock", stock=True)
        torch.testing.assert_close(ours.weights, stock.weights, rtol=0, atol=1e-5)
