"""A few items tell changed data, or a rank's part of it, from the job's own."""

import os
import socket
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import ITEMS, Script, variant
from open_bugs import is_open
from ringsum.job.sample import Sample, ScoredSamples
from ringsum.torch import Batches, JobError, Stream
from test_job_changes import Items


def noise():
    return np.random.default_rng().random(5)


def check(theirs, ours):
    saved = Sample(Batches(Items(theirs), 4), []).state_dict()
    Sample(Batches(Items(ours), 4), []).load_state_dict(saved)


@pytest.mark.parametrize("kind", ["dataset", "paths"])
@pytest.mark.parametrize("first", [0, 50, 100, 160])
def test_files_of_which_a_sixth_have_changed_are_refused(tmp_path, kind, first):
    def read(path):
        return torch.tensor(int(Path(path).read_text()))

    def sample(values):
        for path, value in zip(paths, values, strict=True):
            Path(path).write_text(str(value))
        if kind == "paths":
            return Sample(Batches(paths, 4, lambda some: [*map(read, some)]), [])
        return Sample(Batches(Items(lambda index: read(paths[index])), 4), [])

    paths = [str(tmp_path / str(index)) for index in range(ITEMS)]
    saved = sample(range(ITEMS)).state_dict()
    sample(range(ITEMS)).load_state_dict(saved)
    with pytest.raises(JobError, match="other items"):
        sample([at + (first <= at < first + 30) for at in range(ITEMS)]).load_state_dict(saved)


@pytest.mark.parametrize(
    "item",
    [
        lambda index: (index, noise()),
        lambda index: {"audio": noise(), "text": f"sentence {index}"},
        lambda index: np.random.default_rng().random(index + 1),
    ],
    ids=["a label", "text", "a length"],
)
def test_a_ranks_part_is_known_by_what_its_unseeded_augmentation_leaves(item):
    check(item, item)
    with pytest.raises(JobError, match="no part for its rank"):
        check(lambda index: item(2 * index), lambda index: item(2 * index + 1))


def test_augmented_items_may_name_their_machine():
    def on(machine):
        return lambda at: {"audio": noise(), "path": f"/{machine}/{at}.wav", "host": machine}

    check(on("a"), on("b"))


def test_a_checkpoint_that_has_only_digests_of_its_items_is_still_compared():
    saved = {"items": Sample(Batches(Items(), 4), []).state_dict()["items"]}
    (same := Sample(Batches(Items(), 4), [])).load_state_dict(saved)
    same.resume()
    with pytest.raises(JobError, match="other items"):
        Sample(Batches(Items(lambda index: index + 1), 4), []).load_state_dict(saved)


def test_items_with_no_steady_part_are_trained_on_and_resumed(launch):
    def data(_):
        return Batches(Items(lambda _: int.from_bytes(os.urandom(4), "big") % ITEMS), 4)

    script = variant(Script, data=data, steps=2)
    launch(script, 2).ends()
    assert launch(variant(script, steps=4), 2).ends().result()["step"] == 4


def test_a_ranks_part_is_known_through_unseeded_noise_in_all_of_its_parts():
    clean = np.random.default_rng(0).random((2 * ITEMS, 5))

    def part(rank, level=0.02):
        return lambda index: clean[2 * index + rank] + level * noise()

    check(part(0), part(0))
    check(part(0), part(0, level=20))
    with pytest.raises(JobError, match="no part for its rank"):
        check(part(0), part(1))


def scoring(item, **attributes):
    def add_tasks(self):
        valid = Batches(Items(lambda index: item(index, int(self.name[1:]))), 4)
        self.job.evaluate("valid", lambda items: {"sum": items.sum()}, valid, steps=2)

    return variant(Script, add_tasks=add_tasks, **attributes)


def test_an_evaluations_dataset_that_keeps_its_ranks_part_is_refused_before_any_step(launch):
    crew = launch(scoring(lambda index, rank: 2 * index + rank), 2)
    crew.wait_for(lambda: "the data of valid gives other items" in crew.output())
    assert not crew.events("update")


UNSAMPLED = pytest.mark.xfail(strict=True, reason="it is safe neither here nor in a fork")


@pytest.mark.parametrize("processes", [1, pytest.param(0, marks=UNSAMPLED)])
def test_a_ranks_part_of_an_evaluation_is_refused_where_training_has_loaders(processes):
    def samples(rank):
        valid = Batches(Items(lambda index: 2 * index + rank), 4, num_workers=processes)
        return ScoredSamples({"valid": valid}, [], Batches(Items(), 4, num_workers=1))

    (ours := samples(1)).load_state_dict(samples(0).state_dict())
    with pytest.raises(JobError, match="no part for its rank"):
        ours.adopt_copy()


