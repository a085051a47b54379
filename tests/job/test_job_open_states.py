"""Bugs of a job's state and data that are known and not fixed."""

import numpy as np
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, variant
from open_bugs import given, is_open
from ringsum.core.errors import BROKEN
from ringsum.job.batches import _Buckets
from ringsum.job.state import State
from ringsum.torch import Batches
from torch import nn


class Codebook(Script):
    """Its first pass fills the buffer with the batch's items."""

    steps, epochs = 1, None

    def make_model(self):
        model = super().make_model()
        model.register_buffer("codes", torch.zeros(4, 8))
        return model

    def loss(self, items):
        if not self.model.codes.any():
            self.model.codes.copy_(self.x[items])
        return super().loss(items)


@is_open("a-codebook-that-starts-from-data-collapses")
def test_a_codebook_that_the_first_pass_fills_starts_from_real_items(launch):
    codes = launch(Codebook, 2).ends().result()["model"]["codes"]
    given(codes.any(), "the codebook is filled")
    assert torch.cdist(codes, Script().x).min(1).values.max() < 0.01


@is_open("a-resume-parts-a-view")
def test_a_view_that_nothing_has_written_yet_still_shares_after_a_load():
    def state_with(part):
        model = nn.Linear(2, 2)
        return State({"model": model, "optimizer": torch.optim.SGD(model.parameters()), "p": part})

    theirs, ours = state_with(saved := {}), state_with(loaded := {})
    saved["all"] = torch.zeros(4)
    saved["half"] = saved["all"][:2]
    header, tensors = theirs.tensors()
    for room, tensor in zip(ours.prepare(header), tensors, strict=True):
        room[:] = tensor.buffer
    ours.loaded()
    loaded["all"] += 1
    assert loaded["half"].tolist() == [1, 1]


class Collating(Script):
    steps, epochs, offset = 3, None, 0

    def data(self):
        def collate(items):
            return torch.tensor(items) + self.offset

        return Batches(range(190), 4, collate, ids=range(190))


@is_open("a-resume-misses-other-data-under-the-same-ids")
def test_a_resume_notices_other_data_under_the_same_ids(launch):
    launch(Collating, 1).ends()
    crew = launch(variant(Collating, steps=6, offset=500), 1)
    assert crew.code("w0") == BROKEN


@is_open("one-long-recording-widens-every-bucket")
def test_one_long_recording_adds_few_batches_to_an_epoch():
    def batches(durations):
        return len(_Buckets(durations, 200.0, 30)(0, 0))

    durations = np.linspace(1, 15, 4000)
    assert batches(np.append(durations, 190)) < 1.1 * batches(durations)
