"""What stock DDP does with its own error feedback, to compare with a write-off."""

import os

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook as power


def exit_at_once():
    """If the hook's callback holds the group last, Gloo's thread joins itself, and aborts."""
    os._exit(0)


def train_save_and_resume(rank, folder):
    """As "Checkpointing of Communication Hooks" in PyTorch's manual: rank 0 saves, and all load."""
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=2)
    model = nn.parallel.DistributedDataParallel(nn.Linear(64, 64, bias=False))
    state = power.PowerSGDState(None, start_powerSGD_iter=2)
    model.register_comm_hook(state, power.powerSGD_hook)
    torch.manual_seed(rank)
    for _ in range(5):
        model.zero_grad()
        model(torch.randn(8, 64)).square().mean().backward()
    if rank == 0:
        torch.save({"state_dict": model.state_dict(), "comm_hook_state": state}, folder / "saved")
    dist.barrier()
    resumed = torch.load(folder / "saved", weights_only=False)["comm_hook_state"]
    torch.save([state.error_dict[0], resumed.error_dict[0]], folder / f"errors{rank}")
    dist.barrier()
    exit_at_once()


def test_stock_powersgd_loses_all_errors_but_rank_0s_at_a_resume_and_repeats_that_one(tmp_path):
    torch.multiprocessing.spawn(train_save_and_resume, (tmp_path,), nprocs=2)
    (first, first_resumed), (second, second_resumed) = (
        torch.load(tmp_path / f"errors{rank}") for rank in range(2)
    )
    assert torch.equal(first_resumed, first) and torch.equal(second_resumed, first)
    assert (second_resumed - second).norm() > second.norm() > 0


def train_through_skipped_steps(rank, folder):
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=1)
    model = nn.parallel.DistributedDataParallel(nn.Linear(64, 64, bias=False))
    state = power.PowerSGDState(None, start_powerSGD_iter=2)
    model.register_comm_hook(state, power.powerSGD_hook)
    random, errors = torch.Generator().manual_seed(0), []
    for size in 1, 1, 1, 1, 0, 100:  # No optimizer takes the last two.
        model.zero_grad()
        gradient = size * torch.randn(64, 64, generator=random)
        (model(torch.eye(64)) * gradient).sum().backward()
        errors += [each.clone() for each in state.error_dict.values()]
    torch.save(errors, folder / "errors")
    exit_at_once()


def test_stock_powersgd_does_not_keep_the_older_error_through_a_skipped_step(tmp_path):
    torch.multiprocessing.spawn(train_through_skipped_steps, (tmp_path,), nprocs=1)
    older, after_zeros, after_a_spike = torch.load(tmp_path / "errors")[-3:]
    assert (after_zeros - older).norm() > 0.1 * older.norm(), "that part went with the step"
    assert (after_a_spike - older).norm() > 10 * older.norm(), "later steps get the spike"
