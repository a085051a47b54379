"""Generated scripts under ringsum, against DDP under torchrun. `make differential` runs more."""

import json
import os
import subprocess
import sys

import drawn_script
import pytest
import torch

LAUNCHERS = {
    "ddp": "torch.distributed.run --standalone --nproc-per-node={} --max-restarts={} --no-python",
    "ringsum": "ringsum run -n {} --restarts={} --",
}


def run(folder, seed, under):
    def read(name):
        return [*map(json.loads, (folder / name).read_text().splitlines())]

    case = drawn_script.draw(seed)
    launcher = LAUNCHERS[under].format(case.workers, [*case.faults.values()].count("kill"))
    script = [sys.executable, drawn_script.__file__, folder, str(seed), under]
    folder.mkdir()
    env = os.environ | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
    subprocess.run([sys.executable, "-m", *launcher.split(), *script], env=env, check=True)
    assert all((folder / fault).exists() for fault in case.faults)
    # A kill may or may not leave the others time to record a step, which then comes again.
    steps = [{step: rest for step, *rest in read(f"steps-{rank}")} for rank in range(case.workers)]
    assert {*map(len, steps)} == {drawn_script.EPOCHS * case.steps_per_epoch}
    return {"starts": read("starts-0"), "steps": steps, **torch.load(folder / "result.pt")}


@pytest.mark.parametrize("seed", range(int(os.environ.get("DIFFERENTIAL_SCRIPTS", 4))))
def test_a_drawn_script_has_ddps_samples_losses_and_weights_through_the_same_faults(tmp_path, seed):
    print(drawn_script.draw(seed))
    torch.testing.assert_close(*(run(tmp_path / each, seed, each) for each in ("ringsum", "ddp")))
