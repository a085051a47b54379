"""State travels to a joiner without pickle."""

import pickle
from collections import Counter

import pytest
import torch
from launching import assert_identical
from ringsum.torch import Unsupported
from ringsum.torch.packing import Unpacking, pack
from torch.optim import lr_scheduler


def unpack(packed, ours=None):
    header, buffers = packed
    unpacking = Unpacking(header, ours)
    for room, buffer in zip(unpacking.buffers, buffers, strict=True):
        room[:] = buffer
    return unpacking.state()


def test_contiguous_tensors_are_read_and_written_where_they_lie():
    def state():
        kernel = torch.randn(4, 3, 2, 2)
        return {"weights": [torch.randn(3, 5), kernel], 7: torch.randn(())}

    def addresses(state):
        return [tensor.data_ptr() for tensor in (*state["weights"], state[7])]

    theirs, ours = state(), state()
    assert [buffer.ctypes.data for buffer in pack(theirs)[1]] == addresses(theirs)
    assert addresses(unpack(pack(theirs), ours)) == addresses(ours)
    assert_identical([theirs, ours])


def test_tensors_of_any_type_and_layout_come_back_the_same():
    values = torch.randn(3, 5)
    tensors = [
        *(values.to(kind) for kind in (torch.bfloat16, torch.float16, torch.int64, torch.bool)),
        *(values.T, values[0, 0], values[:1, 2], values[:0], values.to_sparse(1)),
        torch.randn(4, 3, 2, 2).to(memory_format=torch.channels_last),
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
        Unpacking(pickle.dumps({"step": 1}))


@pytest.mark.parametrize("is_view", [False, True])
def test_entries_that_share_our_memory_get_their_own_values(is_view):
    last = torch.zeros(4)
    ours = {"last": last, "best": last[1:] if is_view else last}
    theirs = {"last": torch.ones(4), "best": torch.full_like(ours["best"], 2)}
    assert_identical([theirs, unpack(pack(theirs), ours)])


def test_entries_that_are_one_tensor_on_both_workers_stay_so():
    theirs, ours = (dict.fromkeys("ab", torch.randn(3)) for _ in range(2))
    state = unpack(pack(theirs), ours)
    assert state["a"] is state["b"] is ours["a"]
    assert_identical([theirs, state])


@pytest.mark.parametrize("layout", [torch.sparse_coo, torch.sparse_csr, torch.sparse_csc])
@pytest.mark.filterwarnings("ignore:Sparse")
def test_a_sparse_tensor_keeps_its_layout(layout):
    back = unpack(pack([sparse := torch.eye(3).to_sparse(layout=layout)]))[0]
    assert (back.layout, back.dense_dim()) == (layout, 0)
    assert_identical([sparse, back])
