"""The backend "ringsum" of torch.distributed."""

from launching import command
from ringsum.lab import Fleet


def test_calls_answer_as_on_gloo_and_make_up_nothing_when_rank_0_dies(tmp_path):
    with Fleet(command("backend_calls.py", tmp_path), 3, env={"OMP_NUM_THREADS": "1"}) as fleet:
        fleet.start()
        fleet.wait()
        assert [worker.returncode for worker in fleet.workers.values()] == [-9, 70, 70]
