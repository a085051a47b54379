"""What a script keeps in its framework's objects reaches ringsum, and a worker that restarts."""

import os
import tempfile
import time
from pathlib import Path

import forked_jobs
import torch
from forked_jobs import die, freeze, note, notes, once, wait_until, wake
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


def _pause_after_step_2(rank, model):
    """Rank 2 learns of its eviction before its next forward pass. True once it counts again."""
    if rank == 2 and model.step >= 2 and once("paused"):
        note("paused", model.step)
        freeze()
        wait_until(lambda: model._is_behind() and not model.ring.is_sitting_out)
    if notes("frozen") and model.step >= notes("paused")[0] + 7 and once("woken"):
        note("woken", model.step)
        wake()
    time.sleep(0.02)
    return any(model.step > step for step in notes("woken")) and len(model.last_step.members) == 3


class _Counter:
    """It counts in a number, and in a tensor, which a copy is written into."""

    def __init__(self):
        self.number, self.tensor = 0, torch.zeros(2)

    def add(self):
        self.number += 1
        self.tensor += 1

    def counts(self):
        return {self.number, *self.tensor.tolist()}

    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, state):
        vars(self).update(state)


def pause_a_plain_loop(kind):
    from ringsum.torch import DataParallel

    def work(rank):
        class Saving(torch.nn.Linear):
            def get_extra_state(self):
                return counter.state_dict()

            def set_extra_state(self, state):
                counter.load_state_dict(state)

        counter = _Counter()
        layer = (torch.nn.Linear if kind == "tracked" else Saving)(4, 4)
        layer.register_forward_hook(lambda *_: counter.add())
        optimizer = torch.optim.SGD(layer.parameters(), 0.01)
        model = DataParallel(layer, optimizer, also=[counter] if kind == "tracked" else [])
        for _ in model.steps(10**6):
            model(torch.ones(4)).sum().backward()
            optimizer.step()
            optimizer.zero_grad()
            assert counter.counts() == {model.step}
            if _pause_after_step_2(rank, model):
                break

    assert forked_jobs.run(work, 3, history=0, min_workers=2) == [0, 0, 0]


def pause_accelerate():
    from ringsum.integrations.accelerate import Accelerator

    os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="1")  # Only Accelerate looks at them.

    def work(rank):
        accelerator, counter = Accelerator(cpu=True, gradient_accumulation_steps=3), _Counter()
        layer, loader = torch.nn.Linear(4, 4), torch.utils.data.DataLoader(torch.ones(300_000, 4))
        optimizer = torch.optim.SGD(layer.parameters(), 0.01)
        model, optimizer, loader = accelerator.prepare(layer, optimizer, loader)
        accelerator.register_for_checkpointing(counter)
        for batch in loader:
            with accelerator.accumulate(model):
                accelerator.backward(model(batch).sum())
                optimizer.step()
                optimizer.zero_grad()
            counter.add()
            if accelerator.sync_gradients:
                assert counter.counts() == {3 * model.step}
                if _pause_after_step_2(rank, model):
                    break

    assert forked_jobs.run(work, 3, history=0, min_workers=2) == [0, 0, 0]


def speechbrain_with_accumulation(fault, kind):
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.core import Brain as Plain
    from speechbrain.utils import checkpoints
    from speechbrain.utils.epoch_loop import EpochCounter

    class Recipe(Brain):
        def compute_forward(self, batch, stage):
            self.hparams.counter.add()
            return self.modules.layer(batch)

        def compute_objectives(self, outputs, batch, stage):
            return outputs.square().mean()

        def on_fit_batch_end(self, batch, outputs, loss, should_step):
            if should_step:
                assert self.hparams.counter.counts() == {3 * self.optimizer_step}
                if fault == "kill" and (self.hparams.rank, self.step) == (2, 6) and once("killed"):
                    die()
                if fault == "kill" or _pause_after_step_2(self.hparams.rank, self._job.model):
                    self._epochs.limit = self._epochs.current

    @checkpoints.register_checkpoint_hooks
    class Saving(Recipe):
        @checkpoints.mark_as_saver
        def write(self, path):
            Plain._save(self, path)

    def work(rank):
        tempfile.tempdir = os.getcwd()
        checkpointer = checkpoints.Checkpointer(
            "saved",
            {"counter": (counter := _Counter())},
            custom_save_hooks={"counter": lambda part, path: torch.save(part.state_dict(), path)},
            custom_load_hooks={
                "counter": lambda part, path, _: vars(part).update(torch.load(path))
            },
        )
        recipe = (Saving if kind == "own saver" else Recipe)(
            {"layer": torch.nn.Linear(4, 4)},
            torch.optim.SGD,
            {"sorting": "none", "counter": counter, "rank": rank},
            {"noprogressbar": True, "device": "cpu", "grad_accumulation_factor": 3},
            checkpointer,
        )
        recipe.fit(EpochCounter(10**6), torch.ones(36, 4), train_loader_kwargs={"batch_size": 1})
        assert ("brain" in recipe._recoverables()) == (kind == "own saver")

    settings = {"history": 0, "min_workers": 2} if fault == "pause" else {"min_workers": 3}
    assert forked_jobs.run(work, 3, restarts=True, **settings) == [0, 0, 0]
    assert not [*Path().glob("*/part.ckpt")]


