"""A script trains from the right weights, with the right answers, or is told that it cannot."""

import contextlib
import copy
import sys
import threading

import pytest
import ringsum
import torch
from ringsum.torch import DataParallel, Diverged, Loader, Unsupported
from ringsum.torch.copies import _spoil
from ringsum.torch.private import GraphCutter
from support import until
from torch import nn
from torch.nn.utils import prune
from torch.utils.data import DataLoader

WIDTH = 64
START = nn.Linear(WIDTH, WIDTH)


@pytest.fixture
def wrap(job):
    models = []

    def wrap(rank=0, workers=1, saved=None, **settings):
        module = copy.deepcopy(START)
        optimizer = torch.optim.AdamW(module.parameters())
        if saved:
            optimizer.load_state_dict(saved)
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        models.append(
            DataParallel(module, optimizer, name=f"w{rank}", workers=workers, **place, **settings)
        )
        return models[-1], optimizer

    yield wrap
    job.errors(models, DataParallel.close)


def train(model, optimizer, scale=1.0):
    (scale * model(torch.randn(8, WIDTH)).square().mean()).backward()
    norm = sum(p.grad.square().sum() for p in model.parameters())
    optimizer.step()
    optimizer.zero_grad()
    return norm


@contextlib.contextmanager
def running(job, wrap):
    """Two workers that have made some steps, and go on until the block ends."""
    stop, made = threading.Event(), []

    def worker(rank):
        model, optimizer = wrap(rank, 2)
        for step in model.steps(10**9):
            train(model, optimizer)
            made.append(step)
            if model.collectives.max(stop.is_set()):
                break

    workers = [job.start(worker, rank) for rank in range(2)]
    until(lambda: len(made) > 6 or workers[0].done())
    try:
        yield
    finally:
        stop.set()
    [each.result() for each in workers]


def test_the_only_member_of_a_step_does_not_outvote_the_sound_replicas(job, wrap):
    def worker(rank):
        model, optimizer = wrap(rank, 4)
        for step in model.steps(3):
            if step == 1 and rank == 0:
                model.module.bias.data[0] = 64
            model._is_idle = step == 1 and rank > 0  # As in an epoch's last step.
            train(model, optimizer)

    errors = job.errors(range(4), worker)
    assert isinstance(errors[0], Diverged) and errors[1:] == [None] * 3


@pytest.mark.parametrize("is_put_back", [False, True])
def test_weights_that_are_loaded_in_place_get_no_residual_of_the_old_ones(wrap, is_put_back):
    """`torch.distributed.checkpoint` writes through `state_dict()`, and only then loads that."""
    model, optimizer = wrap()

    def load(values):
        state = model.state_dict()
        for key, value in values.items():
            state[key].copy_(value)
        model.load_state_dict(state)

    old = copy.deepcopy(model.state_dict())
    train(model, optimizer, 100)
    new = copy.deepcopy(model.state_dict())
    load(old)
    if is_put_back:
        load(new)
    assert (train(model, optimizer, 0) > 0) == is_put_back
    assert len(model.ring.write_offs) == (not is_put_back)


def test_a_scripts_own_change_of_the_weights_is_not_taken_for_a_rollback(job, wrap):
    def worker(rank):
        model, optimizer = wrap(rank, 3)
        for _ in model.steps(3):
            train(model, optimizer, 100)
            if rank == 0:
                model.state_dict()  # To save it.
            model.module.weight.data.mul_(0.99)
            own = copy.deepcopy(model.module.state_dict())
            model.module.load_state_dict(START.state_dict())  # To evaluate an average.
            model.module.load_state_dict(own)
        assert not model.ring.write_offs

    assert job.errors(range(3), worker) == [None] * 3


def test_a_rollback_through_a_state_dict_of_an_earlier_step_gets_no_residual(wrap):
    model, optimizer = wrap()
    old = copy.deepcopy(state := model.state_dict())
    train(model, optimizer, 100)
    for key, value in old.items():
        state[key].copy_(value)
    model.load_state_dict(state)
    assert train(model, optimizer, 0) == 0


