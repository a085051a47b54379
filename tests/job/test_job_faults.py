"""Kills, freezes and late workers cost time, and never a right answer."""

import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import pytest
import torch
from crews import launch, through_a_restart  # noqa: F401
from job_scripts import (
    NEEDS_CUDA,
    Script,
    check_against_plain_pytorch,
    check_each_item_once,
    history,
    variant,
)
from open_bugs import given, is_open
from ringsum.torch import Batches
from torch import nn
from torch.nn.functional import cross_entropy, softplus

OPEN_ENDED = {"epochs": None}


@pytest.mark.parametrize("place", ["loss", "update"])
def test_the_rest_finish_the_job_when_a_worker_is_killed(launch, place):
    crew = launch(variant(Script, faults=[("w0", place, 6, SIGKILL)])).ends(-SIGKILL, 0, 0)
    check_against_plain_pytorch(crew)
    check_each_item_once(crew, epochs=3)


def test_a_restarted_worker_takes_a_copy_and_counts_again(launch):
    check_against_plain_pytorch(crew := through_a_restart(launch, Script))
    check_each_item_once(crew)


def test_a_model_on_the_simulated_device_survives_a_restart(launch):
    crew = through_a_restart(launch, Script, RINGSUM_SIMULATED_DEVICE="1e9,0.002")
    check_against_plain_pytorch(crew)


@NEEDS_CUDA
def test_a_model_on_cuda_survives_a_restart_and_a_resume(launch):
    on_cuda = variant(Script, device="cuda", make_optimizer=plain_sgd)
    check_against_plain_pytorch(crew := through_a_restart(launch, on_cuda), tolerance=1e-4)
    resumed = launch(variant(on_cuda, epochs=history(crew)[-1]["epoch"] + 2), 2)
    check_against_plain_pytorch(resumed.ends(), tolerance=1e-4)


@NEEDS_CUDA
def test_float16_on_cuda_with_a_loss_scale_added_sums_and_scores_survives_a_kill(launch):
    class Halved(Codebook):
        device, options = "cuda", {"loss_scale": 2.0**24}
        faults, make_optimizer = [("w0", "loss", 7, SIGKILL)], plain_sgd

        def loss(self, items):
            with torch.autocast("cuda", torch.float16):
                return super().loss(items)

        def add_tasks(self):
            def score(items):
                return {"n": self.model(self.x[items]).isfinite().all(1).sum()}

            self.job.evaluate("valid", score, self.data(), epochs=1)

    crew = launch(Halved).ends(-SIGKILL, 0, 0)
    check_against_plain_pytorch(crew, tolerance=5e-3)
    check_each_item_once(crew, epochs=3)
    assert {e["valid"]["n"] for e in crew.events("log") if "valid" in e} == {190}


@NEEDS_CUDA
def test_fused_adamw_bfloat16_and_loader_processes_on_cuda_stay_alike_at_two_bits(launch):
    class Usual(Script):
        device, options = "cuda", {"bits": 2}

        def make_optimizer(self):
            return torch.optim.AdamW(self.model.parameters(), 0.01, fused=True)

        def data(self):
            return Batches(range(190), 4, num_workers=2)

        def loss(self, items):
            with torch.autocast(self.device, torch.bfloat16):
                return super().loss(items)

    check_each_item_once(crew := through_a_restart(launch, Usual))
    torch.testing.assert_close(crew.result("w0"), crew.result("w1"), rtol=0, atol=0)


def plain_sgd(script):
    return torch.optim.SGD(script.model.parameters(), 0.05, momentum=0.5)


def test_a_worker_that_was_no_part_of_the_launch_joins_in(launch):
    crew = launch(variant(Script, **OPEN_ENDED), 2)
    crew.reach(5)
    crew.start("w2")
    crew.wait_until_it_counts("w2")
    crew.release()
    check_against_plain_pytorch(crew.ends())
    check_each_item_once(crew)


@pytest.mark.parametrize(("place", "steps_kept"), [("loss", 1000), ("update", 1), ("loss", 1)])
def test_a_frozen_worker_replays_or_takes_a_copy_and_counts_again(launch, place, steps_kept):
    faults, options = [("w1", place, 5, SIGSTOP)], {"history": steps_kept}
    crew = launch(variant(Script, faults=faults, options=options, **OPEN_ENDED))
    crew.wait_until_frozen("w1")
    crew.reach(25)
    crew.signal("w1", SIGCONT)
    crew.wait_until_it_counts("w1")
    crew.release()
    check_against_plain_pytorch(crew.ends())
    check_each_item_once(crew)