def test_a_later_launch_may_score_other_items(launch):
    launch(scoring(lambda *_: 1, steps=2), 2).ends()
    crew = launch(scoring(lambda *_: 2, steps=4), 2).ends()
    assert [e["valid"]["sum"] for e in crew.events("log") if "valid" in e] == [ITEMS, 2 * ITEMS]


@pytest.mark.xfail(strict=True, reason="only a few files are read, so this needs a version=")
def test_one_changed_file_is_refused():
    with pytest.raises(JobError, match="other items"):
        check(lambda index: index, lambda index: index + (index == 3))


def test_an_evaluations_sample_opens_nothing_that_a_streams_own_loader_would_inherit():
    opened = []
    ScoredSamples({"valid": Batches(Items(opened.append), 4, len)}, [], Stream([0], range, key=int))
    assert not opened


def test_an_evaluations_sample_sends_nothing_on_the_workers_connection():
    ours, server = socket.socketpair()
    with ours, server:
        valid = Batches(Items(lambda _: ours.send(b"?")), 4)
        ScoredSamples({"valid": valid}, [], Batches(Items(), 4, num_workers=1))
        ours.send(b"!")
        assert server.recv(100) == b"!"


@pytest.mark.parametrize(
    "use", ["scores", pytest.param("training", marks=is_open("the-sample-cuts-a-streaming-cache"))]
)
def test_a_launch_leaves_no_part_of_a_shard_in_a_cache_that_a_stream_fills_as_it_yields(use):
    def read(shard):
        if shard in cache:
            yield from cache[shard]
        else:
            for batch in torch.arange(12).split(2):
                cache.setdefault(shard, []).append(batch)
                yield batch

    cache, stream = {}, Stream([0], read, key=list)
    if use == "scores":
        ScoredSamples({"valid": stream}, [], Batches(Items(), 4))
    else:
        Sample(stream, [])
    assert len([*read(0)]) == 6


def test_an_accepted_size_of_batch_hides_no_other_items():
    saved = Sample(Batches(Items(), 4), []).state_dict()
    with pytest.raises(JobError, match="other items"):
        Sample(Batches(Items(lambda index: index + 1), 8), ["data.order"]).load_state_dict(saved)


@pytest.mark.parametrize(
    "who",
    [
        pytest.param("the launch", marks=is_open("accepted-items-kept-the-epochs-place")),
        "the script",
    ],
)
def test_other_items_start_the_epoch_again_unless_the_script_says_that_they_change(launch, who):
    script = variant(Script, data=lambda _: Batches(Items(), 5), epochs=1, micro_batches=1)
    launch(variant(script, steps=3), 2).ends()
    script = variant(script, data=lambda _: Batches(Items(lambda index: ITEMS - 1 - index), 5))
    script.options = {"accept": ["data.sample"] * (who == "the script")}
    crew = launch(script, 1, RINGSUM_ACCEPT="data.sample" * (who == "the launch")).ends()
    assert crew.result()["step"] == 3 + ITEMS // 5 - 6 * (who == "the script")


@is_open("unseeded-augmentation-hides-a-ranks-part")
def test_a_ranks_part_is_known_though_unseeded_noise_drowns_it():
    samples = [
        Sample(Batches(Items(lambda at, rank=rank: 2 * at + rank + 1e3 * noise()), 4), [])
        for rank in (0, 1)
    ]
    with suppress(JobError):
        samples[1].load_state_dict(samples[0].state_dict())
        raise AssertionError("it has passed for the same data")


@is_open("augmentation-by-machine-is-refused")
def test_items_may_be_augmented_from_a_list_that_each_machine_orders_in_its_own_way():
    def sample(noises):
        return Sample(Batches(Items(lambda at: (at, at + np.random.choice(noises, 3))), 4), [])

    try:
        sample([0.0, 100.0]).load_state_dict(sample([100.0, 0.0]).state_dict())
    except JobError as error:
        raise AssertionError from error


def test_an_object_that_all_items_share_is_read_only_a_few_times():
    class Vocabulary(dict):
        reads = 0

        def items(self):
            self.reads += 1
            return super().items()

    words = Vocabulary.fromkeys(map(str, range(5000)))
    Batches([(index, words) for index in range(100)], 4)
    assert words.reads < 10
