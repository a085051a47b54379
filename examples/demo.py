"""Eight workers train a model. One is killed and comes back. All are stopped, and five resume.

`make demo` runs this. The workers are this same file, started with `--worker`. They report a few
values of each gradient, before and after it is summed, so the parent can tell that none was lost.
"""

import json
import queue
import sys
import time
import zlib
from collections import Counter, defaultdict
from tempfile import TemporaryDirectory

import numpy as np
from rich.console import Console
from rich.table import Table
from ringsum.checkpoints import Folder
from ringsum.lab import Fleet

WORKERS, FEWER_WORKERS = 8, 5
WIDTH, CLASSES, BATCH_SIZE, BATCHES = 1024, 8, 32, 500
VALUES = 2 * WIDTH * (WIDTH + 1) + CLASSES * (WIDTH + 1)
VICTIM, KILL_STEP, RESTART_STEP = "w3", 20, 30
COMPUTE_SECONDS, GRACE_SECONDS, PAUSED = 0.1, 60, 75

console = Console(highlight=False)


def work(folder, epochs=None):
    import torch
    from ringsum.torch import Batches, Job
    from torch import nn

    torch.manual_seed(0)
    inputs = torch.randn(BATCHES * BATCH_SIZE, WIDTH)
    data = torch.utils.data.TensorDataset(inputs, inputs[:, :CLASSES].argmax(1))
    layers = nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, WIDTH), nn.Tanh()
    model = nn.Sequential(*layers, nn.Linear(WIDTH, CLASSES))
    optimizer = torch.optim.SGD(model.parameters(), 0.3)
    job = Job(model, optimizer, checkpoints=folder, log=log, progress=False)

    def sample(gradient):
        return gradient.diagonal()[::16].double()

    def loss(batch):
        time.sleep(COMPUTE_SECONDS)
        return nn.functional.cross_entropy(model(batch[0]), batch[1])

    def update():
        optimizer.step()
        weights = b"".join(each.detach().numpy().tobytes() for each in model.parameters())
        report(
            "step",
            step=job.step + 1,
            loss=job.loss,
            batches=job.batches,
            members=list(job.members),
            weights=f"{zlib.crc32(weights):08x}",
            delivered=(sample(model[0].weight.grad) * job.weight).tolist(),
        )

    def report_gradient(gradient):
        report("gradient", of=[job.step + 1, *job.batch], values=sample(gradient).tolist())

    model[0].weight.register_hook(report_gradient)
    job.run(loss, Batches(data, BATCH_SIZE), update=update, epochs=epochs)


def log(record):
    if "ringsum" in record:
        report("bytes", step=record["step"], sent=record["ringsum"]["bytes_sent"])


def report(kind, **values):
    sys.stdout.write(json.dumps({"kind": kind, **values}) + "\n")


class Audience:
    """Hears what the workers report, and tells the story."""

    def __init__(self):
        self.lines = queue.SimpleQueue()
        self.steps, self.gradients, self.bytes_sent = {}, {}, {}
        self.weights = defaultdict(set)
        self.complaints = []

    def launch(self, workers, *arguments):
        command = [sys.executable, __file__, "--worker", *map(str, arguments)]
        env = {"OMP_NUM_THREADS": "1"}
        return Fleet(command, workers, env=env, output=lambda *line: self.lines.put(line))

    def follow(self, fleet, code):
        """Yields each new step, until the workers have ended with that code."""
        fleet.start()
        while any(worker.running for worker in fleet.workers.values()) or not self.lines.empty():
            try:
                name, line, is_error = self.lines.get(timeout=0.1)
            except queue.Empty:
                continue
            if is_error:
                self.complaints.append(f"[{name}] {line}")
            elif step := self.hear(json.loads(line)):
                yield step
        if fleet.wait() != code:
            sys.exit("\n".join([*self.complaints, "A worker failed."]))

    def hear(self, said):
        """Takes in a worker's report, and returns it if it is the first of its step."""
        if said["kind"] == "gradient":
            self.gradients[tuple(said["of"])] = said["values"]
        elif said["kind"] == "bytes":
            self.bytes_sent[said["step"]] = said["sent"]
        else:
            self.weights[step := said["step"]].add(said["weights"])
            if self.steps.setdefault(step, said) is said:
                size, before = len(said["members"]), self.steps.get(step - 1, {"members": []})
                if step % 10 == 0 or size != len(before["members"]):
                    figures = f"loss {said['loss']:.3f}  weights {said['weights']}"
                    console.print(f"step {step:3}  {size} workers  {figures}")
                return said
        return None


