"""The benchmark's gradients are what it says they are, and its audit catches wrong answers."""

import math
from functools import reduce

import numpy as np
import pytest
from ringsum import _core
from ringsum.lab.bench.audit import Books, disagreements
from ringsum.lab.bench.conductor import Record, StepRecord
from ringsum.lab.bench.gradients import Gradients, Sampler
from ringsum.lab.bench.job import Backend, BenchJob, Mix
from ringsum.lab.bench.mixes import SPARSE_TENSOR, shapes_of, total_size
from ringsum.lab.bench.result import summarize
from ringsum.lab.bench.section import merge


@pytest.mark.parametrize("mix", list(Mix))
@pytest.mark.parametrize("values", [1, 17, 1024, 1_000_003])
def test_every_value_of_every_mix_is_written_and_the_last_is_sampled(mix, values):
    shapes = shapes_of(mix, values)
    assert total_size(shapes) == values
    gradients = Gradients(shapes, rank=0)
    gradients.flat[:] = np.nan
    gradients.refresh()
    assert np.isfinite(gradients.flat).all()
    gradients.flat[-1] = 12345
    assert 12345 in Sampler(shapes).take(gradients.tensors)


def test_a_speech_model_has_hundreds_of_tiny_tensors_and_a_few_huge_ones():
    shares = [math.prod(shape) / 1.2e9 for shape in shapes_of(Mix.SPEECH, 1_200_000_000).values()]
    assert sum(share < 1e-5 for share in shares) >= 200
    assert sum(share > 0.1 for share in shares) == 2


def test_gradients_are_uneven_heavy_tailed_and_sparse():
    gradients = Gradients(shapes_of(Mix.SPEECH, 2_000_000), rank=0)
    gradients.refresh()
    sizes = [np.std(tensor) for tensor in gradients.tensors.values()]
    assert max(sizes) / min(sizes) > 500
    output = gradients.tensors["decoder.output.weight"]
    assert np.abs(output).max() > 20 * np.std(output)
    assert 0.01 < gradients.tensors[SPARSE_TENSOR].any(axis=1).mean() < 0.1


def test_gradients_differ_between_steps_and_between_workers():
    shapes = shapes_of(Mix.ONE, 1_000_000)
    ours, theirs = Gradients(shapes, rank=0), Gradients(shapes, rank=1)
    ours.refresh()
    theirs.refresh()
    earlier = ours.flat.copy()
    ours.refresh()
    correlations = np.corrcoef([earlier, ours.flat, theirs.flat])
    assert np.abs(correlations - np.eye(3)).max() < 0.02


def test_one_bit_of_any_tensor_changes_the_digest():
    gradients = Gradients(shapes_of(Mix.SMALL, 1000), rank=0)
    gradients.refresh()
    digests = {_core.digest(list(gradients.tensors.values()))}
    for index in range(1000):
        gradients.flat.view(np.uint32)[index] ^= 1 << index % 32
        digests.add(_core.digest(list(gradients.tensors.values())))
    assert len(digests) == 1001


def result_of_a_job(fault=None, workers=200, steps=50):
    """A sum that rounds coarsely and feeds its error back, with one fault in its tenth step."""
    random, books, records = np.random.default_rng(0), [Books() for _ in range(workers)], []
    residual = np.zeros((16, 256), np.float32)
    for step in range(steps):
        gradients = random.standard_normal((workers, 16, 256), np.float32)
        for own, gradient in zip(books, gradients, strict=True):
            own.submitted(gradient)
        now = fault if step == 10 else None
        total = gradients[now == "lost" :].sum(axis=0) + residual
        total += gradients[0] * (now == "doubled")
        sums = np.round(total / 16) * 16
        residual = total - sums
        sums[0, 0] += np.nan if now == "nan" else 0
        books[0].delivered(sums)
        digests = ["7"] * (workers - 1) + ["8" if now == "disagreed" else "7"]
        report = reduce(merge, ({"digests": {digest: 1}} for digest in digests))
        records.append(StepRecord(1.0, 0.0, 0, disagreements(report["digests"])))
    books[-1].held_back(residual)
    merged = Books(**reduce(merge, ({"books": vars(own)} for own in books))["books"])
    job = BenchJob(workers, residual.size, warmup=0, steps=steps)
    return summarize(job, Record(None, 0.0, records, 0, 0, merged, {}), link_rate=None)


def test_an_honest_lossy_sum_passes_the_audit_with_its_error_measured():
    result = result_of_a_job()
    assert result.wrong == 0
    assert result.error == pytest.approx(2 * 16**2 / 12 / 200, rel=0.05)


@pytest.mark.parametrize("fault", ["lost", "doubled", "nan", "disagreed"])
def test_one_fault_in_ten_thousand_contributions_fails_the_audit(fault):
    assert result_of_a_job(fault).wrong > 0


def test_a_merged_report_has_the_slowest_time_and_the_total_cost():
    reports = [{"seconds": s, "cpu_seconds": 1, "bytes_sent": 5} for s in (0.2, 0.9, 0.1)]
    assert reduce(merge, reports) == {"seconds": 0.9, "cpu_seconds": 3, "bytes_sent": 15}


def test_figures_leave_out_warmup_and_compute():
    job = BenchJob(2, 1_000_000, backend=Backend.TCP, warmup=1, steps=3, forward=0.5, backward=1.0)
    steps = [
        StepRecord(slowest, 0.4, 2 * sent, 0)
        for slowest, sent in [(99, 900_000), (1.7, 1_150_000), (1.6, 1_400_000), (2.5, 1_650_000)]
    ]
    result = summarize(job, Record(None, 0.0, steps, 0, 0, Books(), {}), link_rate=20e6)
    assert (result.median_seconds, result.worst_seconds) == pytest.approx((0.2, 1.0))
    assert result.floor_multiple == pytest.approx(2.0)
    assert result.compression == pytest.approx(16.0)
    assert result.cpu_seconds == pytest.approx(0.2)
