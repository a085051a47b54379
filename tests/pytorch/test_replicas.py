"""All that ringsum can see of a replica is compared in every step, and copied to a joiner."""

import collections
import contextlib
import copy
import itertools
import threading

import pytest
import ringsum
import torch
from launching import DEVICES, assert_identical
from ringsum.torch import DataParallel, Diverged, Unsupported
from ringsum.torch.buffers import Buffers
from ringsum.torch.cuda import CudaDevice
from ringsum.torch.replica import Replica
from support import until
from torch import nn
from torch.nn.utils import prune
from torch.optim.lr_scheduler import CyclicLR, LambdaLR, ReduceLROnPlateau
from torch.optim.optimizer import register_optimizer_step_post_hook

WIDTH, CHANGE_STEP, JOIN_STEP = 48, 3, 8
START = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.BatchNorm1d(WIDTH), nn.Linear(WIDTH, WIDTH))


class Tally:
    count = 0

    def state_dict(self):
        return {"count": self.count}

    def load_state_dict(self, state):
        self.count = state["count"]


class Script:
    """A plain loop. Each case below changes one part of it."""

    def __init__(self, wrap, rank, workers, **settings):
        self.rank, self.module, self.tally = rank, self.make_module(), Tally()
        self.optimizer = torch.optim.AdamW(self.trained().parameters(), lr=0.01)
        self.model = wrap(self.module, self.optimizer, rank, workers, also=[self.tally], **settings)
        self.made = []

    def make_module(self):
        return copy.deepcopy(START)

    def trained(self):
        return self.module

    def set_up(self):
        self.schedule = LambdaLR(self.optimizer, lambda step: 1 / (1 + step))

    def loop(self, total):
        return self.model.steps(total)

    def before(self, step):
        pass

    def backward(self):
        self.model(torch.randn(8, WIDTH)).square().mean().backward()

    def after(self):
        self.schedule.step()

    def run(self, total=10**6, is_done=lambda _: False):
        with contextlib.closing(self.model):
            self.set_up()
            for step in self.loop(total):
                self.before(step)
                self.backward()
                self.optimizer.step()
                self.optimizer.zero_grad()
                self.tally.count += 1
                self.after()
                self.made.append(step)
                if is_done(self):
                    break

    def state(self):
        saved = self.optimizer.state_dict()
        groups = [(group["lr"], group["params"]) for group in saved["param_groups"]]
        flags = [parameter.requires_grad for parameter in self.module.parameters()]
        return self.module.state_dict(), saved["state"], groups, flags, self.tally.count


class Unfreezing(Script):
    def set_up(self):
        super().set_up()
        self.module[0].requires_grad_(False)

    def before(self, step):
        if step == CHANGE_STEP:
            self.module[0].requires_grad_(True)


class AddingAGroupAtAStep(Script):
    def trained(self):
        return self.module[1:]

    def set_up(self):
        self.module[0].requires_grad_(False)

    def before(self, step):
        if self.is_time(step):
            self.module[0].requires_grad_(True)
            self.optimizer.add_param_group({"params": self.module[0].parameters(), "lr": 0.001})
            self.has_added = True

    def is_time(self, step):
        return step == CHANGE_STEP

    def after(self):
        pass


class AddingAGroupOnce(AddingAGroupAtAStep):
    has_added = False

    def is_time(self, step):
        return step >= CHANGE_STEP and not self.has_added


class DryRun(Script):
    def set_up(self):
        super().set_up()
        for _ in range(3):
            self.backward()
            self.optimizer.zero_grad()


class DryRunThatOverflowsBeforeACollective(Script):
    def set_up(self):
        super().set_up()
        with contextlib.suppress(ringsum.BadInput):
            (self.model(torch.randn(8, WIDTH)).sum() * torch.inf).backward()
        self.optimizer.zero_grad()
        assert self.model.collectives.sum(1) == 2


class DryRunBeforeAWhileLoop(DryRun):
    def loop(self, total):
        while self.model.step < total:
            yield self.model.step


class WarmUpThatIsUndone(Script):
    def set_up(self):
        saved = copy.deepcopy((self.module.state_dict(), self.optimizer.state_dict()))
        for _ in range(2):
            self.backward()
            self.optimizer.step()
            self.optimizer.zero_grad()
        self.module.load_state_dict(saved[0])
        self.optimizer.load_state_dict(saved[1])
        super().set_up()


