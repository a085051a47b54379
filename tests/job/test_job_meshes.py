"""A transformer under tensor and sharded parallelism computes what plain PyTorch does."""

import shutil
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from job_scripts import check_against_plain_pytorch, check_each_item_once, history, replay, variant
from meshes import HEAD, Transformer, check_scores, through_a_kill_and_another_layout
from replica_crews import replicas  # noqa: F401
from ringsum.checkpoints import Folder
from ringsum.job import load_checkpoint
from ringsum.job.replica.state import ShardedState
from ringsum.torch import Batches, Stream
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict
from torch.distributed.fsdp import fully_shard

ITEMS = range(Transformer.items)


def test_it_equals_plain_pytorch_through_a_kill_and_a_resume_under_another_layout(replicas):
    through_a_kill_and_another_layout(replicas, Transformer, "dp=2 tp=2 sequence", "tp=4")


@pytest.mark.parametrize(
    "layout",
    [
        "dp=2 tp=2 plain-norms",
        "dp=2 tp=2 sequence checkpointed loss",
        "tp=2 dp=2 sequence unsharded",
        "dp_replicate=2 dp=2 columns plain-norms",
    ],
)
def test_a_layout_trains_and_scores_as_one_process_does(replicas, layout):
    crew = replicas(Transformer, layout, 1, 4).ends()
    check_each_item_once(crew, 1, ITEMS)
    check_scores(crew)


def test_a_checkpoint_is_the_same_whole_tensors_under_any_layout(replicas, tmp_path):
    launches = ("dp=2 tp=2", 4), ("dp=3 columns", 3), ("whole", 1), ("tp=2", 2), ("dp=1 tp=2", 2)
    for at, (layout, processes) in enumerate(launches, 1):
        crew = replicas(
            variant(Transformer, epochs=None, steps=2 * at), layout, 1, processes
        ).ends()
        saved, result = load_checkpoint(tmp_path / "exp"), crew.result()
        for name in "model", "average":
            torch.testing.assert_close(saved[name], dict(result[name]), rtol=0, atol=0)
        torch.testing.assert_close(saved["optimizer"]["state"], result[0]["state"], rtol=0, atol=0)
        assert saved["model"]["words.weight"] is saved["model"]["head.weight"]
    check_each_item_once(crew, items=ITEMS)
    check_against_plain_pytorch(crew)


def test_the_last_releases_shards_resume_under_tensor_parallelism(replicas, tmp_path):
    """366eaa30 made two steps of this script, as "dp=3". The archive has its records too."""
    shutil.unpack_archive(Path(__file__).parent / "released/sharded-366eaa30.tar.gz", tmp_path)
    crew = replicas(Transformer, "dp=2 tp=2", 1, 4).ends()
    assert [len(each["members"]) for each in history(crew)[:3]] == [3, 3, 2]
    check_each_item_once(crew, 1, ITEMS)
    check_against_plain_pytorch(crew)


def test_mixed_precision_stays_near_float32(replicas):
    crew = replicas(variant(Transformer, steps=3), "dp=2 tp=2 sequence bfloat16", 1, 4).ends()
    ours, plain = crew.result()[0]["state"], replay(crew).outcome()[0]["state"]
    errors = [
        (ours[at]["exp_avg"] - each["exp_avg"]).norm() / each["exp_avg"].norm()
        for at, each in plain.items()
    ]
    assert 1e-4 < max(errors) < 0.1


def test_two_rounds_of_a_stream_equal_plain_pytorch(replicas):
    class Streamed(Transformer):
        two_rounds, micro_batches = True, 3

        def data(self):
            def read(shard):
                yield from torch.tensor(ITEMS[shard::5]).split(2)

            return Stream(range(5), read, key=list, min_items=0)

    crew = replicas(Streamed, "dp=2 tp=2 sequence plain-norms", 1, 4).ends()
    check_each_item_once(crew, 1, ITEMS)
    check_scores(crew)