def test_wrapping_needs_none_of_the_hooks_that_came_with_pytorch_2_5(wrap, monkeypatch):
    for name in ("register_state_dict_post_hook", "register_load_state_dict_pre_hook"):
        monkeypatch.delattr(nn.Module, name, raising=False)
    train(*wrap())


def trained_optimizer(wrap, *stops):
    model, optimizer = wrap(job="earlier")
    for stop in stops:
        for _ in model.steps(stop):
            train(model, optimizer)
    return copy.deepcopy(optimizer.state_dict())


def own_optimizer(wrap, *stops, is_in_loop=True):
    """From an earlier run of the same job, by the same command."""
    model, optimizer = wrap()
    with contextlib.closing(model):
        for stop in stops:
            for _ in model.steps(stop):
                train(model, optimizer)
                inside = copy.deepcopy(optimizer.state_dict())
        return inside if is_in_loop else copy.deepcopy(optimizer.state_dict())


@pytest.mark.parametrize("way", ["flush", "log"])
def test_a_warm_start_is_noticed_whatever_else_the_set_up_does(wrap, way):
    model, _ = wrap(saved=trained_optimizer(wrap, 2))
    model.flush_at(5) if way == "flush" else print(model.step)
    with pytest.raises(Unsupported, match="may mean 5 steps or 3"):
        next(model.steps(5))


def test_a_script_with_a_loop_for_each_epoch_resumes_from_its_optimizer(wrap):
    model, _ = wrap(saved=own_optimizer(wrap, 2, 4, is_in_loop=False))
    assert next(model.steps(6)) == 4


def test_another_jobs_optimizer_does_not_shorten_a_loop_in_silence(wrap):
    model, optimizer = wrap()
    for step in model.steps(4):
        train(model, optimizer)
        if step == 1:
            saved = copy.deepcopy(optimizer.state_dict())

    def steps(name, span):
        model, optimizer = wrap(saved=saved, job=name)
        return [step for step in model.steps(*span(model)) if train(model, optimizer)]

    with pytest.raises(Unsupported, match="may mean 5 steps or 3"):
        steps("unclear", lambda _: [5])
    with pytest.raises(Unsupported, match="may mean 5 steps or 3"):
        steps("read", lambda model: [model.step + 3])
    assert steps("resumed", lambda _: [4]) == [2, 3]
    assert steps("extended", lambda model: [model.step, model.step + 3]) == [2, 3, 4]
    assert steps("tuned", lambda _: [0, 5]) == [0, 1, 2, 3, 4]


def test_a_restart_that_copies_the_weights_of_now_into_a_second_model_is_refused(job, wrap):
    with running(job, wrap):
        model, optimizer = wrap(2, 2)
        reference = nn.Linear(WIDTH, WIDTH)
        reference.load_state_dict(model.module.state_dict())
        with contextlib.closing(model), pytest.raises(Unsupported, match="another model"):
            next(train(model, optimizer) for _ in model.steps(10**9))


def test_a_second_model_may_equal_the_job_in_what_no_optimizer_updates(job):
    stop, started = threading.Event(), threading.Event()

    def worker(rank):
        module, _teacher = nn.Linear(WIDTH, WIDTH), copy.deepcopy(START)
        optimizer = torch.optim.AdamW([module.bias])
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        model = DataParallel(module, optimizer, name=f"w{rank}", workers=2, **place)
        with contextlib.closing(model):
            if rank < 2:
                module.load_state_dict(START.state_dict())
            for step in model.steps(10**9):
                train(model, optimizer)
                if rank == 2 or model.collectives.max(stop.is_set()):
                    return
                if step == 2:
                    started.set()

    founders = [job.start(worker, rank) for rank in range(2)]
    started.wait()
    error = job.start(worker, 2).exception()
    stop.set()
    [each.result() for each in founders]
    assert error is None