def restart_with_recomputed_activations():
    from ringsum.torch import DataParallel
    from torch.utils.checkpoint import checkpoint

    def work(rank):
        class Recomputing(torch.nn.Sequential):
            def forward(self, inputs):
                return self[1](checkpoint(self[0], inputs, use_reentrant=True))

            def get_extra_state(self):
                return counter.state_dict()

            def set_extra_state(self, state):
                counter.load_state_dict(state)

        counter, layers = _Counter(), Recomputing(torch.nn.Linear(4, 4), torch.nn.Linear(4, 4))
        layers[0].register_forward_hook(lambda *_: counter.add())
        model = DataParallel(layers, optimizer := torch.optim.SGD(layers.parameters(), 0.01))
        for step in model.steps(6):
            if (rank, step) == (1, 3) and once("killed"):
                die()
            model(torch.ones(4, requires_grad=True)).sum().backward()
            optimizer.step()
            optimizer.zero_grad()
            assert counter.counts() == {2 * model.step}

    assert forked_jobs.run(work, 2, restarts=True, min_workers=2) == [0, 0]


def pause_lightning(kind):
    """An epoch has four steps, so the copy is of a later one."""
    from lightning.pytorch.callbacks import ModelCheckpoint
    from lightning_faults import Module, rows, trainer_of
    from ringsum import CallMismatch
    from torchmetrics import MeanMetric

    def work(rank):
        class Counting(Module):
            def __init__(self):
                super().__init__()
                self.counter, self.mean = _Counter(), MeanMetric()

            def training_step(self, batch):
                self.counter.add()
                self.mean.update(epoch := float(self.current_epoch))
                self.log("all", epoch, on_step=False, on_epoch=True, sync_dist=True)
                self.log("own", epoch, on_step=False, on_epoch=True)
                self.log("metric", self.mean, on_step=False, on_epoch=True)
                loss = super().training_step(batch)
                if kind in saves:  # A collective in every batch, among the checkpoint's.
                    improves = kind == "better" and self.trainer.fit_loop._should_accumulate()
                    self.log("score", -1.0 * improves * self.global_step, sync_dist=True)
                return loss

            def on_train_batch_end(self, _, batch, index):
                if not self.trainer.fit_loop._should_accumulate():
                    assert kind != "state" or self.counter.counts() == {3 * self.global_step}
                    self.trainer.should_stop = _pause_after_step_2(rank, self.trainer.model)

            def on_train_epoch_end(self):
                scores = self.trainer.callback_metrics
                means = {scores[key].item() for key in ("all", "own", "metric") if key in scores}
                assert kind != "means" or means == {self.current_epoch}, scores

            def on_save_checkpoint(self, checkpoint):
                checkpoint["counter"] = self.counter.state_dict()

            def on_load_checkpoint(self, checkpoint):
                self.counter.load_state_dict(checkpoint["counter"])

        callbacks = [saves[kind]] if kind in saves else []
        trainer = trainer_of(*callbacks, max_epochs=-1, accumulate_grad_batches=3)
        try:
            trainer.fit(Counting(), rows(36))
        except CallMismatch:
            note("mismatch")
            raise

    class Early(ModelCheckpoint):
        """It is due at the step of the pause, and not at that of the copy."""

        def on_train_batch_end(self, trainer, *args):
            if trainer.global_step <= 2:
                super().on_train_batch_end(trainer, *args)

    saves = {
        "saves": Early("saved", every_n_train_steps=2),
        "no better": ModelCheckpoint("saved", monitor="score", every_n_train_steps=1),
        "better": ModelCheckpoint("saved", monitor="score", every_n_train_steps=1),
    }
    codes = forked_jobs.run(work, 3, history=0, min_workers=2)
    assert codes == [0, 0, 0] or (kind == "better" and notes("mismatch"))