def test_teams_work_until_a_deadline(replicas):
    script = variant(Transformer, micro_batches=1, way={"step_seconds": 0.2})
    check_each_item_once(crew := replicas(script, "dp=2 tp=2", 1, 4).ends(), 1, ITEMS)
    check_against_plain_pytorch(crew)


class Spoilt(Transformer):
    """Each bad batch fails on one process of its team alone, and one fails in a score too."""

    BAD = {"forward": 8, "backward": 24, "gradient": 40}

    def data(self):
        return Batches(ITEMS, 4, shuffle=False)

    def cross_entropy(self, model, items):
        def spoil(layer, _, output):
            assert self.BAD["forward"] not in items or dist.get_rank() % 2
            if self.BAD["backward"] in items and dist.get_rank() % 2:
                output.register_hook(lambda _: 1 / 0)
            if self.BAD["gradient"] in items and dist.get_rank() % 2:
                output.register_hook(lambda gradient: gradient / 0)

        if self.is_replay:
            return super().cross_entropy(model, items)
        with getattr(model, "module", model).blocks[0].attention.q.register_forward_hook(spoil):
            return super().cross_entropy(model, items)


@pytest.mark.parametrize("layout", ["dp=2 tp=2", "dp=2 tp=2 unsharded"])
def test_a_batch_that_fails_on_one_process_of_a_team_is_dropped_and_no_other(replicas, layout):
    crew = replicas(Spoilt, layout, 1, 4).ends()
    bad = {item + at for item in Spoilt.BAD.values() for at in range(4)}
    check_each_item_once(crew, 1, {*ITEMS} - bad)
    check_against_plain_pytorch(crew)
    scored = [each["valid"]["items"] for each in crew.events("log") if "valid" in each]
    assert scored and all(each == [*range(8), *range(12, 21)] for each in scored)


def test_compressed_shards_get_the_sums_of_whole_tensors_and_resume_with_their_bits(
    replicas, tmp_path
):
    class Pausing(Transformer):
        steps, epochs = 6, None
        options = {"bits": 2, "straggler_wait": float("inf"), "save_every": 3, "exact_saves": True}

        def at(self, place):
            if (place, self.job.step) == ("loss", 2) and self.once("pause"):
                self.job.request("pause")

    replicas(Pausing, "tp=2", 2, 2).ends(*[75] * 4)
    folder = Folder(tmp_path / "exp")
    assert any(each.buffer.any() for each in folder.tensors(folder.find("paused"), "(owed)")[1])
    resumed = (crew := replicas(Pausing, "tp=2", 2, 2).ends()).result()
    assert "written off" not in crew.output()
    (tmp_path / "exp").rename(tmp_path / "resumed")
    unbroken = replicas(Pausing, "tp=2", 2, 2).ends().result()
    torch.testing.assert_close(resumed["model"], unbroken["model"], rtol=0, atol=0)


@pytest.mark.parametrize("layout", ["whole", "tp=2"])
def test_only_the_first_process_saves_or_loads_the_owed_sum(replicas, tmp_path, layout):
    """It is as large as the whole model, which may not fit a server once for each GPU."""

    class Watched(Transformer):
        epochs, options = None, {"bits": 2, "exact_saves": True}

        def add_tasks(self):
            def prepare(state, header, usual=ShardedState.prepare):
                buffers = usual(state, header)
                paths = zip(state._incoming.shapes, buffers, strict=True)
                self.record("owed", bytes=sum(b.nbytes for path, b in paths if "(owed)" in path))
                return buffers

            ShardedState.prepare = prepare

    for steps in 2, 4:
        crew = replicas(variant(Watched, steps=steps), layout, 2, 2).ends()
    assert {each["worker"] for each in crew.events("owed") if each["bytes"]} == {"w0", "w1"}
    assert "written off" not in crew.output()


