"""The checkpoint that a script tags is the model that it scored, on the data that it declared."""

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, check_each_item_once, variant
from ringsum.checkpoints import Folder
from ringsum.core.errors import BROKEN
from ringsum.job import load_checkpoint
from ringsum.torch import Batches


class Swapping(Script):
    """It scores the negative of its last layer's weights."""

    steps, swaps_in_then, version = 6, False, 1
    options = {"straggler_wait": float("inf")}

    @torch.no_grad()
    def swap(self):
        self.model[-1].weight.neg_()

    def judge(self, _):
        self.record("scored", weights=self.model[-1].weight)
        self.job.save("best")
        if self.swaps_in_then:
            self.swap()

    def add_tasks(self):
        valid = Batches(range(8), 4, ids=range(8), version=self.version)
        self.job.every(self.swap, steps=4)
        self.job.evaluate("valid", lambda _: {"batches": 1}, valid, then=self.judge, steps=4)
        if not self.swaps_in_then:
            self.job.every(self.swap, steps=4)


def test_a_tagged_save_has_the_weights_from_before_the_next_task_and_resumes_with_that_task(
    launch, tmp_path
):
    unbroken = (crew := launch(Swapping, 2).ends()).result()
    best = load_checkpoint(tmp_path / "exp", "best")["model"]["4.weight"]
    assert best.tolist() == crew.events("scored")[0]["weights"]
    Folder(tmp_path / "exp").rollback("best")
    resumed = launch(Swapping, 2).ends().result()
    torch.testing.assert_close(resumed["model"], unbroken["model"], rtol=0, atol=0)


def test_a_task_that_changes_the_weights_after_its_tagged_save_is_refused(launch, tmp_path):
    crew = launch(variant(Swapping, swaps_in_then=True), 2).ends(BROKEN, BROKEN)
    assert "changes the weights after job.save('best')" in crew.output()
    assert not Folder(tmp_path / "exp").newest("best")


def test_a_resume_refuses_other_data_for_an_evaluation_until_that_is_accepted(launch):
    launch(Swapping, 2).ends()
    later = variant(Swapping, steps=None, epochs=1, version=2)
    assert "RINGSUM_ACCEPT=data.valid" in launch(later, 2).ends(BROKEN, BROKEN).output()
    check_each_item_once(launch(later, 2, RINGSUM_ACCEPT="data.valid").ends(), 1)


@pytest.mark.parametrize("kind", [list, torch.tensor])
def test_items_are_left_out_though_a_sampler_lists_them_as_tensors(launch, kind):
    def data(_):
        batches = [[*each] for each in torch.arange(12).split(4)]
        return Batches(range(12), lambda *_: batches, leave_out=kind([3, 5]))

    crew = launch(variant(Script, epochs=1, data=data), 1).ends()
    check_each_item_once(crew, 1, {*range(12)} - {3, 5})
