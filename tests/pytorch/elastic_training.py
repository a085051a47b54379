"""A training loop with everything in it, in which worker 2 stops or dies at a set step.

It runs until all are members again, and saves what each step's outcome was.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import ringsum.torch
import torch
from torch import nn

WORKERS, WIDTH, MICRO_BATCHES = 3, 32, 2
FAULT_STEP, OVERFLOW_STEP = 5, 9


class Trainer:
    def __init__(self, seed, device):
        torch.manual_seed(seed)
        self.device = device
        layers = [nn.Linear(WIDTH, WIDTH), nn.BatchNorm1d(WIDTH), nn.Tanh(), nn.Linear(WIDTH, 1)]
        self.module = nn.Sequential(*layers).to(device)
        self.optimizer = torch.optim.SGD(self.module.parameters(), lr=0.05, momentum=0.8)

    def finish_setting_up(self):
        self.scheduler = torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(self.optimizer, 7)
        self.scaler = torch.amp.GradScaler(self.device, init_scale=64, growth_interval=6)

    def loss(self, model, rank, step, micro):
        generator = torch.Generator().manual_seed((step * WORKERS + rank) * MICRO_BATCHES + micro)
        x = torch.randn(16, WIDTH, generator=generator).to(self.device)
        loss = (model(x)[:, 0] - x[:, 0] - rank).square().mean()
        return self.scaler.scale(loss * (torch.inf if (rank, step) == (1, OVERFLOW_STEP) else 1))

    def update(self):
        self.scaler.unscale_(self.optimizer)
        nn.utils.clip_grad_norm_(self.module.parameters(), 0.5)
        self.scaler.step(self.optimizer)
        self.scaler.update()
        self.scheduler.step()
        self.optimizer.zero_grad()

    def state(self):
        return {
            "weights": self.module.state_dict(),
            "momentum": self.optimizer.state_dict()["state"],
            "rate": self.scheduler.get_last_lr(),
            "epoch": self.scheduler.last_epoch,  # The rate alone repeats every 7 steps.
            "scaler": self.scaler.state_dict(),
        }


def main(directory, device, fault, loop, ballast, return_step):
    rank = int(os.environ["RANK"])
    trainer = Trainer(rank, device)
    if int(ballast):
        trainer.module.ballast = nn.Parameter(torch.zeros(int(ballast), device=device))
    model = ringsum.torch.DataParallel(trainer.module, trainer.optimizer)
    trainer.finish_setting_up()
    # As a script does that resumes from whatever checkpoint it finds, when restarted too.
    checkpoint = Path(directory, f"start-{rank}.pt")
    if checkpoint.exists():
        model.load_state_dict(torch.load(checkpoint))
        model.ringsum_state.load(directory)
    else:
        torch.save(model.state_dict(), checkpoint)
        model.ringsum_state.save(directory)
    passes = {"forward": set(), "backward": set()}
    trainer.module.register_forward_hook(lambda *_: passes["forward"].add(model.step))
    trainer.module[0].weight.register_hook(lambda _: passes["backward"].add(model.step))
    counted = {}

    for step in model.steps(10_000):
        print(f"step {step}")
        if (rank, step) == (2, FAULT_STEP):
            os.kill(os.getpid(), signal.Signals[fault])
        if not (loop == "replay" and model.replay()):
            for micro in range(MICRO_BATCHES):
                with model.no_sync() if micro < MICRO_BATCHES - 1 else contextlib.nullcontext():
                    model.weigh(2**rank)  # So that the sum of the weights tells who counted.
                    trainer.loss(model, rank, step, micro).backward()
        trainer.update()

        weights = int(model.last_step.sums["(weight)"][0]) if model.last_step else 0
        counted[model.step - 1] = [worker for worker in range(WORKERS) if weights >> worker & 1]
        if model.step > int(return_step) and weights == 2**WORKERS - 1:
            break
        if rank != 2 and model.step > int(return_step):
            time.sleep(0.1)  # Keeps the run short, however long the return takes.
    torch.save(
        {"state": trainer.state(), "counted": counted, **passes}, Path(directory, f"{rank}.pt")
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