def direct(folder):
    audience = Audience()
    console.print(f"Starting {WORKERS} workers, on a model of {VALUES:,} parameters.\n")
    with audience.launch(WORKERS, folder) as fleet:
        victim, steps_since_its_return = fleet.workers[VICTIM], 0
        for said in audience.follow(fleet, PAUSED):
            if said["step"] == KILL_STEP:
                console.print(f"[red]kill -9 {VICTIM}")
                victim.kill()
            elif said["step"] == RESTART_STEP:
                console.print(f"[green]starting {VICTIM} again: it takes a copy of the model")
                victim.start()
            elif said["step"] > RESTART_STEP and len(said["members"]) == WORKERS:
                steps_since_its_return += 1
                if steps_since_its_return == 10:
                    console.print("[red]SIGTERM to all: the job saves and pauses")
                    fleet.crew.ask_to_stop(GRACE_SECONDS)

    paused_at, owed = max(audience.steps), owed_in(folder)
    counted = sum(len(said["batches"]) for said in audience.steps.values())
    epochs = round(counted / BATCHES) + 1
    console.print(f"[green]launching it again, on {FEWER_WORKERS} workers")
    with audience.launch(FEWER_WORKERS, folder, epochs) as fleet:
        list(audience.follow(fleet, 0))
    return judge(audience, paused_at, owed, epochs)


def owed_in(folder):
    """The residuals' sum in the pause's checkpoint, for the values that the workers report."""
    checkpoints = Folder(folder)
    _, (tensor,) = checkpoints.tensors(checkpoints.newest(), "(owed)/owed/0:0.weight")
    return np.frombuffer(tensor.buffer, np.float32).reshape(tensor.shape).diagonal()[::16]


def judge(audience, paused_at, owed, epochs):
    """Prints what was measured, and returns whether the promises held."""
    steps = list(audience.steps.values())
    agreed = sum(len(seen) == 1 for seen in audience.weights.values())
    counts = Counter(tuple(batch) for said in steps for batch in said["batches"])
    once = sum(count == 1 for count in counts.values())

    # All that was submitted before the pause has been delivered, or is in its checkpoint.
    first = [said for said in steps if said["step"] <= paused_at]
    counted = [(said["step"], *batch) for said in first for batch in said["batches"]]
    submitted = np.sum([audience.gradients[each] for each in counted], 0)
    delivered = np.sum([said["delivered"] for said in first], 0)
    leak = np.linalg.norm(delivered + owed - submitted) / np.linalg.norm(submitted)

    sent = np.median(np.diff([audience.bytes_sent[step] for step in range(1, KILL_STEP)]))
    uncompressed = 2 * (WORKERS - 1) / WORKERS * 4 * VALUES

    table = Table(show_header=False, show_lines=True)
    table.add_row(
        "learning", f"the loss fell from {steps[0]['loss']:.2f} to {steps[-1]['loss']:.2f}"
    )
    table.add_row("compression", f"{uncompressed / sent:.1f}x fewer bytes than a float32 ring")
    table.add_row(
        "agreement", f"the same weights on every worker in {agreed} of {len(steps)} steps"
    )
    table.add_row("data", f"{once} of {epochs * BATCHES} batches counted exactly once")
    table.add_row("conservation", f"delivered + saved = submitted, to {leak:.0e} of their size")
    console.print("", table)
    return agreed == len(steps) and once == len(counts) == epochs * BATCHES and leak < 1e-5


if __name__ == "__main__":
    if sys.argv[1:2] == ["--worker"]:
        work(sys.argv[2], *map(int, sys.argv[3:]))
    else:
        with TemporaryDirectory() as checkpoints:
            if not direct(checkpoints):
                sys.exit("A promise was broken.")