def test_a_restart_that_clones_the_weights_of_now_is_refused(job, wrap):
    with running(job, wrap):
        model, optimizer = wrap(2, 2)
        anchor = [parameter.detach().clone() for parameter in model.parameters()]
        with contextlib.closing(model), contextlib.suppress(Unsupported):
            next(train(model, optimizer) for _ in model.steps(10**9))
            assert torch.equal(anchor[0], START.weight)


@pytest.mark.parametrize("fetches_again", [False, True])
def test_a_restart_cannot_read_a_clone_that_it_made_after_a_look_at_a_batch(
    job, wrap, fetches_again
):
    stop, started = threading.Event(), threading.Event()

    def worker(rank):
        model, optimizer = wrap(rank, 2)
        loader = Loader(model, DataLoader(range(10**6)))
        if fetches_again and rank == 2:
            until(lambda: model.ring.behind > 1)
            nn.init.zeros_(model.module.weight)
        next(iter(loader))
        anchor = model.module.weight.detach().clone()
        with contextlib.closing(model):
            for step, _ in enumerate(loader):
                assert torch.equal(anchor, START.weight)
                train(model, optimizer)
                if model.collectives.max(stop.is_set()):
                    return
                if step == 2:
                    started.set()

    founders = [job.start(worker, rank) for rank in range(2)]
    until(lambda: started.is_set() or founders[0].done())
    error = job.start(worker, 2).exception()
    stop.set()
    [each.result() for each in founders]
    assert isinstance(error, Unsupported) and "before wrapping" in str(error), error


def test_a_restart_may_clone_the_weights_if_it_never_reads_the_clone(job, wrap, tmp_path):
    with running(job, wrap):
        model, optimizer = wrap(2, 2)
        best = copy.deepcopy(model.module.state_dict())
        view = best["weight"].view(-1)
        with contextlib.closing(model):
            next(train(model, optimizer) for _ in model.steps(10**9))
            for use in (
                lambda: view + 1,
                lambda: torch.save(best, tmp_path / "best.pt"),
                lambda: copy.deepcopy(best),
                lambda: copy.deepcopy(START).load_state_dict(best),
                lambda: torch._foreach_lerp_([*best.values()], [*model.parameters()], 0.1),
            ):
                with pytest.raises((Unsupported, RuntimeError), match="before wrapping"):
                    use()
            for name, value in model.module.state_dict().items():
                assert best[name].shape == value.shape
                best[name].copy_(value)
            torch.testing.assert_close(best, model.module.state_dict(), rtol=0, atol=0)


def spoilt():
    _spoil([clone := torch.ones(2)])
    return clone


def test_one_clone_of_a_restart_is_not_made_good_by_another():
    with pytest.raises(Unsupported):
        spoilt().copy_(spoilt(), True)


@pytest.mark.filterwarnings("ignore:To copy construct")
def test_a_restart_cannot_read_a_clone_through_a_tensors_constructor():
    with pytest.raises(RuntimeError, match="before wrapping"):
        torch.tensor(spoilt()).sum()
    with pytest.raises(RuntimeError, match="before wrapping"):
        torch.zeros(2).set_(spoilt()).sum()
    with pytest.raises(RuntimeError, match="before wrapping"):
        (holder := nn.Parameter(torch.zeros(2))).data = spoilt()
        holder.sum()


IN_NUMPY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no search finds an array")


@pytest.mark.parametrize("how", ["tensor", "vector", pytest.param("array", marks=IN_NUMPY)])
def test_a_restart_that_flattens_the_weights_of_now_is_refused(job, wrap, how):
    with running(job, wrap):
        model, optimizer = wrap(2, 2)
        flat = model.module.weight.detach().flatten()
        anchor = flat.numpy().copy() if how == "array" else flat.clone()
        if how == "vector":
            anchor = nn.utils.parameters_to_vector(model.parameters()).detach()
        with contextlib.closing(model), contextlib.suppress(Unsupported):
            next(train(model, optimizer) for _ in model.steps(10**9))
            assert torch.equal(torch.as_tensor(anchor[: WIDTH**2]), START.weight.flatten())