class LoopThatAJoinerSkips(Script):
    def loop(self, total):
        if self.model.step < CHANGE_STEP:
            yield from self.model.steps(CHANGE_STEP)
        while self.model.step < total:
            yield self.model.step


class ForwardPassBeforeTheUpdate(Script):
    def backward(self):
        super().backward()
        self.model.eval()(torch.ones(1, WIDTH))
        self.model.train()


class AdaptiveLossWeight(Script):
    def backward(self):
        loss = self.model(torch.randn(8, WIDTH)).square().mean()
        (last,) = torch.autograd.grad(loss, self.module[2].weight, retain_graph=True)
        (loss / last.norm()).backward()


class NestedStages(Script):
    def loop(self, total):
        for stop in (2, 4, CHANGE_STEP, total):
            yield from self.model.steps(stop)


class Pruning(Script):
    def make_module(self):
        module = super().make_module()
        prune.identity(module[0], "weight")
        return module

    def before(self, step):
        if step == CHANGE_STEP:
            prune.l1_unstructured(self.module[0], "weight", 0.5)


class MaskThatIsNotPersistent(Script):
    def make_module(self):
        module = super().make_module()
        module.register_buffer("mask", torch.ones(100_000), persistent=False)
        return module

    def before(self, step):
        if step == CHANGE_STEP:
            self.module.mask[::2] = 0

    def state(self):
        return super().state(), self.module.mask


class MaskOfAnotherType(MaskThatIsNotPersistent):
    def before(self, step):
        if step == CHANGE_STEP:
            self.module.mask = torch.arange(100_000) % 2 == 0


class MaskThatAForwardPassSets(MaskThatIsNotPersistent):
    """As in Lightning's `training_step`."""

    def set_up(self):
        super().set_up()
        prune = super().before
        self.module.register_forward_pre_hook(lambda *_: prune(self.model.step))

    def before(self, step):
        pass


class Caches(MaskThatIsNotPersistent):
    """Each worker has its own, beside the mask."""

    sizes = itertools.count(100_000)

    def make_module(self):
        def rebuild(module, _):
            assert len(module.grown) == self.length
            module.filled.fill_(self.rank)
            module.rebuilt = torch.randn(100_000)

        module, self.length = super().make_module(), 100_000
        for name in ("grown", "filled", "rebuilt"):
            module.register_buffer(name, torch.zeros(100_000), persistent=False)
        module.register_buffer("sized", torch.zeros(next(self.sizes)), persistent=False)
        module.register_buffer("expanded", torch.ones(1).expand(100_000), persistent=False)
        module.register_forward_pre_hook(rebuild)
        return module

    def after(self):
        if self.rank == 0:  # As by an evaluation that goes round the wrapper.
            self.length += 1
            self.module.grown = torch.randn(self.length)


class SecondOptimizer(Script):
    def before(self, step):
        if step >= CHANGE_STEP:
            self.optimizer = torch.optim.SGD(self.module.parameters())


class Cyclic(Script):
    """It takes a key out of the state that it loads."""

    def set_up(self):
        self.schedule = CyclicLR(self.optimizer, 0.001, 0.01, 5)


class SchedulerOfItsOwn(Script):
    class Noam(Tally):
        def step(self):
            self.count += 1
            self.optimizer.param_groups[0]["lr"] = 0.01 / self.count

    def set_up(self):
        self.schedule = self.Noam()
        self.schedule.optimizer = self.optimizer


class SchedulerThatHoldsAnother(Script):
    def set_up(self):
        super().set_up()
        self.schedule.then = CyclicLR(self.optimizer, 0.001, 0.01, 5)


class OddOptimizerState(Script):
    def after(self):
        state = self.optimizer.state[weight := self.module[0].weight]
        state.setdefault("master", weight.detach().double()).add_(1e-12)
        state.setdefault("norms", collections.deque(maxlen=3)).append(self.model.step)


class LateScheduler(Script):
    def set_up(self):
        assert self.model.step >= 0
        super().set_up()


