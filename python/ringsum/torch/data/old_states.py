"""Reads the state of a `Loader` from before lockstep, in which absent workers may owe batches."""

import logging
import math
from collections.abc import Mapping
from typing import Any

import numpy as np

from ringsum.torch.data import partition
from ringsum.torch.data.dealing import Dealer, deal_anew
from ringsum.torch.data.partition import Deal, Indices, Lengths
from ringsum.torch.data.tally import Source
from ringsum.torch.errors import Unsupported

logger = logging.getLogger("ringsum")


def upgraded(state: Mapping[str, Any], dealer: Dealer | None) -> dict[str, Any]:
    """Such a state is in the next epoch as soon as one has had its last step."""
    if is_unclear(state):
        raise Unsupported(
            f"an older ringsum saved this loader's state at the end of epoch {state['epoch'] - 1}, "
            "and did not record whether the lines after the loop over batches had run. If it was "
            "saved inside that loop, load `{'is_ending': True} | state`, and otherwise the same "
            "with False"
        )
    is_ending = _is_between(state) and state.get("is_ending", False)
    if dealer is None:
        source, order = _own_batches(state, is_ending), state.get("ending_order")
    else:
        source, order = _dealt(state, is_ending, dealer), state["epoch"] - 1 + state["shift"]
    ended = None if is_ending else state.get("ended_order")
    return {"source": source, "steps": state["steps"], "order": order, "ended_order": ended}


def is_unclear(state: Mapping[str, Any]) -> bool:
    """Whether it may have been saved before the lines at an epoch's end, or after them."""
    return _is_between(state) and state.keys().isdisjoint(("is_ending", "ended_order"))


def check_extra_steps(state: Mapping[str, Any], source: Source, accumulation: int) -> None:
    """Faults added steps to such a job, and its loader held a schedule's last rate in those."""
    if "surplus" in state:
        planned = state["surplus"] + (source.epoch + source.fraction) * state["steps_per_epoch"]
    elif state.get("_has_waited") and state["layout"]["batches"] and source.steps_per_epoch:
        layout, part = state["layout"], source.epoch + source.fraction - state["epoch"]
        in_a_step = accumulation * (len(layout["ranks"]) if layout["kind"] == "whole" else 1)
        planned = state["_planned"] + part * math.ceil(layout["batches"] / in_a_step)
    else:
        return
    if (extra := int(state["steps"] - planned + 1e-6)) < 1 or state.get("may_overrun"):
        return
    raise Unsupported(
        f"under an older ringsum, faults have added about {extra} steps to this job's epochs. Its "
        "schedule is no longer held at its last rate in those, so a cosine would climb again. "
        "Step the scheduler only until its end, or have the rate follow loader.progress. Then load "
        "`{'may_overrun': True} | state`"
    )


def _is_between(state: Mapping[str, Any]) -> bool:
    return not state["position"] and bool(state["epoch"])


def _dealt(state: Mapping[str, Any], is_ending: bool, dealer: Dealer) -> dict[str, Any]:
    rules, old, position = state["rules"], state["deal"], state["position"]
    if rules["sharding"]:
        raise ValueError("the state is that of a framework's loader; call resume_at() instead")
    kept = "samples", "batch_size", "accumulation", "drop_last", "lengths", "shuffle", "seed"
    deal = Deal(
        **{key: rules[key] for key in kept},
        **{key: old[key] for key in ("number", "left", "extra")},
        workers=len(old["workers"]),
        epoch=state["epoch"] - is_ending,
        shift=state["shift"],
    )
    dealer.check(deal)
    if dropped := [sample for sample, tries in state["tries"] if tries >= 4]:
        logger.warning(
            "the checkpoint had dropped samples %s as unreadable. They come again from the next "
            "epoch on, so mend them, or have the dataset give others in their place",
            dropped,
        )
    if is_ending:
        owed = [np.array(old["extra"], np.int64)]
    elif state["lost"] or old["dropped"] or old["suspects"] or old["founders"] > deal.workers:
        lengths = None if deal.lengths is None else dealer.lengths
        owed = [part[~np.isin(part, dropped)] for part in _owed(deal, state, lengths)]
    else:
        return {"deal": vars(deal), "position": position}
    return {"deal": vars(deal_anew(deal, owed)), "position": 0}


def _owed(deal: Deal, state: Mapping[str, Any], lengths: Lengths | None) -> list[Indices]:
    """The steps that had yet to come, and the shares of earlier ones that had not counted."""
    old, order = state["deal"], partition.order_of(deal)
    order = order[~np.isin(order, old["dropped"])]
    if old["suspects"]:
        is_suspect = np.isin(order, old["suspects"])
        suspects, counts = np.unique(order[is_suspect], return_counts=True)
        order = np.concatenate([old["suspects"], order[~is_suspect], suspects.repeat(counts - 1)])
    steps = partition.into_steps(deal, order, lengths, old["founders"])
    is_whole = partition.keeps_batches_whole(deal, sum(map(len, steps)))

    def share(at: int, place: int) -> Indices:
        step, suspects = steps[at], len(old["suspects"]) * (at == 0)
        on_trial = old["on_trial"] * bool(suspects)
        if lengths is not None:
            return partition.balance(step, lengths, deal.workers)[place]
        if is_whole and not on_trial:
            full = len(step) // deal.share
            end = full * deal.share
            return step[place:end:full] if place < full else step[end:]
        on_trial = on_trial if old["may_be_alone"] else min(on_trial, len(step) // 2)
        apart = max(min(suspects, len(step) // (2 * deal.accumulation)), on_trial)
        return step[place :: min(deal.workers, max(apart, -(-len(step) // deal.share)))]

    lost = [share(at, place) for at, places in state["lost"] for place in places]
    return [*steps[state["position"] :], *lost]


def _own_batches(state: Mapping[str, Any], is_ending: bool) -> dict[str, Any]:
    """It goes on with the batches that had not counted."""
    layout, done, owed = state["layout"], 0, {}
    ranks, is_whole = layout["ranks"], layout["kind"] == "whole"
    if state["position"]:
        plan = [each[1:4] for each in state["plan"]]
        nexts = [n if is_whole else n * len(ranks) + ranks.get(lane, 0) for lane, n, _ in plan]
        done, workers = min(nexts), len(plan if is_whole else ranks)
        is_level = sorted(nexts) == [*range(done, done + workers)]
        is_level &= all(stride == (workers if is_whole else 1) for *_, stride in plan)
        series = [[ranks.get(lane, 0), *rest] for lane, *rest in plan if is_whole or lane in ranks]
        if series and not is_level:
            owed = {"owed": {"since": done, "series": series}}
    return {
        "is_whole": is_whole,
        "workers": len(ranks),
        "batch_size": layout["batch_size"],
        "epoch": state["epoch"] - is_ending,
        "done": done,
        "is_over": is_ending,
        "first_busy": 0 if is_whole else done % len(ranks),
        "order": state["order"],
        "counted_to": None,
        "marks": [],
        "lost": state["_lost"],
        **owed,
    }