def test_a_restart_cannot_read_a_transposed_clone_of_the_weights_of_now(job, wrap):
    with running(job, wrap):
        model, optimizer = wrap(2, 2)
        anchor = model.module.weight.detach().view(2, -1).t().contiguous()  # Not a square.
        with contextlib.closing(model):
            next(train(model, optimizer) for _ in model.steps(10**9))
            with pytest.raises(Unsupported, match="before wrapping"):
                anchor.sum()


def test_nor_one_that_is_permuted_in_three_dimensions(job, wrap):
    with running(job, wrap):
        model, optimizer = wrap(2, 2)
        anchor = model.module.weight.detach().view(2, 4, -1).permute(2, 0, 1).contiguous()
        with contextlib.closing(model):
            next(train(model, optimizer) for _ in model.steps(10**9))
            with pytest.raises(Unsupported, match="before wrapping"):
                anchor.sum()


def test_a_restart_may_hold_the_weights_of_now_in_a_checkpoint_or_in_its_loop(job, wrap, tmp_path):
    with running(job, wrap):
        model, optimizer = wrap(2, 2)
        torch.save(model.state_dict(), tmp_path / "now.pt")
        held = [torch.load(tmp_path / "now.pt"), copy.deepcopy(model.state_dict())]
        model.load_state_dict(held[1])
        with contextlib.closing(model):
            for _ in model.steps(10**9):
                held.append(model.module.weight.detach().clone())
                train(model, optimizer)
                break


def test_a_restart_that_leaves_out_a_turn_of_a_set_up_loop_is_refused(job, wrap):
    def set_up(model, turns):
        return [float(model.collectives.broadcast(turn, "w0")) for turn in turns]

    # Each on a thread of the pool, since a call is known by all the lines that led to it.
    def worker(rank, turns):
        model, optimizer = wrap(rank, 2)
        with contextlib.closing(model):
            got = set_up(model, turns)
            for step in model.steps(10**9):
                if rank >= 2:
                    return got
                train(model, optimizer)
                if step == 2:
                    started.set()
                if model.collectives.max(stop.is_set()):
                    return got

    started, stop = threading.Event(), threading.Event()
    founders = [job.start(worker, rank, [1.0, 2.0]) for rank in range(2)]
    started.wait()
    try:
        assert job.start(worker, 2, [0.0, 0.0]).result() == [1.0, 2.0]
        with pytest.raises(ringsum.CallMismatch, match="fewer turns"):
            job.start(worker, 3, [0.0]).result()
    finally:
        stop.set()
    [each.result() for each in founders]


def test_a_left_out_turn_is_noticed_though_the_last_answers_are_alike(job, wrap):
    def worker(rank, turns):
        model, optimizer = wrap(rank, 2)
        with contextlib.closing(model):
            for turn in turns:
                model.collectives.broadcast(turn, "w0")
            for step in model.steps(10**9):
                if rank == 2:
                    return
                train(model, optimizer)
                if model.collectives.max(stop.is_set()):
                    return
                if step == 2:
                    started.set()

    started, stop = threading.Event(), threading.Event()
    founders = [job.start(worker, rank, [1.0, 2.0, 2.0]) for rank in range(2)]
    started.wait()
    error = job.start(worker, 2, [2.0, 2.0]).exception()
    stop.set()
    [each.result() for each in founders]
    assert isinstance(error, ringsum.CallMismatch) and "fewer turns" in str(error)


def test_a_step_without_members_does_not_hide_the_next_steps_mistake(wrap):
    model, optimizer = wrap()
    model._is_idle = True
    train(model, optimizer)
    model._is_idle = False
    with model.no_sync():
        model(torch.randn(8, WIDTH)).sum().backward()
    with pytest.raises(Unsupported, match="no_sync"):
        optimizer.step()


