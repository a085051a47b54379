"""State travels to a joiner without pickle."""

import pickle
from collections import Counter

import pytest
import torch
from launching import assert_identical
from ringsum.torch import Unsupported
from ringsum.torch.packing import pack, unpack
from torch.optim import lr_scheduler


def test_tensors_of_any_type_and_layout_come_back_the_same():
    values = torch.randn(3, 5)
    tensors = [
        *(values.to(kind) for kind in (torch.bfloat16, torch.float16, torch.int64, torch.bool)),
        *(values.T, values[0, 0], values[:1, 2], values[:0], values.to_sparse(1)),
    ]
    assert_identical([tensors, unpack(pack(tensors))])


def test_containers_and_keys_keep_their_types():
    state = {0: (0.1, float("inf"), 2**70), "a": ["tensor", None, True], (1, 2): Counter([3, 3])}
    assert repr(unpack(pack(state))) == repr(state)


@pytest.mark.parametrize(
    "make",
    [
        lambda o: lr_scheduler.OneCycleLR(o, 0.1, total_steps=10),
        lambda o: lr_scheduler.CyclicLR(o, 0.01, 0.1),
        lambda o: lr_scheduler.LambdaLR(o, lambda step: 1 / (1 + step)),
        lambda o: lr_scheduler.ReduceLROnPlateau(o),
        lambda o: lr_scheduler.SequentialLR(
            o, [lr_scheduler.LinearLR(o), lr_scheduler.MultiStepLR(o, [4, 6])], [2]
        ),
    ],
)
def test_pytorchs_schedulers_can_be_sent(make):
    state = make(torch.optim.SGD([torch.zeros(1)], lr=0.1, momentum=0.9)).state_dict()
    assert unpack(pack(state)) == state


def test_an_object_is_refused_and_a_pickle_is_never_loaded():
    with pytest.raises(Unsupported, match="holds a builtin_function"):
        pack({"hook": print})
    with pytest.raises(ValueError):
        unpack(pickle.dumps({"step": 1}))
