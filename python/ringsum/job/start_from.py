"""`Job(start_from=)`: a job that has no checkpoint yet goes on from one that a script saved."""

import logging
import os
import zipfile
from collections.abc import Mapping
from typing import Any, NamedTuple

import torch
from torch.nn.modules.utils import consume_prefix_in_state_dict_if_present

from ringsum.job.errors import JobError, blaming, whole
from ringsum.job.recipe import Recipe
from ringsum.job.state import State
from ringsum.torch.states import former_types, load_into, state_of

logger = logging.getLogger("ringsum")

_PLACES = "step", "epoch", "ringsum", "loader", "scaler"


class Place(NamedTuple):
    """Where the script stood."""

    step: int
    epoch: int
    owes_an_epochs_end: bool
    loss_scale: float | None
    is_exact: bool


def load(recipe: Recipe, state: State) -> Place:
    """Puts the script's checkpoint into the job's objects."""
    saved = read(recipe.start_from, is_mapped=type(state) is not State)
    if unknown := sorted(map(str, saved.keys() - {*recipe.objects, *_PLACES})):
        raise JobError(
            f"start_from has {', '.join(unknown[:8])}, and this job has places only for "
            f"{', '.join([*recipe.objects, *_PLACES])}. Declare the rest in state=, or give "
            "start_from a function that returns the dict with those names"
        )
    with blaming("reading start_from's step and epoch"):
        place = _place({key: saved[key] for key in saved.keys() - recipe.objects.keys()})
    if "optimizer" in saved and not place.step and "step" not in saved:
        raise JobError(
            'start_from has an optimizer, and does not say its step. Add "step", or the saved '
            'ringsum_state as "ringsum"'
        )
    former: dict[torch.Tensor, torch.dtype] = {}
    for name, each in recipe.declared.items():
        if name not in saved:
            logger.warning("start_from has no %s, which starts as the script has made it", name)
            continue
        with blaming(f"loading start_from's {name}"):
            if name == "model" and saved[name].keys() != state_of(each).keys():
                consume_prefix_in_state_dict_if_present(saved[name], "module.")
            former |= former_types([(each, saved[name])])
            load_into(each, state.cut(name, saved[name]), None, former)
    rates = [group.get("lr") for each in recipe.optimizers for group in each.param_groups]
    logger.warning(
        "the job goes on from start_from, at step %d and the start of epoch %d, with the rates %s",
        *(place.step, place.epoch, rates),
    )
    return place


def read(source: Any, *, is_mapped: bool = False) -> Mapping[str, Any]:
    """A file that `is_mapped` costs a process only the memory for its own shards."""
    with blaming("reading start_from"):
        is_path = isinstance(source, str | os.PathLike)
        path = os.path.expanduser(source) if is_path else ""
        mmap = is_mapped and zipfile.is_zipfile(path)
        saved = torch.load(path, "cpu", weights_only=True, mmap=mmap) if is_path else source()
    if not isinstance(saved, Mapping):
        raise JobError(f"start_from must give a dict of states, and gave a {type(saved).__name__}")
    return saved


def _place(saved: Mapping[str, Any]) -> Place:
    ring = saved.get("ringsum", {"step": 0, "exact": True})
    loader = {"epoch": saved["epoch"]} if "epoch" in saved else saved.get("loader", {"epoch": 0})
    if "epoch" not in loader:
        raise JobError('start_from\'s loader does not say its epoch. Add "epoch" to the dict')
    return Place(
        whole("start_from's step", saved.get("step", ring["step"]), 0),
        whole("start_from's epoch", loader["epoch"], 0),
        bool(loader.get("is_ending")),
        (saved.get("scaler") or {}).get("scale"),
        ring["exact"] and isinstance(ring.get("codec", ""), str),  # An owed sum is dropped.
    )
