"""A `Job` loses no batch and keeps one state when workers pause, die, restart or are faulty."""

import os
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
import torch
from crews import launch, through_a_restart  # noqa: F401
from job_scripts import (
    ITEMS,
    NEEDS_CUDA,
    Script,
    check_against_plain_pytorch,
    check_each_item_once,
    counts,
    history,
    variant,
)
from ringsum.core.errors import BROKEN
from ringsum.core.state import Access
from ringsum.job.state import State
from ringsum.torch import Batches, Stream, tensor_bytes
from torch import nn
from torch.nn.utils import parameters_to_vector, prune
from torch.optim import lr_scheduler

FAULT_STEP, OVERFLOW_STEP, RETURN_STEP = 5, 9, 20
DEVICES = ["cpu", "simulated", pytest.param("cuda", marks=NEEDS_CUDA)]


class Elastic(Script):
    """With clipping, a schedule, micro-batches, a loss scale, and a loss that overflows once."""

    epochs, ballast = None, 0

    def make_model(self):
        (model := super().make_model()).ballast = nn.Parameter(torch.zeros(1 + self.ballast))
        return model

    def make_optimizer(self):
        return torch.optim.SGD(self.model.parameters(), lr=0.05, momentum=0.8)

    def make_state(self):
        schedule = lr_scheduler.CosineAnnealingWarmRestarts(self.optimizer, 7)
        return super().make_state() | {"scheduler": schedule}

    def add_tasks(self):
        """As a script does that loads whatever checkpoint it finds, when restarted too."""
        if (old := Path(f"start-{self.name}.pt")).exists():
            self.model.load_state_dict(torch.load(old))
            self.optimizer.param_groups[0]["lr"] = 0.05
        torch.save(self.model.state_dict(), old)

    def loss(self, items):
        loss, weight = super().loss(items)
        overflows = (self.name, self.job.step) == ("w1", OVERFLOW_STEP) and self.once("overflow")
        return (loss + 1e-4 * self.model.ballast.sum()) * (torch.inf if overflows else 1), weight


def through_an_absence(launch, fault, device="cpu", ballast=0, back_at=RETURN_STEP, **options):
    """Brings w2 back when the others reach `back_at`."""
    environment = {"RINGSUM_SIMULATED_DEVICE": "1e9,0.002"} if device == "simulated" else {}
    script = variant(
        Elastic,
        faults=[("w2", "loss", FAULT_STEP, fault)],
        device="cpu" if environment else device,
        ballast=ballast,
        options={"loss_scale": 64, **options},
    )
    crew = launch(script, **environment)
    crew.reach(back_at)
    crew.signal("w2", SIGCONT) if fault == SIGSTOP else crew.start("w2")
    crew.wait_until_it_counts("w2")
    crew.release()
    check_each_item_once(crew.ends())
    assert "w2" not in history(crew)[back_at - 1]["members"]
    assert "w1" not in history(crew)[OVERFLOW_STEP]["members"]
    return crew


def steps_of(crew, kind, worker):
    return {event["step"] for event in crew.events(kind) if event["worker"] == worker}


@pytest.mark.parametrize("device", DEVICES)
def test_a_paused_worker_replays_every_update_and_no_loss(launch, device):
    crew = through_an_absence(launch, SIGSTOP, device)
    check_against_plain_pytorch(crew, of_weights=1e-5)
    assert steps_of(crew, "update", "w2") == steps_of(crew, "update", "w0")
    assert steps_of(crew, "loss", "w2").isdisjoint(range(FAULT_STEP + 2, RETURN_STEP))


@pytest.mark.parametrize(
    "absence",
    [{"history": 2, "ballast": 1 << 22}, {"back_at": 150, "ballast": 1 << 19}],
    ids=["short history", "default history"],
)
def test_a_worker_too_far_behind_takes_a_copy_in_the_middle_of_its_step(launch, absence):
    # Members keep steps beyond `history` while they fit in 128 MiB, so the steps must be large.
    crew = through_an_absence(launch, SIGSTOP, **absence)
    check_against_plain_pytorch(crew, of_weights=1e-5)
    assert OVERFLOW_STEP not in steps_of(crew, "update", "w2")


