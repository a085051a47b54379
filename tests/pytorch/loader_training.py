"""Two epochs with a forked loader, in which a step's gradient is non-zero just at its samples.

An epoch slows down as it nears its end, until the test has made a file that lets it end.
"""

import json
import os
import sys
import time
import zlib
from pathlib import Path

import ringsum.torch
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

SAMPLES, EPOCHS, MICRO_BATCHES = 3603, 2, 2


class Marks(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(SAMPLES))

    def forward(self, samples):
        return self.weight[samples].mean()


def main(folder):
    dist.init_process_group("ringsum")
    run = [os.getpid()]
    dist.broadcast_object_list(run)

    module = Marks()
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1, momentum=0.9)
    model = ringsum.torch.DataParallel(module, optimizer, min_workers=2)
    plain = DataLoader(range(SAMPLES), batch_size=2, shuffle=True, num_workers=2)
    loader = ringsum.torch.Loader(model, plain, accumulation=MICRO_BATCHES)
    record = folder / f"{model.ring.name}.json"
    steps = json.loads(record.read_text())["steps"] if record.exists() else {}

    for epoch in loader.epochs(EPOCHS):
        (folder / f"epoch {epoch} has begun").touch()
        for index, samples in enumerate(loader, 1):
            model.require_backward_grad_sync = index % MICRO_BATCHES == 0
            loss = model(samples)
            dist.all_reduce(passes := torch.tensor([index % MICRO_BATCHES, 1]), dist.ReduceOp.MAX)
            assert passes.tolist() == [index % MICRO_BATCHES, 1]
            if os.environ.get("LATE_WORKER") == model.ring.name and index % 200 == 100:
                time.sleep(1)
            loss.backward()
            if not model.require_backward_grad_sync:
                continue
            counted = module.weight.grad.nonzero()[:, 0].tolist()
            optimizer.step()
            optimizer.zero_grad()

            dist.all_reduce(total := torch.tensor(len(loader.counted)))
            ranks = model.collectives.gather_objects("x" * dist.get_rank())
            assert total <= len(counted)
            answers = [run, total.item(), ranks]
            steps[model.step - 1] = {"epoch": epoch, "samples": counted, "answers": answers}
            weights = zlib.crc32(module.weight.detach().numpy())
            draft = record.with_suffix(".draft")
            draft.write_text(json.dumps({"steps": steps, "step": model.step, "weights": weights}))
            draft.replace(record)

            print("members", *sorted(model.last_step.members))
            is_live = model.ring.name in model.last_step.members
            if is_live and not (folder / f"epoch {epoch} may end").exists():
                time.sleep(0.003 * 1.04 ** min(180, index // MICRO_BATCHES))
    dist.barrier()
    dist.destroy_process_group()


if __name__ == "__main__":
    main(Path(sys.argv[1]))
