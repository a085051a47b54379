"""Data that declares nothing to show a rank's part is compared by its first batch."""

import os
from pathlib import Path
from signal import SIGKILL

import pytest
import torch
from crews import launch, through_a_restart  # noqa: F401
from job_scripts import ITEMS, Script, check_each_item_once, variant
from ringsum.checkpoints import Folder
from ringsum.core.errors import BROKEN
from ringsum.torch import Batches, Job, JobError, Stream


def fetching(items, processes=0):
    return Batches(range(len(items)), 4, lambda places: items[places], num_workers=processes)


def streaming(items, processes=0):
    return Stream([0, 1], lambda at: items.chunk(2)[at].split(4), key=list, num_workers=processes)


def mixing(items, processes=0):
    return Stream.mix({streaming(torch.arange(8)): 1, streaming(items): 1}, num_workers=processes)


@pytest.mark.parametrize("processes", [0, 1])
@pytest.mark.parametrize(
    ("kind", "use"),
    [(fetching, "train"), (fetching, "valid"), (streaming, "train"), (mixing, "train")],
)
def test_a_ranks_part_that_declares_nothing_is_refused_before_any_step(
    launch, kind, use, processes
):
    class Split(Script):
        def part(self):
            return kind(torch.arange(ITEMS)[int(self.name[1:]) :: 2], processes)

        def data(self):
            return self.part() if use == "train" else super().data()

        def add_tasks(self):
            if use == "valid":
                self.job.evaluate("valid", lambda _: {"n": 1}, self.part(), steps=2)

    crew = launch(Split, 2)
    crew.wait_for(lambda: "differs between workers" in crew.output())
    assert not crew.events("update") and not Folder(crew.folder / "exp").checkpoints()


@pytest.mark.parametrize("kind", [fetching, streaming])
def test_whole_data_that_declares_nothing_trains(launch, kind):
    script = variant(Script, data=lambda _: kind(torch.arange(ITEMS)), epochs=1)
    check_each_item_once(launch(script, 2).ends(), 1)


def test_a_first_batch_may_be_augmented_with_the_global_generators_and_rounded_differently(launch):
    def add_tasks(self):
        def fetch(places):
            return torch.randn(len(places), 80) * (1 + 2e-7 * int(self.name[1:]))

        self.job.evaluate("valid", lambda _: {"n": 1}, Batches(range(8), 4, fetch), steps=2)

    launch(variant(Script, add_tasks=add_tasks, steps=2), 2).ends()


def test_a_restart_may_read_otherwise_until_it_has_the_state(launch):
    class Shifting(Script):
        def make_state(self):
            return super().make_state() | {
                "shift": [5 * ("RINGSUM_RESTART_COUNT" not in os.environ)]
            }

        def data(self):
            return Batches(range(ITEMS), 4, lambda at: torch.tensor(at) + self.state["shift"][0])

    check_each_item_once(through_a_restart(launch, Shifting), items=range(5, 5 + ITEMS))


def test_a_first_batch_opens_no_file_that_loader_processes_would_share(launch):
    class Opening(Script):
        steps = 1

        def fetch(self, places):
            Path(f"opened-{os.getpid()}").touch()
            return torch.tensor(places)

        def data(self):
            return Batches(range(ITEMS), 4, self.fetch, num_workers=2)

        def add_tasks(self):
            self.job.evaluate("valid", lambda _: {}, Batches(range(8), 4, self.fetch), steps=9)

    crew = launch(Opening, 1).ends()
    assert not (crew.folder / f"opened-{crew.processes['w0'].pid}").exists()


@pytest.mark.parametrize(
    ("fetch", "advice"), [(lambda _: object(), "Give Batches ids="), (lambda _: 1 / 0, "by zero")]
)
def test_no_job_begins_on_a_first_batch_that_it_cannot_compare(launch, fetch, advice):
    crew = launch(variant(Script, data=lambda _: Batches(range(8), 4, fetch)), 1).ends(BROKEN)
    assert advice in crew.output() and not crew.events("loss")


def test_an_evaluations_stream_must_give_its_fewest_items(tmp_path):
    model = torch.nn.Linear(1, 1)
    job = Job(model, torch.optim.SGD(model.parameters()), checkpoints=tmp_path)
    with pytest.raises(JobError, match="give the Stream of valid min_items="):
        job.evaluate("valid", dict, streaming(torch.arange(8)), steps=1)


def test_a_restart_gives_the_same_copy_as_a_worker_that_has_read_a_first_batch(launch):
    crew = launch(variant(Script, epochs=None, data=lambda _: streaming(torch.arange(ITEMS))))
    crew.reach(2)
    for name in "w0", "w1":
        crew.signal(name, SIGKILL)
        crew.code(name)
        crew.start(name)
        crew.wait_for(lambda name=name: crew.processes[name].exitcode or has_a_copy(crew, name))
    crew.release()
    crew.ends()


def has_a_copy(crew, name):
    return (crew.folder / f"update-{crew.processes[name].pid}.jsonl").exists()
