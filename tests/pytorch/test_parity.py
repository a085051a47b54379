"""At 32 bits, the wrapper and the hook do what DistributedDataParallel does on Gloo."""

import fcntl
import os

import pytest
import torch
from launching import NEEDS_GPU, assert_identical, run
from parity_cases import CASES, WORKERS

pytestmark = pytest.mark.filterwarnings("ignore:Validating sparse tensor")


@pytest.fixture(scope="module", params=["cpu", "simulated", pytest.param("cuda", marks=NEEDS_GPU)])
def results(request, tmp_path_factory):
    """One job trains every case, however many processes pytest spreads the tests over."""
    base = tmp_path_factory.getbasetemp()
    shared = base.parent if "PYTEST_XDIST_WORKER" in os.environ else base
    directory = shared / f"parity-{request.param}"
    with directory.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not directory.exists():
            directory.mkdir()
            device = "cuda" if "cuda" in request.param else "cpu"
            env = {"RINGSUM_SIMULATED_DEVICE": "1e9,0.002" if "simulated" in request.param else ""}
            run(WORKERS, "parity_cases.py", directory, device, **env)
    return lambda case, mode: [
        torch.load(directory / f"{case}-{mode}-{rank}.pt") for rank in range(WORKERS)
    ]


@pytest.mark.parametrize("mode", ["wrapper", "hook"])
@pytest.mark.parametrize("case", CASES)
def test_gradients_weights_and_scales_match_ddp(results, case, mode, request):
    replicas = results(case, mode)
    assert_identical(replicas)
    # Gloo rounds to the gradient's own type after each addition, and we do only at the end.
    rounding = torch.finfo(CASES[case].dtype).eps
    expected = results(case, "ddp")[0]
    assert replicas[0]["scales"] == expected["scales"]
    if "cuda" in request.node.callspec.params["results"] and case == "OddParameters":
        reason = "journal/bugs/a-scalar-misses-parity-on-a-gpu.md"
        request.applymarker(pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True))
    for ours, theirs in zip(tensors(replicas[0]), tensors(expected), strict=True):
        largest = 0 if theirs is None or not theirs.numel() else theirs.to_dense().abs().max()
        torch.testing.assert_close(ours, theirs, rtol=0, atol=16 * rounding * float(largest))


def test_the_overflow_case_overflows_and_changes_its_scale(results):
    replica = results("Overflow", "wrapper")[0]
    assert replica["scales"] == [1024, 2048, 2048, 1024, 1024, 2048]


def tensors(result):
    return [
        value for named in [*result["gradients"], result["weights"]] for value in named.values()
    ]
