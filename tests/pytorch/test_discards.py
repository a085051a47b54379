"""A gradient that the script throws away moves no weight, though compression had put some off."""

import subprocess
import sys

import pytest
import torch
from torch import nn

WIDTH = 128


WAYS = "no step", "cleared before the step", "lasts", "a part is trained"


@pytest.mark.parametrize("way", [*WAYS, "zeroed before the step", "said"])
def test_a_spike_that_the_script_skips_does_not_come_back(job, wrap, way):
    spike = range(20, 23 if way == "lasts" else 21)

    def train(rank):
        module, random = nn.Linear(WIDTH, WIDTH), torch.Generator().manual_seed(rank)
        if way == "a part is trained":
            module = nn.Sequential(nn.Linear(WIDTH, WIDTH), module)
        head = module[1] if way == "a part is trained" else module
        optimizer = torch.optim.SGD(head.parameters(), 0.01)
        model, norms = wrap(module, optimizer, rank, 3, min_workers=3), []
        for step in model.steps(30):
            loss = model(torch.randn(64, WIDTH, generator=random)).square().mean()
            (loss * (1e4 if step in spike and rank == 1 else 1)).backward()
            if step not in spike:
                norms.append(head.weight.grad.norm().item())
                optimizer.step()
            elif way.endswith("before the step"):
                optimizer.zero_grad(set_to_none=way.startswith("cleared"))
                optimizer.step()
            elif way == "said":
                model.discard()
            optimizer.zero_grad()
        return norms, model.ring.write_offs

    for norms, write_offs in job.each(range(3), train):
        assert max(norms[20:]) < 3 * max(norms[:20]) and write_offs


@pytest.mark.parametrize("case", ["one after the other", "another's spike", "before a flush"])
def test_only_a_step_that_an_optimizer_left_unapplied_is_written_off(job, wrap, case):
    def train(rank):
        module, random = nn.Linear(WIDTH, WIDTH), torch.Generator().manual_seed(rank)
        parts = [[module.weight], [module.bias]]
        parts = [[*module.parameters()]] * 2 if case == "one after the other" else parts
        first, second = (torch.optim.SGD(each, 0.01) for each in parts)
        model = wrap(module, [first, second], rank, 3, min_workers=3)
        model.flush_at(12)
        for step in model.steps(16):
            loss = model(torch.randn(64, WIDTH, generator=random)).square().mean()
            (loss * (100 if (step, case) == (5, "another's spike") else 1)).backward()
            called = {
                "one after the other": [first if step < 5 else second],
                "another's spike": [first] if step == 5 else [first, second],
                "before a flush": [] if step == 10 else [first, second],
            }
            for optimizer in called[case]:
                optimizer.step()
            model.zero_grad()
        discards = [each.step for each in model.ring.write_offs if each.worker == "*"]
        assert len(discards) == len(model.ring.write_offs)
        return discards, model.last_step.flushed

    after = {"one after the other": [], "another's spike": [6], "before a flush": [11]}
    assert job.each(range(3), train) == [(after[case], False)] * 3


@pytest.mark.parametrize("case", ["in turn", "together", "no weight"])
def test_a_gradient_that_was_zero_anyway_is_not_taken_for_a_discarded_one(job, wrap, case):
    """As that of a critic whose loss is multiplied by 0 while the generator warms up."""

    def train(rank):
        parts, flushes = [nn.Linear(WIDTH, WIDTH) for _ in "gd"], 0
        optimizers = [torch.optim.SGD(each.parameters(), 0.01) for each in parts]
        model = wrap(nn.ModuleList(parts), optimizers, rank, 2, min_workers=2)
        for step in model.steps(12):
            losses = [each(torch.randn(8, WIDTH)).square().mean() for each in parts]
            model.weigh(case != "no weight" or step % 2)
            losses[1] *= case == "no weight"
            (losses[step % 2] if case == "in turn" else sum(losses)).backward()
            nn.utils.clip_grad_norm_(model.parameters(), 1)
            for optimizer in optimizers:
                optimizer.step()
            model.zero_grad(set_to_none=case == "in turn")
            flushes += model.last_step.flushed
        return model.ring.write_offs, flushes

    assert job.each(range(2), train) == [([], 0)] * 2