def restart_lightning_that_is_to_stop():
    """Early stopping has asked for an end, which `min_epochs` puts off."""
    from lightning.pytorch.callbacks import EarlyStopping
    from lightning_faults import Module, rows, trainer_of

    class Scoring(Module):
        def on_train_batch_start(self, *_):
            if (self.global_rank, self.global_step) == (1, 7) and once("killed"):
                die()

        def validation_step(self, _):
            self.log("error", 1.0 if self.current_epoch < 2 else -self.current_epoch)

    def work(_):
        trainer = trainer_of(EarlyStopping("error", patience=1), min_epochs=4, max_epochs=6)
        trainer.fit(Scoring(), rows(6), rows(2))
        note("steps", trainer.global_step)

    assert forked_jobs.run(work, 2, restarts=True, min_workers=2) == [0, 0]
    assert notes("steps") == [12, 12]


def _recipe_of(kind, **modules):
    options = {"noprogressbar": True, "device": "cpu"}
    modules["layer"] = torch.nn.Linear(1, 1)
    return kind(modules, torch.optim.SGD, {"sorting": "none"}, options)


def speechbrains_mean_loss():
    """A batch's loss is its sample. What rank 2 leaves is too little to keep both others busy."""
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.utils.epoch_loop import EpochCounter

    def work(rank):
        class Recipe(Brain):
            def compute_forward(self, batch, stage):
                if (rank, self.optimizer_step) == (2, 1):
                    die()
                (real if self._loader.samples else spare).append(batch.item())
                return self.modules.layer(batch)

            def compute_objectives(self, outputs, batch, stage):
                return 0 * outputs.sum() + batch.sum()

            def on_stage_end(self, stage, loss, epoch):
                note("spare", len(spare))
                assert abs(loss - sum(real) / len(real)) < 1e-6, (loss, real, spare)

        real, spare, samples = [], [], torch.arange(12.0)[:, None] ** 2
        _recipe_of(Recipe).fit(EpochCounter(1), samples, train_loader_kwargs={"batch_size": 1})

    assert forked_jobs.run(work, 3, min_workers=2) == [0, 0, -9]
    assert any(notes("spare"))


def speechbrains_mean_loss_after_a_resume():
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.utils.checkpoints import Checkpointer
    from speechbrain.utils.epoch_loop import EpochCounter

    class Recipe(Brain):
        def compute_forward(self, batch, stage):
            if self.optimizer_step == 5 and once("killed"):
                die()
            return self.modules.layer(batch)

        def compute_objectives(self, outputs, batch, stage):
            return 0 * outputs.sum() + batch.sum()

        def on_stage_end(self, stage, loss, epoch):
            note("means", [round(loss, 4), self.step])

    def work(_):
        modules, epochs = {"layer": torch.nn.Linear(1, 1)}, EpochCounter(2)
        options = {"device": "cpu", "noprogressbar": True, "ckpt_interval_steps": 4}
        saver = Checkpointer("saves", modules | {"epochs": epochs})
        recipe = Recipe(modules, torch.optim.SGD, {}, options, saver)
        recipe.fit(epochs, torch.arange(7.0)[:, None], train_loader_kwargs={"batch_size": 1})

    assert [forked_jobs.run(work, 1) for _ in range(2)] == [[-9], [0]]
    assert notes("means") == [[3, 7]] * 2, notes("means")


