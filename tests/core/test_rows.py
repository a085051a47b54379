"""An exact tensor may be given some rows of a larger table, and only those travel."""

import numpy as np
import pytest
import ringsum
from ringsum.core.rows import Rows, stand_in_size
from support import until
from threaded_job import Job, assert_conserved, crash, gradient

HEIGHT, WIDTH = 20_000, 24
DENSE = {"a": (96, 70), "z": (300,)}
SHAPES = DENSE | {"table": (stand_in_size(HEIGHT, WIDTH),)}


def found(job: Job, workers: int, **settings: object) -> list[ringsum.Ring]:
    return job.found(workers, SHAPES, exact=["table"], **settings)


def drawn(count: int, *seed: int) -> Rows:
    """A few rows are far busier than the rest. Whole numbers add up exactly in any order."""
    random = np.random.default_rng(seed)
    numbers = (HEIGHT ** random.random(count)).astype(np.int64) - 1
    return Rows(numbers, random.integers(-9, 9, (count, WIDTH)).astype(np.float32))


def step(ring: ringsum.Ring, tensors: dict[str, object]) -> ringsum.Step:
    pending = ring.begin()
    for name, values in tensors.items():
        pending.add(name, values)
    return pending.finish()


def assert_is_sum(rows: Rows, parts: list[Rows]) -> None:
    numbers, table = np.concatenate([part.numbers for part in parts]), np.zeros((HEIGHT, WIDTH))
    np.add.at(table, numbers, np.concatenate([part.values for part in parts]))
    assert rows.numbers.tolist() == np.unique(numbers).tolist()
    assert (rows.values == table[rows.numbers]).all()


@pytest.mark.parametrize(("workers", "schedule"), [(1, "direct"), (5, "direct"), (18, "nested")])
def test_rows_add_up_beside_tensors_whose_sums_are_conserved(
    job: Job, workers: int, schedule: str
) -> None:
    rings = found(job, workers, schedule=schedule)
    for number, count in enumerate([1, 3000, 0, 40]):
        parts = [drawn(count * (1 + rank % 3), number, rank) for rank in range(workers)]
        dense = [gradient(DENSE, number, rank) for rank in range(workers)]
        before = [{name: ring.residuals()[name] for name in DENSE} for ring in rings]
        given = [tensors | {"table": part} for tensors, part in zip(dense, parts, strict=True)]
        steps = job.each(zip(rings, given, strict=True), lambda pair: step(*pair))
        for each in steps:
            assert_is_sum(each.sums["table"], parts)
            assert not each.absent
        after = [{name: ring.residuals()[name] for name in DENSE} for ring in rings]
        assert_conserved({name: steps[0].sums[name] for name in DENSE}, dense, before, after)


def test_only_the_rows_travel(job: Job) -> None:
    rings = found(job, 2)
    before = rings[0].bytes_sent
    job.each(rings, lambda ring: step(ring, {"table": drawn(10, 0)}))
    assert rings[0].bytes_sent - before < 4 * SHAPES["table"][0] // 10


def test_members_without_rows_relay_them_and_with_none_the_tensor_is_absent(job: Job) -> None:
    rings, rows = found(job, 4, schedule="flat"), drawn(500, 0)
    given = [{"table": rows}, {}, gradient(DENSE, 0), {}]
    rings[0].request_flush(1)
    for _ in range(2):
        for each in job.each(zip(rings, given, strict=True), lambda pair: step(*pair)):
            assert_is_sum(each.sums["table"], [rows])
    assert each.flushed
    assert job.each(rings, lambda ring: step(ring, gradient(DENSE, 0)))[0].absent == {"table"}


def test_bytes_that_one_member_gives_arrive_unchanged_even_if_they_look_like_nans(job: Job) -> None:
    rings = found(job, 3, schedule="flat")
    data = np.random.default_rng(0).integers(0xFD, 0x100, (900, 4 * WIDTH)).astype(np.uint8)
    parts = [Rows(np.arange(rank, 900, 3), data[rank::3].copy()) for rank in range(3)]
    for each in job.each(range(3), lambda rank: step(rings[rank], {"table": parts[rank]})):
        assert each.sums["table"].values.tobytes() == data.tobytes()


@pytest.mark.parametrize(("value", "culprit"), [(np.nan, "w1"), (3e38, "*")])
def test_rows_that_are_not_finite_or_overflow_are_refused_on_all(
    job: Job, value: float, culprit: str
) -> None:
    rings = found(job, 3)
    parts = [Rows(np.array([7]), np.full((1, WIDTH), x, np.float32)) for x in (0, value, 3e38)]
    errors = job.errors(range(3), lambda rank: step(rings[rank], {"table": parts[rank]}))
    assert {(error.worker, error.tensor) for error in errors} == {(culprit, "table")}
    assert job.each(rings, lambda ring: step(ring, {"table": parts[0]}))[0].number == 0


def test_rows_of_unlike_widths_are_refused_on_all(job: Job) -> None:
    rings = found(job, 2)
    parts = [Rows(np.array([7]), np.ones((1, width), np.float32)) for width in (3, 4)]
    errors = job.errors(range(2), lambda rank: step(rings[rank], {"table": parts[rank]}))
    assert {(type(error), error.tensor) for error in errors} == {(ringsum.BadInput, "table")}


def test_every_member_may_give_the_whole_table(job: Job) -> None:
    height, width = 1 << 14, 512
    rings = job.found(4, {"table": (stand_in_size(height, width),)}, exact=["table"])
    rows = {"table": Rows(np.arange(height), np.ones((height, width), np.float32))}
    for each in job.each(rings, lambda ring: step(ring, rows)):
        sums = each.sums["table"].values
        assert sums.shape == (height, width) and (sums == 4).all() and each.report.attempts == 1


@pytest.mark.parametrize("settings", [{"straggler_wait": 0.2}, {"step_timeout": 1}], ids=str)
def test_a_worker_that_was_skipped_or_evicted_is_given_the_same_rows(
    job: Job, settings: dict[str, float]
) -> None:
    *others, late = rings = found(job, 3, **settings)
    job.each(rings, lambda ring: step(ring, {"table": drawn(9, 0)}))
    for number in range(1, 4):
        job.each(others, lambda ring, number=number: step(ring, {"table": drawn(900, number)}))
    for number, missed in zip(range(1, 4), late.catch_up(), strict=False):
        assert_is_sum(missed.sums["table"], 2 * [drawn(900, number)])
    assert late.next_step == 4


def test_a_step_that_loses_a_member_is_tried_again_without_its_rows(job: Job) -> None:
    *others, lost = found(job, 3)
    lost.begin().add("table", drawn(2000, 1))
    steps = [job.start(step, ring, {"table": drawn(2000, 0)}) for ring in others]
    until(lambda: lost.bytes_sent > 1 << 15)
    crash(lost)
    for each in steps:
        assert_is_sum(each.result().sums["table"], 2 * [drawn(2000, 0)])
