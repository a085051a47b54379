"""At 32 bits, replicas of several processes do what plain DDP and plain HSDP do."""

import os

import pytest
import replica_parity
import torch
from launching import HERE, NEEDS_GPU, assert_identical, run
from replica_parity import CASES, LAYOUTS
from support import importing_from
from test_parity import tensors

ALL = os.environ.get("REPLICA_LAYOUTS", "whole zero sharded").split()
SIZES = os.environ.get("REPLICA_SIZES", "2,2")
"""Each replica's processes. `make replicas` has 4,4,4,4, and the compiled layouts too."""


@pytest.mark.parametrize(
    ("device", "sizes", "layouts"),
    [
        ("cpu", SIZES, ALL),
        ("cpu", "1,3", ["whole"]),
        pytest.param("cuda", "2,2", ALL, marks=NEEDS_GPU),
    ],
    ids=["alike", "of different sizes", "cuda"],
)
def test_gradients_and_weights_match_ddp_and_hsdp(tmp_path, device, sizes, layouts):
    counts = [*map(int, sizes.split(","))]
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    for folder in (ours, theirs):
        folder.mkdir()
        arguments = folder, folder.name, device, sizes, *layouts
        run(sum(counts), replica_parity.__file__, *arguments, **importing_from(HERE))

    for layout in layouts:
        for name in LAYOUTS[layout]:
            print(name, layout)
            results = [torch.load(ours / f"{name}-{layout}-{r}.pt") for r in range(sum(counts))]
            assert_identical(results)
            expected = torch.load(theirs / f"{name}-{layout}-0.pt")
            assert results[0]["scales"] == expected["scales"]
            dtype = torch.bfloat16 if name == "MixedPrecision" else CASES[name].dtype
            for found, right in zip(tensors(results[0]), tensors(expected), strict=True):
                largest = 0 if right is None or not right.numel() else float(right.abs().max())
                tolerance = 16 * torch.finfo(dtype).eps * largest
                torch.testing.assert_close(found, right, rtol=0, atol=tolerance)
