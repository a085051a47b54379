"""On real rings, zeros stay exactly zero, and huge values spoil no later step."""

import numpy as np
import pytest
from threaded_job import gradient, total

SHAPES = {"weight": (96, 700), "kernel": (40, 16, 3, 3), "bias": (96,), "table": (300, 40)}


def live(kind, shape):
    places = np.random.default_rng(0).random(shape)
    return {
        "rows": places[(..., *[slice(1)] * (len(shape) - 1))] < 0.7,
        "columns": places[:1] < 0.7,
        "scattered": places < 0.5,
        "a tensor": np.array(len(shape) != 2),
    }[kind]


@pytest.mark.parametrize("schedule", ["direct", "nested", "flat"])
def test_what_is_zero_on_all_sums_to_zero_though_a_residual_and_a_holdback_lie_there(job, schedule):
    rings = job.found(6, SHAPES, schedule=schedule)
    for _ in range(110):
        job.step(rings)
    for kind in "rows", "columns", "scattered", "a tensor":
        masks = {name: np.broadcast_to(live(kind, s), s) for name, s in SHAPES.items()}
        for size in np.float32([1, 1, 12, 1, 1e6, 1, 1]):
            given = [gradient(SHAPES, rings[0].next_step, rank) for rank in range(6)]
            sums = job.step(rings, [{k: v * masks[k] * size for k, v in g.items()} for g in given])
            assert not any(sums[name][~mask].any() for name, mask in masks.items())


@pytest.mark.parametrize("workers_hit", [1, 4])
@pytest.mark.parametrize("exponent", [16, 32, 64, 120])
def test_the_step_after_a_flipped_exponent_has_the_usual_error(job, workers_hit, exponent):
    rings = job.found(4, SHAPES)

    def error(is_hit):
        given = [gradient(SHAPES, rings[0].next_step, rank) for rank in range(4)]
        for rank in range(workers_hit * is_hit):
            given[rank]["weight"][5, rank // 2] *= 2.0**exponent
            given[rank]["bias"][rank] *= 2.0**exponent
        return np.linalg.norm(total([job.step(rings, given)]) - total(given))

    usual = max(error(False) for _ in range(10))
    error(True)
    assert max(error(False) for _ in range(5)) < 1.2 * usual


@pytest.mark.parametrize("zero_steps", [1, 7, 8, 9, 12])
def test_a_mask_holds_in_the_step_after_any_run_of_zero_gradients(job, zero_steps):
    job.step(rings := job.found(3, SHAPES))
    for _ in range(zero_steps):
        job.step(rings, [{name: np.zeros(shape, "f4") for name, shape in SHAPES.items()}] * 3)
    masks = {name: np.broadcast_to(live("rows", shape), shape) for name, shape in SHAPES.items()}
    sums = job.step(rings, [{k: v * masks[k] for k, v in gradient(SHAPES).items()}] * 3)
    assert not any(sums[name][~mask].any() for name, mask in masks.items())


@pytest.mark.parametrize("frozen", [np.s_[48:], np.s_[:, ::2]], ids=["rows", "columns"])
def test_the_residual_of_a_frozen_part_causes_no_warning_as_the_rest_converges(job, caplog, frozen):
    def train(ring):
        rng = np.random.default_rng(int(ring.name[1:]))
        for number in range(200):
            values = rng.standard_normal((96, 96), np.float32) * 0.98**number
            values[frozen] *= number < 5
            step = ring.allreduce({"weight": values})
        return step.report.residual

    assert min(job.each(job.found(2, {"weight": (96, 96)}), train)) > 32
    assert "keeps growing" not in caplog.text


def test_a_table_with_few_rows_in_use_spends_its_saved_bytes_on_them(job):
    rings, rng = job.found(3, {"table": (2000, 256)}), np.random.default_rng(0)

    def error_and_bytes(share):
        rows = rng.random((3, 2000, 1)) < share
        given = [{"table": each} for each in rng.standard_normal((3, 2000, 256), "f4") * rows]
        before = rings[0].bytes_sent
        error = np.linalg.norm(total([job.step(rings, given)]) - total(given))
        return error / np.linalg.norm(total(given)), rings[0].bytes_sent - before

    errors, sent = zip(*map(error_and_bytes, [0.01] * 12 + [1] * 4), strict=True)
    assert max(errors[:12]) < errors[-1] / 10 and max(sent[1:12]) < sent[-1] / 2


def test_a_flipped_exponent_in_a_sparse_tables_first_step_leaves_no_error(job):
    rings = job.found(3, {"table": (300, 40)})
    table = gradient({"table": (300, 40)})["table"] * (np.arange(300) % 50 == 0)[:, None]
    flipped = table.copy()
    flipped[50, 7] *= 2.0**64
    job.step(rings, [{"table": each} for each in (table, flipped, table)])
    sums = job.step(rings, [{"table": table}] * 3)["table"]
    assert np.linalg.norm(sums - 3 * table) < np.linalg.norm(3 * table)


@pytest.mark.parametrize("size", [300, 1e6])
@pytest.mark.parametrize("spiked_steps", [1, 3])
def test_a_large_spike_costs_no_extra_bytes(job, size, spiked_steps):
    rings = job.found(4, shapes := {"weight": (512, 700)})

    def sent(factor):
        given = [gradient(shapes, rings[0].next_step, rank) for rank in range(4)]
        before = sum(ring.bytes_sent for ring in rings)
        job.step(rings, [{"weight": each["weight"] * factor} for each in given])
        return sum(ring.bytes_sent for ring in rings) - before

    usual = np.median([sent(1) for _ in range(10)])
    assert max(map(sent, [size] * spiked_steps + [1] * 10)) < 1.1 * usual
