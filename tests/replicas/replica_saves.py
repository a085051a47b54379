"""`model.save` in replicas, as cases for `forked_replicas`."""

import errno
import gzip
import lzma
import os
import pickle
import shutil
import signal
from argparse import Namespace
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from forked_replicas import build, log, main, once, replica, run, train, wrap

# isort: split
import pytest
import ringsum
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as checkpoints
from ringsum.core import drafts
from ringsum.torch import checkpoint


def a_kill_in_a_save_leaves_the_old_checkpoint_or_the_new(layout, stage):
    """Each is saved as one file too, to compare with."""

    def strike():
        if Path("1.pt").exists() and once("struck"):
            signal.raise_signal(signal.SIGKILL)

    class Writer(checkpoints.FileSystemWriter):
        def write_data(self, *args):
            if dist.get_rank() and stage == "shard":
                strike()
            return super().write_data(*args)

    def script(_):
        def fill(draft):
            state = model.module.state_dict()
            checkpoints.save(state, storage_writer=Writer(draft), process_group=replica())

        model, optimizer = wrap(layout)
        for step in model.steps(2):
            train(model, optimizer)
            model.save(model.module.state_dict(), f"{step}.pt")
            if step and stage != "shard":
                usual = getattr(owner := drafts if stage == "delete" else drafts.Draft, stage)
                setattr(owner, stage, lambda *args, usual=usual: strike() or usual(*args))
            model.save(fill, "last", remove=["old"] * step)

    def assert_holds(step):
        checkpoints.load(
            found := build("whole")[0].state_dict(), checkpoint_id="last", no_dist=True
        )
        torch.testing.assert_close(found, torch.load(f"{step}.pt"), rtol=0, atol=0)

    Path("old").touch()
    assert all(run(script)) and Path("struck").exists() and Path("old").exists()
    assert_holds(int(stage in ("delete", "take")))
    assert not any(run(script)) and not any(Path().glob("*.draft")) and not Path("old").exists()
    assert_holds(1)


def all_processes_may_save_ringsum_state_at_once():
    """Each has written its draft before any is put in place."""

    def script(_):
        model, optimizer = wrap("sharded")
        train(model, optimizer)
        usual = checkpoint.put_in_place
        checkpoint.put_in_place = lambda *paths: dist.barrier(replica()) or usual(*paths)
        model.ringsum_state.save("last")
        model.ringsum_state.load("last")

    assert not any(run(script)) and not any(Path("last").glob("*.draft"))


def a_save_that_fails_on_one_process_fails_on_all_and_keeps_the_last():
    class FullDisk(checkpoints.FileSystemWriter):
        def write_data(self, *args):
            if dist.get_rank():
                raise OSError(errno.ENOSPC, "No space left on device")
            return super().write_data(*args)

    def script(rank):
        model, optimizer = wrap("sharded")
        train(model, optimizer)
        state = {"model": model.state_dict(), "optimizer": optimizer.state_dict()}
        save = partial(checkpoints.save, state, process_group=replica())
        begin_saving = partial(checkpoints.async_save, state, process_group=replica())
        model.save(state, "last")
        for words, given in [
            ("No space", lambda at: save(storage_writer=FullDisk(at))),
            ("a folder to fill", lambda at: torch.save(state, at)),
            ("nothing was written", lambda at: None),
            ("must give save", None if rank % 2 else state),
        ]:
            with pytest.raises(ringsum.SaveFailed, match=words):
                model.save(given, "last")
        for words, path in {"is a link": "link", "is a URL": "s3://bucket/last"}.items():
            with pytest.raises(ringsum.SaveFailed, match=words):
                model.save(state, path)
        model.save(lambda at: torch.save(state, f"{at}/{rank}.pt"), "shards")
        model.save(lambda at: begin_saving(checkpoint_id=at), "background")
        whole = {key: value.full_tensor() for key, value in state["model"].items()}
        torch.testing.assert_close(torch.load("last")["model"], whole, rtol=0, atol=0)
        train(model, optimizer)

    Path("link").symlink_to("last")
    assert not any(run(script))
    assert sorted(os.listdir("shards")) == ["0.pt", "1.pt"]
    assert Path("background/.metadata").exists()


