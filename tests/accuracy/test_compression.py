"""`compression` chooses widths from shapes alone, and the wire shows what it promised."""

import logging

import numpy as np
import pytest
import ringsum

from benchmarks.accuracy.members import Members

# A convolutional net, whose names say nothing.
SHAPES = {
    "a": (64, 3, 3, 3),
    **{f"b{layer}": (64, 64, 3, 3) for layer in range(8)},
    **{f"c{layer}": (64,) for layer in range(16)},
    "d": (10, 64),
}


@pytest.mark.parametrize(
    ("settings", "least", "most_error"), [({}, 16, 0.9), ({"compression": 24}, 24, 2.7)]
)
def test_256_workers_send_no_more_bytes_than_were_asked_for(settings, least, most_error):
    rng = np.random.default_rng(0)
    with Members(SHAPES, 256, **settings) as members:
        members.gradients[:] = rng.standard_normal(members.gradients.shape, np.float32)
        for _ in range(8):
            members.gradients[:] = np.roll(members.gradients, 1000, axis=1)
            error = members.sum() - members.gradients.sum(axis=0)
        assert least <= members.compression() < 1.08 * least
    assert np.mean(error**2) / 256 < most_error


@pytest.mark.parametrize(
    ("compression", "most", "rest"), [(24, 1, 3), (16, 2, 3), (8, 4, 5), (1, 32, 32)]
)
def test_the_rarest_shapes_get_the_spare_bits_and_the_log_says_so(
    job, caplog, compression, most, rest
):
    caplog.set_level(logging.INFO, "ringsum")
    [ring] = job.found(1, SHAPES, compression=compression)
    assert ring.tensor_bits == {name: most if name[0] == "b" else rest for name in SHAPES}
    assert f"compression={compression} gives" in caplog.text

    rng = np.random.default_rng(0)
    gradients = {name: rng.standard_normal(shape, "f4") for name, shape in SHAPES.items()}
    sums = ring.allreduce(gradients).sums
    errors = {name: np.mean((sums[name] - gradients[name]) ** 2) for name in ("a", "b0")}
    assert errors["a"] <= errors["b0"] / 2


def test_workers_that_list_their_tensors_in_other_orders_choose_alike(job):
    # Only one of the two shapes of equal size fits.
    shapes = {"a": (10, 300), "b": (300, 10), "c": (100, 1500)}
    orders = [shapes, dict(reversed(shapes.items()))]
    rings = job.each(range(2), lambda rank: job.join(f"w{rank}", orders[rank], workers=2))
    assert [ring.tensor_bits for ring in rings] == [{"a": 3, "b": 2, "c": 2}] * 2
    job.step(rings)


def test_a_named_or_exact_tensor_keeps_its_width_and_takes_no_bits_from_the_rest(job):
    [ring] = job.found(1, SHAPES, tensor_bits={"b0": 8, "d": 1}, exact=["b1"])
    assert [ring.tensor_bits[name] for name in ("a", "b0", "b1", "b2", "d")] == [3, 8, 32, 2, 1]


def test_an_argument_overrides_either_variable(job, monkeypatch):
    monkeypatch.setenv("RINGSUM_COMPRESSION", "24")
    assert job.found(1, SHAPES, job="a")[0].bits == 1
    assert set(job.found(1, SHAPES, job="b", bits=2)[0].tensor_bits.values()) == {2}
    monkeypatch.setenv("RINGSUM_BITS", "4")
    assert job.found(1, SHAPES, job="c", compression=10)[0].bits == 3
    monkeypatch.setenv("RINGSUM_UNCOMPRESSED", "1")
    assert job.found(1, SHAPES, job="d", compression=10)[0].bits == 32


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"compression": 16, "bits": 2}, "not both"),
        ({"compression": 26}, "from 1 to 25"),
        ({"compression": float("nan")}, "from 1 to 25"),
    ],
)
def test_a_compression_that_cannot_be_had_is_refused(job, settings, message):
    with pytest.raises(ringsum.JoinError, match=message):
        job.join("w0", SHAPES, workers=1, **settings)


def test_a_worker_that_gives_bits_cannot_join_a_job_that_gave_compression(job):
    job.found(2, {"weight": (8, 256)})
    with pytest.raises(ringsum.JoinError, match=r"bits is 2 here and 2 \(from compression=\)"):
        job.join("new", {"weight": (8, 256)}, workers=2, bits=2)
