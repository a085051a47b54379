"""Short scripts that must finish, as they do under DDP. Each checks itself."""

import copy
import multiprocessing
import os
import shutil
import signal
import sys
from datetime import timedelta

import lightning
import pytest
import swept
import torch
import trial
from accelerate.utils import InitProcessGroupKwargs, ProjectConfiguration
from lightning.pytorch.callbacks import ModelCheckpoint, StochasticWeightAveraging
from ringsum.integrations import group
from ringsum.integrations.accelerate import Accelerator
from ringsum.integrations.lightning import RingsumStrategy
from ringsum.torch import backend
from ringsum.torch.errors import Unsupported


def prepared(limit=1):
    project = ProjectConfiguration("out", automatic_checkpoint_naming=True, total_limit=limit)
    accelerator, net = Accelerator(cpu=True, project_config=project), swept.Net()
    return accelerator, *accelerator.prepare(net, swept.optimizer(net), swept.loader())


def accelerate_saves_and_loads_beside_a_copy_of_a_checkpoint():
    accelerator, *_ = prepared()
    saved = accelerator.save_state()
    if accelerator.is_main_process:
        shutil.copytree(saved, f"{saved}_best")
    accelerator.save_state()
    accelerator.wait_for_everyone()
    accelerator.load_state()
    assert sorted(os.listdir("out/checkpoints")) == ["checkpoint_0_best", "checkpoint_1"]


def accelerate_spares_a_run_that_it_has_not_resumed():
    os.makedirs("out/checkpoints/checkpoint_3", exist_ok=True)
    accelerator, *_ = prepared()
    for _ in range(2):
        accelerator.save_state()
    accelerator.wait_for_everyone()
    assert sorted(os.listdir("out/checkpoints")) == ["checkpoint_3", "checkpoint_5"]


def accelerate_copies_a_prepared_model():
    accelerator, model, optimizer, loader = prepared()
    average = torch.optim.swa_utils.AveragedModel(model)
    accelerator.backward(model(**next(iter(loader)))["loss"])
    optimizer.step()
    average.update_parameters(model)
    assert next(average.parameters()).equal(next(copy.deepcopy(model).parameters()))
    assert model.step == 1


def accelerate_applies_a_sum_twice_and_refuses_what_is_added_to_it():
    accelerator, model, optimizer, loader = prepared()
    accelerator.backward(model(**(batch := next(iter(loader))))["loss"])
    optimizer.step()
    optimizer.step()
    model.module(**batch)["loss"].backward()
    with pytest.raises(Unsupported, match="has not summed"):
        optimizer.step()


def accelerate_keeps_its_batch_in_a_save_after_an_exception():
    accelerator, model, optimizer, loader = prepared()
    for _ in loader.epochs(1):
        try:
            for batch in loader:
                accelerator.backward(model(**batch)["loss"])
                optimizer.step()
                raise KeyboardInterrupt
        except KeyboardInterrupt:
            accelerator.save_state()
            break
    accelerator.load_state()
    assert [len([*loader]) for _ in loader.epochs(2)] == [3, 4]


def accelerate_resumes_before_a_loaders_loop_has_begun():
    accelerator, model, optimizer, first = prepared()
    second = accelerator.prepare(swept.loader())
    for loader in first, second:
        accelerator.save_state()
        accelerator.wait_for_everyone()
        accelerator.load_state()
        for batch in (batch for _ in loader.epochs(1) for batch in loader):
            accelerator.backward(model(**batch)["loss"])
            optimizer.step()
    assert model.step == 8


def accelerate_resumes_at_its_sample_with_another_batch_size():
    accelerator, model, optimizer, loader = prepared()
    for _ in loader.epochs(1):
        accelerator.backward(model(**next(batches := iter(loader)))["loss"])
        optimizer.step()
        accelerator.save_state()
        owed = accelerator.gather(torch.cat([each["index"] for each in batches]))
    accelerator.free_memory()
    smaller = torch.utils.data.DataLoader(swept.TRAINING, 1, shuffle=True)
    *_, loader = accelerator.prepare(net := swept.Net(), swept.optimizer(net), smaller)
    accelerator.load_state()
    rest = torch.cat([each["index"] for _ in loader.epochs(1) for each in loader])
    assert sorted(accelerator.gather(rest).tolist()) == sorted(owed.tolist())


def accelerate_waits_as_long_as_the_script_says():
    Accelerator(cpu=True, kwargs_handlers=[InitProcessGroupKwargs(timeout=timedelta(hours=2))])
    assert torch.distributed.group.WORLD.collectives.timeout == 7200


def accelerate_keeps_its_batch_if_the_script_breaks_saves_and_stops():
    accelerator, model, optimizer, loader = prepared()
    for _ in loader.epochs(2):
        for batch in loader:
            accelerator.backward(model(**batch)["loss"])
            optimizer.step()
            break
        accelerator.save_state()
        break
    accelerator.load_state()
    assert [len([*loader]) for _ in loader.epochs(2)] == [3, 4]