def speechbrains_mean_loss_after_a_resume_between_epochs():
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.utils.checkpoints import Checkpointer
    from speechbrain.utils.epoch_loop import EpochCounter

    def work(_):
        class Recipe(Brain):
            def compute_forward(self, batch, stage):
                if self.optimizer_step == 5 and once("killed"):
                    die()
                return self.modules.layer(batch)

            def compute_objectives(self, outputs, batch, stage):
                return 0 * outputs.sum() + 10 / epochs.current

            def on_stage_end(self, stage, loss, epoch):
                note("means", [round(loss, 4), self.step])
                self.checkpointer.save_checkpoint()

        modules, epochs = {"layer": torch.nn.Linear(1, 1)}, EpochCounter(2)
        options = {"device": "cpu", "noprogressbar": True}
        saver = Checkpointer("saves", modules | {"epochs": epochs})
        recipe = Recipe(modules, torch.optim.SGD, {}, options, saver)
        recipe.fit(epochs, torch.ones(4, 1), train_loader_kwargs={"batch_size": 1})

    assert [forked_jobs.run(work, 1) for _ in range(2)] == [[-9], [0]]
    assert notes("means") == [[10, 4], [5, 4]], notes("means")


def restart_trainer_whose_best_score_is_numpys():
    import numpy as np
    from ringsum.integrations.transformers import Trainer
    from transformers import TrainingArguments

    os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="1")  # Only Accelerate looks at them.

    class Scoring(Trainer):
        def evaluate(self, *_, **__):
            return {"eval_f1": np.float64(1 / self.state.global_step)}

    def work(rank):
        class Net(torch.nn.Linear):
            def forward(self, x):
                if (rank, trainer.state.global_step) == (1, 3) and once("killed"):
                    die()
                return {"loss": super().forward(x).sum()}

        torch.distributed.init_process_group("ringsum")
        steps = {"max_steps": 5, "eval_strategy": "steps", "eval_steps": 2, "save_steps": 2}
        args = TrainingArguments("out", use_cpu=True, metric_for_best_model="f1", **steps)
        data = [{"x": torch.ones(1)}] * 96
        (trainer := Scoring(Net(1, 1), args, train_dataset=data, eval_dataset=data)).train()

    assert forked_jobs.run(work, 3, restarts=True, min_workers=3) == [0, 0, 0]


def speechbrains_statistics():
    """Every batch has the same mean and variance, and rank 2 dies after a step's first sum."""
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.processing import features
    from speechbrain.utils.epoch_loop import EpochCounter

    def work(rank):
        class Recipe(Brain):
            def compute_forward(self, batch, stage):
                return self.modules.layer(self.modules.normalize(batch))

            def compute_objectives(self, outputs, batch, stage):
                return outputs.square().mean()

        def reduce_and_die(*args, usual=features.ddp_all_reduce):
            result = usual(*args)
            return die() if (rank, recipe.optimizer_step) == (2, 1) else result

        features.ddp_all_reduce, normalize = reduce_and_die, features.InputNormalization()
        recipe = _recipe_of(Recipe, normalize=normalize)
        samples = torch.tensor([[-1002.0], [-998.0]]).repeat(12, 1, 1)
        recipe.fit(EpochCounter(1), samples, train_loader_kwargs={"batch_size": 1})
        found = torch.cat([normalize.glob_mean, normalize.glob_std])
        assert torch.allclose(found, torch.tensor([-1000.0, 2.0])), found

    assert forked_jobs.run(work, 3, min_workers=2) == [0, 0, -9]


def accumulate_without_no_sync(kind):
    """An update follows every second step, and the first of those loses rank 0's samples."""
    from ringsum.torch import DataParallel, Loader
    from test_right_data import Marks

    samples, workers = (57, 6) if "void" in kind else (28, 3)

    def work(rank):
        model = DataParallel(marks := Marks(), optimizer := torch.optim.SGD(marks.parameters(), 1))
        loader = Loader(model, torch.utils.data.DataLoader(range(samples), 8))
        for _ in loader.epochs(1):
            for batch in loader:
                if (rank, model.step) == (0, 1) and once("killed"):
                    die()
                if not ("replay" in kind and model.replay()):
                    model(batch).backward()
                note("members", len(model.last_step.members))
                if model.step % 2 == 0:
                    optimizer.step()
                    optimizer.zero_grad()
            optimizer.step()
        note("weights", marks.weight[:samples].tolist())
        model.collectives.declare_result()

    restarts = "restart" in kind
    fewest, codes = workers - (not restarts), [0 if restarts else -9] + [0] * (workers - 1)
    settings = {"min_workers": fewest, "bits": 32, "straggler_wait": "inf"}
    assert forked_jobs.run(work, workers, restarts=restarts, **settings) == codes
    assert 0 in notes("members")
    assert notes("weights") == notes("weights")[:1] * fewest
    assert max(notes("weights")[0]) < 0, notes("weights")[0]