SCALERS_WAYS = "a second pass overflows", "a scaler", "a fused scaler"


@pytest.mark.parametrize("way", ["cleared", "a dry run", "a resume's first", *SCALERS_WAYS])
def test_a_gradient_that_was_thrown_away_is_no_part_of_the_next(job, wrap, way):
    """Each step has a half of the rows to itself, and the last is a flush."""

    def train(rank):
        module, random = nn.Linear(WIDTH, WIDTH, bias=False), torch.Generator().manual_seed(rank)
        optimizer = torch.optim.SGD(module.parameters(), 0.01, fused=way == "a fused scaler")
        scaler = torch.amp.GradScaler("cpu", 4)
        model = wrap(module, optimizer, rank, 2, scaler=scaler)

        def backward(half, factor=1):
            outputs = model(torch.randn(64, WIDTH, generator=random)).chunk(2, dim=1)
            scaler.scale(outputs[half].square().mean() * factor).backward()

        def update():
            scaler.step(optimizer), scaler.update(), optimizer.zero_grad()

        before = module.weight.detach().clone()
        if way == "a resume's first":
            next(model.steps(1, 8))
        elif way != "a dry run":
            backward(0), update()
        backward(1)
        if way == "a second pass overflows":
            backward(1, torch.inf), update()
        elif "scaler" in way:
            module.weight.grad[0, 0] = torch.inf
            update()
        optimizer.zero_grad()
        for _ in model.steps(8):
            model.flush_at(8)
            backward(0), update()
        assert model.last_step.flushed
        return [bool(half.any()) for half in (module.weight - before).chunk(2)]

    assert job.each(range(2), train) == [[True, False]] * 2


def test_an_optimizer_loses_nothing_when_another_throws_its_part_of_a_step_away(job, wrap):
    def train(rank):
        parts, random = [nn.Linear(WIDTH, WIDTH) for _ in "ab"], torch.Generator().manual_seed(rank)
        optimizers = [torch.optim.SGD(each.parameters(), 0) for each in parts]
        model, owed = wrap(nn.ModuleList(parts), optimizers, rank, 2), 0
        model.flush_at(10)
        for step in model.steps(10):
            x = torch.randn(64, WIDTH, generator=random)
            loss = sum(each(x).square().mean() for each in parts)
            (own,) = torch.autograd.grad(loss, parts[0].weight, retain_graph=True)
            loss.backward()
            owed += own - parts[0].weight.grad
            for optimizer in optimizers[: 1 if step == 5 else 2]:
                optimizer.step()
            model.zero_grad()
        assert len(model.ring.write_offs) == 1
        held = next(v for k, v in model.ring.residuals().items() if k.endswith(":0.weight"))
        return owed - torch.from_numpy(held), own.norm()

    (first, usual), (second, _) = job.each(range(2), train)
    assert (first + second).norm() < 1e-4 * usual


def critics_errors(job, wrap, is_frozen):
    """Of each turn's gradient, and how many turns ended in a flush."""

    def train(rank):
        parts, random = [nn.Linear(WIDTH, WIDTH) for _ in "gd"], torch.Generator().manual_seed(rank)
        optimizers = [torch.optim.SGD(each.parameters(), 0.01) for each in parts]
        model = wrap(nn.ModuleList(parts), optimizers, rank, 3, min_workers=3)
        (generator, critic), errors, flushes = parts, [], 0
        for _ in model.steps(10):
            fake = generator(torch.randn(64, WIDTH, generator=random))
            model.zero_grad()
            loss = critic(fake.detach()).square().mean()
            (own,) = torch.autograd.grad(loss, critic.weight, retain_graph=True)
            loss.backward()
            true = torch.as_tensor(model.collectives.sum(own.numpy())) / 3
            errors.append(((critic.weight.grad - true).norm() / true.norm()).item())
            optimizers[1].step()
            model.zero_grad()
            critic.requires_grad_(not is_frozen)
            (1 - critic(fake)).square().mean().backward()
            critic.requires_grad_(True)
            optimizers[0].step()
            flushes += model.last_step.flushed
        return errors, flushes

    return job.each(range(3), train)[0]