class SchedulerAfterADryRun(Script):
    def set_up(self):
        self.backward()
        self.optimizer.zero_grad()
        self.schedule = ReduceLROnPlateau(self.optimizer, factor=0.99, patience=1)

    def after(self):
        self.schedule.step(self.model.step)


class SchedulerFirst(Script):
    def before(self, step):
        self.schedule.step()

    def after(self):
        pass


class OldCheckpointAfterReadingTheStep(Script):
    def set_up(self):
        super().set_up()
        assert self.model.step >= 0
        self.tally.load_state_dict({"count": 0})


class Accumulating(Script):
    """Without `no_sync`, so each pass is a step of the ring."""

    def before(self, step):
        assert self.model.collectives.mean(step) == step
        for number in range(3):
            self.backward()
            assert self.model.collectives.mean([self.model.step, number])[1] == number


class TakingTurns(Script):
    """As a GAN's critic and generator do."""

    def __init__(self, wrap, *place, **settings):
        def with_critic(module, optimizer, *place, **settings):
            self.critic = torch.optim.AdamW(module[2].parameters())
            return wrap(module, [self.critic, optimizer], *place, **settings)

        super().__init__(with_critic, *place, **settings)

    def trained(self):
        return self.module[:2]

    def before(self, step):
        for _ in range(3):
            self.module.zero_grad()
            self.backward()
            self.critic.step()
        self.module.zero_grad()


class AccumulatingOverTurns(Script):
    def loop(self, total):
        for step in self.model.steps(total):
            assert self.model.collectives.mean(step) == step
            if (step + 1) % 4:
                with self.model.no_sync():
                    self.backward()
            else:
                yield step


@pytest.fixture
def wrap(job):
    models = []

    def wrap(module, optimizer, rank=0, workers=1, **settings):
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        models.append(
            DataParallel(module, optimizer, name=f"w{rank}", workers=workers, **place, **settings)
        )
        return models[-1]

    yield wrap
    job.each(models, DataParallel.close)


@pytest.mark.filterwarnings("ignore:.*lr_scheduler.step", "ignore:Optimizer.load_state_dict")
@pytest.mark.parametrize(
    "kind",
    [
        Unfreezing,
        AddingAGroupAtAStep,
        AddingAGroupOnce,
        DryRun,
        DryRunThatOverflowsBeforeACollective,
        DryRunBeforeAWhileLoop,
        WarmUpThatIsUndone,
        LoopThatAJoinerSkips,
        ForwardPassBeforeTheUpdate,
        AdaptiveLossWeight,
        NestedStages,
        Pruning,
        MaskThatIsNotPersistent,
        MaskOfAnotherType,
        MaskThatAForwardPassSets,
        Caches,
        SecondOptimizer,
        Cyclic,
        SchedulerOfItsOwn,
        SchedulerThatHoldsAnother,
        OddOptimizerState,
        LateScheduler,
        SchedulerAfterADryRun,
        SchedulerFirst,
        OldCheckpointAfterReadingTheStep,
        Accumulating,
        TakingTurns,
        AccumulatingOverTurns,
    ],
)
def test_a_worker_that_runs_the_script_from_its_top_ends_as_the_others(job, wrap, kind, caplog):
    together, has_failed = {}, threading.Event()

    def is_done(script):
        together[script] = together.get(script, 0) + (len(script.model.last_step.members) == 3)
        return together[script] == 3 or has_failed.is_set()

    scripts = job.each(range(2), lambda rank: kind(wrap, rank, 2, quorum_timeout=0))
    running = [job.start(script.run, is_done=is_done) for script in scripts]
    until(lambda: len(scripts[0].made) > JOIN_STEP or running[0].done())
    try:
        scripts.append(kind(wrap, 2, 2))
        scripts[2].run(is_done=is_done)
    finally:
        if together.get(scripts[-1]) != 3:
            has_failed.set()
    [each.result() for each in running]
    assert_identical([script.state() for script in scripts])
    assert scripts[2].made[0] >= JOIN_STEP
    assert ("fetched again" in caplog.text) == (kind is DryRunBeforeAWhileLoop)
    assert ("DataParallel was not given" in caplog.text) == (kind is SecondOptimizer)


