"""Input that cannot be summed, and workers that do not belong together."""

import socket
from contextlib import suppress

import numpy as np
import pytest
import ringsum
from threaded_job import SHAPES, Job, bits_of, gradient

GOOD = gradient(SHAPES, 1)


def spoilt(value: float) -> np.ndarray:
    weight = GOOD["weight"].copy()
    weight[50, 3] = value
    return weight


BAD = {
    "nan": {**GOOD, "weight": spoilt(np.nan)},
    "infinity": {**GOOD, "weight": spoilt(-np.inf)},
    "missing": {name: values for name, values in GOOD.items() if name != "weight"},
    "misshapen": {**GOOD, "weight": GOOD["weight"].T},
    "float64": {**GOOD, "weight": GOOD["weight"].astype(np.float64)},
    "a list": {**GOOD, "weight": [1.0]},
}


@pytest.mark.parametrize("bits", [2, 32])
@pytest.mark.parametrize("bad", BAD)
def test_bad_input_is_refused_everywhere_and_changes_nothing(job: Job, bad: str, bits: int) -> None:
    rings = job.found(5, bits=bits)
    job.step(rings)
    before = [bits_of(ring.residuals()) for ring in rings]
    errors = job.errors(rings, lambda r: r.allreduce(BAD[bad] if r.name == "w3" else GOOD))
    for error in errors:
        assert isinstance(error, ringsum.BadInput)
        assert (error.worker, error.tensor) == ("w3", "weight")
        assert "w3" in str(error) and "weight" in str(error)
    assert [bits_of(ring.residuals()) for ring in rings] == before
    job.step(rings)
    assert rings[0].next_step == 2


@pytest.mark.parametrize("bits", [2, 32])
def test_a_sum_that_would_overflow_is_refused(job: Job, bits: int) -> None:
    rings = job.found(4, bits=bits)
    errors = job.errors(rings, lambda ring: ring.allreduce({**GOOD, "weight": spoilt(1.5e38)}))
    assert all(isinstance(e, ringsum.BadInput) and "overflow" in str(e) for e in errors)
    assert {error.worker for error in errors} == {"*"}, "whoever added the sum is not to blame"
    assert len({str(error) for error in errors}) == 1
    job.step(rings)


def test_a_tensor_added_twice_is_refused_even_after_all_were_sent(job: Job) -> None:
    def stream(ring: ringsum.Ring) -> None:
        pending = ring.begin()
        for name in [*GOOD, *(["bias"] if ring.name == "w1" else [])]:
            pending.add(name, GOOD[name])
        pending.finish()

    errors = job.errors(job.found(3), stream)
    assert {(error.worker, error.tensor) for error in errors} == {("w1", "bias")}


@pytest.mark.parametrize(
    ("difference", "message"),
    [
        ({"shapes": {**SHAPES, "bias": (97,)}}, r"tensor 'bias' is \[97\] here and \[96\]"),
        ({"shapes": {**SHAPES, "extra": (1,)}}, "'extra' is .* here and missing"),
        ({"bits": 4}, "bits is 4 here and 2"),
        ({"schedule": "flat"}, "schedule is flat here and auto"),
        ({"name": "w1"}, "a worker named w1 is already running"),
    ],
)
def test_a_worker_that_differs_from_a_running_job_is_told_how(
    job: Job, difference: dict, message: str
) -> None:
    rings = job.found(2)
    with pytest.raises(ringsum.JoinError, match=message):
        job.join(**{"name": "new", "workers": 2, **difference})
    job.step(rings)


@pytest.mark.parametrize("names", [("a", "b"), ("a", "a")], ids=["bits", "name"])
def test_founders_that_differ_are_all_told(job: Job, names: tuple[str, str]) -> None:
    def join(rank: int) -> None:
        job.join(names[rank], workers=2, bits=2 if names[0] == names[1] else 2 + rank)

    errors = job.errors(range(2), join)
    assert all(isinstance(error, ringsum.JoinError) for error in errors)
    assert all("differ" in str(e) or "bits is" in str(e) or "named a" in str(e) for e in errors)