def a_process_that_fails_in_a_save_says_why_and_keeps_no_other_waiting_in_gloo():
    def script(rank):
        model, optimizer = wrap("sharded")
        train(model, optimizer)

        def fill(draft):
            if rank == 1:
                raise OSError(errno.ENOSPC, "No space left on device")
            checkpoints.save(model.state_dict(), checkpoint_id=draft, process_group=replica())

        model.save(fill, "result")

    assert all(run(script, step_timeout=10)) and not Path("result").exists()
    assert "No space left on device" in log()


@dataclass
class Bundle:
    weights: dict


class Weights(dict):
    pass


class Lazy:
    def __init__(self, model):
        self.model = model

    def __getstate__(self):
        return self.model.state_dict()


def sharded_tensors_are_saved_whole_whatever_holds_them():
    def script(rank):
        model, optimizer = wrap("sharded")
        train(model, optimizer)
        weights = dict(sorted(model.state_dict().items(), reverse=bool(rank % 2)))
        whole = {key: weights[key].full_tensor() for key in sorted(weights)}
        for state, part in [
            (Bundle(weights), lambda found: found.weights),
            (Weights(weights), dict),
            ([Namespace(**weights)], lambda found: vars(found[0])),
        ]:
            model.save(state, "last")
            found = part(torch.load("last", weights_only=False))
            assert {type(each) for each in found.values()} == {torch.Tensor}
            torch.testing.assert_close(found, whole, rtol=0, atol=0)

        def moments(optimizer):
            return [optimizer.state[p]["exp_avg"] for p in optimizer.param_groups[0]["params"]]

        model.save(optimizer, "optimizer")
        found = moments(torch.load("optimizer", weights_only=False))
        whole = [each.full_tensor() for each in moments(optimizer)]
        torch.testing.assert_close(found, whole, rtol=0, atol=0)

    assert not any(run(script))


def a_save_that_would_lack_a_shard_fails():
    def script(rank):
        def to_the_same_files(at):
            for turn in range(2):
                if turn == rank:
                    torch.save(model.state_dict(), f"{at}/model.pt")
                    torch.save(optimizer.state_dict(), f"{at}/optimizer.pt")
                dist.barrier(replica())

        model, optimizer = wrap("sharded")
        train(model, optimizer)
        for words, given in [
            ("cannot be made whole", Lazy(model)),
            ("cannot be made whole", {*model.parameters()}),
            ("only some processes' shards", to_the_same_files),
            ("only some", lambda at: rank or torch.save(model.state_dict(), f"{at}/model.pt")),
        ]:
            with pytest.raises(ringsum.SaveFailed, match=words):
                model.save(given, "last")
        scheduler = {"after": torch.optim.lr_scheduler.StepLR(optimizer, 1)}
        model.save(lambda at: rank or torch.save(scheduler, f"{at}/warmup.pt"), "other")

    assert not any(run(script)) and not Path("last").exists()


def a_function_that_pickles_one_processs_shards_fails():
    def script(rank):
        model, _ = wrap("sharded")
        data = pickle.dumps(model.state_dict())
        with pytest.raises(ringsum.SaveFailed):
            model.save(lambda at: rank or Path(at, "model").write_bytes(data), "last")

    assert not any(run(script))