@pytest.mark.parametrize("kind", [Accumulating, TakingTurns])
@pytest.mark.parametrize("fatal_pass", [6, 7])
def test_a_worker_that_dies_between_the_passes_of_one_update_comes_back(
    job, wrap, kind, fatal_pass, caplog
):
    """The ring cannot go on without it, so its copy is from that very pass."""

    class Dying(kind):
        def backward(self):
            if self.model.ring.next_step == fatal_pass:
                self.model.ring._detach()
                raise ProcessLookupError
            super().backward()

    def run(script):
        with contextlib.suppress(ProcessLookupError):
            return script.run(5) or script
        (again := kind(wrap, 1, 2, min_workers=2)).run(5)
        assert again.made == [1, 2, 3, 4]
        return again

    scripts = job.each(range(2), lambda rank: [kind, Dying][rank](wrap, rank, 2, min_workers=2))
    assert_identical([script.state() for script in job.each(scripts, run)])
    assert "fetched again" not in caplog.text


@pytest.mark.parametrize("freezes", [False, True])
def test_a_copy_that_comes_in_another_pass_of_the_update_is_not_used(job, wrap, freezes):
    class Refetching(TakingTurns):
        def backward(self):
            is_generators = self.model._progress.passes == 3
            self.module[:2].requires_grad_(is_generators or not freezes)
            self.module[2].requires_grad_(not (is_generators and freezes))
            if self.rank == 2 and self.model.ring.next_step % 4 == 3 and len(self.made) in (1, 3):
                until(lambda: scripts[0].model.ring.next_step > self.model.ring.next_step + 9)
                self.model.ring._reload()
            kept.append(self.module[0].weight.requires_grad == (is_generators or not freezes))
            super().backward()

    def is_done(script):
        return script.model.collectives.mean(script.rank == 2 and len(script.made) > 6)

    settings, kept = {"history": 2, "straggler_wait": 0.1}, []
    scripts = job.each(range(3), lambda rank: Refetching(wrap, rank, 3, **settings))
    job.each(scripts, lambda script: script.run(is_done=is_done))
    assert all(kept)
    assert_identical([script.state() for script in scripts])


@pytest.mark.parametrize("kind", [Script, Accumulating, TakingTurns])
def test_several_passes_in_a_loop_with_no_known_top_are_warned_of(wrap, kind, caplog):
    type("Case", (kind,), {"loop": DryRunBeforeAWhileLoop.loop})(wrap, 0, 1).run(12)
    assert caplog.text.count("cannot find its place") == (kind is not Script)


@pytest.mark.parametrize("kind", [Accumulating, TakingTurns, AccumulatingOverTurns])
def test_steps_counts_turns_as_range_does_and_flushes_at_their_end(wrap, kind, monkeypatch):
    if kind is TakingTurns:  # It throws the generator's gradients away, so every step would flush.
        monkeypatch.setattr("ringsum.torch.discards._RECENT_STEPS", 0)
    script, flushed = kind(wrap, 0, 1), []
    script.model.flush_every(8)
    script.run(16, lambda _: script.model.last_step.flushed and flushed.append(script.model.step))
    assert script.made == ([3, 7, 11, 15] if kind is AccumulatingOverTurns else [*range(16)])
    assert flushed == [8, 16]


@pytest.mark.parametrize("reads_step", [False, True])
def test_a_loop_over_range_does_not_go_on_with_a_later_model(job, wrap, reads_step):
    class Counting(Script):
        def loop(self, total):
            return DryRunBeforeAWhileLoop.loop(self, total) if reads_step else range(total)

        def before(self, step):
            if (self.rank, len(self.made)) == (2, 2):
                self.model.ring._reload()

    scripts = job.each(range(3), lambda rank: Counting(wrap, rank, 3, straggler_wait=0.1))
    *others, last = job.errors(scripts, lambda script: script.run(30))
    assert others == [None, None] and (not last if reads_step else "lags" in str(last))


def test_a_wrapper_that_ends_during_another_ones_update_does_not_break_that(wrap):
    """In one process a collection, or another thread, can do so at any time."""
    first = Script(wrap, 0, 1, job="first")
    with register_optimizer_step_post_hook(lambda *_: first.model.close()):
        Script(wrap, 0, 1, job="second").run(1)