def test_a_step_without_members_gives_zeros_that_move_nothing(wrap):
    model, optimizer = wrap()
    train(model, optimizer)
    before = copy.deepcopy(model.state_dict())
    model._is_idle = True  # As when the only worker with a batch has died.
    model(torch.randn(8, WIDTH)).sum().backward()
    assert not model.last_step.members and not model.module.weight.grad.any()
    optimizer.step()
    assert not model.module.weight.grad.any()
    torch.testing.assert_close(model.state_dict(), before, rtol=0, atol=0)


def test_a_micro_batch_that_is_replayed_leaves_a_gradient_to_read(job, wrap):
    pairs = job.each(range(3), lambda rank: wrap(rank, 3, straggler_wait=1, min_workers=2))
    job.each(pairs, lambda pair: train(*pair))
    job.each(pairs[:2], lambda pair: train(*pair))
    late, _ = pairs[2]
    until(lambda: late.ring.behind)
    with late.no_sync():
        late(torch.randn(8, WIDTH)).sum().backward()
    assert all(parameter.grad is not None for parameter in late.parameters())


def test_the_call_at_an_old_epochs_end_enters_none_of_a_later_epochs(job, wrap):
    sums, is_over = [], threading.Event()

    def worker(rank):
        model, optimizer = wrap(
            rank, 3, history=0, step_timeout=3, min_workers=2, quorum_timeout=10
        )
        loader = Loader(model, DataLoader(range(100_000), 1))
        with contextlib.closing(model):
            for epoch in loader.epochs(2):
                for _ in loader:
                    if rank == 2 and model.step == 1:
                        until(lambda: len(sums) > 20)
                    sums.append(float(model.collectives.mean(100.0)))
                    train(model, optimizer)
                    if epoch == 0 and model.step == 4:
                        break
                    if rank < 2 and is_over.is_set():
                        return
                if rank == 2:
                    return sums.append(float(model.collectives.mean(0.25)))

    others = [job.start(worker, rank) for rank in range(2)]
    error = job.start(worker, 2).exception()
    is_over.set()
    assert isinstance(error, ringsum.CallMismatch) and set(sums) == {100.0}
    [each.exception() for each in others]


def test_a_job_that_died_after_its_last_steps_checkpoint_ends_from_its_optimizer(wrap):
    model, _ = wrap(saved=own_optimizer(wrap, 2))
    assert not [*model.steps(2)]
    model.collectives.finish()


def test_a_step_without_members_moves_nothing_under_a_scaler(wrap):
    model, optimizer = wrap(scaler=(scaler := torch.amp.GradScaler("cpu", 2.0)))
    before = copy.deepcopy(model.state_dict())
    model._is_idle = True
    scaler.scale(model(torch.randn(8, WIDTH)).sum()).backward()
    scaler.step(optimizer)
    torch.testing.assert_close(model.state_dict(), before, rtol=0, atol=0)


class Foreign(torch.optim.AdamW):
    """It needs every `.grad`, and moves the weights before and after its parent's update."""

    @torch.no_grad()
    def step(self):
        (group,) = self.param_groups
        group["calls"] = group.get("calls", 0) + 1
        group["params"][0].mul_(0.99).sub_(group["params"][0].grad, alpha=0.01)
        super().step()
        group["params"][1].mul_(0.99)


@pytest.mark.parametrize("steps_before", [0, 2])
def test_a_step_without_members_moves_nothing_under_any_optimizer(job, steps_before):
    module = copy.deepcopy(START)
    torch.optim.AdamW(module.parameters())  # From now on, the parent's `step` calls hooks too.
    optimizer = Foreign(module.parameters())
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    with contextlib.closing(
        DataParallel(module, optimizer, name="w0", workers=1, **place)
    ) as model:
        for _ in range(steps_before):
            train(model, optimizer)
        before = copy.deepcopy([module.state_dict(), optimizer.state_dict()["state"]])
        model._is_idle = True
        train(model, optimizer)
        after = [module.state_dict(), optimizer.state_dict()["state"]]
        torch.testing.assert_close(after, before, rtol=0, atol=0)
        train(model, optimizer)
        assert optimizer.param_groups[0]["calls"] == steps_before + 1
        assert not torch.equal(module.bias, before[0]["bias"])