def shards_are_counted_in_archives_and_plain_pickles():
    def by(opened, dump):
        def write(state, path):
            with opened(path, "wb") as file:
                dump(state, file)

        return write

    def archived(kind):
        def write(state, path):
            Path(folder := f"{kind}-{dist.get_rank()}").mkdir(exist_ok=True)
            torch.save(state, f"{folder}/model.pt")
            shutil.make_archive(path, kind, folder)

        return write

    def script(rank):
        model, _ = wrap("sharded")
        state = model.state_dict()
        for write in [
            by(open, pickle.dump),
            by(open, lambda state, file: [pickle.dump(x, file) for x in (1, state)]),
            by(open, partial(torch.save, _use_new_zipfile_serialization=False)),
            by(gzip.open, torch.save),
            by(lzma.open, pickle.dump),
            *map(archived, ["zip", "gztar"]),
        ]:
            with pytest.raises(ringsum.SaveFailed, match="only some processes' shards"):
                model.save(lambda at, write=write: rank or write(state, f"{at}/0"), "last")
            model.save(lambda at, write=write: write(state, f"{at}/{rank}"), "last")
            model.collectives.remove(["last"])
        for odd in gzip.compress(os.urandom(999))[:99], b"\x80 _local_tensor", b"PK\x03\x04", b"":
            model.save(lambda at, odd=odd: Path(at, str(rank)).write_bytes(odd), "last")

    assert not any(run(script, 1))


def sharded_restarts_that_resume_keep_three_saves():
    def script(_):
        model, optimizer = wrap("sharded")
        if Path("last").exists():
            checkpoints.load(model.module.state_dict(), checkpoint_id="last")
        train(model, optimizer)
        model.save(lambda at: checkpoints.save(model.module.state_dict(), checkpoint_id=at), "last")

    for _ in range(5):
        assert not any(run(script, 1))
    assert len([*Path().glob(".ringsum-kept-*")]) == 3


def a_function_that_saves_one_processs_local_tensors_fails():
    def script(rank):
        model, _ = wrap("sharded")
        own = {key: value.to_local() for key, value in model.state_dict().items()}
        with pytest.raises(ringsum.SaveFailed):
            model.save(lambda at: rank or torch.save(own, f"{at}/model.pt"), "last")

    assert not any(run(script, 1))


def plain_tensors_that_lack_no_shard_are_saved():
    def script(rank):
        model, _ = wrap("sharded")
        own = {key: value.to_local() for key, value in model.state_dict().items()}
        model.save(lambda at: torch.save(own, f"{at}/{rank}.pt"), "each")
        full = [value.full_tensor() for value in model.state_dict().values()]
        cut = full[0][: len(full[0]) // 2].clone()
        for state in full, [each.half() for each in full], [cut, *full[1:]], [cut], {"step": 1}:
            model.save(lambda at, state=state: rank or torch.save(state, f"{at}/0.pt"), "first")

    assert not any(run(script, 1))


def whole_weights_with_a_few_values_changed_are_saved():
    def script(rank):
        model, _ = wrap("sharded")
        full = [value.full_tensor().flatten() for value in model.state_dict().values()]
        for each in full:
            each[len(each) // 2 :: 16] = 0
        model.save(lambda at: rank or torch.save(full, f"{at}/0.pt"), "pruned")

    assert not any(run(script, 1))


def a_function_that_converts_one_processs_local_tensors_is_not_confirmed():
    def script(rank):
        def write(at):
            rank or torch.save(own, f"{at}/model.pt")

        def has_whole_tensors(at):
            return all(x.shape == state[k].shape for k, x in torch.load(f"{at}/model.pt").items())

        model, _ = wrap("sharded")
        state = model.state_dict()
        own = {key: value.to_local().half() for key, value in state.items()}
        with pytest.raises(ringsum.SaveFailed, match="check returned False"):
            model.save(write, "last", check=has_whole_tensors)
        assert model.save(state, "first").is_confirmed
        assert not model.save(write, "last", remove=["first"]).is_confirmed
        assert torch.load(".ringsum-previous-0-first.0").keys() == state.keys()

    assert not any(run(script, 1))


if __name__ == "__main__":
    main(globals())