def test_a_step_that_is_always_left_out_is_refused(wrap):
    with pytest.raises(Unsupported, match="step 0 has come 1000 times"):
        for turn, _ in enumerate(Script(wrap, 0, 1).model.steps(2)):
            assert turn < 2000


@pytest.mark.parametrize("accumulates", [False, True])
def test_a_graph_that_was_cut_adds_no_gradient_once_its_worker_is_level(wrap, accumulates):
    model = Script(wrap, 0, 1).model
    model._sits_out = True
    loss = model(torch.randn(8, WIDTH)).sum()
    loss.backward(retain_graph=True)
    with model.no_sync() if accumulates else contextlib.nullcontext():
        loss.backward()
    if accumulates:
        model(torch.randn(8, WIDTH)).sum().backward()
    assert (model.last_step.number, model.last_step.members) == (1, ())


def test_parameters_that_ddp_would_keep_local_are_refused(wrap):
    module = copy.deepcopy(START)
    nn.parallel.DistributedDataParallel._set_params_and_buffers_to_ignore_for_model(
        module, ["0.bias"]
    )
    with pytest.raises(Unsupported, match="local"):
        wrap(module, torch.optim.SGD(module.parameters()))


def test_a_second_weight_for_one_step_is_refused(wrap):
    model = (script := Script(wrap, 0, 1)).model
    with model.no_sync():
        model.weigh(3)
        script.backward()
    model.weigh(3)
    with pytest.raises(Unsupported, match="one weight"):
        model.weigh(5)


def test_a_loader_inside_a_turn_of_steps_is_refused_at_its_second_step(wrap):
    model = Script(wrap, 0, 1).model
    loader = ringsum.torch.Loader(model, torch.utils.data.DataLoader(torch.randn(32, WIDTH), 4))
    for x, _ in zip(loader, model.steps(3), strict=False):
        model(x).sum().backward()
    with pytest.raises(Unsupported, match=r"loader\.epochs"):
        for _ in model.steps(5):
            for x in loader:
                model(x).sum().backward()


@pytest.mark.parametrize("batches", [2, 3, 4])
def test_a_loop_that_counts_from_0_in_each_epoch_is_refused_or_warned_of(wrap, batches, caplog):
    class Epochs(Script):
        def loop(self, total):
            for _ in range(3):
                yield from itertools.islice(self.model.steps(total), batches)

    refusal = pytest.raises(Unsupported, match="the step to stop at")
    with refusal if batches >= 3 else contextlib.nullcontext():
        Epochs(wrap, 0, 1).run(3)
    assert ("the step to stop at" in caplog.text) == (batches < 3)


@pytest.mark.parametrize("kind", [DryRun, WarmUpThatIsUndone])
def test_a_dry_run_takes_no_step_from_the_loop(wrap, kind):
    (script := kind(wrap, 0, 1)).run(4)
    assert script.made == [0, 1, 2, 3]


def test_a_joiner_that_differs_in_what_it_has_just_fetched_again_raises(job, wrap):
    scripts, has_failed = job.each(range(2), lambda r: Script(wrap, r, 2)), threading.Event()

    def is_done(script):
        return script.model.collectives.mean(has_failed.is_set())

    running = [job.start(script.run, is_done=is_done) for script in scripts]
    until(lambda: scripts[0].made)
    (joiner := Script(wrap, 2, 2)).tally.fingerprint = bytes
    try:
        with pytest.raises(Diverged, match="Tally"):
            joiner.run()
    finally:
        has_failed.set()
    [each.result() for each in running]


def test_an_optimizer_whose_state_cannot_be_copied_is_refused_at_once(wrap):
    class Odd(Script):
        def after(self):
            self.optimizer.state[self.module[0].weight]["seen"] = set()

    with pytest.raises(Unsupported, match="holds a set"):
        Odd(wrap, 0, 1).run(2)


def test_a_buffer_that_is_resized_by_the_first_pass_is_refused_with_the_way_round(wrap):
    module = Tables(1)
    module.register_forward_pre_hook(lambda _, x: (module.table.resize_(9), x)[1])
    with pytest.raises(Unsupported, match="run one forward pass before"):
        wrap(module, torch.optim.SGD(module.parameters()))(torch.ones(WIDTH)).sum().backward()


