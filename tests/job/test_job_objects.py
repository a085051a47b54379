"""A script's own object is, after a resume or a copy, as if unbroken. Or it is refused."""

import os

import numpy as np
import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, declared, variant
from ringsum.job.checks import Checks
from ringsum.job.modes import Modes
from ringsum.job.state import State
from ringsum.torch import ByValue, InPlace, JobError, Unsupported
from torch import nn


def state_with(part):
    model = nn.Linear(2, 2)
    optimizer = torch.optim.SGD(model.parameters())
    return State({"model": model, "optimizer": optimizer, **declared({"part": part})})


def copy(theirs, ours):
    header, tensors = theirs.tensors()
    for room, tensor in zip(ours.prepare(header), tensors, strict=True):
        room[:] = tensor.buffer
    ours.loaded()


def check(make):
    """One worker never stops. Another takes a copy after each number of steps, and scores.

    A third then takes a copy of that one's state.
    """
    for steps in range(5):
        unbroken, late = make(), make()
        theirs, ours = state_with(unbroken), state_with(late)
        for step in range(steps + 4):
            if step == steps:
                copy(theirs, ours)
            unbroken.step(step)
            if step >= steps:
                late.score()
                late.step(step)
                assert late.shown() == unbroken.shown()
                assert ours.tensors()[0] == theirs.tensors()[0]
        copy(ours, state_with(third := make()))
        for step in range(steps + 4, steps + 8):
            unbroken.step(step)
            third.step(step)
            assert third.shown() == unbroken.shown()


class Shared:
    """Something else, such as a criterion, holds its tensor too."""

    meaning = InPlace

    def __init__(self):
        super().__init__()
        self.one = self.held = torch.ones(2)
        self.other = torch.zeros(2)

    def step(self, _):
        self.one += self.other + 1

    def score(self):
        pass

    def shown(self):
        return [each.tolist() for each in (self.one, self.other, self.held)]

    def state_dict(self):
        return {"one": self.one, "other": self.other}

    def load_state_dict(self, state):
        vars(self).update(state)


def same(value):
    return value


FORMS = {
    "as it is": (torch.ones, same, same),
    "detached": (torch.ones, torch.detach, same),
    "flat": (torch.ones, torch.flatten, lambda flat: flat.view(2, 2)),
    "transposed": (lambda shape: torch.ones(shape).T, same, same),
    "as an array": (torch.ones, torch.Tensor.numpy, torch.from_numpy),
    "from an array": (np.ones, torch.from_numpy, torch.Tensor.numpy),
    "an array's view": (np.ones, np.ravel, lambda flat: flat.reshape(2, 2)),
}


def giving(form, is_bare):
    make, give, take = FORMS[form]

    class Giving(Shared):
        def __init__(self):
            self.one = self.held = make((2, 2))
            self.other = make((2, 2))

        def state_dict(self):
            return give(self.one) if is_bare else {"one": give(self.one)}

        def load_state_dict(self, state):
            self.one = take(state if is_bare else state.pop("one"))

    return Giving


@pytest.mark.parametrize("is_bare", [False, True])
@pytest.mark.parametrize("form", FORMS)
def test_a_shared_tensor_is_filled_however_its_object_gives_it(form, is_bare):
    check(giving(form, is_bare))


class Copying(Shared):
    meaning = None

    def load_state_dict(self, state):
        self.one.copy_(state.pop("one"))
        self.other.copy_(state.pop("other"))


class Swapping(Shared):
    def step(self, step):
        super().step(step)
        self.one, self.other = self.other, self.one


class SwappingAndCopying(Swapping, Copying):
    def shown(self):
        return super().shown()[:2]  # Under torch.load too, the other holder gets the other one.


class Zeroing(Shared):
    meaning = None

    def load_state_dict(self, state):
        self.one.zero_().add_(state["one"])


class ZeroingLayer(Shared, nn.Module):
    meaning = None
    state_dict, load_state_dict = nn.Module.state_dict, nn.Module.load_state_dict

    def __init__(self):
        super().__init__()
        self.register_buffer("total", self.one)

    def _load_from_state_dict(self, *arguments):
        self.total.zero_()
        super()._load_from_state_dict(*arguments)