def test_an_interrupt_at_any_call_in_no_sync_leaves_syncing_on(wrap):
    model, _ = wrap()
    for calls in range(12):
        left = iter(range(calls))

        def interrupt(_frame, event, _argument, left=left):
            if event == "call" and next(left, None) is None:
                raise KeyboardInterrupt  # Which also ends the tracing.

        with contextlib.suppress(KeyboardInterrupt):
            try:
                sys.settrace(interrupt)
                with model.no_sync():
                    pass
            finally:
                sys.settrace(None)
        assert model.require_backward_grad_sync, calls


@pytest.mark.parametrize(
    ("line", "is_in_loop", "is_resume"),
    [
        ("train.py --steps 5 --local-rank=1", True, True),
        ("train.py --steps 5 --local-rank=0", False, False),
        ("tune.py --steps 5 --local-rank=0", True, False),
    ],
    ids=["a longer run", "from its result", "another command"],
)
def test_only_a_commands_own_checkpoint_resumes_under_another_stop(
    wrap, monkeypatch, line, is_in_loop, is_resume
):
    monkeypatch.setattr(sys, "argv", ["train.py", "--steps", "2", "--local-rank=0"])
    saved = own_optimizer(wrap, 2, is_in_loop=is_in_loop)
    monkeypatch.setattr(sys, "argv", line.split())
    model, _ = wrap(saved=saved)
    with contextlib.nullcontext() if is_resume else pytest.raises(Unsupported, match="may mean"):
        assert next(model.steps(5)) == 2


@pytest.mark.xfail(strict=True, raises=Unsupported, reason="a warm start is the same")
def test_a_longer_run_resumes_if_its_stop_is_not_on_the_command_line(wrap, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["train.py", "--config", "job.yaml"])
    model, _ = wrap(saved=own_optimizer(wrap, 2, is_in_loop=True))
    assert next(model.steps(5)) == 2


@pytest.mark.parametrize("was_resumed", [False, True])
@pytest.mark.parametrize("at", [2, 4, "end"])
def test_a_stop_that_the_command_line_does_not_give_may_be_another_jobs(wrap, at, was_resumed):
    saved = {}
    for start in [None, 1][: 1 + was_resumed]:
        model, optimizer = wrap(saved=saved.get(start))
        with contextlib.closing(model):
            for _ in model.steps(4):
                train(model, optimizer)
                saved[model.step] = copy.deepcopy(optimizer.state_dict())
            saved["end"] = copy.deepcopy(optimizer.state_dict())
    with pytest.raises(Unsupported, match="may mean"):
        next(wrap(saved=saved[at])[0].steps(9))


def test_a_script_with_a_loop_for_each_epoch_resumes_again_and_again(wrap):
    saved = own_optimizer(wrap, 2)
    for stops in ([2, 4], [6], [8], [2, 4, 6, 8, 10]):
        model, optimizer = wrap(saved=saved)
        with contextlib.closing(model):
            made = [step for stop in stops for step in model.steps(stop) if train(model, optimizer)]
            saved = copy.deepcopy(optimizer.state_dict())
        assert made == [stops[-1] - 2, stops[-1] - 1]


def test_a_job_that_died_after_its_first_epochs_loop_resumes_from_its_optimizer(wrap):
    model, optimizer = wrap()
    with contextlib.suppress(MemoryError), contextlib.closing(model):
        for _ in model.steps(2):
            train(model, optimizer)
        model.ringsum_state.state_dict()  # From now on, the job has a checkpoint.
        saved = copy.deepcopy(optimizer.state_dict())
        raise MemoryError
    assert next(wrap(saved=saved)[0].steps(4)) == 2


AS_A_RESUME = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a resume is the same")


@pytest.mark.parametrize(
    ("name", "stop"), [pytest.param("other", 4, marks=AS_A_RESUME), ("own", 9)]
)
def test_a_warm_start_under_the_same_stop_or_command_makes_all_its_steps(wrap, name, stop):
    model, optimizer = wrap(job="own")
    with contextlib.closing(model):
        for step in model.steps(4):
            train(model, optimizer)
            if step == 1:
                saved = copy.deepcopy(optimizer.state_dict())
    with contextlib.suppress(Unsupported):
        assert next(wrap(saved=saved, job=name)[0].steps(stop)) == 0


