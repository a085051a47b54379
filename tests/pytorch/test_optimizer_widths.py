"""The wrapper gives a job the bits that its optimizers need, and says so."""

import pytest
import torch
from launching import run
from open_bugs import is_open
from ringsum.torch import DataParallel
from ringsum.torch.widths import for_optimizers
from torch import nn


def muon_and_adamw(module):
    others = [p for p in module.parameters() if p is not module[0].weight]
    return [torch.optim.Muon([module[0].weight]), torch.optim.AdamW(others)]


@pytest.fixture
def errors(job):
    """Wraps two layers on one worker, and gives the relative error of each weight's gradient."""

    def errors(make_optimizers, **settings):
        torch.manual_seed(0)
        module, x = nn.Sequential(nn.Linear(64, 64), nn.Linear(64, 64)), torch.randn(64, 64)
        weights = [layer.weight for layer in module]
        truth = torch.autograd.grad(module(x).square().sum(), weights)
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        model = DataParallel(
            module, make_optimizers(module), name="w0", workers=1, **place, **settings
        )
        model(x).square().sum().backward()
        pairs = zip(weights, truth, strict=True)
        found = [float((w.grad - t).square().sum() / t.square().sum()) for w, t in pairs]
        model.close()
        return found

    return errors


def test_exact_names_may_come_from_a_generator(errors):
    exact, compressed = errors(muon_and_adamw, exact=(name for name in ["0.weight"]))
    assert exact == 0 < compressed


def test_a_parameter_of_two_optimizers_keeps_the_usual_bits(errors):
    def both(module):
        return [torch.optim.AdamW(each.parameters()) for each in (module, module[0])]

    assert 0.1 < min(errors(both, job="default")) < 0.2


def test_the_width_is_that_of_the_optimizer_inside_zero():
    layer = nn.Linear(8, 8)
    zero = torch.optim.Optimizer(layer.parameters(), {})
    zero.optim, zero.consolidate_state_dict = torch.optim.Adafactor([layer.bias]), None
    assert for_optimizers(dict(layer.named_parameters()), [zero], {})["bits"] == 3


def test_a_job_with_muon_gets_4_bits_and_is_told(errors, caplog):
    assert max(errors(muon_and_adamw)) < 0.02
    assert "gradients will travel at 4 bits a value, since Muon" in caplog.text
    assert "ringsum compare" not in caplog.text


@pytest.mark.parametrize(
    ("kind", "has_3_bits"),
    [
        (torch.optim.Adafactor, True),
        (type("ScaledAdam", (torch.optim.SGD,), {}), True),
        (type("Lion", (torch.optim.SGD,), {}), False),
    ],
)
def test_other_measured_optimizers_get_their_width_and_no_advice(errors, caplog, kind, has_3_bits):
    found = errors(lambda module: kind(module.parameters()))
    assert all(0.02 < error < 0.06 if has_3_bits else error > 0.1 for error in found)
    assert "ringsum compare" not in caplog.text


@pytest.mark.parametrize("use_muon", [True, False])
def test_so_does_one_with_another_packages_muon_if_any_group_uses_it(errors, use_muon):
    class MuonWithAuxAdam(torch.optim.SGD):
        pass

    found = errors(
        lambda module: MuonWithAuxAdam([{"params": module.parameters(), "use_muon": use_muon}])
    )
    assert (max(found) < 0.02) == use_muon


def test_a_parameter_may_be_given_its_own_width(errors):
    first, second = errors(lambda m: torch.optim.AdamW(m.parameters()), tensor_bits={"1.weight": 6})
    assert first > 0.1 and second < 0.002


def test_compression_chooses_the_parameters_widths(errors):
    assert min(errors(lambda m: torch.optim.AdamW(m.parameters()), compression=24)) > 0.4


@pytest.mark.parametrize(
    "settings", [{"bits": 2}, {"compression": 16}, {"tensor_bits": {"0.weight": 2}}]
)
def test_the_callers_widths_are_kept_with_a_warning_if_muon_will_suffer(errors, caplog, settings):
    assert errors(muon_and_adamw, **settings)[0] > 0.1
    assert "Muon updates matrices that travel at 2 bits" in caplog.text


@pytest.mark.parametrize(
    ("kind", "bits", "warnings"),
    [(torch.optim.RMSprop, None, 1), (torch.optim.RMSprop, 32, 0), (torch.optim.AdamW, None, 0)],
)
def test_an_optimizer_that_the_gate_has_not_seen_gives_one_warning(
    errors, caplog, kind, bits, warnings
):
    errors(lambda module: kind(module.parameters()), bits=bits)
    assert caplog.text.count("ringsum compare") == warnings


@pytest.mark.parametrize(
    ("momentum", "settings", "is_told"),
    [(0.9, {}, False), (0.99, {}, True), (0.99, {"tuning": {"shrink": 0}}, False)],
)
def test_a_longer_momentum_than_was_measured_is_told_of_the_holdback(
    errors, caplog, momentum, settings, is_told
):
    errors(lambda module: torch.optim.SGD(module.parameters(), momentum=momentum), **settings)
    assert ("only with a momentum of 0.9" in caplog.text) == is_told


@pytest.mark.parametrize(("name", "holds_back"), [("Lion", False), ("SGD", True)])
def test_lion_gets_no_holdback(job, name, holds_back):
    def delivered_share(rank):
        module = nn.Linear(256, 64, bias=False)
        nn.init.zeros_(module.weight)
        optimizer = type(name, (torch.optim.SGD,), {})(module.parameters(), lr=0)
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        model = DataParallel(module, optimizer, name=f"w{rank}", workers=2, **place)
        generator = torch.Generator().manual_seed(0)
        for _ in range(105):
            truth = torch.randn(64, 256, generator=generator)
            optimizer.zero_grad()
            (model(torch.eye(256)) * truth.T).sum().backward()
            optimizer.step()
        model.close()
        return float((module.weight.grad * truth).sum() / truth.square().sum())

    assert job.each(range(2), delivered_share)[0] == pytest.approx(1 - holds_back / 5, abs=0.05)


OTHER_ADAM = type("FusedAdam", (torch.optim.AdamW,), {})


@pytest.mark.parametrize(
    ("kinds", "holds_back", "is_told"),
    [
        ([torch.optim.Adam, torch.optim.AdamW], False, False),
        ([torch.optim.SGD, torch.optim.SGD], False, False),
        ([OTHER_ADAM, OTHER_ADAM], True, False),
        ([torch.optim.Adam, OTHER_ADAM], False, True),
    ],
)
def test_several_optimizers_hold_back_unless_they_have_adam_or_only_sgd(
    caplog, kinds, holds_back, is_told
):
    parameters = dict(nn.Linear(2, 2).named_parameters())
    optimizers = [kind([each]) for kind, each in zip(kinds, parameters.values(), strict=True)]
    assert ("shrink" not in for_optimizers(parameters, optimizers, {})["tuning"]) == holds_back
    assert ("cannot correct the second moment of" in caplog.text) == is_told


@is_open("a-hook-without-its-optimizer-loses-the-holdback")
def test_an_adam_that_is_not_corrected_keeps_the_holdback_under_a_bare_hook(tmp_path):
    run(2, "bare_hook.py", tmp_path)
    assert float((tmp_path / "share").read_text()) < 0.9