def test_a_critic_gets_nothing_of_the_generators_gradient(job, wrap):
    errors, _ = critics_errors(job, wrap, is_frozen=False)
    assert max(errors[4:]) < 1e-5


def test_a_gan_whose_critic_is_frozen_for_the_generator_stays_compressed(job, wrap):
    assert critics_errors(job, wrap, is_frozen=True)[1] == 0


UNDER_THE_HOOK = """
import sys, torch, torch.distributed as dist, ringsum.torch
rank, url, folder = int(sys.argv[1]), *sys.argv[2:]
dist.init_process_group("gloo", f"file://{folder}/group", rank=rank, world_size=2)
torch.manual_seed(rank)
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(128, 128))
state = ringsum.torch.HookState(model, coordinator=url, state_dir=folder)
model.register_comm_hook(state, ringsum.torch.ddp_hook)
optimizer, norms = torch.optim.SGD(model.parameters(), 0.01), []
for step in range(30):
    (model(torch.randn(64, 128)).square().mean() * (1e4 if step == 20 else 1)).backward()
    if step != 20:
        norms.append(model.module.weight.grad.norm().item())
        optimizer.step()
    optimizer.zero_grad()
state.ring.close()
dist.destroy_process_group()
assert max(norms[20:]) < 3 * max(norms[:20]), norms
"""


def test_the_hook_keeps_a_skipped_spike_out_of_the_next_step(job):
    def run(rank):
        line = [sys.executable, "-c", UNDER_THE_HOOK, str(rank), job.coordinator.url, job.state_dir]
        subprocess.run(line, check=True)

    job.each(range(2), run)


@pytest.mark.parametrize("bits", [None, 32])
@pytest.mark.parametrize("kind", ["padding", "mask"])
def test_a_weight_whose_gradient_is_zero_on_all_stays(job, wrap, kind, bits):
    def train(rank):
        random = torch.Generator().manual_seed(rank)
        start = torch.randn(50, 96, generator=torch.Generator().manual_seed(9))
        module = nn.Embedding.from_pretrained(start.clone(), False, 0 if is_padding else None)
        if not is_padding:
            module.weight.register_hook(lambda gradient: gradient * ~fixed)
        optimizer = torch.optim.Adam(module.parameters())
        model = wrap(module, optimizer, rank, 2, min_workers=2, bits=bits)
        for _ in model.steps(5):
            model(torch.randint(50, (64,), generator=random)).square().mean().backward()
            optimizer.step()
            optimizer.zero_grad()
        return torch.equal(module.weight[fixed], start[fixed])

    is_padding, places = kind == "padding", torch.arange(50 * 96).view(50, 96)
    fixed = places < 96 if is_padding else places % 2 == 0
    assert all(job.each(range(2), train))


def test_a_padding_row_keeps_a_gradient_that_one_worker_has_for_it(job, wrap):
    """As through an output layer that is tied to the table."""

    def train(rank):
        module, means = nn.Embedding(50, 96, padding_idx=3), []
        model = wrap(module, torch.optim.SGD(module.parameters(), 0), rank, 2, min_workers=2)
        for step in model.steps(4):
            loss = model(torch.arange(50)).square().sum()
            (loss + (rank == step % 2 == 1) * 8 * module.weight[3].sum()).backward()
            means.append(module.weight.grad[3].mean().item())
            module.weight.grad = None
        return means

    first, second = job.each(range(2), train)
    assert first == second and first[::2] == [0, 0] and first[1::2] == pytest.approx([4, 4], abs=1)
