"""What a script's own mistakes cost it under torchrun is the same with the wrapper as with DDP."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
import torch
from safetensors.torch import load_file
from support import needs_root, until

SCRIPT = Path(__file__).with_name("careless_training.py")
pytestmark = pytest.mark.parametrize("way", ["ddp", "wrapper"])


@pytest.fixture
def launch(job, tmp_path, way):
    def launch(function, workers=2, restarts=1, prefix=(), **variables):
        torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--no-python"]
        torchrun += [f"--nproc-per-node={workers}", f"--max-restarts={restarts}"]
        unnamed = {"RINGSUM_JOB": "", "RINGSUM_REJOIN": ""}  # Each torchrun names its own job.
        env = os.environ | unnamed | variables
        env |= {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
        env |= {"RINGSUM_COORDINATOR": job.coordinator.url, "RINGSUM_STATE_DIR": str(job.state_dir)}
        script = [sys.executable, SCRIPT, tmp_path, way, function]
        return subprocess.run([*prefix, *torchrun, *script], env=env).returncode

    return launch


def seen(folder):
    paths = sorted(folder.glob("seen-*"))
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def assert_repeats_and_misses(folder):
    samples = [sample for step in seen(folder) for sample in step["samples"]]
    assert len({*samples}) < min(len(samples), 96)


def test_a_stream_with_a_random_order_repeats_samples_after_a_restart(launch, tmp_path):
    assert launch("reads_in_a_random_order") == 0
    assert_repeats_and_misses(tmp_path)


def test_a_ranks_own_slice_repeats_samples_after_a_resume_on_more_workers(launch, tmp_path):
    assert launch("reads_a_slice_of_its_own", restarts=0) != 0
    assert launch("reads_a_slice_of_its_own", workers=3, restarts=0) == 0
    assert_repeats_and_misses(tmp_path)


def test_a_restart_lacks_an_unsaved_count_a_raised_seed_and_the_lines_after_a_save(
    launch, tmp_path
):
    assert launch("saves_too_little") == 0
    for rank in range(2):
        sampler = torch.utils.data.DistributedSampler(range(96), 2, rank, seed=1)
        sampler.set_epoch(2)
        order = torch.tensor([*sampler]).view(-1, 4).tolist()
        assert seen(tmp_path)[rank] == {"schedule": 2, "count": 1, "seed": 1, "order": order}


def test_all_go_back_if_only_rank_0_loads_and_it_reads_an_older_checkpoint(launch, tmp_path):
    assert launch("reads_an_older_checkpoint") == 0
    assert seen(tmp_path) == [{"has": {"older": True, "newer": False}}] * 2


def test_a_sample_of_a_smaller_micro_batch_weighs_more_if_each_loss_is_a_mean(launch, tmp_path):
    assert launch("takes_means_of_unequal_micro_batches", restarts=0) == 0
    assert [sorted(each["shares"]) for each in seen(tmp_path)] == [[6] * 6 + [8] * 8] * 2


def test_a_scripts_own_sum_has_the_batch_that_pads_a_distributed_sampler(launch, tmp_path):
    assert launch("sums_over_the_padding_of_a_distributed_sampler", restarts=0) == 0
    assert seen(tmp_path) == [{"samples": 4}] * 2


def test_a_warm_start_under_a_loop_that_resumes_makes_only_the_steps_left(launch, tmp_path):
    for _ in range(2):
        assert launch("warm_starts_under_a_loop_that_resumes", restarts=0) == 0
    assert seen(tmp_path) == [{"made": [0, 1, 2, 3]}, {"made": [2, 3]}] * 2


def test_a_step_that_every_worker_repeats_is_applied_once(launch, tmp_path):
    assert launch("repeats_a_step_on_every_worker", restarts=0) == 0
    assert [each["weights"] for each in seen(tmp_path)] == [pytest.approx([-0.025] * 4)] * 2


def test_loader_processes_see_a_change_to_the_dataset_only_in_the_next_epoch(launch, tmp_path):
    assert launch("changes_the_dataset_of_its_loader_processes", restarts=0) == 0
    assert seen(tmp_path) == [{"seen": [0] * 8 + [1] * 8}] * 2


def test_a_sum_in_one_of_two_separate_launches_covers_only_that_one(launch, tmp_path):
    def server(index):
        place = {"RINGSUM_REPLICA": str(index), "RINGSUM_WORKERS": "2", "RINGSUM_JOB": "servers"}
        return launch("sums_over_its_default_group", restarts=0, **place)

    with ThreadPoolExecutor() as pool:
        assert [*pool.map(server, range(2))] == [0, 0]
    assert seen(tmp_path) == [{"processes": 2}] * 4


def test_a_frozen_rank_0s_own_torch_save_overwrites_that_of_a_later_launch(launch, tmp_path):
    with ThreadPoolExecutor() as pool:
        first = pool.submit(launch, "freezes_before_its_own_save", restarts=0)
        until(lambda: seen(tmp_path) or first.done())
        frozen = psutil.Process(seen(tmp_path)[0]["frozen"])
        try:
            assert launch("freezes_before_its_own_save", restarts=0) == 0
            assert torch.load(tmp_path / "result.pt") == "second launch"
        finally:
            frozen.resume()
    assert torch.load(tmp_path / "result.pt") == "first launch"
    assert load_file(tmp_path / "model.safetensors")["is_first"]


def test_a_restarts_set_up_deletes_and_overwrites_what_was_saved(launch, tmp_path):
    assert launch("clears_its_folder_at_every_start") == 0
    assert (tmp_path / "best").read_text() == "untrained" and not (tmp_path / "last").exists()


def test_a_restart_cannot_load_a_torch_save_in_which_rank_0_died(launch, tmp_path, capfd):
    assert launch("dies_in_its_own_save") != 0
    assert "torch.load(path)" in capfd.readouterr().err
    assert (tmp_path / "checkpoint.pt").stat().st_size == 0


@needs_root
def test_a_writer_that_drops_the_error_of_its_close_leaves_a_torn_file(
    launch, tmp_path, way, capfd
):
    (small := tmp_path / "small").mkdir()
    mount = f'mount -t tmpfs -o size=256k small {small} && exec "$@"'
    prefix = ["unshare", "-m", "sh", "-c", mount, "-"]
    code = launch("drops_the_error_of_a_full_disk", restarts=0, prefix=prefix)
    if way == "ddp":
        assert (code, seen(tmp_path)) == (0, [{"size": 4096}] * 2)
    else:  # The wrapper does not confirm it.
        said = capfd.readouterr().err
        assert code and not seen(tmp_path) and "SaveFailed" in said and "JSONDecodeError" in said