class ExtraState(Shared, nn.Module):
    state_dict, load_state_dict = nn.Module.state_dict, nn.Module.load_state_dict
    get_extra_state, set_extra_state = Shared.state_dict, Shared.load_state_dict


class Tied(Shared):
    def __init__(self):
        self.one = self.other = self.held = torch.ones(2)

    def step(self, step):
        self.one += 1
        self.other = self.other.clone() if step == 3 else self.other


class TiedLater(Shared):
    meaning = ByValue

    def step(self, step):
        if not step:
            self.one = self.other = torch.ones(2)
        self.one += 1


class ReplacedForAll(Shared):
    def step(self, step):
        if step % 3 == 1:
            self.one = self.held = self.one + 1


class FromAnArrayAndReplaced(ReplacedForAll):
    def __init__(self):
        super().__init__()
        self.one = self.held = torch.from_numpy(np.ones(2))


class Window(Shared):
    meaning = ByValue

    def __init__(self):
        self.one, self.other, self.held = (torch.zeros(2) for _ in range(3))

    def step(self, _):
        self.other, self.one = self.one, self.one + 1

    def state_dict(self):
        return dict(vars(self))


class TiedAtFirst(Shared):
    meaning = ByValue

    def __init__(self):
        super().__init__()
        self.one = self.other

    def step(self, step):
        if not step:
            self.one, self.other = self.one.clone(), self.other.clone()
        self.one += step > 2


class Overlapping(Shared):
    def __init__(self):
        self.one = self.held = torch.ones(2)
        self.other = self.one[1:]