def accelerate_refuses_to_go_on_after_a_break_that_it_has_saved_as_a_stop():
    accelerator, model, optimizer, loader = prepared()
    next(epochs := loader.epochs(2))
    accelerator.backward(model(**next(iter(loader)))["loss"])
    optimizer.step()
    accelerator.save_state()
    with pytest.raises(Unsupported, match="end_epoch"):
        next(epochs)


def accelerate_begins_a_stage_afresh_after_loading_the_best_of_the_one_before():
    accelerator, model, optimizer, loader = prepared()
    for batch in (batch for _ in loader.epochs(1) for batch in loader):
        accelerator.backward(model(**batch)["loss"])
        optimizer.step()
        if model.step == 2:
            accelerator.save_state()
    accelerator.load_state()
    assert [len([*loader]) for _ in loader.epochs(1, stage="second")] == [4]


def accelerate_keeps_the_place_of_batches_that_are_read_without_gradients():
    for number, reading in enumerate([torch.no_grad, torch.enable_grad]):
        accelerator, model, optimizer, loader = prepared()
        accelerator.project_configuration.iteration = number
        batches = reading()(lambda source: (yield from source))(loader)
        for _ in loader.epochs(1):
            accelerator.backward(model(**next(batches))["loss"])
            optimizer.step()
            accelerator.save_state()
            batches.close()
            break
        accelerator.wait_for_everyone()
        accelerator.load_state()
        for _ in loader.epochs(1):
            rest = len([*reading()(lambda source: (yield from source))(loader)])
            with torch.no_grad():  # A score of the data has all of it.
                assert len([*loader]) == 4
        assert rest == 3


def accelerates_group_adds_no_variable_once_it_has_threads():
    join, before = backend.join, set()

    def noting(*arguments, **keywords):
        before.update(os.environ)
        return join(*arguments, **keywords)

    backend.join = noting
    if trial.options.more.get("has_own_group"):
        torch.distributed.init_process_group("ringsum")
    del os.environ["MASTER_ADDR"]
    group.start_for_accelerate()
    assert {*os.environ} == before


def trainer_refuses_lengths_with_a_sampler_of_the_scripts():
    from ringsum.integrations.transformers import Trainer
    from transformers import TrainingArguments

    class Weighted(Trainer):
        def _get_train_sampler(self, *_):
            return torch.utils.data.WeightedRandomSampler([1.0] * swept.COUNT, swept.COUNT)

    arguments = TrainingArguments("out", use_cpu=True, report_to=[])
    data = {"train_dataset": swept.TRAINING, "lengths": trial.LENGTHS[: swept.COUNT]}
    with pytest.raises(Unsupported, match="WeightedRandomSampler"):
        Weighted(swept.Net(), arguments, **data).train()


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = torch.nn.Sequential(torch.nn.Linear(8, 4), torch.nn.BatchNorm1d(4))

    def training_step(self, batch):
        return (self.net(batch["x"]) - 1).square().mean()

    def configure_optimizers(self):
        return swept.optimizer(self)


def fit(module, callback, **settings):
    settings |= {"logger": False, "enable_progress_bar": False, "max_epochs": 3}
    settings |= {
        "strategy": "ddp" if trial.options.stock else RingsumStrategy(bits=32),
        "devices": 2,
    }
    trainer = lightning.Trainer(callbacks=callback, **settings)
    trainer.fit(module, swept.loader())


def lightning_averages_weights():
    fit(module := Module(), StochasticWeightAveraging(0.05), gradient_clip_val=0.1)
    swept.finish(module)


def lightning_ends_the_update_in_which_sigterm_comes():
    class Signalled(Module):
        def optimizer_step(self, *arguments):
            super().optimizer_step(*arguments)
            if (trial.rank(), self.global_step) == (0, 2):
                signal.raise_signal(signal.SIGTERM)
                for child in multiprocessing.active_children():  # As a scheduler signals them.
                    os.system(f"kill -TERM {child.pid}")
                    os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
                    signal.raise_signal(signal.SIGCHLD)  # PyTorch's handler would raise.
            self.net[0].bias.data.fill_(self.global_step)

    class Saving(lightning.Callback):
        def on_exception(self, trainer, *_):
            trainer.save_checkpoint("paused.ckpt")

    with pytest.raises(SystemExit) as ended:
        fit(Signalled(), [Saving(), ModelCheckpoint("out")])
    assert ended.value.code == 143
    assert torch.load("paused.ckpt")["state_dict"]["net.0.bias"].tolist() == [2] * 4