@pytest.mark.parametrize("device", DEVICES)
def test_a_restarted_worker_takes_the_jobs_state_over_its_old_checkpoint(launch, device):
    crew = through_an_absence(launch, SIGKILL, device)
    check_against_plain_pytorch(crew, of_weights=1e-5)
    assert steps_of(crew, "update", "w2").isdisjoint(range(FAULT_STEP, RETURN_STEP))


@pytest.mark.parametrize("fault", [SIGSTOP, SIGKILL], ids=["pause", "restart"])
def test_workers_stay_identical_through_an_absence_at_two_bits(launch, fault):
    crew = through_an_absence(launch, fault, bits=2)
    for name in "w1", "w2":
        torch.testing.assert_close(crew.result(name), crew.result("w0"), rtol=0, atol=0)


class FaultyAccelerator(Script):
    """From one step on, w2 computes NaN for good."""

    options, spoils = {"loss_scale": 1024.0}, "loss"

    def loss(self, items):
        loss, weight = super().loss(items)
        if self.name == "w2" and self.job.step >= FAULT_STEP:
            loss.register_hook(lambda gradient: gradient * torch.nan)
            return loss * (torch.nan if self.spoils == "loss" else 1), weight
        return loss, weight


@pytest.mark.parametrize("spoils", ["loss", "gradient"])
def test_a_faulty_accelerator_is_named_and_leaves_and_costs_no_batch_or_loss_scale(launch, spoils):
    crew = launch(variant(FaultyAccelerator, spoils=spoils)).ends(0, 0, 1)
    assert "w2 leaves the job" in crew.output("w2") and "Check its machine" in crew.output("w2")
    assert not [event for event in crew.events("log") if "loss_scale" in event]
    check_each_item_once(crew, epochs=3)
    check_against_plain_pytorch(crew)


def test_a_faulty_accelerator_is_named_even_where_the_ring_cannot_spare_it(launch):
    options = {"loss_scale": 1024.0, "min_workers": 3}
    crew = launch(variant(FaultyAccelerator, options=options))
    assert crew.code("w2") == 1 and "w2 leaves the job" in crew.output("w2")
    crew.start("w2", variant(Script, options=options))
    check_each_item_once(crew.ends(), epochs=3)
    check_against_plain_pytorch(crew)


def test_two_faulty_accelerators_do_not_condemn_each_others_batches(launch):
    def at(self, place):
        if place == "loss" and self.name in ("w1", "w2") and self.job.step >= 2:
            raise RuntimeError("uncorrectable ECC error")

    crew = launch(variant(Script, at=at, epochs=5), 5).ends(0, 1, 1, 0, 0)
    check_each_item_once(crew, epochs=5)


def in_pairs(shard):
    return torch.arange(*shard).split(2)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_the_rest_of_a_much_longer_shard_is_not_lost_with_its_worker(launch, is_restarted):
    def data(_):
        return Stream(
            [(0, 120), (120, 140), (140, 161)], in_pairs, key=list, min_items=0, shuffle=False
        )

    model = nn.Linear(8, 4)
    script = variant(Script, data=data, make_model=lambda _: model, epochs=1, micro_batches=1)
    script = variant(script, faults=[("w0", "loss", FAULT_STEP, SIGKILL)])
    crew = launch(variant(script, options={"min_workers": 2 + is_restarted}))
    assert crew.code("w0") == -SIGKILL
    if is_restarted:
        crew.start("w0")
    check_each_item_once(crew.ends(0 if is_restarted else -SIGKILL, 0, 0), 1, range(161))


