"""One job on a GPU goes through a kill, a pause and a resume."""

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