def test_a_late_worker_is_skipped_and_its_batches_still_count_once(launch):
    class Tardy(Script):
        options = {"straggler_wait": 0.1}

        def loss(self, items):
            if self.name == "w2" and self.job.step >= 3 and self.once("late"):
                while not Path("go").exists():
                    time.sleep(0.01)
            return super().loss(items)

    crew = launch(variant(Tardy, **OPEN_ENDED))
    crew.reach(18)
    (crew.folder / "go").touch()
    crew.wait_until_it_counts("w2")
    crew.release()
    check_against_plain_pytorch(crew.ends())
    check_each_item_once(crew)
    assert any(e["ringsum"]["late"] for e in crew.events("log") if "ringsum" in e)


def test_a_slow_worker_of_three_is_left_out_and_can_still_say_that_it_leaves(launch):
    class Sick(Script):
        micro_batches = 1

        def loss(self, items):
            time.sleep(1.0 if self.name == "w2" and self.job.step >= 12 else 0)
            return super().loss(items)

    crew = launch(variant(Sick, **OPEN_ENDED))
    crew.wait_for(lambda: "the ring next waits for it" in crew.output("w2"))
    crew.signal("w2", SIGTERM)
    crew.wait_for(lambda: "the job goes on without w2" in crew.output("w2"))
    crew.release()
    check_against_plain_pytorch(crew.ends(0, 0, 128 + SIGTERM))
    check_each_item_once(crew)


@pytest.mark.parametrize(("workers", "micro_batches"), [(3, 2), (2, 3), (4, 1)])
def test_a_job_that_is_killed_whole_resumes_at_any_size(launch, workers, micro_batches):
    crew = launch(variant(Script, **OPEN_ENDED))
    crew.wait_for(lambda: any("saved" in e for e in crew.events("log")))
    crew.close()
    epochs = history(crew)[-1]["epoch"] + 3
    crew = launch(variant(Script, epochs=epochs, micro_batches=micro_batches), workers).ends()
    assert any(e.get("resumed") and e["step"] >= 10 for e in crew.events("log"))
    check_against_plain_pytorch(crew)
    check_each_item_once(crew, epochs)


def test_a_ring_whose_workers_have_all_died_resumes_when_they_are_restarted(launch):
    faults = [(f"w{rank}", "loss", 22, SIGKILL) for rank in range(3)]
    crew = launch(variant(Script, faults=faults, epochs=4)).ends(*[-SIGKILL] * 3)
    for name in list(crew.processes):
        crew.start(name)
    check_against_plain_pytorch(crew.ends())
    check_each_item_once(crew, epochs=4)
    assert any(e.get("resumed") and e["step"] >= 10 for e in crew.events("log"))


def test_a_lone_survivor_waits_and_hands_the_state_to_the_restarts(launch):
    faults = [(name, "loss", 13, SIGKILL) for name in ("w0", "w1")]
    crew = launch(variant(Script, faults=faults, **OPEN_ENDED))
    for name in "w0", "w1":
        assert crew.code(name) == -SIGKILL
    for name in "w0", "w1":
        crew.start(name)
        crew.wait_until_it_counts(name)
    crew.release()
    check_against_plain_pytorch(crew.ends())
    check_each_item_once(crew)
    assert not any("resumed" in e for e in crew.events("log"))


def test_workers_stay_alike_through_a_restart_under_compression(launch):
    crew = through_a_restart(launch, variant(Script, options={"bits": 2}))
    torch.testing.assert_close(crew.result("w0"), crew.result("w1"), rtol=0, atol=0)
    check_each_item_once(crew)


class Gan(Script):
    def make_model(self):
        critic = nn.utils.parametrizations.spectral_norm(nn.Linear(8, 6))
        critic = nn.Sequential(critic, nn.Tanh(), nn.Linear(6, 1))
        return nn.ModuleDict({"critic": critic, "generator": nn.Linear(8, 8)})

    def make_optimizer(self):
        return [torch.optim.SGD(each.parameters(), 0.02, 0.5) for each in self.model.values()]

    def make_state(self):
        return {}

    def turns(self):
        critic, generator = self.model.values()

        def fake(items):
            return generator(self.x[items] + torch.randn(len(items), 8))

        def critic_loss(items):
            return (
                softplus(critic(fake(items).detach())) + softplus(-critic(self.x[items]))
            ).mean()

        def generator_loss(items):
            return softplus(-critic(fake(items))).mean()

        return [(critic_loss, self.optimizer[0].step), (generator_loss, self.optimizer[1].step)]