@pytest.mark.parametrize("is_known", [True, False])
def test_a_workers_first_autograd_grad_may_come_in_a_replay(job, wrap, is_known):
    def adapt(model):
        torch.autograd.grad(model(torch.randn(8, WIDTH)).sum(), model.module.weight)

    pairs = job.each(range(3), lambda rank: wrap(rank, 3, straggler_wait=1, min_workers=2))
    job.each(pairs, lambda pair: train(*pair))
    (first, _), _, (late, _) = pairs
    if is_known:
        adapt(first)
    job.each(pairs[:2], lambda pair: train(*pair))
    # What a copy of the model would have told it of the job.
    told = {
        **late._progress.state_dict(),
        "needs_graph": first._progress.state_dict()["needs_graph"],
    }
    late._progress.load_state_dict(told, is_final=True)
    until(lambda: late.ring.behind)
    adapt(late)


def test_autograd_grad_is_right_beyond_a_cut_and_a_backward_pass_lets_the_graph_go():
    def penalty(outputs):
        loss = outputs[0].square().sum() + outputs[1].sum()
        with pytest.raises(RuntimeError, match="not have been used"):
            torch.autograd.grad(loss, torch.ones(1, requires_grad=True), retain_graph=True)
        return loss, torch.autograd.grad(loss, [*layer.parameters(), outputs[0]], create_graph=True)

    layer, cutter, reached, x = nn.Linear(3, 2), GraphCutter(), [], torch.randn(4, 3)
    outputs = cutter.cut([hidden := layer(x), hidden.tanh()], (), reached.append)
    assert torch.func.grad(torch.sin)(torch.zeros(())) == 1 and not cutter.is_graph_needed
    (loss, found), (_, wanted) = penalty(outputs), penalty([hidden.clone(), hidden.tanh()])
    torch.testing.assert_close(found, wanted)
    assert cutter.is_graph_needed and not reached
    loss.backward()
    assert len(reached) == 2 and layer.weight.grad is None and not cutter.cuts()


@pytest.mark.parametrize("allow_unused", [False, True])
def test_autograd_grad_goes_beyond_a_cut_through_a_loss_that_cannot_keep_its_graph(allow_unused):
    def as_if_compiled(_):
        if torch._C._autograd._get_current_graph_task_keep_graph():
            raise RuntimeError("compiled with donated buffers, which requires retain_graph=False")

    weight, cutter = torch.ones(2, requires_grad=True), GraphCutter()
    (loss := cutter.cut(3 * weight, (), print).sum()).register_hook(as_if_compiled)
    assert torch.autograd.grad(loss, weight, allow_unused=allow_unused)[0].tolist() == [3, 3]


def test_autograd_grad_takes_inputs_from_both_sides_of_a_cut():
    weight, cutter = torch.ones(2, requires_grad=True), GraphCutter()
    output = cutter.cut(3 * weight, (), print)
    gradients = torch.autograd.grad(output.square().sum(), [weight, output])
    assert [each.tolist() for each in gradients] == [[18, 18], [6, 6]]


def test_a_copy_of_a_model_that_was_pruned_after_wrapping_says_what_to_change(wrap):
    (pruned, _), (restarted, _) = wrap(job="one"), wrap(job="other")
    prune.identity(pruned.module, "weight")
    with pytest.raises(Unsupported, match="before it wraps"):
        restarted._replica._apply(pruned._replica._state(), [], is_final=False)


def test_a_copy_has_the_scheduler_of_the_present_stage(wrap):
    model, optimizer = wrap()
    for stop in (2, 5):
        scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1)
        for _ in model.steps(stop):
            train(model, optimizer)
            scheduler.step()
    assert [*model._replica._state()["parts"].values()] == [scheduler.state_dict()]