def restarting(crew):
    """Starts each worker again when it is killed, until the job ends."""

    def has_ended():
        for name, process in list(crew.processes.items()):
            if process.exitcode == -SIGKILL:
                crew.start(name)
        return all(each.exitcode not in (None, -SIGKILL) for each in crew.processes.values())

    while not has_ended():
        time.sleep(0.01)
    return crew.ends()


@pytest.mark.parametrize("workers", [2, 3])
@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_a_batch_that_kills_each_of_its_workers_is_named_and_dropped(launch, kind, workers):
    class Poisoned(Script):
        epochs, micro_batches = 1, 1

        def data(self):
            if kind == "batches":
                return Batches(range(ITEMS), 2, shuffle=False)
            return Stream([(0, 60), (60, 120), (120, ITEMS)], in_pairs, key=list, min_items=0)

        def loss(self, items):
            if 41 in items:
                os.kill(os.getpid(), SIGKILL)
            return super().loss(items)

    crew = restarting(launch(Poisoned, workers))
    assert "have each died or hung as they came to it" in crew.output()
    check_each_item_once(crew, epochs=1, items=set(range(ITEMS)) - {40, 41})


@pytest.mark.parametrize("gap", [1, 2])
def test_workers_that_are_killed_in_order_take_no_batch_with_them(launch, gap):
    faults = [(f"w{rank}", "loss", 2 + gap * rank, SIGKILL) for rank in range(4)]
    script = variant(Script, faults=faults, options={"min_workers": 2})
    check_each_item_once(launch(script, 7).ends(*[-SIGKILL] * 4, 0, 0, 0), epochs=3)


def test_a_worker_that_keeps_dying_takes_no_batch_with_it(launch):
    script = variant(Script, faults=[("w1", "loss", 3, SIGKILL)] * 6)
    check_each_item_once(crew := restarting(launch(script, 2)), epochs=3)
    check_against_plain_pytorch(crew)


class Copying(Script):
    """Has a place for faults at which a copy of the state has just arrived."""

    class Hook(dict):
        def state_dict(self):
            return {}

        def load_state_dict(self, _):
            self["script"].at("copy")

    def make_state(self):
        return super().make_state() | {"zzz": self.Hook(script=self)}


@pytest.mark.parametrize("place", ["copy", "loss"])
def test_a_restart_that_is_left_alone_before_its_first_step_forks_no_history(launch, place):
    """Once admitted, it hands the state on. Until then its copy may be stale, so all resume."""
    faults = [("w0", "loss", FAULT_STEP, SIGKILL), ("w0", place, FAULT_STEP, SIGSTOP)]

    def at(self, place):
        if place == "copy" and "RINGSUM_RESTART_COUNT" in os.environ:
            self.faults = [(*fault[:2], 0, fault[3]) for fault in faults]  # No step is loaded yet.
        Script.at(self, place)

    crew = launch(variant(Copying, faults=faults, at=at, epochs=None))
    crew.reach(RETURN_STEP)
    crew.start("w0")
    crew.wait_until_frozen("w0")
    for name in "w1", "w2":
        crew.signal(name, SIGKILL)
        crew.code(name)
    crew.signal("w0", SIGCONT)
    if place == "copy":
        assert crew.code("w0") == 1
        crew.start("w0")
    for name in "w1", "w2":
        crew.start(name)
    crew.wait_until_it_counts("w1")
    crew.release()
    check_against_plain_pytorch(crew.ends())
    assert any("resumed" in event for event in crew.events("log")) == (place == "copy")
    check_each_item_once(crew)


def test_a_worker_that_is_interrupted_in_its_copy_neither_saves_nor_trains(launch):
    class Interrupted(Script):
        epochs = None

        def add_tasks(self):
            def write(access, start, data, write=Access.write):
                write(access, start, data)
                raise KeyboardInterrupt

            if self.name == "w2":
                Access.write = write

    crew = launch(Interrupted, 2)
    crew.reach(3)
    crew.start("w2")
    assert crew.code("w2") != 0 and "KeyboardInterrupt" in crew.output("w2")
    crew.wait_until_it_counts("w0")
    crew.release()
    check_against_plain_pytorch(crew)
    assert not steps_of(crew, "loss", "w2") and not (crew.folder / "w2.pt").exists()


