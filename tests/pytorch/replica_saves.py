"""`model.save` in replicas, as cases for `forked_replicas`."""

import errno
import os
import signal
from contextlib import suppress
from pathlib import Path

from forked_replicas import PATIENT, build, is_back, log, main, once, run, thaw, train, until, wrap

# isort: split
import pytest
import ringsum
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as checkpoints
from ringsum.core import drafts


def a_writer_is_lost(layout, how, *stages):
    """Each stage's folder is saved twice. The first save is struck, and its writer wakes after the
    second. That is made once more as one file, to compare with."""
    armed = []

    def reach(stage):
        if armed == [stage] and once(f"struck-{stage}"):
            signal.raise_signal(signal.SIGKILL if how == "killed" else signal.SIGSTOP)

    def precede(owner, name):
        usual = getattr(owner, name)
        setattr(owner, name, lambda *args: reach(name) or usual(*args))

    for name in ("open", "seal", "fence", "publish", "remove"):
        precede(drafts.Draft, name)
    precede(drafts, "delete")

    def script(rank):
        model, optimizer = wrap(layout, also=[count := {"saves": 0}])
        dist.broadcast_object_list(first := [os.getpid()])

        class Writer(checkpoints.FileSystemWriter):
            def write_data(self, *args):
                if rank % 2 and armed == ["shard"] and once("struck-shard"):
                    if how == "killed":
                        signal.raise_signal(signal.SIGKILL)
                    os.kill(first[0], signal.SIGSTOP)
                    until("saved-shard")
                return super().write_data(*args)

        def fill(draft):
            checkpoints.save(model.module.state_dict(), storage_writer=Writer(draft))
            if layout == "zero":
                optimizer.consolidate_state_dict()
            if layout == "zero" and rank % 2 == 0:
                torch.save(optimizer.state_dict(), Path(draft, "optimizer.pt"))

        for _ in model.steps(10_000):
            train(model, optimizer)
            at, is_second = divmod(count["saves"], 2)
            if is_second:
                model.save(fill, stages[at])
                model.save(model.module.state_dict(), f"{stages[at]}.pt")
                once(f"saved-{stages[at]}")
            elif not is_back(model):
                thaw()
                continue
            elif at == len(stages):
                break
            else:
                armed.append(stages[at])
                model.save(fill, stages[at], remove=[f"old-{stages[at]}"])
                armed.clear()
            count["saves"] += 1
        model.collectives.declare_result()

    for stage in stages:
        Path(f"old-{stage}").touch()
    settings = PATIENT if how == "killed" else {}
    assert run(script, 3, restarts=len(stages), **settings) == [0, 0, 0]
    for stage in stages:
        assert Path(f"struck-{stage}").exists() and not Path(f"old-{stage}").exists()
        checkpoints.load(found := build("whole")[0].state_dict(), checkpoint_id=stage, no_dist=True)
        torch.testing.assert_close(found, torch.load(f"{stage}.pt"), rtol=0, atol=0)
        assert layout != "zero" or len(torch.load(f"{stage}/optimizer.pt")["state"]) == 4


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
        model.save(state, "last")
        for words, given in [
            ("No space", lambda at: checkpoints.save(state, storage_writer=FullDisk(at))),
            ("only some of its shards", lambda at: rank or torch.save(state, f"{at}/0.pt")),
            ("only some of its shards", lambda at: torch.save(state, f"{at}/all.pt")),
            ("a folder to fill", lambda at: torch.save(state, at)),
            ("nothing was written", lambda at: None),
            ("must give save", None if rank % 2 else state),
        ]:
            with pytest.raises(ringsum.SaveFailed, match=words):
                model.save(given, "last")
        model.save(lambda at: torch.save(state, f"{at}/{rank}.pt"), "shards")
        model.save(lambda at: checkpoints.async_save(state, checkpoint_id=at), "background")
        whole = {key: value.full_tensor() for key, value in state["model"].items()}
        torch.testing.assert_close(torch.load("last")["model"], whole, rtol=0, atol=0)
        train(model, optimizer)

    assert run(script, **PATIENT) == [0, 0]
    assert sorted(os.listdir("shards")) == ["0.pt", "1.pt"]
    assert Path("background/.metadata").exists()


def a_replica_that_is_behind_and_saves_under_its_rank_spoils_no_later_file():
    """The last replica stalls before its save of step 2, until the first has saved step 5."""

    def script(rank):
        model, optimizer = wrap("whole")
        for step in model.steps(6):
            train(model, optimizer)
            if model.is_leader:
                print(step)
            if is_stalled := (rank, step) == (4, 2):
                until("own-0-5.pt")
            if os.environ["RANK"] == "0":
                torch.save(step, "last.pt")
                torch.save(step, f"own-{rank}-{step}.pt")
            if is_stalled:
                torch.save(step, "draft.pt")
                with suppress(ringsum.Error):
                    os.replace("draft.pt", "last.pt")
                Path("seen").write_text(str(torch.load("last.pt")))

    assert run(script, 3, straggler_wait=0.2, **PATIENT) == [0, 0, 0]
    assert Path("seen").read_text() == "5" and torch.load("last.pt") == 5
    assert torch.load("own-4-2.pt") == 2 and not [*Path().glob(".ringsum-*")]


def a_process_that_fails_in_a_save_keeps_no_other_waiting_in_gloo():
    def script(rank):
        model, optimizer = wrap("sharded")
        train(model, optimizer)

        def fill(draft):
            assert rank != 1
            checkpoints.save(model.state_dict(), checkpoint_id=draft)

        assert model.save(fill, "result", is_result=True).writer == "w1"

    assert run(script, 3, **PATIENT) == [1, 0, 0]


def a_replica_that_exits_in_a_save_says_what_failed():
    def script(rank):
        model, optimizer = wrap("sharded")
        train(model, optimizer)

        def fill(draft):
            if rank == 1:
                raise OSError(errno.ENOSPC, "No space left on device")
            checkpoints.save(model.state_dict(), checkpoint_id=draft)

        model.save(fill, "result", is_result=True)

    assert run(script, 3, **PATIENT) == [1, 0, 0]
    assert "No space left on device" in log()


def a_restart_finds_no_unfinished_save_and_all_its_processes_end_well():
    def script(rank):
        model, optimizer = wrap("sharded")

        def fill(draft):
            if rank == 1 and once("died"):
                signal.raise_signal(signal.SIGKILL)
            checkpoints.save(model.state_dict(), checkpoint_id=draft)

        if Path("latest").exists():
            checkpoints.load(loaded := model.state_dict(), checkpoint_id="latest")
            model.load_state_dict(loaded)
        for step in model.steps(10_000):
            train(model, optimizer)
            if step == 2:
                model.save(fill, "latest")
            if is_back(model) and step > 2:
                break
        model.save(model.state_dict(), "result.pt")
        if model.is_leader:
            model.collectives.declare_result()
        model.close()

    assert run(script, 3, restarts=1, **PATIENT) == [0, 0, 0]


if __name__ == "__main__":
    main(globals())
