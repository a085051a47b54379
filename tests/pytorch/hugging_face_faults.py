"""Jobs of Trainer and Accelerate whose writer is lost, or one of whose workers restarts.

Each line of input names a case. Cases and workers are forked, to save their imports.
Every weight equals the number of steps that it has had.
"""

import errno
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from itertools import islice
from pathlib import Path

import pytest
import ringsum.torch
import torch
import torch._dynamo
import transformers.trainer
from safetensors.torch import load_file, save_file
from torch.utils.data import DataLoader, IterableDataset
from tqdm import tqdm
from transformers import EarlyStoppingCallback, TrainerCallback

SAMPLES = [{"x": torch.ones(4), "labels": index} for index in range(840)]
HELD_OUT = SAMPLES[:24]
RANK = None


def run(work, workers, *, restarts=False, wakes=False, **settings):
    """Returns once all have ended but those that a fault has stopped. None may fail.

    With `wakes`, those are then woken, and must end well too.
    """
    run.jobs += 1
    settings |= {"coordinator": URL, "workers": workers, "job": f"job{run.jobs}", "bits": 32}
    settings |= {"threads": 1, "state_dir": Path("state").absolute()}
    settings.setdefault("min_workers", 1)
    os.environ.update({f"RINGSUM_{key.upper()}": str(value) for key, value in settings.items()})
    os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="1")  # Only Accelerate looks at them.
    ranks = {}

    def start(rank):
        global RANK
        if not (pid := os.fork()):
            RANK = rank
            os.environ.update(RANK=str(rank), LOCAL_RANK=str(rank), WORLD_SIZE=str(workers))
            work()
            sys.exit()
        ranks[pid] = rank

    for rank in range(workers):
        start(rank)
    try:
        while any(restarts or not Path(f"down-{pid}").exists() for pid in ranks) or (
            wakes and wake_all()
        ):
            pid, status = os.waitpid(-1, os.WNOHANG)
            if not pid:
                time.sleep(0.02)
            elif Path(f"down-{pid}").exists():
                rank = ranks.pop(pid)
                if restarts:
                    start(rank)
            else:
                rank, code = ranks.pop(pid), os.waitstatus_to_exitcode(status)
                assert not code, f"rank {rank} exited with {code}"
    finally:
        for pid in ranks if RANK is None else ():
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


run.jobs = 0


def fail_once(stage, fault="SIGKILL"):
    """The first worker that comes here is killed or frozen."""
    with suppress(FileExistsError):
        Path(f"fault-{stage}").touch(exist_ok=False)
        Path(f"down-{os.getpid()}").touch()
        os.kill(os.getpid(), getattr(signal, fault))
        while fault == "SIGTERM":
            time.sleep(1)


def wake_all(fault="SIGSTOP"):
    """Returns their process ids."""
    pids = [int(path.name[5:]) for path in Path().glob("down-*") if fault == "SIGSTOP"]
    for pid in pids:
        Path(f"down-{pid}").unlink()
        os.kill(pid, signal.SIGCONT)
    return pids


def wait_for(*names):
    while not all(Path(name).exists() for name in names):
        time.sleep(0.02)


def call_at_stages(call):
    """In a save, and in the removal that follows it."""
    from ringsum.core.drafts import Draft

    def around(name, usual):
        def method(self):
            call(f"before {name}")
            usual(self)
            call(f"after {name}")

        setattr(Draft, name, method)

    around("publish", Draft.publish)
    around("remove", Draft.remove)
    call_before_the_optimizer_is_saved(lambda: call("writing"))


def call_before_the_optimizer_is_saved(call):
    usual = torch.save

    def save(state, path, **options):
        if os.path.basename(str(path)).startswith("optimizer"):
            call()
        usual(state, path, **options)

    torch.save = save


def fill_the_disk():
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def is_back(model, name="w0"):
    """For a loop that goes on until a worker that has been away has counted again."""
    is_there = name in model.last_step.members
    if not is_there and model.ring.name in model.last_step.members:
        time.sleep(0.1)
    return is_there


def steps_in(folder):
    return round(load_file(f"{folder}/model.safetensors")["weight"][0].item())


def assert_is_whole(folder, step):
    assert steps_in(folder) == torch.load(f"{folder}/ringsum.pt")["model"]["step"] == step
    assert [*Path(folder).glob("optimizer.*")]


class Model(transformers.PreTrainedModel):
    config_class = transformers.PretrainedConfig

    def __init__(self):
        super().__init__(transformers.PretrainedConfig())
        self.weight = torch.nn.Parameter(torch.zeros(4))
        self.post_init()

    def forward(self, x, labels):
        return {"loss": -self.weight.sum(), "logits": x}

    def state_dict(self, *args, **kwargs):
        self.on_state_dict()
        return super().state_dict(*args, **kwargs)

    def on_state_dict(self):
        pass


def trainer_with(*callbacks, best_step=None, on_labels=lambda _: None, **options):
    from ringsum.integrations.transformers import Trainer

    def score(result):
        on_labels(result.label_ids.tolist())
        return {"error": abs(trainer.state.global_step - (best_step or 0))}

    if best_step:
        options |= {"metric_for_best_model": "error", "greater_is_better": False}
        options |= {"load_best_model_at_end": True, "eval_strategy": "steps"}
    options |= {"optim": "sgd", "learning_rate": 1.0, "lr_scheduler_type": "constant"}
    options |= {"max_grad_norm": 0, "per_device_eval_batch_size": 2, "logging_strategy": "no"}
    options |= {"use_cpu": True, "disable_tqdm": True, "report_to": []}
    arguments = transformers.TrainingArguments("out", **options)
    trainer = Trainer(
        Model(), arguments, None, SAMPLES, HELD_OUT, compute_metrics=score, callbacks=[*callbacks]
    )
    return trainer


def checkpoints():
    return sorted(int(path.name[11:]) for path in Path("out").glob("checkpoint-*"))


