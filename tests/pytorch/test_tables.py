"""What a copy of the model must leave alone, among large buffers that are not persistent."""

import dataclasses

import pytest
import torch
from ringsum.integrations.accelerate import check_buffers
from ringsum.torch.prefetch import follow_settings
from ringsum.torch.tables import Tables
from torch.utils.data import DataLoader


def tables_of(values, broadcasts=None):
    (module := torch.nn.Module()).register_buffer("table", values, persistent=False)
    check_buffers(module, broadcasts)
    return module, Tables({"table": (module, "table")})


def test_a_copy_that_is_loaded_again_keeps_what_a_forward_pass_has_filled():
    copy = tables_of(torch.zeros(4))[1].state_dict()
    module, tables = tables_of(torch.ones(4))
    tables.load_state_dict(copy)
    assert not module.table.any()
    module.table[0] = 7
    tables.note_forward(["table"])
    module.table.zero_()  # A copy is fetched straight into it.
    tables.load_state_dict(copy)
    assert module.table[0] == 7


def test_it_keeps_what_a_second_pass_has_filled_too():
    copy = tables_of(torch.zeros(4))[1].state_dict()
    module, tables = tables_of(torch.ones(4))
    tables.load_state_dict(copy)
    for at, changed in enumerate([["table"], []]):  # A change is reported only once.
        module.table[at] = 7
        tables.note_forward(changed)
    tables.load_state_dict(copy)
    assert module.table.tolist() == [7, 7, 0, 0]


def test_a_change_that_the_copy_has_of_this_step_is_not_made_twice():
    giver, given = tables_of(torch.ones(4))
    given.learn(vote := given.vote(0, is_checked=True), vote, 1)
    giver.table.mul_(2)
    module, tables = tables_of(torch.ones(4))
    tables.load_state_dict(copy := given.state_dict())
    module.table.mul_(2)
    tables.note_forward(["table"])
    tables.load_state_dict(copy)
    assert module.table.eq(2).all()


def after_a_restart(first, forward, restarts_forward):
    """The restart's table. Its copy has the giver's pass of this step, and is loaded again."""
    giver, given = tables_of(first.clone())
    given.learn(vote := given.vote(0, is_checked=True), vote, 1)
    forward(giver.table)
    module, tables = tables_of(first.clone())
    tables.load_state_dict(copy := given.state_dict())
    restarts_forward(module.table)
    tables.note_forward(["table"])
    tables.load_state_dict(copy)
    return module.table.tolist()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a queue")
def test_a_restart_keeps_a_cache_that_the_giver_has_filled_less_far_in_this_step():
    table = after_a_restart(torch.zeros(4), lambda it: it[:1].fill_(7), lambda it: it[:2].fill_(7))
    assert table == [7, 7, 0, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a queue")
def test_a_restart_keeps_a_cache_whose_empty_rows_are_not_zeros():
    table = after_a_restart(torch.ones(4), lambda it: it[:1].fill_(7), lambda it: it[:2].fill_(7))
    assert table == [7, 7, 1, 1]


def test_a_restart_does_not_add_this_steps_row_to_a_queue_twice():
    def push(queue):
        queue[queue.count_nonzero()] = 7

    assert after_a_restart(torch.zeros(4), push, push) == [7, 0, 0, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that it is no cache")
def test_a_mask_that_a_forward_pass_has_set_is_copied_though_replicas_are_not_checked():
    giver, given = tables_of(torch.ones(4))
    giver.table[0] = 0
    given.note_forward(["table"])
    given.vote(0, is_checked=False)
    module, tables = tables_of(torch.ones(4))
    tables.load_state_dict(given.state_dict())
    assert module.table.equal(giver.table)


def test_a_ranks_own_table_stays_if_the_script_wants_no_broadcast():
    module, tables = tables_of(torch.ones(4), broadcasts=False)
    tables.load_state_dict(tables_of(torch.zeros(4))[1].state_dict())
    assert module.table.all()


def test_a_table_may_be_a_conjugates_view():
    _, tables = tables_of(torch.ones(4, dtype=torch.complex64).conj())
    tables.load_state_dict(tables.state_dict())


@dataclasses.dataclass
class Collate:
    mean: torch.Tensor


def test_a_new_collate_fn_is_followed_though_it_cannot_be_compared():
    inner, loader = (DataLoader([0], collate_fn=Collate(torch.ones(2))) for _ in range(2))
    assert follow_settings(inner, loader) and not follow_settings(inner, loader)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a mask that is old by now")
def test_a_paused_workers_copy_keeps_a_cache_that_it_filled_in_a_step_that_did_not_count():
    module, tables = tables_of(torch.zeros(4))
    module.table[0] = 7
    tables.note_forward(["table"])
    tables.vote(0, is_checked=True)
    tables.load_state_dict(tables_of(torch.zeros(4))[1].state_dict())
    assert module.table[0] == 7