@pytest.mark.parametrize("keys", ["numbers", "names"])
def test_start_from_cuts_a_whole_checkpoint_into_shards(replicas, tmp_path, keys):
    class Trained(Transformer):
        """Only the replay makes the three steps itself."""

        def __init__(self):
            super().__init__()
            for items in torch.arange(12).split(4) if self.is_replay else ():
                self.optimizer.zero_grad()
                self.cross_entropy(self.model, items).backward()
                self.optimizer.step()
                self.average.update_parameters(self.model)

    old = variant(Trained, is_replay=True)()
    moments = old.optimizer.state_dict()
    moments = get_state_dict(old.model, old.optimizer)[1] if keys == "names" else moments
    saved = {"model": old.model.state_dict(), "average": old.average.state_dict()}
    torch.save(saved | {"optimizer": moments, "step": 0}, tmp_path / "old.pt")
    script = variant(Trained, steps=2, options={"start_from": "old.pt"})
    check_against_plain_pytorch(replicas(script, "dp=2 tp=2", 1, 4).ends())


class ForgetsTheMesh(Transformer):
    def main(self):
        self.options = {**self.options, "replica": dist.group.WORLD}
        super().main()


class GivesASlice(Transformer):
    def main(self):
        self.options = {**self.options, "replica": self.options["replica"]["dp"]}
        super().main()


class Unseeded(Transformer):
    def make_model(self):
        model = super().make_model()
        nn.init.constant_(model.norm.bias, dist.get_rank())
        return model


class NormsItsHeads(Transformer):
    def make_model(self):
        model = super().make_model()
        model.blocks[1].attention.head_norm = nn.RMSNorm(HEAD)
        return model


class SumsItsNormsGradient(NormsItsHeads):
    """As Hugging Face's `tp_plan` does, by a hook that the first forward pass adds."""

    def make_optimizer(self):
        optimizer, norm = super().make_optimizer(), self.model.blocks[1].attention.head_norm

        def add_hook(*_):
            group = self.options["replica"]["tp"].get_group()
            norm.weight.register_post_accumulate_grad_hook(
                lambda weight: dist.all_reduce(weight.grad, group=group)
            )
            first_pass.remove()

        if not self.is_replay:
            first_pass = norm.register_forward_pre_hook(add_hook)
        return optimizer


@pytest.mark.parametrize("two_rounds", [False, True])
def test_a_hook_that_sums_over_a_team_counts_each_micro_batch_once(replicas, two_rounds):
    script = variant(SumsItsNormsGradient, micro_batches=3, two_rounds=two_rounds)
    crew = replicas(script, "tp=2", 1, 2).ends()
    check_each_item_once(crew, 1, ITEMS)
    check_scores(crew)


class ShardsOverAll(Transformer):
    def make_optimizer(self):
        optimizer = super().make_optimizer()
        self.model.extra = fully_shard(nn.Linear(4, 4))
        return optimizer


@pytest.mark.parametrize(
    "script, layout, words",
    [
        (ForgetsTheMesh, "dp=2 tp=2", 'Give Job replica=mesh, with mesh_dim_names=("dp", "tp")'),
        (ForgetsTheMesh, "tp=4", "model.words.weight is not cut as the replica's mesh says"),
        (ShardsOverAll, "tp=4", "model.extra.weight is not cut as the replica's mesh says"),
        (GivesASlice, "dp=2 tp=2", "the mesh of all the default group, and no slice"),
        (Transformer, "cp=4", "Job has no pipeline, context or expert parallelism"),
        (Transformer, "dp_replicate=4 dp=1", "a mesh that only replicates"),
        (Unseeded, "dp=2 tp=2", "the same part of model/norm.bias, with different values"),
        (NormsItsHeads, "dp=2 tp=2", "all hold blocks.1.attention.head_norm.weight, and get"),
    ],
)
def test_a_layout_that_cannot_work_is_refused_before_any_update(replicas, script, layout, words):
    crew = replicas(script, layout, 1, 4).ends(70, 70, 70, 70)
    assert words in crew.output() and not crew.events("update")
