"""The hook and replicas end with the same bits, wherever the codec runs."""

import coded_training
import pytest
import torch
from launching import NEEDS_GPU, assert_identical, run


@pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=NEEDS_GPU)])
def test_every_process_codes_on_its_own_device_with_the_cpus_bits(tmp_path, device):
    def train(mode):
        env = {"RINGSUM_SIMULATED_DEVICE": "1e10", "RINGSUM_GPU_CODEC": mode}
        run(4, coded_training.__file__, tmp_path, device, **env)
        return zip(*(torch.load(tmp_path / f"{rank}.pt") for rank in range(4)), strict=True)

    (expected, _), (found, counts) = train("off"), train("cache")
    assert_identical([expected, found])
    counts = [each for process in counts for each in process]
    assert len(counts) == 4 * len(coded_training.WAYS)
    assert all(each["values_on_device"] > 8 * each["values_on_host"] for each in counts)
