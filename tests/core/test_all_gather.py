"""The one collective of the core, in a ring whose tree has two levels."""

import numpy as np
import pytest
import ringsum
from threaded_job import Job

WORKERS = 20
REDUCTIONS = {"sum": np.add, "product": np.multiply, "min": np.minimum, "max": np.maximum}
OF_BITS = {"and": np.bitwise_and, "or": np.bitwise_or, "xor": np.bitwise_xor}
FOLDS = [(op, dtype) for op in REDUCTIONS for dtype in ("float64", "float32")]
FOLDS += [(op, dtype) for op in REDUCTIONS | OF_BITS for dtype in ("int64", "uint8")]


@pytest.fixture(scope="module")
def gather(tmp_path_factory):
    with Job(tmp_path_factory.mktemp("gather")) as job:
        rings = job.found(WORKERS, {"w": (1,)}, lockstep=True, exit_on_loss=False)

        def gather(arguments):
            first, *rest = job.each(range(WORKERS), lambda n: rings[n].all_gather(*arguments(n)))
            assert rest == [first] * len(rest)
            return first

        yield gather


def test_equal_parts_come_once_with_all_who_gave_them(gather):
    parts, _ = gather(lambda rank: (b"x" * (rank % 3), 60))
    expected = {b"x" * n: {f"w{rank}" for rank in range(n, WORKERS, 3)} for n in range(3)}
    assert len(parts) == 3 and {part: set(names) for names, part in parts} == expected


@pytest.mark.parametrize("fold", FOLDS, ids="-".join)
def test_values_are_reduced_as_numpy_reduces_them(gather, fold):
    op, dtype = fold
    values = np.random.default_rng(0).choice([-7, -3, 1, 5, 9], (WORKERS, 33)).astype(dtype)
    if "float" in dtype:
        values[0, 0] = values[18, 1] = np.nan
    _, folded = gather(lambda rank: (b"", 60, fold, values[rank].tobytes()))
    expected = (REDUCTIONS | OF_BITS)[op].reduce(values, dtype=dtype)
    if "float" in dtype:
        np.testing.assert_allclose(np.frombuffer(folded, dtype), expected, rtol=1e-5)
    else:
        assert folded == expected.tobytes()


def test_values_of_different_lengths_or_folds_are_not_reduced(gather):
    assert gather(lambda rank: (b"", 60, ("sum", "uint8"), bytes(1 + (rank == 19))))[1] is None
    assert gather(lambda rank: (b"", 60, ("min" if rank else "max", "uint8"), b"1"))[1] is None


def test_a_call_that_is_too_large_fails_on_all_and_the_next_one_works(job):
    rings = job.found(2, lockstep=True, exit_on_loss=False)
    errors = job.errors(rings, lambda ring: ring.all_gather(ring.name.encode() * 17_000_000, 60))
    assert all(isinstance(error, ValueError) and "64 MiB" in str(error) for error in errors)
    parts = job.each(rings, lambda ring: ring.all_gather(b"a", 60)[0])
    assert parts == [[(["w0", "w1"], b"a")]] * 2


def test_a_ring_that_is_not_in_lockstep_has_no_collectives(job):
    with pytest.raises(ringsum.Error, match="lockstep=True"):
        job.join("w0", workers=1).all_gather(b"", 60)