def a_void_step_among_other_habits(habit):
    """The step that loses rank 0 is void. It follows one that the first optimizer did not apply."""
    from ringsum.torch import DataParallel, Loader

    def work(rank):
        parts = torch.nn.ModuleList(torch.nn.Linear(28, 1, bias=False) for _ in "ab")
        parts.forward = lambda x: parts[0](x) + parts[1](x)
        for part in parts:
            torch.nn.init.zeros_(part.weight)
        owners = parts if habit == "two optimizers" else [parts]
        first, *others = (torch.optim.SGD(each.parameters(), 1) for each in owners)
        model = DataParallel(parts, [first, *others])
        loader = Loader(model, torch.utils.data.DataLoader(torch.eye(28), 4))
        for _ in loader.epochs(1):
            for x in loader:
                if (rank, model.step) == (0, 2) and once("killed"):
                    die()
                if others:
                    (-model(x).mean()).backward()
                    others[0].step()
                    others[0].zero_grad()
                    continue
                if not model.replay():
                    first.zero_grad()
                    (-model(x).mean() * (1e4 if model.step == 1 else 1)).backward()
                if model.step != 2:
                    first.step()
        if others:
            first.step()
        note("weights", parts[0].weight[0].tolist())
        model.collectives.declare_result()

    settings = {"min_workers": 2, "bits": 32, "straggler_wait": "inf"}
    assert forked_jobs.run(work, 3, **settings) == [-9, 0, 0]
    weights = notes("weights")[0]
    assert max(weights) < 1
    if habit == "two optimizers" and not min(weights):
        note("untrained", weights)


def clear_late_before_an_empty_step(habit):
    """Step 3 leaves a gradient that the script clears in step 4, where nobody has any weight."""
    from ringsum.torch import DataParallel

    def work(rank):
        parts = torch.nn.Sequential(*(torch.nn.Linear(1, 1, bias=False) for _ in "ab"))
        owners = parts if "GAN" in habit else [parts]
        optimizers = [torch.optim.SGD(each.parameters(), 0.1) for each in owners]
        model = DataParallel(parts, optimizers)
        for step in model.steps(8):
            if replays and (rank, step) == (2, 2):
                wait_until(lambda: notes("ahead"))
            if step == 6:
                note("ahead")
            optimizer, before = optimizers[step % len(optimizers)], parts[0].weight.item()
            if not (replays and model.replay()):
                model.weigh(step != 4)
                loss = model(torch.ones(1)).sum()
                if not replays:
                    torch.autograd.grad(loss, parts[0].weight, retain_graph=True)
                optimizer.zero_grad()
                loss.backward()
            if step != 3 or "GAN" in habit:
                optimizer.step()
            if step == 4 and parts[0].weight.item() != before:
                note("revived")
        model.collectives.declare_result()

    replays = "replay" in habit
    settings = {"min_workers": 2, "bits": 32, "straggler_wait": 0.5 if replays else "inf"}
    assert forked_jobs.run(work, 3, **settings) == [0, 0, 0] or notes("revived")


def accumulate_into_a_short_step():
    """With no fault. In the second step one worker has a single batch, and so repeats it."""
    from ringsum.torch import DataParallel, Loader
    from test_right_data import Marks

    def work(_):
        model = DataParallel(marks := Marks(), torch.optim.SGD(marks.parameters(), 1))
        batches = torch.utils.data.DataLoader(range(18), 2, drop_last=True)
        for at, batch in enumerate(Loader(model, batches, accumulation=2)):
            model.require_backward_grad_sync = at % 2 == 1
            model(batch).backward()
        assert model.step == 2
        assert torch.allclose(marks.weight.grad[:12], torch.tensor(1 / 3)), marks.weight.grad[:12]

    assert forked_jobs.run(work, 3, bits=32) == [0, 0, 0]


if __name__ == "__main__":
    forked_jobs.main(globals())