def test_both_turns_of_a_gan_have_the_same_batches(launch):
    crew = launch(Gan).ends()
    turns = history(crew)
    assert [e["members"] for e in turns[::2]] == [e["members"] for e in turns[1::2]]
    assert crew.result()["step"] == len(turns) // 2 == 24
    check_against_plain_pytorch(crew)


def test_a_death_between_a_gans_turns_leaves_each_batch_counted_once_in_each(launch):
    crew = launch(variant(Gan, faults=[("w1", "loss1", 4, SIGKILL)])).ends(0, -SIGKILL, 0)
    check_against_plain_pytorch(crew)
    check_each_item_once(crew, epochs=3, turn=0)
    check_each_item_once(crew, epochs=3, turn=1)


@is_open("a-fault-parts-a-gans-turns")
def test_a_death_between_a_gans_turns_leaves_both_with_the_same_batches(launch):
    faults, options = [("w1", "loss1", 1, SIGKILL)], {"straggler_wait": float("inf")}
    crew = launch(variant(Gan, steps=3, faults=faults, options=options))
    given(crew.codes() == [0, -SIGKILL, 0], crew.output())
    batches = [sorted(event["batches"]) for event in history(crew)]
    assert batches[::2] == batches[1::2]


def test_a_worker_that_restarts_after_an_unfreezing_trains_the_unfrozen_layers(launch):
    class Staged(Script):
        def make_model(self):
            model = super().make_model()
            model[:2].requires_grad_(False).eval()
            return model

        def update(self):
            super().update()
            if self.job.step == 3:
                self.model.requires_grad_(True).train()

    check_against_plain_pytorch(through_a_restart(launch, Staged))


class Codebook(Script):
    """Moves towards the mean of its inputs, as a vector quantizer's does."""

    def make_state(self):
        return super().make_state() | {"codebook": torch.zeros(4, 8, device=self.device)}

    def loss(self, items):
        sums = torch.zeros(4, 8, device=self.device).index_add(0, self.y[items], self.x[items])
        self.job.add(sums=sums, counts=self.y[items].bincount(minlength=4))
        return super().loss(items)

    def update(self):
        super().update()
        means = self.job.sums["sums"] / self.job.sums["counts"].clamp(min=1)[:, None]
        self.state["codebook"].lerp_(means, 0.1)


def test_a_codebook_that_follows_added_sums_survives_a_restart(launch):
    check_against_plain_pytorch(through_a_restart(launch, Codebook))


def test_sparse_momentum_and_channels_last_weights_survive_a_restart(launch):
    class Unusual(Script):
        def make_model(self):
            table, kernel = nn.Embedding(190, 8, sparse=True), nn.Conv2d(2, 4, 2)
            model = nn.Sequential(table, nn.Unflatten(1, (2, 2, 2)), kernel, nn.Flatten())
            return model.to(memory_format=torch.channels_last)

        def loss(self, items):
            return cross_entropy(self.model(items), self.y[items])

        make_optimizer, update = plain_sgd, lambda self: self.optimizer.step()

        def outcome(self):
            moments = [each["momentum_buffer"].to_dense() for each in self.optimizer.state.values()]
            return self.model.state_dict(), moments

    check_against_plain_pytorch(through_a_restart(launch, Unusual))


def test_a_discarded_spike_leaves_no_trace_though_a_worker_freezes_with_its_residual(launch):
    class Spiking(Script):
        """Only the spike gives `probe` more than a tiny gradient."""

        epochs, options, faults = None, {"bits": 2}, [("w1", "update", 5, SIGSTOP)]

        def make_model(self):
            (model := super().make_model()).probe = nn.Parameter(torch.zeros(1 << 14))
            return model

        def loss(self, items):
            slope = torch.randn(1 << 14) * (1.0 if self.job.step == 5 else 1e-6)
            return super().loss(items)[0] + self.model.probe @ slope

        def update(self):
            self.record("probe", most=self.model.probe.grad.abs().max())
            if self.job.step == 5:
                self.job.discard()

    crew = launch(Spiking)
    crew.reach(9)
    crew.wait_until_frozen("w1")
    crew.signal("w1", SIGCONT)
    crew.wait_until_it_counts("w1")
    crew.release()
    assert {event["step"] for event in crew.ends().events("probe") if event["most"] > 1e-4} == {5}