def lightning_leaves_a_stream_that_resumes_itself_alone():
    class Batch:
        def __init__(self, index):
            self.x, self.index = swept.TRAINING.x[index : index + 2], index

    class Resuming(Module):
        first = 0

        def on_load_checkpoint(self, checkpoint):
            self.first = checkpoint["global_step"]

        def train_dataloader(self):
            return (Batch(index) for index in range(self.first, 6))

        def training_step(self, batch):
            seen.append(batch.index)
            return super().training_step(vars(batch))

    for checkpoint, first in (None, 0), ("out/step=2.ckpt", 2):
        seen, saver = [], ModelCheckpoint("out", "{step}", every_n_train_steps=2, save_top_k=-1)
        settings = {"callbacks": saver, "logger": False, "max_epochs": 1}
        trainer = lightning.Trainer(strategy=RingsumStrategy(resume_in_epoch=False), **settings)
        trainer.fit(Resuming(), ckpt_path=checkpoint)
        assert seen == [*range(first, 6)]


def new_trainer(choices=(), **settings):
    quiet = {"logger": False, "enable_progress_bar": False, "num_sanity_val_steps": 0}
    return lightning.Trainer(
        strategy=RingsumStrategy(bits=32, **dict(choices)), **quiet | {"max_epochs": 1} | settings
    )


def lightning_shows_sigterm_to_every_workers_hooks():
    class Preempted(Module):
        def on_train_batch_start(self, batch, index):
            if (trial.rank(), index) == (1, 1):
                signal.raise_signal(signal.SIGTERM)

        def on_train_batch_end(self, *_):
            if self.trainer.received_sigterm:
                self.trainer.save_checkpoint("paused.ckpt")
                self.trainer.should_stop = True

    with pytest.raises(SystemExit) as ended:
        new_trainer().fit(Preempted(), swept.loader())
    assert ended.value.code == 143
    assert torch.load("paused.ckpt")["global_step"] == 2


def lightning_shows_sigterm_to_the_training_step_in_which_it_comes():
    class Preempted(Module):
        def training_step(self, batch, index):
            if index == 2:
                signal.raise_signal(signal.SIGTERM)
            seen.append(self.trainer.received_sigterm)
            if self.trainer.received_sigterm:
                self.trainer.save_checkpoint("paused.ckpt")
            return super().training_step(batch)

    seen = []
    with pytest.raises(SystemExit) as ended:
        new_trainer(max_epochs=2, accumulate_grad_batches=2).fit(Preempted(), swept.loader())
    assert (ended.value.code, seen) == (143, [False, False, True, True])
    assert torch.load("paused.ckpt")["global_step"] == 1


def lightning_shows_sigterm_in_a_validation_and_ends_after_it():
    class Preempted(Module):
        def validation_step(self, batch, index):
            if index == 1:
                signal.raise_signal(signal.SIGTERM)
            seen.append(self.trainer.received_sigterm)

    seen, trainer = [], new_trainer(val_check_interval=2)
    with pytest.raises(SystemExit) as ended:
        trainer.fit(Preempted(), swept.loader(), swept.loader())
    assert (ended.value.code, trainer.global_step, seen) == (143, 2, [False, True, True, True])


def lightning_ends_a_test_after_the_batch_in_which_sigterm_comes():
    class Preempted(Module):
        def test_step(self, batch, index):
            seen.append(index)
            if index == 1:
                torch.distributed.barrier()
                signal.raise_signal(signal.SIGTERM)

    seen = []
    with pytest.raises(SystemExit) as ended:
        new_trainer().test(Preempted(), swept.loader())
    assert (ended.value.code, seen) == (143, [0, 1])


def lightning_resumes_where_one_workers_cycle_of_a_stream_has_ended():
    class Mixing(Module):
        def training_step(self, batches):
            runs[-1].append([each["index"].tolist() for each in batches])
            return super().training_step(batches[0])

    runs = []
    for checkpoint in None, "out/step=2.ckpt":
        runs.append([])
        saver = ModelCheckpoint("out", "{step}", every_n_train_steps=2, save_top_k=-1)
        uneven = torch.utils.data.DataLoader(swept.Stream(slice(trial.rank(), 9, 2)), 2)
        new_trainer({"tell_epoch": True, "on_other_order": "refuse"}, callbacks=saver).fit(
            Mixing(), [swept.loader(), uneven], ckpt_path=checkpoint
        )
    assert len(runs[0]) == 4 and runs[1] == runs[0][2:]