@pytest.mark.parametrize("is_alike", [False, True])
def test_a_buffer_that_the_first_pass_makes_is_compared(job, wrap, is_alike):
    def train(rank):
        module = Tables(1)
        module.register_buffer("mean", None)
        model = wrap(module, torch.optim.SGD(module.parameters()), rank, 2)
        with contextlib.closing(model):
            for _ in model.steps(2):
                module.mean = torch.full([3], 1.0 if is_alike else 1.0 + rank)
                model(torch.ones(WIDTH)).sum().backward()

    errors = job.errors(range(2), train)
    assert [*map(type, errors)] == [type(None) if is_alike else Diverged] * 2
    assert is_alike or all("persistent=False" in str(each) for each in errors)


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="a lazy view has no bytes of its own")
@pytest.mark.parametrize("is_late", [False, True])
def test_a_buffer_may_be_a_conjugates_view(job, wrap, is_late):
    def train(rank):
        module, phase = Tables(1), torch.full([3], 1j).conj()
        module.register_buffer("phase", None if is_late else phase)
        model = wrap(module, torch.optim.SGD(module.parameters()), rank, 2)
        module.phase = phase
        with contextlib.closing(model):
            for _ in model.steps(2):
                model(torch.ones(WIDTH)).sum().backward()

    job.each(range(2), train)


class Tables(nn.Linear):
    def __init__(self, size):
        super().__init__(WIDTH, WIDTH)
        self.register_buffer("table", torch.zeros(size))
        self.teacher = nn.Parameter(torch.zeros(3), requires_grad=False)


def first_moment(script):
    return script.optimizer.state[script.module.weight]["exp_avg"]


HARMS = {
    "model.step": lambda script: setattr(script.model, "step", 1),
    "weights": lambda script: script.module.teacher.add_(1),
    "buffers": lambda script: script.module.table.data[12345].add_(1),
    "requires_grad": lambda script: script.module.bias.requires_grad_(False),
    "parameter groups": lambda script: script.optimizer.param_groups[0].update(eps=1e-7),
    "optimizer state": lambda script: first_moment(script).zero_(),
    "schedulers": lambda script: setattr(script.schedule, "last_epoch", 100),
    "tracked Tally": lambda script: script.tally.load_state_dict({"count": 100}),
}


@pytest.mark.parametrize("part", HARMS)
def test_a_worker_that_differs_is_stopped_alone_at_once_and_told_in_what(job, wrap, part):
    class Harmed(Script):
        def make_module(self):
            return Tables(100_000)

        def before(self, step):
            if (self.rank, step) == (1, 2):
                HARMS[part](self)

    scripts = job.each(range(3), lambda rank: Harmed(wrap, rank, 3))
    first, harmed, last = job.errors(scripts, lambda script: script.run(4))
    assert (first, type(harmed), last) == (None, Diverged, None)
    assert scripts[1].made == [0, 1]
    assert [each for each in HARMS if each in str(harmed).partition(". What")[0]] == [part]


def test_a_loss_scale_that_differs_is_named(job, wrap):
    def train(rank):
        module, scaler = copy.deepcopy(START), torch.amp.GradScaler("cpu", 2 if rank else 4)
        model = wrap(module, torch.optim.SGD(module.parameters()), rank, 3, scaler=scaler)
        scaler.scale(model(torch.randn(8, WIDTH)).sum()).backward()

    harmed, *others = job.errors(range(3), train)
    assert "in: GradScaler." in str(harmed) and others == [None, None]


@pytest.mark.parametrize(("size", "shared"), [(64, ()), (100_000, ["table"]), (100_000, ())])
def test_a_codebook_that_changes_through_data_is_the_first_members_or_refused(
    job, wrap, size, shared
):
    def train(rank):
        module = Tables(size)
        module.register_forward_pre_hook(lambda _, x: (module.table.data[7].add_(1 + rank), x)[1])
        optimizer = torch.optim.SGD(module.parameters())
        wrap(module, optimizer, rank, 2, shared_buffers=shared)(torch.ones(WIDTH)).sum().backward()
        assert module.table[7] == 1

    errors = job.errors(range(2), train)
    if size == 64 or shared:
        assert errors == [None, None]
    else:
        assert all("shared_buffers=" in str(error) for error in errors)


