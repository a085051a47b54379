"""What a script keeps in its framework's objects reaches ringsum, and a worker that restarts."""

import forked_jobs
import torch
from forked_jobs import die, note, notes, once
from torch.nn import Module


def set_fabrics_step():
    from lightning import Fabric
    from ringsum.integrations.fabric import RingsumStrategy

    def work(_):
        (fabric := Fabric(strategy=RingsumStrategy(), accelerator="cpu")).launch()
        layer = torch.nn.Linear(4, 4)
        model, optimizer = fabric.setup(layer, torch.optim.SGD(layer.parameters(), 0.01))
        model.step, model.temperature = 45, 2
        fabric.backward(model(torch.ones(4)).sum())
        optimizer.step()
        assert (model.step, layer.temperature) == (46, 2)

    assert forked_jobs.run(work, 1) == [0]


def restart_speechbrain(kind):
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.nnet.schedulers import NoamScheduler
    from speechbrain.utils import checkpoints
    from speechbrain.utils.epoch_loop import EpochCounter

    def counting(base):
        @checkpoints.register_checkpoint_hooks
        class Counting(base):
            count = "0"

            @checkpoints.mark_as_saver
            def write(self, path):
                path.write_text(self.count)

            @checkpoints.mark_as_loader
            def read(self, path, end_of_epoch):
                self.count = path.read_text()

        return Counting

    def work(rank):
        class Recipe(counting(Brain) if kind == "brain" else Brain):
            def compute_forward(self, batch, stage):
                if (rank, self.optimizer_step) == (1, 3) and once("killed"):
                    die()
                return self.modules.layer(batch)

            def compute_objectives(self, outputs, batch, stage):
                return outputs.square().mean()

            def on_fit_batch_end(self, *_):
                part.count = str(int(part.count) + 1)

        part = counting(NoamScheduler)(0.01, 10) if kind == "scheduler" else counting(Module)()
        modules = {"layer": torch.nn.Linear(4, 4)} | ({"part": part} if kind == "module" else {})
        checkpointer = checkpoints.Checkpointer("saved", {"part": part})
        options = {"noprogressbar": True, "device": "cpu"}
        recipe = Recipe(modules, torch.optim.SGD, {"sorting": "none"}, options, checkpointer)
        part = recipe if kind == "brain" else part
        recipe.fit(EpochCounter(1), torch.ones(40, 4), train_loader_kwargs={"batch_size": 2})
        note("counts", [int(part.count), recipe.optimizer_step])

    assert forked_jobs.run(work, 2, restarts=True, min_workers=2) == [0, 0]
    assert [count == steps for count, steps in notes("counts")] == [True, True]


if __name__ == "__main__":
    forked_jobs.main(globals())
