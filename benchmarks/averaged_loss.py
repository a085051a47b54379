"""`make averaged-loss`: what a stall and a kill cost a script that takes an AVG in every step.

Trainers other than rank 0 stall for 2 s before their backward pass, and the last is then killed.
The others may lose 0.35 s to a stall, its return included. With --trainer, the script is Hugging
Face's Trainer, which logs its loss and sums its tokens in every step, and the stall is in loading.
"""

import argparse
import itertools
import json
import os
import signal
import statistics
import sys
import tempfile
import time
from typing import Any

from ringsum.lab import Fleet

FORWARD_SECONDS, BACKWARD_SECONDS, STALL_SECONDS = 0.5, 1.0, 2.0
AIM_SECONDS = 0.35
WARM_UP_STEPS, STEPS_A_TRIAL = 8, 8
LAYERS = 4


def steps_in(trials: int) -> int:
    return WARM_UP_STEPS + (trials + 1) * STEPS_A_TRIAL


def strike(step: int, trials: int) -> None:
    """Called at the top of each step."""
    rank, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    trial, at = divmod(step - WARM_UP_STEPS, STEPS_A_TRIAL)
    if at == 0 and trial == trials and rank == size - 1:
        os.kill(os.getpid(), signal.SIGKILL)
    if at == 0 and 0 <= trial < trials and rank == 1 + trial % (size - 1):
        time.sleep(STALL_SECONDS)


def make_module() -> Any:
    import torch

    class Slow(torch.nn.Sequential):
        main_input_name = "x"

        def forward(self, x: torch.Tensor, labels: Any = None, **_: Any) -> dict[str, torch.Tensor]:
            time.sleep(FORWARD_SECONDS)
            return {"loss": super().forward(x).square().mean()}

    layers = [torch.nn.Linear(64, 64) for _ in range(LAYERS)]
    for layer in layers[:-1]:
        layer.weight.register_hook(lambda _: time.sleep(BACKWARD_SECONDS / (LAYERS - 1)))
    return Slow(*layers)


def train(trials: int) -> list[float]:
    """Returns when each step ended."""
    import ringsum.torch
    import torch
    import torch.distributed as dist

    dist.init_process_group("ringsum")
    module = make_module()
    optimizer = torch.optim.SGD(module.parameters(), 0.01)
    model = ringsum.torch.DataParallel(module, optimizer)

    ends = []
    for step in model.steps(steps_in(trials)):
        strike(step, trials)
        loss = model(torch.randn(8, 64))["loss"]
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        dist.all_reduce(loss.detach(), dist.ReduceOp.AVG)
        ends.append(time.monotonic())
    return ends


def train_with_trainer(trials: int) -> list[float]:
    import torch
    from ringsum.integrations.transformers import Trainer
    from transformers import (
        PrinterCallback,
        TrainerCallback,
        TrainingArguments,
        default_data_collator,
    )

    ends = []

    def collate(batch: list[Any]) -> Any:
        strike(trainer.state.global_step, trials)
        return default_data_collator(batch)

    class Watcher(TrainerCallback):
        def on_log(self, args: Any, state: Any, control: Any, **details: Any) -> None:
            if "loss" in details["logs"]:
                ends.append(time.monotonic())

    with tempfile.TemporaryDirectory() as folder:
        arguments = TrainingArguments(
            folder,
            max_steps=steps_in(trials),
            logging_steps=1,
            include_num_input_tokens_seen="all",
            save_strategy="no",
            use_cpu=True,
            disable_tqdm=True,
        )
        samples = [{"x": torch.randn(64), "labels": 0}] * 10**6
        trainer = Trainer(make_module(), arguments, collate, samples, callbacks=[Watcher()])
        trainer.remove_callback(PrinterCallback)
        trainer.train()
    return ends


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=34, help="fewer need a --straggler-wait")
    parser.add_argument("--straggler-wait", default="auto")
    parser.add_argument("--trials", type=int, default=8)
    parser.add_argument("--trainer", action="store_true")
    parser.add_argument("--train", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.train:
        ends = (train_with_trainer if options.trainer else train)(options.trials)
        if os.environ["RANK"] == "0":
            print(json.dumps(ends))
        return

    lines: list[str] = []
    command = [
        sys.executable,
        "-m",
        "benchmarks.averaged_loss",
        "--train",
        f"--trials={options.trials}",
        *["--trainer"] * options.trainer,
    ]
    env = {"OMP_NUM_THREADS": "1", "RINGSUM_STRAGGLER_WAIT": options.straggler_wait}
    with Fleet(
        command, options.workers, env=env, output=lambda *said: lines.append(said[1])
    ) as job:
        job.start()
        job.wait()
        codes = [worker.returncode for worker in job.workers.values()]
    if any(codes[:-1]):
        sys.exit("\n".join([*lines, f"the job did not survive: {codes}"]))

    ends = json.loads(next(line for line in lines if line.startswith("[")))
    healthy = statistics.median(b - a for a, b in itertools.pairwise(ends))
    starts = ends[WARM_UP_STEPS - 1 :: STEPS_A_TRIAL]
    *stalls, kill = [b - a - STEPS_A_TRIAL * healthy for a, b in itertools.pairwise(starts)]
    print(
        f"{options.workers} workers, a healthy step of {healthy:.3f} s. A kill cost {kill:.2f} s."
    )
    print(
        f"Stalls cost {statistics.mean(stalls):.2f} s on average, and {max(stalls):.2f} at worst."
    )
    sys.exit(statistics.mean(stalls) > AIM_SECONDS)


if __name__ == "__main__":
    main()