def accelerated():
    """Returns the steps of a loop too, as this process counts them."""
    from ringsum.integrations.accelerate import Accelerator

    accelerator, module = Accelerator(cpu=True), Model()
    model, optimizer, loader = accelerator.prepare(
        module, torch.optim.SGD(module.parameters(), 1.0), DataLoader(SAMPLES * 10)
    )

    def steps():
        for count, batch in enumerate(loader, 1):
            accelerator.backward(model(**batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
            yield count

    return accelerator, model, steps()


def trainer_loses_writers(fault):
    """Each writer is lost at a later stage than the last, the first as it saves the best."""
    stages = {2: "writing", 3: "before publish", 4: "after publish"}
    stages |= {5: "before remove", 6: "after remove"}

    class Check(TrainerCallback):
        def on_save(self, args, state, control, **_):
            Path(f"saved-{os.getpid()}").touch()
            if len(stages) != RANK:
                return
            if (step := state.global_step) == 7:
                for path in Path().glob("saved-*"):
                    path.unlink()
                wait_for(*(f"saved-{pid}" for pid in wake_all(fault)))
            assert checkpoints() == ([2, step] if step > 2 else [*range(1, step + 1)])
            for each in checkpoints():
                assert_is_whole(f"out/checkpoint-{each}", each)
            saved = json.loads(Path(f"out/checkpoint-{step}/trainer_state.json").read_text())
            best = f"out/checkpoint-{min(step, 2)}"
            assert saved["best_model_checkpoint"] == state.best_model_checkpoint == best

    def work():
        options = {"max_steps": 8, "eval_steps": 1, "save_steps": 1, "save_total_limit": 2}
        trainer = trainer_with(Check(), best_step=2, **options)
        call_at_stages(
            lambda stage: stages.get(trainer.state.global_step) == stage and fail_once(stage, fault)
        )
        trainer.train()
        trainer.save_model("final")

    run(work, len(stages) + 1)
    assert len([*Path().glob("fault-*")]) == len(stages)
    assert checkpoints() == [2, 8] and steps_in("final") == 2


def accelerate_loses_writers(fault):
    """All save under one name, beside a file of the script's and one of each rank's."""
    stages = {2: "writing", 3: "before publish", 4: "after publish"}

    def work():
        accelerator, model, steps = accelerated()
        accelerator.register_save_state_pre_hook(
            lambda _, __, folder: Path(folder, f"rank-{RANK}").write_text(str(model.step))
        )
        call_at_stages(lambda stage: stages.get(model.step) == stage and fail_once(stage, fault))
        for step in steps:
            accelerator.save_state("latest")
            Path(f"saved-{os.getpid()}-{step}").touch()
            if len(stages) == RANK:
                if step == 5:
                    wait_for(*(f"saved-{pid}-5" for pid in wake_all(fault)))
                assert_is_whole("latest", step)
                assert Path(f"latest/rank-{RANK}").read_text() == str(step)
                assert Path(f"latest/random_states_{RANK}.pkl").exists()
                assert Path("latest/notes").exists()
            if step == 6:
                break
        accelerator.save_model(model, "final")

    Path("latest").mkdir()
    Path("latest/notes").touch()
    run(work, len(stages) + 1)
    assert len([*Path().glob("fault-*")]) == len(stages) and steps_in("final") == 6


def disks_fill():
    def trainer_work():
        options = {"max_steps": 4, "eval_steps": 1, "save_steps": 1, "save_total_limit": 1}
        trainer = trainer_with(best_step=2, **options)
        call_before_the_optimizer_is_saved(
            lambda: trainer.state.global_step > 1 and fill_the_disk()
        )
        with pytest.raises(ringsum.Error, match="No space left"):
            trainer.train()
        assert trainer.state.best_model_checkpoint == "out/checkpoint-1"

    def accelerate_work():
        accelerator, model, steps = accelerated()
        call_before_the_optimizer_is_saved(lambda: model.step > 1 and fill_the_disk())
        next(steps), accelerator.save_state("latest"), next(steps)
        with pytest.raises(ringsum.Error, match="No space left"):
            accelerator.save_state("latest")

    run(trainer_work, 2)
    assert os.listdir("out") == ["checkpoint-1"]
    assert_is_whole("out/checkpoint-1", 1)
    run(accelerate_work, 2)
    assert_is_whole("latest", 1)


def last_save_loses_its_writer(fault):
    """Trainer's goes beside its checkpoints, of which only the best is kept."""

    def trainer_work():
        options = {"max_steps": 3, "eval_steps": 1, "save_steps": 1, "save_total_limit": 1}
        (trainer := trainer_with(best_step=2, **options)).train()
        trainer.model.on_state_dict = lambda: fail_once("trainer", fault)
        trainer.save_model()

    def accelerate_work():
        accelerator, model, steps = accelerated()
        next(steps)
        accelerator.save_model(model, "earlier")  # It cannot be made again, and need not be.
        model.module.weight.data += 6
        model.module.on_state_dict = lambda: fail_once("accelerate", fault)
        accelerator.save_model(model, "final")

    run(trainer_work, 3)
    assert steps_in("out") == 2 and checkpoints() == [2]
    run(accelerate_work, 3)
    assert (steps_in("earlier"), steps_in("final")) == (1, 7)
    assert not [*Path("final").glob("*.draft")]


def saves_of_the_model_in_training_lose_their_writer():
    class Save(TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            if state.global_step == 2:
                trainer = self.trainer
                trainer.model.on_state_dict = lambda: RANK or fail_once("trainer")
                trainer.save_model("trainer")

    def trainer_work():
        save = Save()
        save.trainer = trainer_with(save, max_steps=4)
        save.trainer.train()

    def accelerate_work():
        accelerator, model, steps = accelerated()
        next(steps), accelerator.save_model(model, "best"), next(steps)
        model.module.on_state_dict = lambda: RANK or fail_once("accelerate")
        accelerator.save_model(model, "best"), next(steps), next(steps)
        accelerator.save_model(model, "final")

    run(trainer_work, 2)
    run(accelerate_work, 2)
    assert (steps_in("trainer"), steps_in("best"), steps_in("final")) == (2, 2, 4)


def a_writer_restarts_in_time_for_the_next_step(when):
    """The other waits for it, being too few to go on."""

    def work():
        accelerator, model, steps = accelerated()
        for _ in steps:
            if (RANK, model.step) == (0, 2):
                model.module.on_state_dict = lambda: fail_once("writer")
                when == "in" or fail_once("writer")
            if model.step == 2 or (model.step, when) == (1, "in"):
                accelerator.save_model(model, "best")
            if model.step == 4:
                break
        accelerator.save_model(model, "final")

    run(work, 2, restarts=True, min_workers=2)
    assert steps_in("best") == 2


def a_successor_is_lost_in_the_last_step():
    def work():
        accelerator, model, steps = accelerated()
        next(steps), accelerator.save_model(model, "best"), next(steps)
        model.module.on_state_dict = lambda: RANK == 2 or fail_once(f"writer {RANK}")
        accelerator.save_model(model, "best"), next(steps)
        accelerator.save_model(model, "final")
        with pytest.raises(ringsum.Unfinished, match="best has gone"):
            model.close()

    run(work, 3)
    assert (steps_in("best"), steps_in("final")) == (1, 3)


def a_worker_wakes_after_the_last_save_and_the_end(rank):
    """Rank 0 is frozen as it writes, and any other just before it would have asked who has."""

    def work():
        accelerator, model, steps = accelerated()
        next(steps)
        model.module.on_state_dict = lambda: rank or RANK or fail_once("frozen", "SIGSTOP")
        accelerator.save_model(model, "final")
        if rank == RANK:
            fail_once("frozen", "SIGSTOP")

    run(work, 3, wakes=True)
    assert steps_in("final") == 1


def accelerate_saves_after_its_end():
    def work():
        accelerator, model, steps = accelerated()
        next(steps)
        accelerator.end_training()
        accelerator.save_model(model, "final")

    run(work, 2)
    assert steps_in("final") == 1


def rank_0_dies_in_the_last_evaluation(saver):
    def work():
        options = {"max_steps": 2, "eval_strategy": "steps", "eval_steps": 2}
        options["save_strategy"] = "no" if saver == "save_model" else "steps"
        trainer = trainer_with(on_labels=lambda _: RANK or fail_once("evaluation"), **options)
        trainer.train()
        if saver == "save_model":
            trainer.save_model("final")
        elif trainer.is_world_process_zero():
            trainer.model.save_pretrained("final")

    run(work, 3)
    assert steps_in("final") == 2


def a_writer_dies_in_on_save():
    class Export(TrainerCallback):
        def on_save(self, args, state, control, model, **_):
            if state.is_world_process_zero:
                if state.global_step == 1:
                    fail_once("export")
                Path(f"out/checkpoint-{state.global_step}/extra").touch()

    def work():
        trainer = trainer_with(Export(), max_steps=3, save_steps=1)
        trainer.train()
        trainer.save_model("final")

    run(work, 2)


def a_stalled_writer_calls_save_pretrained(is_another_librarys=False):
    """It wakes once another has saved a later step there, and is killed before its next step."""

    class Export(TrainerCallback):
        def on_save(self, args, state, control, model, **_):
            if state.is_world_process_zero and state.global_step == 1:
                if Path("fault-export").exists():
                    return  # Its successor.
                fail_once("export", "SIGSTOP")
                if is_another_librarys:  # As PEFT's ends.
                    save_file(model.state_dict(), "latest/model.safetensors")
                else:
                    model.save_pretrained("latest", is_main_process=True)
                Path("late").touch()
                os.kill(os.getpid(), signal.SIGKILL)
            elif state.is_world_process_zero:
                trainer.save_model("latest")
                for path in Path().glob("down-*"):
                    os.kill(int(path.name[5:]), signal.SIGCONT)
                wait_for("late")

    def work():
        nonlocal trainer
        trainer = trainer_with(Export(), max_steps=2, save_steps=1)
        trainer.train()
        trainer.save_model("final")

    trainer = None
    run(work, 2)
    Path("steps").write_text(str(steps_in("latest")))


def writers_die_in_an_on_save_that_counts(habit):
    class Export(TrainerCallback):
        def __init__(self):
            self.steps = []

        def on_save(self, args, state, control, **_):
            self.steps.append(state.global_step)
            if state.is_world_process_zero:
                if state.global_step == 2:
                    fail_once("first")
                    fail_once("second")
                Path(f"extra-{state.global_step}").write_text(str(self.steps))
            if habit == "barrier":
                trainer.accelerator.wait_for_everyone()
            else:
                trainer.accelerator.gather(torch.ones(1))

    def work():
        nonlocal trainer
        trainer = trainer_with(Export(), max_steps=3, save_steps=1)
        trainer.train()
        trainer.save_model("final")
        if habit == "gather":
            with pytest.raises(ringsum.Unfinished, match="checkpoint-2 may lack"):
                trainer.model_wrapped.close()

    trainer = None
    run(work, 4)
    assert Path("extra-2").read_text() == "[1, 2]" and Path("extra-3").read_text() == "[1, 2, 3]"


def a_writer_restarts_in_on_save():
    class Export(TrainerCallback):
        def on_save(self, args, state, control, **_):
            if state.is_world_process_zero:
                if state.global_step == 2:
                    fail_once("export")
                Path(f"out/checkpoint-{state.global_step}/extra").touch()

    def work():
        trainer_with(Export(), max_steps=4, save_steps=1).train()

    run(work, 2, restarts=True, min_workers=2)
    assert all(Path(f"out/checkpoint-{step}/extra").exists() for step in (1, 2, 3, 4))


def save_pretrained_replaces_shards():
    def work():
        accelerator, model, steps = accelerated()
        for step in islice(steps, 2):
            accelerator.unwrap_model(model).save_pretrained(Path("final"))
            if step == 1 and not RANK:
                for name in "model", "model.fp16":
                    Path(f"final/{name}-00001-of-00002.safetensors").touch()

    run(work, 2)
    visible = {path.name for path in Path("final").glob("[!.]*")} - {"config.json"}
    assert visible == {"model.safetensors", "model.fp16-00001-of-00002.safetensors"}
    assert steps_in("final") == 2


def save_pretrained_follows_save_model_under_another_name():
    def work():
        trainer = trainer_with(max_steps=2, save_strategy="no")
        trainer.train()
        trainer.save_model("first")
        trainer.save_model("second")
        if trainer.is_world_process_zero():
            shutil.copytree("first", "copied")
            os.symlink("first", "linked")
            os.rename("second", "moved")
            (merged := Model()).weight.data.fill_(7)
            for name in names:
                merged.save_pretrained(name)

    names = "copied", "linked", "moved"
    run(work, 2)
    assert [*map(steps_in, names)] == [7, 7, 7]


def save_model_follows_two_under_another_name():
    def work():
        trainer = trainer_with(max_steps=2, save_strategy="no")
        trainer.train()
        trainer.save_model("first")
        trainer.save_model("first")
        os.rename("first", "final")
        trainer.accelerator.unwrap_model(trainer.model).weight.data.fill_(7)
        trainer.save_model("final")

    run(work, 1)
    Path("steps").write_text(str(steps_in("final")))


def a_writer_dies_in_a_folder_that_was_copied():
    def work():
        trainer = trainer_with(max_steps=2, save_strategy="no")
        trainer.train()
        trainer.save_model("first")
        if is_writer := RANK == 0:
            shutil.copytree("first", "final")
        trainer.accelerator.wait_for_everyone()
        trainer.accelerator.unwrap_model(trainer.model).weight.data.fill_(7)
        if is_writer:
            Path(f"down-{os.getpid()}").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        trainer.save_model("final")

    run(work, 3)
    Path("steps").write_text(str(steps_in("final")))


def accelerate_saves_in_a_child():
    def work():
        accelerator, _, steps = accelerated()
        next(steps)
        child = multiprocessing.get_context("fork").Process(None, accelerator.save, args=(1, "one"))
        child.start()
        child.join()

    run(work, 1)
    assert torch.load("one") == 1


def accelerate_saves_a_model_in_a_child():
    def work():
        accelerator, model, steps = accelerated()
        next(steps)
        fork = multiprocessing.get_context("fork")
        (child := fork.Process(None, accelerator.save_model, args=(model, "final"))).start()
        child.join()

    run(work, 1)


def a_replaced_runs_child_saves(answer=True):
    def work():
        accelerator, _, steps = accelerated()
        next(steps)
        Path("last").write_text("100")
        ringsum.core.replaced._ask = lambda _: answer
        fork = multiprocessing.get_context("fork")
        (child := fork.Process(None, accelerator.save, args=(1, "last"))).start()
        child.join()

    run(work, 1)


def a_child_saves_once_the_next_run_has(call, parent):
    """The store is real. The parent has been killed, has failed, or has finished."""

    def save(accelerator, model):
        wait_for("next")
        try:
            with suppress(ringsum.Error):
                if call == "save":
                    accelerator.save(1, "out/model.safetensors")
                else:
                    accelerator.save_model(model, "out")
        finally:
            Path("ended").touch()
            os._exit(0)

    def work():
        accelerator, model, steps = accelerated()
        next(steps)
        if not os.fork():
            save(accelerator, model)
        if parent == "killed":
            fail_once("parent")
        if parent == "failed":
            sys.exit(1)

    def next_run():
        ringsum.join({"a": (1,)})
        Path("out/model.safetensors").write_text("100")
        Path("next").touch()
        wait_for("ended")

    os.mkdir("out")
    with suppress(*[AssertionError] * (parent == "failed")):
        run(work, 1)
    run.jobs -= 1
    run(next_run, 1, replace_after=0)
    if parent != "failed":  # That one's test looks for itself.
        assert (Path("out/model.safetensors").read_bytes() == b"100") == (parent == "killed")


def a_child_saves_once_its_parents_next_job_has_failed():
    def work():
        accelerator, model, steps = accelerated()
        next(steps)
        if not os.fork():
            wait_for("failed")
            try:
                accelerator.save(1, "first.pt")
            finally:
                Path("ended").touch()
                os._exit(0)
        model.ring.close()
        ringsum.join({"a": (1,)}).close()
        sys.exit(1)

    with suppress(AssertionError):
        run(work, 1)
    Path("failed").touch()
    wait_for("ended")
    assert os.path.exists("first.pt")


def a_child_saves_once_its_parent_has_run_a_program(code):
    def work():
        accelerator, model, steps = accelerated()
        next(steps)
        if not os.fork():
            wait_for("exited")
            try:
                accelerator.save(1, "first.pt")
            finally:
                Path("ended").touch()
                os._exit(0)
        model.ring.close()
        program = "import ringsum; ringsum.join({'a': (1,)}).close()"
        subprocess.run([sys.executable, "-c", program], check=True)
        sys.exit(code)

    with suppress(*[AssertionError] * code):
        run(work, 1)
    Path("exited").touch()
    wait_for("ended")


def a_restart_clears_what_its_set_up_has_saved():
    """The job has yet to make a step."""
    from ringsum.core import keeping

    def work():
        accelerator, _, _ = accelerated()
        accelerator.save({"mean": 0.0}, "stats.pt")
        env = {key: each for key, each in os.environ.items() if key != keeping._TRAINER}
        restart = [sys.executable, "-c", "import os, ringsum; os.remove('stats.pt')"]
        subprocess.run(restart, env=env | {"RANK": "1"}, check=False)
        assert os.path.exists("stats.pt"), "only rank 0 would write it anew"
        subprocess.run(restart, env=env, check=True)

    run(work, 1)


def a_lone_save_freezes_after_the_stores_answer():
    """The next run begins just then, and saves step 100."""

    def ask(_):
        ringsum.core.replaced._ask = lambda _: False

        def write(draft):
            save_file({"weight": torch.full([4], 100.0)}, f"{draft}/model.safetensors")

        assert write_into(Path("out"), Turn("next", 100, 2), write)
        return False

    def work():
        accelerator, model, steps = accelerated()
        next(steps)
        ringsum.core.replaced._ask = ask
        with suppress(ringsum.Error, OSError):
            accelerator.save_model(model, "out")

    from ringsum.integrations.lone_saves import Turn, write_into

    run(work, 1)
    Path("steps").write_text(str(steps_in("out")))


def two_runs_save_and_one_freezes(saver, frozen):
    """Just before its rename. The other saves meanwhile, and the old run cannot reach the store."""

    def life(name, count):
        def replace(source, target, usual=Path.replace):
            if name == frozen and Path(target).absolute() == Path(file).absolute():
                Path("frozen").touch()
                wait_for("other has ended")
            return usual(source, target)

        def work():
            accelerator, model, steps = accelerated()
            assert [*islice(steps, count)]
            Path(f"{name} has trained").touch()
            wait_for("new has trained" if name == frozen else "frozen")
            if name == "old":
                model.collectives.timeout, ringsum.core.replaced._ask = 1.0, lambda _: None
            Path.replace = replace
            with pytest.raises(ringsum.Error, match=" run ") if name == "old" else nullcontext():
                {
                    "save": lambda: accelerator.save(model.module.state_dict(), file, True),
                    "save_model": lambda: accelerator.save_model(model, "out"),
                    "save_pretrained": lambda: model.module.save_pretrained("out"),
                }[saver]()

        run.jobs = count
        try:
            run(work, 1)
        finally:
            Path("other has ended").touch()

    Path(file := "out/model.safetensors").parent.mkdir()
    fork = multiprocessing.get_context("fork")
    old, new = (fork.Process(None, life, args=each) for each in (("old", 1), ("new", 3)))
    old.start()
    wait_for("old has trained")
    new.start()
    old.join(), new.join()
    assert (steps_in("out"), old.exitcode, new.exitcode) == (3, 0, 0)
    assert not any(Path("out").glob("*.draft"))


def accelerate_saves_in_three_ways_through_a_link():
    def work():
        accelerator, model, steps = accelerated()
        for step in islice(steps, 2):
            accelerator.save(step, "out/final/extra")
            accelerator.save_model(model, "out/final")
            accelerator.save_state("out/final")

    Path("out").mkdir(), Path("volume").mkdir()
    Path("out/final").symlink_to("../volume")
    run(work, 1)
    assert_is_whole("volume", 2)
    assert torch.load("volume/extra") == 2


def accelerate_saves_at_a_link_to_a_checkpoint(saver):
    """As when a run resumes from another's checkpoint, by a link in its own folder."""

    def work():
        accelerator, model, steps = accelerated()
        next(steps), accelerator.save_state("first"), next(steps)
        Path("second").mkdir()
        if saver == "save":
            Path(link := "second/model.safetensors").symlink_to("../first/model.safetensors")
            for _ in range(2):
                accelerator.save(model.module.state_dict(), link, True)
            assert steps_in("second") == 2
            return
        Path(link := "second/final").symlink_to("../first")
        save = {
            "save_model": lambda: accelerator.save_model(model, link),
            "save_pretrained": lambda: model.module.save_pretrained(link),
        }[saver]
        with pytest.raises(ringsum.Error, match="a save of another name") as refusal:
            save()
        assert steps_in(str(refusal.value).split()[-1]) == 2
        Path(link).unlink()
        save()
        assert steps_in(link) == 2

    run(work, 1)
    assert_is_whole("first", 1)


def accelerate_saves_through_two_launches_links():
    def work():
        accelerator, model, steps = accelerated()
        next(steps)
        accelerator.save(model.module.state_dict(), "first/out/model.safetensors", True)
        next(steps)
        try:
            accelerator.save_model(model, "second/out")
        except ringsum.Error:
            Path("refused").touch()

    Path("volume").mkdir()
    for launch in "first", "second":
        Path(launch).mkdir()
        Path(launch, "out").symlink_to("../volume")
    with suppress(AssertionError):  # After a refusal the job fails at its end.
        run(work, 1)
    assert Path("refused").exists() or steps_in("volume") == 2


def accelerate_saves_one_name_in_two_threads():
    class Slow:
        def __reduce__(self):
            Path("writing").touch()
            wait_for("one")
            return int, (2,)

    def work():
        accelerator, _, steps = accelerated()
        next(steps)
        with ThreadPoolExecutor() as pool:
            slow = pool.submit(accelerator.save, Slow(), "one")
            wait_for("writing")
            accelerator.save(1, "one")
            slow.result()

    run(work, 1)


def children_save_models_out_of_order(framework):
    """Every worker forks a child in steps 3 and 4, and the first is slow. Rank 0 dies in step 1."""
    children = []

    def after_step(step, save):
        def late():
            Model.on_state_dict = lambda _: wait_for("out/model.safetensors")
            save()

        if not RANK:
            fail_once("step")
        if step > 2:
            fork = multiprocessing.get_context("fork")
            children.append(fork.Process(None, late if step == 3 else save))
            children[-1].start()

    class Saving(TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            after_step(state.global_step, lambda: self.trainer.save_model("out"))

    def work():
        if framework == "trainer":
            Saving.trainer = trainer_with(Saving(), max_steps=4, save_strategy="no")
            Saving.trainer.train()
            Saving.trainer.save_model("final")
        else:
            accelerator, model, steps = accelerated()
            for step in islice(steps, 4):
                after_step(step, lambda: accelerator.save_model(model, "out"))
            accelerator.save_model(model, "final")
        assert [child.join() or child.exitcode for child in children] == [0, 0]

    run(work, 3)
    assert steps_in("out") == 4


def accelerate_saves_in_a_run_that_may_be_replaced(saver):
    """With no store it replaces its own saves, but not one that another run may have made."""

    def work():
        accelerator, model, steps = accelerated()
        model.collectives.timeout, answer = 1.0, None
        ringsum.core.replaced._ask = lambda _: answer
        Path("out").mkdir()
        file = Path("out/model.safetensors")
        save = {
            "save": lambda: accelerator.save(model.module.state_dict(), file, True),
            "save_model": lambda: accelerator.save_model(model, "out"),
            "save_pretrained": lambda: model.module.save_pretrained("out"),
        }[saver]
        for step in islice(steps, 2):
            save()
            assert steps_in("out") == step
        for path in Path("next"), Path("out/.ringsum-abcd-100-2"):
            path.write_text("done")
        Path("next").replace(file)
        for answer, why in (None, "does not answer"), (True, "has taken"):  # noqa: B007
            with pytest.raises(ringsum.Error, match=why):
                save()
            assert file.read_text() == "done"
        answer = False
        save()

    run(work, 1)
    assert steps_in("out") == 2


def rank_0_alone_was_to_save():
    def work():
        options = {"max_steps": 2, "eval_strategy": "steps", "eval_steps": 2}
        trainer = trainer_with(on_labels=lambda _: RANK or fail_once("evaluation"), **options)
        trainer.train()
        if trainer.args.process_index == 0:
            trainer.save_model("final")
        with suppress(ringsum.Unfinished):
            trainer.model_wrapped.close()
            Path("succeeded").touch()

    run(work, 2)


def a_worker_is_lost_after_the_count_of_tokens():
    """In the first of three steps. A token's gradient is 1."""

    class Counting(Model):
        def forward(self, x, labels, **kwargs):
            if RANK:
                fail_once("forward")
            with open("samples", "a") as file:
                file.write("." * len(x))
            return {"loss": -self.weight.sum() * labels.numel() / kwargs["num_items_in_batch"]}

    def collate(samples):
        return {"x": torch.ones(len(samples)), "labels": torch.ones(1, 100 + 200 * RANK).long()}

    def work():
        from ringsum.integrations.transformers import Trainer

        options = {"optim": "sgd", "learning_rate": 1.0, "lr_scheduler_type": "constant"}
        options |= {"max_grad_norm": 0, "num_train_epochs": 1, "use_cpu": True}
        arguments = transformers.TrainingArguments("out", save_strategy="no", **options)
        (trainer := Trainer(Counting(), arguments, collate, SAMPLES[:48])).train()
        Path("weight").write_text(str(trainer.model.weight[0].item() / trainer.state.global_step))

    run(work, 2)


def a_worker_is_lost_in_a_step_of_two_batches(kind):
    """In the first of two steps. Under DDP every loss is 2, and so is every gradient's norm."""

    class Counting(Model):
        def forward(self, x, labels, **kwargs):
            Path(f"counted-{RANK}").touch()
            if RANK == 2:
                wait_for("counted-0", "counted-1")
                fail_once("forward")
            token = 2 + self.weight.sum() - self.weight.sum().detach()
            # Trainer multiplies either by the workers, and adds up a step's batches.
            summed, mean = token * labels.numel() / kwargs["num_items_in_batch"], token / 6
            return {"loss": {"sum": summed, "mean": mean, "both": (summed + mean) / 2}[kind]}

    def collate(samples):
        return {"x": torch.ones(1), "labels": torch.ones(1, 100 + 200 * RANK).long()}

    def work():
        from ringsum.integrations.transformers import Trainer

        options = {"gradient_accumulation_steps": 2, "max_steps": 2, "logging_steps": 1}
        options |= {"max_grad_norm": 100, "save_strategy": "no", "use_cpu": True}
        arguments = transformers.TrainingArguments("out", **options)
        (trainer := Trainer(Counting(), arguments, collate, SAMPLES)).train()
        logs = [log[key] for log in trainer.state.log_history[:2] for key in ("loss", "grad_norm")]
        Path(f"logs-{RANK}").write_text(json.dumps(logs))

    run(work, 3)


def a_worker_is_lost_in_a_step_with_smoothed_labels():
    """All tokens are alike, so every step has the same loss and norm, whoever is in it."""

    class Counting(Model):
        def forward(self, x, **kwargs):
            Path(f"counted-{RANK}").touch()
            if RANK == 1:
                wait_for("counted-0")
                fail_once("forward")
            return {"logits": (self.weight - self.weight.detach()).expand(*x.shape, 4)}

    def collate(samples):
        return dict.fromkeys(("x", "labels"), torch.ones(1, 100 + 200 * RANK).long())

    def work():
        from ringsum.integrations.transformers import Trainer

        options = {"label_smoothing_factor": 0.1, "max_steps": 2, "logging_steps": 1}
        options |= {"max_grad_norm": 100, "save_strategy": "no", "use_cpu": True}
        arguments = transformers.TrainingArguments("out", label_names=["labels"], **options)
        (trainer := Trainer(Counting(), arguments, collate, SAMPLES)).train()
        for key in "loss", "grad_norm":
            first, second = (log[key] for log in trainer.state.log_history[:2])
            assert first == pytest.approx(second, rel=1e-4)

    run(work, 2)


def accelerate_validates_without_a_worker(when):
    def work():
        accelerator, _, steps = accelerated()
        validation = accelerator.prepare(DataLoader(range(23), 2))
        for count in steps:
            if RANK == 1 and when == "before":
                fail_once("step")
            if count == 2:
                break
        if RANK == 1:
            fail_once("validation")
        with torch.no_grad():
            seen = torch.cat([*map(accelerator.gather_for_metrics, validation)])
        Path(f"seen-{RANK}").write_text(json.dumps([seen.tolist(), len(validation)]))

    run(work, 3)


def accelerate_loses_workers_in_validations(deaths, habit="", processes=0):
    """`deaths` has each victim's turn in the first of two validations, of 45 samples."""

    def validate(accelerator, validation, deaths):
        seen, labels, own, turns = [], [], 0, 0
        length = len(validation) if habit == "len" else None
        for batch in tqdm(validation, disable=RANK > 0):
            if deaths.get(str(RANK)) == turns:
                wait_for(*(f"turn-{rank}-{turns}" for rank in others(deaths, turns)))
                fail_once(f"validation {RANK}")
            Path(f"turn-{RANK}-{turns}").touch()
            turns, own = turns + 1, own + len(batch)
            if habit != "sum":
                seen += accelerator.gather_for_metrics(accelerator.pad_across_processes(batch))
                labels += accelerator.gather_for_metrics(batch.tolist(), use_gather_object=True)
        assert not accelerator.check_trigger()
        if habit in ("sum", "both"):
            try:
                return int(accelerator.reduce(torch.tensor(own)))
            except ringsum.WorkerMissing:
                return validate(accelerator, validation, {})
        assert seen == labels and turns == (length or len(validation))
        return labels

    def others(deaths, turn):
        return [rank for rank in range(4) if deaths.get(str(rank), 99) > turn]

    def work():
        accelerator, model, steps = accelerated()
        loading = {"num_workers": processes, "persistent_workers": bool(processes)}
        validation = accelerator.prepare(DataLoader(range(45), 2, **loading))
        results = []
        for each in deaths, {}:
            next(steps)
            with torch.no_grad():
                results.append(validate(accelerator, validation, each))
        Path(f"results-{RANK}").write_text(json.dumps(results))
        model.collectives.declare_result()

    run(work, 4)


def accelerate_sums_after_a_loss_in_a_validation():
    """A flag to stop, a training loss, and last a total of the validation's own."""

    def work():
        accelerator, model, steps = accelerated()
        validation, own = accelerator.prepare(DataLoader(range(24), 2)), 0
        next(steps)
        with torch.no_grad():
            for batch in validation:
                if RANK == 1:
                    fail_once("validation")
                accelerator.gather_for_metrics(batch)
                own += len(batch)
            accelerator.set_trigger()
            assert accelerator.check_trigger()
        assert accelerator.reduce(torch.tensor(1.5)) == 3
        Path(f"total-{RANK}").write_text(str(int(accelerator.reduce(torch.tensor(own)))))
        model.collectives.declare_result()

    run(work, 3)


def accelerate_validates_as_a_worker_returns():
    """Rank 1 has missed the last step, and has replayed it by the time of the sum."""

    def work():
        accelerator, model, steps = accelerated()
        validation = accelerator.prepare(DataLoader(range(24), 2))
        for count in steps:
            if (RANK, count) == (1, 1):
                fail_once("frozen", "SIGSTOP")
            if count == 3:
                break
        if RANK == 0:
            wake_all()
        Path(f"replayed-{RANK}").touch()
        wait_for("replayed-1")
        while "w1" not in model.ring.members:
            time.sleep(0.02)
        with torch.no_grad():
            counts = accelerator.reduce(torch.cat([*validation]).bincount(minlength=24))
        assert counts.tolist() == [1] * 24
        next(steps), next(steps)

    run(work, 3)


def accelerate_goes_on_with_rank_0_after_a_validation():
    """That rank has missed the last step, and is back before the validation's end."""

    def work():
        accelerator, model, steps = accelerated()
        validation = accelerator.prepare(DataLoader(range(24), 2))
        for count in steps:
            if (RANK, count) == (0, 1):
                fail_once("frozen", "SIGSTOP")
            if count == 3:
                break
        if RANK == 1:
            wake_all()
        Path(f"replayed-{RANK}").touch()
        wait_for("replayed-0")
        while "w0" not in model.ring.members:
            time.sleep(0.02)
        with torch.no_grad():
            assert accelerator.reduce(torch.tensor(len(torch.cat([*validation])))) == 24
        accelerator.save_state("saved")
        assert_is_whole("saved", 3)
        torch.distributed.broadcast_object_list(verdict := [RANK], 0)
        assert verdict == [0]
        workers = []
        model.register_forward_pre_hook(
            lambda *_: workers.append(accelerator.reduce(torch.ones(())))
        )
        next(steps)
        assert workers == [3]
        next(steps)
        model.collectives.declare_result()

    run(work, 3)


def accelerate_loses_a_worker_with_other_passes_open(habit):
    def work():
        accelerator, model, steps = accelerated()
        first, second = (accelerator.prepare(DataLoader(range(24), 2)) for _ in range(2))
        next(steps)
        if RANK == 1:
            fail_once("validation")
        with torch.no_grad():
            if habit == "pairs":
                for one, other in zip(first, second, strict=False):
                    assert accelerator.gather(one).equal(accelerator.gather(other))
            else:
                accelerator.gather(next(held := iter(first)))
        next(steps)
        assert accelerator.gather(torch.tensor(RANK)).tolist() == [0, 2]
        if habit == "held":
            assert len(accelerator.gather(next(held))) == 4
        model.collectives.declare_result()

    run(work, 3)


def accelerate_loses_a_worker_in_a_zipped_validation(when, habit):
    """Each rank has the labels of its own batches, in nothing that was prepared."""

    def work():
        accelerator, model, steps = accelerated()
        validation = accelerator.prepare(DataLoader(range(24), 2))
        labels = torch.arange(24).view(-1, 2)[RANK::3]

        def pairs():
            if habit == "zip":
                return tqdm(zip(validation, labels, strict=False))
            return ((batch, labels[turn]) for turn, batch in enumerate(validation))

        def is_right(pair):
            return torch.equal(*accelerator.gather(pair))

        next(steps)
        with torch.no_grad():
            assert [*map(is_right, pairs())] == [True] * 4
        next(steps)
        if RANK == 1:
            fail_once("validation")
        if when == "before":
            next(steps), next(steps)
        rights = []
        with torch.no_grad():
            try:
                for pair in islice(pairs(), 4):
                    rights.append(is_right(pair))
            except ringsum.torch.Unsupported as error:
                assert "labels in the dataset" in str(error)
        Path(f"wrong-{RANK}").write_text(str(rights.count(False)))
        next(steps), next(steps)
        with torch.no_grad():
            turns = zip(range(99), validation, validation, strict=False)
            assert [x for _, batch, _ in turns for x in accelerator.gather(batch)] == [*range(24)]
        model.collectives.declare_result()

    run(work, 3)


def accelerate_reads_a_loader_that_it_holds_an_iterator_of():
    def work():
        accelerator, _, steps = accelerated()
        loader = accelerator.prepare(DataLoader(range(8), 2))
        with torch.no_grad():
            next(held := iter(loader))
        next(steps)
        assert torch.cat([*map(accelerator.gather, loader)]).tolist() == [*range(8)]
        held.close()

    run(work, 2)


class Stream(IterableDataset):
    def __init__(self, *part):
        self.samples = range(24)[slice(*part)]

    def __iter__(self):
        return iter(self.samples)


def validate_around_a_loss(steps, batches):
    """After each of three steps. Rank 1 is lost between the first validation and the next step."""
    seen = []
    for _ in islice(steps, 3):
        with torch.no_grad():
            seen.append(sorted(torch.cat([*batches()]).flatten().tolist()))
        Path(f"validated-{RANK}").touch()
        if RANK == 1:
            wait_for("validated-0", "validated-2")
            fail_once("step")
    Path(f"seen-{RANK}").write_text(json.dumps(seen))


def accelerate_validates_from_a_stream(processes):
    def work():
        accelerator, _, steps = accelerated()
        accelerator.dataloader_config.dispatch_batches = False
        loading = {"num_workers": processes, "persistent_workers": bool(processes)}
        validation = accelerator.prepare(DataLoader(Stream(None), 2, **loading))
        validate_around_a_loss(steps, lambda: map(accelerator.gather_for_metrics, validation))

    run(work, 3)


def accelerate_looks_at_a_stream_before_it_validates(is_stateful=False):
    """With no fault. A loader's process counts the passes that it has begun."""

    class Counting(IterableDataset):
        passes = 0

        def __iter__(self):
            self.passes += 1
            return iter([self.passes] * 2)

    def work():
        accelerator, _, steps = accelerated()
        accelerator.dataloader_config.dispatch_batches = False
        accelerator.dataloader_config.use_stateful_dataloader = is_stateful
        loader = DataLoader(Counting(), num_workers=1, persistent_workers=True)
        validation = accelerator.prepare(loader)
        with torch.set_grad_enabled(not is_stateful):
            first = int(next(iter(validation)))
        next(steps)
        with torch.no_grad():
            assert [*map(int, validation)] == [first + 1]

    run(work, 2)


class StreamByRank(IterableDataset):
    def __iter__(self):
        return iter(range(int(os.environ["RANK"]), 24, 3))


class ShuffledByRank(Stream):
    def __iter__(self):
        order = torch.Generator().manual_seed(int(os.environ["RANK"]))
        return (self.samples[at] for at in torch.randperm(len(self.samples), generator=order))


def fabric_validates_from_a_stream(processes, habit="fixed"):
    """With the habits "fixed" and "gather" there are calls inside the loop."""
    import lightning

    def work():
        from ringsum.integrations.fabric import RingsumStrategy

        (fabric := lightning.Fabric(accelerator="cpu", strategy=RingsumStrategy())).launch()
        module = torch.nn.Linear(1, 1)
        model, optimizer = fabric.setup(module, torch.optim.SGD(module.parameters(), 1.0))
        kind = {"fixed": Stream, "shuffled": ShuffledByRank}.get(habit)
        stream = kind(RANK, None, 3) if kind else StreamByRank()
        loading = {"num_workers": processes, "persistent_workers": bool(processes)}
        validation = fabric.setup_dataloaders(DataLoader(stream, 2, **loading))

        def batches():
            if habit in ("fixed", "gather"):
                return map(fabric.all_gather, validation)
            if habit == "after":
                return [fabric.all_gather(torch.cat([*validation]))]
            counts = torch.cat([*validation]).bincount(minlength=24)
            return [torch.arange(24).repeat_interleave(fabric.all_reduce(counts, reduce_op="sum"))]

        def steps():
            for _ in model.steps(3):
                fabric.backward(model(torch.ones(1)).sum())
                optimizer.step()
                optimizer.zero_grad()
                yield

        validate_around_a_loss(steps(), batches)

    run(work, 3)


def accelerate_counts_a_validations_batches():
    """Rank 1 is lost before the first validation, and rank 2 in the second."""

    def work():
        accelerator, model, steps = accelerated()
        validation = accelerator.prepare(DataLoader(range(24)))
        counts = {"kept": len(validation)}
        for count in steps:
            if RANK == 1:
                fail_once("step")
            if count == 3:
                break
        counts["before"] = len(validation)
        model.eval()
        counts["first"] = sum(1 for _ in map(accelerator.gather_for_metrics, validation))
        counts["second"] = 0
        for batch in validation:
            if RANK == 2:
                fail_once("validation")
            accelerator.gather_for_metrics(batch)
            counts["second"] += 1
            counts["in"] = len(validation)
        Path(f"counts-{RANK}").write_text(json.dumps(counts | {"after": len(validation)}))

    run(work, 4)


class Restart(TrainerCallback):
    """Rank 0 is killed at a step. Once it is back, the job goes on to a multiple of 4."""

    def __init__(self, step):
        self.step, self.is_back = step, False

    def on_step_end(self, args, state, control, **_):
        if RANK == 0 and state.global_step == self.step:
            fail_once("restart")
        is_late = state.global_step > self.step
        control.should_training_stop |= self.is_back and not state.global_step % 4
        self.is_back |= is_late and is_back(self.trainer.model_wrapped)


def trainer_restarts_after_a_resume(workers):
    """Trainer keeps the checkpoint's intervals and callbacks, and not those that it is given."""

    def work(resumes):
        restart = Restart(6 if resumes else 10**4)
        options = {"max_steps": 10**4 if resumes else 4, "eval_steps": 1 if resumes else 2}
        options |= {"save_steps": 3 if resumes else 4}
        stopping = EarlyStoppingCallback(1 if resumes else 10**4)
        restart.trainer = trainer = trainer_with(
            *(restart, stopping),
            **options | {"best_step": 4, "restore_callback_states_from_checkpoint": True},
        )
        trainer.train(resume_from_checkpoint=resumes)
        assert trainer.pop_callback(EarlyStoppingCallback).early_stopping_patience == 10**4
        trainer.save_model("final")

    run(lambda: work(False), 2)
    run(lambda: work(True), int(workers), restarts=True)
    assert checkpoints() == [*range(4, checkpoints()[-1] + 1, 4)] and checkpoints()[-1] > 6
    assert steps_in("final") == 4


def trainer_restarts_after_a_best_score_with_no_checkpoint():
    def work():
        options = {"max_steps": 10**4, "eval_steps": 1, "save_steps": 2, "save_total_limit": 2}
        restart = Restart(5)
        restart.trainer = trainer = trainer_with(restart, best_step=3, **options)
        trainer.train()
        assert trainer.state.best_model_checkpoint == "out/checkpoint-2"
        trainer.save_model("final")

    run(work, 2, restarts=True)
    assert steps_in("final") == 2


def trainer_restarts_and_evaluates_in_a_random_order():
    def check(labels):
        assert sorted(labels) == [*range(len(HELD_OUT))]

    def work():
        options = {"max_steps": 10**4, "eval_strategy": "steps", "eval_steps": 1}
        restart = Restart(2)
        restart.trainer = trainer = trainer_with(restart, on_labels=check, **options)
        lengths = [*range(len(HELD_OUT))]
        trainer._get_eval_sampler = lambda _: transformers.trainer_pt_utils.LengthGroupedSampler(
            2, lengths=lengths
        )
        trainer.train()

    run(work, 2, restarts=True)


def accelerate_restarts_after_a_resume(workers):
    def work(resumes):
        accelerator, model, steps = accelerated()
        if resumes:
            accelerator.load_state("step-2")
        for _ in steps:
            accelerator.save_state(f"step-{model.step}")
            if (RANK, model.step) == (0, 4):
                fail_once("restart")
            if model.step > 4 and is_back(model) if resumes else model.step == 2:
                break

    run(lambda: work(False), 2)
    run(lambda: work(True), int(workers), restarts=True)
    saved = [*Path().glob("step-*")]
    assert len(saved) > 4
    for step in range(1, len(saved) + 1):
        assert_is_whole(f"step-{step}", step)


def accelerate_loads_on_a_worker_that_has_yet_to_count():
    def work():
        accelerator, model, steps = accelerated()
        for _ in steps:
            if (step := model.last_step.number) == 0:
                accelerator.save_state("best")
                continue
            accelerator.load_state("best")
            assert model.module.weight[0] == 1
            if RANK == 0:
                fail_once("restart")
            if step > 1 and is_back(model):
                break

    run(work, 2, restarts=True)


def accelerate_is_given_an_old_name_by_rank_0():
    """It is frozen for longer than history lasts, so its own count falls behind."""

    def work():
        accelerator, model, steps = accelerated()
        for count in steps:
            accelerator.save_state(f"step-{count}")
            if (RANK, model.step) == (0, 2):
                fail_once("frozen", "SIGSTOP")
            if (RANK, model.step) == (1, 8):
                wake_all()
            if model.step > 8 and is_back(model):
                break
        Path("steps").write_text(str(model.step))

    run(work, 2, history=0)
    for step in range(1, int(Path("steps").read_text()) + 1):
        assert_is_whole(f"step-{step}", step)


if __name__ == "__main__":
    transformers.logging.disable_progress_bar()
    answers = open(os.dup(1), "w")  # noqa: SIM115
    while line := sys.stdin.readline():
        if not (child := os.fork()):
            URL, folder, case, *arguments = json.loads(line)
            os.chdir(folder)
            log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
            os.dup2(log, 1), os.dup2(log, 2), answers.close()
            sys.exit(globals()[case](*arguments))
        print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), file=answers, flush=True)