def lightning_keeps_the_order_in_a_save_before_a_resumes_first_batch():
    class Saving(Module):
        def on_train_start(self):
            if len(runs) == 2:
                self.trainer.save_checkpoint("started.ckpt")

        def on_before_batch_transfer(self, batch, _):
            if len(runs) == 2 and not runs[-1]:  # In the validation that was due, and after it.
                self.trainer.save_checkpoint("validated.ckpt")
            return batch

        def training_step(self, batch):
            runs[-1].append(batch["index"].tolist())
            return super().training_step(batch)

        def validation_step(self, batch):
            pass

    runs = []
    for checkpoint in None, "out/step=2.ckpt", "validated.ckpt", "started.ckpt":
        runs.append([])
        saver = ModelCheckpoint("out", "{step}", every_n_train_steps=2, save_top_k=-1)
        sampler = torch.utils.data.SubsetRandomSampler(range(swept.COUNT))
        data = torch.utils.data.DataLoader(swept.TRAINING, 2, sampler=sampler)
        trainer = new_trainer(callbacks=saver, val_check_interval=2)
        trainer.fit(Saving(), data, swept.loader(), ckpt_path=checkpoint)
    assert len(runs[0]) == 4 and runs[1:] == [runs[0][2:]] * 3, runs


def lightning_keeps_the_number_that_the_script_gives_its_stream():
    class Staged(Module):
        def train_dataloader(self):
            self.stream = swept.Stream()
            self.stream.set_epoch(self.current_epoch // 2)
            return torch.utils.data.DataLoader(self.stream, 8)

        def on_train_epoch_end(self):
            seen.append(self.stream.epoch)
            self.stream.set_epoch((self.current_epoch + 1) // 2)

    seen, reloads = [], trial.options.more.get("reloads", 1)
    new_trainer(
        {} if reloads else {"tell_epoch": False},
        max_epochs=3,
        reload_dataloaders_every_n_epochs=reloads,
    ).fit(Staged())
    assert seen == [0, 0, 1]


def lightning_resumes_at_its_sample_with_smaller_batches_and_more_of_them():
    class Noting(Module):
        def training_step(self, batch):
            runs[-1] += batch["index"].tolist()
            return super().training_step(batch)

    runs = []
    for checkpoint, accumulation in (None, 1), ("out/step=1.ckpt", 2):
        runs.append([])
        saver = ModelCheckpoint("out", "{step}", every_n_train_steps=1, save_top_k=-1)
        data = torch.utils.data.DataLoader(swept.TRAINING, 4 // accumulation, shuffle=True)
        trainer = new_trainer(callbacks=saver, accumulate_grad_batches=accumulation)
        trainer.fit(Noting(), data, ckpt_path=checkpoint)
    assert runs[1] == runs[0][4:]


def lightning_refuses_another_batch_size_inside_a_limited_epoch_unless_told_to_go_on():
    def fit(checkpoint, size, **choices):
        saver = ModelCheckpoint("out", "{step}", every_n_train_steps=2, save_top_k=-1)
        trainer = new_trainer(choices, callbacks=saver, limit_train_batches=3)
        data = torch.utils.data.DataLoader(swept.TRAINING, size)
        trainer.fit(Module().eval(), data, ckpt_path=checkpoint)
        assert trainer.global_step == 3

    fit(None, 2)
    fit("out/step=2.ckpt", 1, on_other_order="go on")
    with pytest.raises(Unsupported, match="another batch size"):
        fit("out/step=2.ckpt", 1)


def lightning_runs_an_epochs_start_after_a_stop():
    class Freezing(Module):
        def on_train_epoch_start(self):
            self.net[1].eval()

        def on_train_batch_end(self, *_):
            assert not self.net[1].training
            self.trainer.should_stop = self.global_step == 2

    for checkpoint in None, "out/step=2.ckpt":
        trainer = new_trainer(callbacks=ModelCheckpoint("out", "{step}"), max_epochs=2)
        trainer.fit(Freezing(), swept.loader(), ckpt_path=checkpoint)
    assert trainer.global_step > 2


def lightning_resumes_a_stop_alike_if_one_worker_has_a_callback():
    class Printing(lightning.Callback):
        def on_train_epoch_end(self, *_):
            print("ended")

    for checkpoint, steps in (None, 2), ("out/step=2.ckpt", -1):
        callbacks = [ModelCheckpoint("out", "{step}"), *[Printing()] * (trial.rank() == 0)]
        trainer = new_trainer(callbacks=callbacks, max_epochs=2, max_steps=steps)
        trainer.fit(Module(), swept.loader(), ckpt_path=checkpoint)
    assert trainer.strategy.broadcast(trainer.global_step) == trainer.global_step > 2


def lightning_predicts_on_its_training_loader_and_keeps_its_place_after_a_fit():
    class Predicting(Module):
        def predict_step(self, batch):
            return self.net(batch["x"])

    (trainer := new_trainer(max_steps=2)).fit(module := Predicting(), swept.loader())
    trainer.save_checkpoint("after.ckpt")
    assert len(torch.load("after.ckpt")["ringsum"]["marks"]) == 1
    assert len(trainer.predict(module, trainer.train_dataloader)) == 4


globals()[sys.argv[1]]()