@pytest.mark.parametrize("size", [64, 100_000])
def test_a_buffer_that_is_not_persistent_is_the_first_members_or_warned_of(job, wrap, size, caplog):
    def train(rank):
        module = nn.Linear(WIDTH, WIDTH)
        for name, length in (("cache", 1), ("mean", size)):
            module.register_buffer(name, torch.zeros(length), persistent=False)
        module.register_forward_pre_hook(lambda _, x: (module.mean.add_(1 + rank), x)[1])
        model = wrap(module, torch.optim.SGD(module.parameters()), rank, 2)
        for step in model.steps(3):
            with torch.inference_mode():
                module.cache = torch.full([1 + (step == rank)], 1.0 + rank)
            model(torch.ones(WIDTH)).sum().backward()
            assert module.cache[0] == (1 if step == 2 else 1 + rank)
        return module.mean[7].item()

    assert job.each(range(2), train) == ([3, 3] if size == 64 else [3, 6])
    assert caplog.text.count("shared_buffers=") == (0 if size == 64 else 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a cache")
def test_a_mask_that_is_not_persistent_is_copied_after_it_has_grown():
    def replica(module):
        module.register_buffer("mask", torch.ones(100_000), persistent=False)
        return Replica(module, Buffers(module, ()), [], [], None, [], True)

    giver, taker = map(replica, modules := [nn.Linear(1, 1), nn.Linear(1, 1)])
    modules[0].mask = torch.zeros(200_000)
    header, buffers = giver.describe()
    for ours, theirs in zip(taker.prepare(header), buffers, strict=True):
        ours[:] = theirs
    taker.loaded()
    assert modules[1].mask.equal(modules[0].mask)


def test_a_large_buffer_that_is_not_persistent_starts_alike_and_is_compared(job, wrap):
    def train(rank):
        module = nn.Linear(WIDTH, WIDTH)
        module.register_buffer("table", torch.full([100_000], 1.0 + rank), persistent=False)
        model = wrap(module, torch.optim.SGD(module.parameters()), rank, 3)
        with contextlib.closing(model):
            for step in model.steps(3):
                module.table[7] += (rank, step) == (1, 1)
                model(torch.ones(WIDTH)).sum().backward()
        assert module.table.eq(1).all()

    first, harmed, last = job.errors(range(3), train)
    assert (first, type(harmed), last) == (None, Diverged, None)
    assert "buffers ['table']" in str(harmed)


@pytest.mark.parametrize("is_called", [False, True])
def test_a_cache_that_is_rebuilt_outside_the_wrapper_stays_a_workers_own(job, wrap, is_called):
    """With the wrapper in use, that is told by a type that only some have changed."""

    def train(rank):
        module = nn.Linear(WIDTH, WIDTH)
        module.register_buffer("cache", torch.zeros(100_000), persistent=False)
        model = wrap(module, torch.optim.SGD(module.parameters()), rank, 2)
        kind = torch.float16 if is_called and rank else torch.float32
        for _ in model.steps(3):
            module.cache = torch.full([100_000], rank, dtype=kind)
            (model if is_called else module)(torch.ones(WIDTH)).sum().backward()
        return module.cache[0].item()

    assert job.each(range(2), train) == [0, 1]


@pytest.mark.parametrize("fault", ["overflow", "first member leaves", "all are idle"])
def test_buffers_are_alike_after_a_step_that_could_not_carry_them(job, wrap, fault):
    def train(rank):
        module, scaler = copy.deepcopy(START), torch.amp.GradScaler("cpu")
        model = wrap(module, torch.optim.SGD(module.parameters()), rank, 3, scaler=scaler)
        everyone.wait()
        factor = torch.inf if (fault, rank) == ("overflow", 2) else 1
        loss = model(torch.randn(8, WIDTH)).sum() * factor
        own = module[1].running_mean.clone()
        if (fault, rank) == ("first member leaves", 0):
            until(lambda: all(each.ring._is_in_call for each in waiting) and len(waiting) == 2)
            model.close()
        else:
            waiting.append(model)
            model._is_idle = fault == "all are idle"
            scaler.scale(loss).backward()
        return own, module[1].running_mean

    everyone, waiting = threading.Barrier(3), []
    own, taken = zip(*job.each(range(3), train)[fault == "first member leaves" :], strict=True)
    assert_identical([own[0], *taken])


@pytest.mark.parametrize("when", [0, 2])
@pytest.mark.parametrize("setters", [[0], [0, 1]])
def test_a_buffer_that_rank_0_alone_sets_is_refused_in_that_step(job, wrap, setters, when):
    def train(rank):
        model = wrap(module := Tables(3), torch.optim.SGD(module.parameters()), rank, 2)
        for step in model.steps(when + 1):
            module.table.data[0] += step == when and rank in setters
            model(torch.ones(WIDTH)).sum().backward()

    first, second = job.errors(range(2), train)
    assert first is None and ("set it alike" in str(second) if setters == [0] else second is None)


def test_tracked_objects_start_as_one_workers(job, wrap):
    def train(rank):
        module, average = copy.deepcopy(START), nn.Linear(2, 2)
        also = [average, counters := {"batches": rank, f"only of {rank}": 1.5}]
        model = wrap(module, torch.optim.SGD(module.parameters()), rank, 2, also=also)
        model(torch.randn(8, WIDTH)).sum().backward()
        return average.state_dict(), counters

    assert_identical(job.each(range(2), train))


def gradient_of(module, x):
    return torch.autograd.grad(module(x).square().sum(), module.weight)[0]


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize(
    "view", [lambda g: g.view(-1), torch.Tensor.detach], ids=["view", "detach"]
)
def test_a_view_of_a_gradient_that_was_taken_once_shows_every_average(job, wrap, device, view):
    inputs = torch.randint(-3, 3, (4, 2, WIDTH), device=device).float()

    def train(rank):
        module, kept = nn.Linear(WIDTH, WIDTH, device=device), None
        model = wrap(module, torch.optim.SGD(module.parameters()), rank, 2, bits=32)
        for both in inputs:
            with torch.autograd.set_multithreading_enabled(False):
                model(both[rank]).square().sum().backward()
            kept = view(module.weight.grad) if kept is None else kept
            torch.testing.assert_close(kept.view(WIDTH, WIDTH), gradient_of(module, both) / 2)
            model.zero_grad(set_to_none=False)

    job.each(range(2), train)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("sets_to_none", [True, False])
def test_an_average_is_not_copied_when_the_script_has_no_view(
    wrap, device, sets_to_none, monkeypatch
):
    """PyTorch counts a real device's uploads as writes, and no other way of placing an average."""
    uploads, upload = [], CudaDevice.upload

    def noting(self, copies, after):
        uploads.extend(target.untyped_storage().data_ptr() for _, target in copies)
        return upload(self, copies, after)

    monkeypatch.setattr(CudaDevice, "upload", noting)
    module = nn.Linear(WIDTH, WIDTH, device=device)
    model = wrap(module, torch.optim.SGD(module.parameters()))
    for _ in range(4):
        seen = []
        hook = module.weight.register_post_accumulate_grad_hook(
            lambda p, seen=seen: seen.append((p.grad, p.grad._version))
        )
        model(torch.ones(WIDTH, device=device)).sum().backward()
        hook.remove()
        gradient, version = seen[0]
        assert gradient._version == version + uploads.count(gradient.untyped_storage().data_ptr())
        uploads.clear()
        model.zero_grad(sets_to_none)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("calls", ["the wrapper", "the module"])
def test_a_hook_that_is_added_after_wrapping_changes_what_is_summed(wrap, device, calls):
    module, x = nn.Linear(WIDTH, WIDTH, device=device), torch.randn(WIDTH, device=device)
    model = wrap(module, torch.optim.SGD(module.parameters()), bits=32)
    module.weight.register_post_accumulate_grad_hook(lambda p: setattr(p, "grad", p.grad.tril()))
    (model if calls == "the wrapper" else module)(x).square().sum().backward()
    assert torch.equal(module.weight.grad, gradient_of(module, x).tril())


def test_an_optimizer_cannot_step_from_a_hook(wrap):
    module = nn.Linear(WIDTH, WIDTH, bias=False)
    optimizer = torch.optim.SGD(module.parameters())
    module.weight.register_post_accumulate_grad_hook(lambda _: optimizer.step())
    with pytest.raises(Unsupported, match="inside backward"):
        wrap(module, optimizer)(torch.ones(WIDTH)).sum().backward()
