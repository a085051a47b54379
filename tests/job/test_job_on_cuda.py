"""Jobs on a GPU go through a kill, a pause and a resume. All their processes share one GPU."""

from signal import SIGKILL, SIGTERM

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import (
    NEEDS_CUDA,
    Script,
    check_against_plain_pytorch,
    check_each_item_once,
    history,
    variant,
)
from meshes import Transformer, through_a_kill_and_another_layout
from replica_crews import LAYOUTS, OnReplicas, replicas  # noqa: F401
from ringsum.core.errors import LOST


@NEEDS_CUDA
@pytest.mark.parametrize("width", [{"bits": 32}, {"bits": 2}], ids=["float32", "2 bits"])
def test_a_job_on_cuda_counts_each_item_once_through_a_kill_a_pause_and_a_resume(launch, width):
    script = variant(
        Script,
        device="cuda",
        options=width,
        make_optimizer=lambda it: torch.optim.SGD(it.model.parameters(), 0.05, momentum=0.5),
    )
    crew = launch(variant(script, faults=[("w0", "loss", 7, SIGKILL)], epochs=None))
    assert crew.code("w0") == -SIGKILL, crew.output()
    crew.start("w0")
    crew.wait_until_it_counts("w0")
    for name in crew.processes:
        crew.signal(name, SIGTERM)
    epochs = history(crew.ends(LOST, LOST, LOST))[-1]["epoch"] + 2
    check_each_item_once(crew := launch(variant(script, epochs=epochs), 2).ends(), epochs)
    torch.testing.assert_close(crew.result("w0"), crew.result("w1"), rtol=0, atol=0)
    if width["bits"] == 32:
        check_against_plain_pytorch(crew, tolerance=1e-4)


@NEEDS_CUDA
@LAYOUTS
@pytest.mark.parametrize("backend, processes", [("gloo", 2), ("nccl", 1), ("nccl", 2)])
def test_replicas_train_and_resume_on_cuda(replicas, layout, backend, processes):
    for epochs in 1, 2:
        script = variant(OnReplicas, device="cuda", backend=backend, epochs=epochs)
        crew = replicas(script, layout, 2, processes).ends()
    check_each_item_once(crew, 2)
    check_against_plain_pytorch(crew)


@NEEDS_CUDA
@pytest.mark.parametrize(
    "first, second, processes", [("dp=2", "whole", 2), ("dp=2 tp=2 sequence", "tp=4", 4)]
)
def test_a_transformer_on_cuda_and_nccl_goes_through_a_kill_a_pause_and_another_layout(
    replicas, first, second, processes
):
    script = variant(Transformer, device="cuda", backend="nccl", items=32)
    through_a_kill_and_another_layout(replicas, script, first, second, processes, 2e-4)