def test_workers_that_never_arrive_give_an_error_by_the_deadline(job: Job) -> None:
    with pytest.raises(ringsum.JoinError, match=r"only 1 of 3 workers have arrived \(w0\)"):
        job.join("w0", workers=3, join_timeout=2)


def test_an_unreachable_coordinator_is_named(job: Job) -> None:
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unused.getsockname()[1]}"
        with pytest.raises(ringsum.JoinError, match=address):
            job.join("w0", workers=1, coordinator=f"ringsum://{address}", join_timeout=1)


def test_a_state_dir_that_cannot_be_used_is_named(job: Job) -> None:
    with pytest.raises(ringsum.JoinError, match="w0 cannot keep its residual in /dev/null/state"):
        job.join("w0", workers=1, state_dir="/dev/null/state")


def test_a_wrong_secret_is_refused_at_once(job: Job) -> None:
    with pytest.raises(ringsum.JoinError, match="RINGSUM_SECRET"):
        job.join("w0", workers=1, secret="not the coordinator's")


def test_a_short_secret_will_do_only_on_loopback() -> None:
    with pytest.raises(ringsum.Error, match="at least 16 characters"):
        ringsum.Coordinator("0.0.0.0:0", secret="open sesame")
    with ringsum.Coordinator(secret="open sesame") as coordinator:
        settings = {"name": "w0", "workers": 1, "secret": "open sesame"}
        ringsum.join({"x": (1,)}, coordinator.url, **settings).close()
        with pytest.raises(ringsum.JoinError, match="at least 16 characters"):
            ringsum.join({"x": (1,)}, coordinator.url, listen="0.0.0.0", **settings)


def test_listening_beyond_loopback_needs_a_secret(job: Job) -> None:
    with pytest.raises(ringsum.JoinError, match=r"(?i)secret"):
        job.join("w0", workers=1, listen="0.0.0.0")


def test_a_fraction_is_not_rounded_to_a_whole_setting(job: Job) -> None:
    with pytest.raises(ringsum.JoinError, match=r"bits cannot be 2\.5"):
        job.join("w0", workers=1, bits=2.5)


def test_settings_come_from_the_launcher(job: Job, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("RINGSUM_COORDINATOR", job.coordinator.url)
    monkeypatch.setenv("RINGSUM_BITS", "4")
    monkeypatch.setenv("SLURM_PROCID", "0")
    monkeypatch.setenv("SLURM_NTASKS", "1")
    with ringsum.join(SHAPES) as ring:
        assert (ring.members, ring.bits) == (("w0",), 4)


def test_workers_whose_gradients_are_never_finite_are_evicted_and_the_rest_go_on(job: Job) -> None:
    """The two relay for each other, and must not hide behind each other's refusals."""
    rings = job.found(6)
    job.step(rings)

    def train(ring: ringsum.Ring) -> int:
        gradients = gradient(SHAPES, 0)
        gradients["bias"][0] = np.nan if ring.name in ("w1", "w2") else 0
        for refusals in range(20):
            with suppress(ringsum.BadInput):
                assert ring.allreduce(gradients).members == ("w0", "w3", "w4", "w5")
                return refusals
        raise AssertionError("nobody was evicted")

    calls = [job.start(train, ring) for ring in rings]
    assert all("check its accelerator" in str(calls[rank].exception()) for rank in (1, 2))
    assert [calls[rank].result() for rank in (0, 3, 4, 5)] == [8] * 4


def test_nobody_is_evicted_while_most_gradients_overflow(job: Job) -> None:
    rings = job.found(5)
    gradients = [gradient(SHAPES, rank) for rank in range(5)]
    for bad in gradients[:3]:
        bad["bias"][0] = np.inf
    for _ in range(20):
        errors = job.errors(range(5), lambda rank: rings[rank].allreduce(gradients[rank]))
        assert all(isinstance(error, ringsum.BadInput) for error in errors)
    job.step(rings)


def test_a_misspelt_option_is_refused_and_a_former_name_gives_the_new_one(job: Job) -> None:
    with pytest.raises(TypeError, match="'min_worker'"):
        job.join("w0", workers=1, min_worker=1)
    with pytest.raises(ringsum.JoinError, match="give that time as heartbeat_timeout"):
        job.join("w0", workers=1, patience=5)