class Staged(Shared):
    meaning = ByValue

    def __init__(self):
        self.held = torch.arange(6.0).view(3, 2)
        self.one, self.other = self.held[0], self.held[0]

    def step(self, step):
        self.other, self.one = self.one, self.held[step // 2 % 3]


class StagedAndCloning(Staged):
    def load_state_dict(self, state):
        self.one, self.other = state["one"].clone(), state["other"].clone()


class MovedByAScore(Shared):
    def score(self):
        self.other = self.other.double().float()


class PutAside(Shared):
    """The shared tensor is out of the state for one step, before it has ever changed."""

    def step(self, step):
        if step < 2:
            self.one = self.held if step else torch.zeros(2)
        self.one += 1


class StagedArrays(Shared):
    meaning = ByValue

    def __init__(self):
        super().__init__()
        self.held = np.arange(6.0).reshape(3, 2)
        self.step(0)

    def step(self, step):
        self.one = torch.from_numpy(self.held[step // 2 % 3])


KINDS = [Copying, SwappingAndCopying, Zeroing, ZeroingLayer, ExtraState, TiedLater, Window]
KINDS += [TiedAtFirst, Overlapping, Staged, StagedAndCloning, StagedArrays]


@pytest.mark.parametrize("kind", KINDS)
def test_an_object_goes_on_after_a_load_as_if_unbroken(kind):
    check(kind)


@pytest.mark.parametrize("kind", [Shared, ExtraState, Staged, StagedAndCloning, StagedArrays])
def test_an_object_whose_load_replaces_a_tensor_is_refused_until_it_says_what_it_means(kind):
    with pytest.raises(Unsupported, match=r"part/.*one, .*ByValue\(part\).* InPlace\(part\)"):
        state_with(variant(kind, meaning=None)())


def test_an_object_whose_load_clones_cannot_be_in_place():
    with pytest.raises(
        Unsupported, match=r"ByValue\(part\) if nothing else holds it, or it is a constant\."
    ):
        state_with(variant(StagedAndCloning, meaning=InPlace)())


@pytest.mark.parametrize(
    "kind", [Swapping, Tied, ReplacedForAll, FromAnArrayAndReplaced, MovedByAScore, PutAside]
)
def test_a_tensor_that_is_replaced_though_it_is_in_place_is_refused_before_any_save(kind):
    state = state_with(part := kind())
    with pytest.raises(JobError, match="was replaced, though part is InPlace"):
        for step in range(4):
            part.score(), part.step(step), state.tensors()


def test_one_new_tensor_under_two_keys_is_refused_since_a_load_would_part_them():
    state = state_with(
        part := variant(TiedLater, meaning=None, load_state_dict=Copying.load_state_dict)()
    )
    part.step(0)
    with pytest.raises(JobError, match="under another key"):
        state.tensors()


def test_an_object_that_gives_copies_of_tensors_that_a_load_replaces_must_be_declared():
    class Cloning(Window):
        def state_dict(self):
            return {"one": self.one.clone(), "other": self.other.clone()}

    check(Cloning)
    with pytest.raises(Unsupported, match=r"Declare ByValue\(part\)"):
        state_with(variant(Cloning, meaning=None)())


def test_a_job_refuses_an_undeclared_meaning_before_its_first_step(launch):
    crew = launch(keeping(variant(Shared, meaning=None)), 2).ends(70, 70)
    assert "InPlace(part)" in crew.output() and not crew.events("loss")


def test_a_job_refuses_a_replaced_tensor_without_any_fault(launch):
    crew = launch(keeping(ReplacedForAll, steps=4), 2).ends(70, 70)
    assert "though part is InPlace" in crew.output()
    assert not any("saved" in record for record in crew.events("log"))


def test_a_load_that_spoils_nothing_is_called_once():
    class Counting(Copying):
        loads = 0

        def load_state_dict(self, state):
            self.loads += 1
            super().load_state_dict(state)

    states = state_with(Counting()), state_with(ours := Counting())
    ours.loads = 0  # Its load was tried at the start.
    copy(*states)
    assert ours.loads == 1


@pytest.mark.filterwarnings("ignore:.*quantiz")
@pytest.mark.parametrize("by_channel", [False, True])
def test_a_quantized_tensor_comes_back_with_its_scales(by_channel):
    def quantized(scale):
        values, zeros = torch.randn(2, 3), torch.tensor([1, 2])
        if by_channel:
            return torch.quantize_per_channel(values, scale * zeros, zeros, 0, torch.qint8)
        return torch.quantize_per_tensor(values, scale, 100, torch.quint8)

    theirs, ours = ({"codes": quantized(scale)} for scale in (0.1, 0.3))
    copy(state_with(theirs), state_with(ours))
    assert ours["codes"].dtype == theirs["codes"].dtype
    assert ours["codes"].dequantize().equal(theirs["codes"].dequantize())


def keeping(make, **attributes):
    class Keeping(Script):
        def make_state(self):
            return {"part": make()}

        def update(self):
            self.state["part"].step(self.job.step)

        def outcome(self):
            return self.state["part"].shown()

    return variant(Keeping, **attributes)


@pytest.mark.parametrize("kind", [Window, StagedArrays, Staged])
def test_a_save_in_the_step_that_replaces_a_tensor_resumes_as_if_unbroken(launch, kind):
    unbroken = kind()
    for step in range(4):
        unbroken.step(step)
        assert launch(keeping(kind, steps=step + 1), 2).ends().result() == unbroken.shown()


def test_an_object_whose_state_has_the_models_parameters_keeps_the_very_same():
    def state(model, part):
        part.one, part.other = model.parameters()
        return State({"model": model, "part": InPlace(part)})

    copy(state(nn.Linear(2, 2), Shared()), state(model := nn.Linear(2, 2), part := Shared()))
    assert part.one is model.weight and part.other is model.bias


def test_a_conjugate_view_compares_as_the_copy_that_a_load_gives():
    def digests(tensor):
        return Checks({"part": {"wave": tensor}}, Modes({})).before_work(
            0, [], b"", is_thorough=False
        )

    view = torch.tensor([1 + 2j]).conj()
    assert digests(view) == digests(view.resolve_conj())


def test_workers_agree_if_only_one_began_with_a_constant_that_is_assigned_again(launch):
    def begin():
        part = Staged()
        if os.environ["RINGSUM_NAME"] == "w1":
            part.one = part.other = part.one.clone()  # As an earlier job's checkpoint left it.
        return part

    crew = launch(keeping(begin, steps=2), 2).ends()
    assert crew.result("w0") == crew.result("w1") == Staged().shown()
    assert not any("differs" in record for record in crew.events("log"))