def test_weights_and_moments_arrive_in_the_tensors_that_training_goes_on_with(launch):
    class Addressed(Script):
        def add_tasks(self):
            def prepare(state, header, prepare=State.prepare):
                buffers = prepare(state, header)
                self.written = {buffer.ctypes.data for buffer in buffers}
                return buffers

            State.prepare = prepare

        def at(self, place):
            if "RINGSUM_RESTART_COUNT" in os.environ:
                moments = self.optimizer.state[weight := self.model[0].weight]
                tensors = weight, moments["exp_avg"], moments["exp_avg_sq"]
                assert {tensor.data_ptr() for tensor in tensors} <= self.written
            super().at(place)

    check_each_item_once(through_a_restart(launch, Addressed))


def test_tensors_that_numpy_cannot_reach_are_copied_chunk_by_chunk(launch):
    def add_tasks(_):
        tensor_bytes.as_resizable_array = tensor_bytes.OnDevice

    check_against_plain_pytorch(through_a_restart(launch, variant(Script, add_tasks=add_tasks)))


def test_a_restarts_set_up_sees_the_first_weights_and_may_keep_them_as_an_anchor(launch):
    class Anchored(Script):
        def make_state(self):
            self.add_tasks()
            return super().make_state()

        def add_tasks(self):
            self.anchor = parameters_to_vector(self.model.parameters()).detach().numpy().copy()

        def loss(self, items):
            drift = parameters_to_vector(self.model.parameters()) - torch.tensor(self.anchor)
            loss, weight = super().loss(items)
            return loss + drift.square().sum(), weight

    check_against_plain_pytorch(through_a_restart(launch, Anchored))


class OneOver(Script):
    """In an epoch's last step, which is step 4 at first, only w0 has a batch."""

    micro_batches = 1

    def data(self):
        return Batches(range(13 * 4), 4)


def test_the_only_worker_with_a_batch_does_not_outvote_the_sound_ones(launch):
    def update(self):
        Script.update(self)
        if (self.name, self.job.step) == ("w0", 3):
            self.model[4].bias.data[0] = 64

    crew = launch(variant(OneOver, update=update)).ends()
    assert {event["differs"] for event in crew.events("log") if "differs" in event} == {"w0"}
    check_against_plain_pytorch(crew)


def test_a_round_whose_only_batch_died_with_its_worker_calls_no_update(launch):
    crew = launch(variant(OneOver, faults=[("w0", "loss", 4, SIGKILL)])).ends(-SIGKILL, 0, 0)
    updates = [event for event in crew.events("update") if event["worker"] == "w1"]
    assert all(event["members"] for event in updates) and len(updates) == crew.result("w1")["step"]
    assert len(counts(crew)) == 3 * 13 * 4
    check_against_plain_pytorch(crew)


def test_a_copy_has_the_scheduler_of_the_present_stage(launch):
    def make_state(self):
        stages = [
            lr_scheduler.LinearLR(self.optimizer),
            lr_scheduler.StepLR(self.optimizer, 9, 0.9),
        ]
        schedule = lr_scheduler.SequentialLR(self.optimizer, stages, [3])
        return Script.make_state(self) | {"scheduler": schedule}

    check_against_plain_pytorch(through_a_restart(launch, variant(Script, make_state=make_state)))


def test_a_model_that_a_task_prunes_is_refused_since_no_restart_could_load_it(launch):
    def add_tasks(self):
        self.job.every(lambda: prune.identity(self.model[0], "weight"), steps=5)

    script = variant(Script, add_tasks=add_tasks, update=lambda self: self.optimizer.step())
    crew = launch(script, 2).ends(BROKEN, BROKEN)
    assert "0.weight" in crew.output() and "before you make the Job" in crew.output()
