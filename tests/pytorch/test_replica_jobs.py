"""Replicas of several processes, through faults and checkpoints."""

import os
import signal
import sys

import pytest
import torch
from launching import assert_identical, command
from replica_training import FAULT_STEP, MICRO_BATCHES, SAVE_STEP, Trainer
from ringsum.lab import Fleet
from ringsum.lab.check import check
from ringsum.lab.faults import nemesis
from ringsum.lab.faults.scene import RecordedJob

ENV = {"OMP_NUM_THREADS": "1"}
TORCHRUN = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=2"]


def run(replicas, processes, *arguments, restarts=0, output=print, **env):
    script = command("replica_training.py", *arguments)
    with Fleet(script, replicas, processes=processes, env=ENV | env, output=output) as fleet:
        fleet.start()
        assert fleet.wait(restarts) == 0


def assert_trained_on_what_counted(directory):
    """Against one plain model, given the batches of the replicas that each step counted."""
    results = [torch.load(directory / f"w{replica}.pt") for replica in range(3)]
    assert_identical([result["weights"] for result in results])
    assert results[0]["counted"][FAULT_STEP] == ("w0", "w1")
    alone = Trainer(False)
    for step, members in results[0]["counted"].items():
        ranks = [2 * int(name[1:]) + process for name in members for process in range(2)]
        for rank in ranks:
            for micro in range(MICRO_BATCHES):
                (alone.loss(alone.module, rank, step, micro) / len(ranks)).backward()
        alone.update()
    results[0]["weights"].pop("ballast", None)
    torch.testing.assert_close(results[0]["weights"], alone.module.state_dict(), rtol=0, atol=1e-4)
    return results


def test_torchrun_restarts_a_replica_which_gets_its_shards_from_the_others(tmp_path):
    script = [*TORCHRUN, "--max-restarts=1", *command("replica_training.py")[1:]]
    env = ENV | {"RINGSUM_BITS": "32"}
    with Fleet([*script, "faults", str(tmp_path), "die"], 3, env=env) as fleet:
        for replica, worker in enumerate(fleet.workers.values()):
            worker.env["RINGSUM_REPLICA"] = str(replica)
            del worker.env["RINGSUM_NAME"], worker.env["RINGSUM_RANK"]
        fleet.start()
        assert fleet.wait() == 0
    *_, restarted = assert_trained_on_what_counted(tmp_path)
    assert min(restarted["counted"]) > FAULT_STEP


@pytest.mark.parametrize("ballast", [0, 1 << 22], ids=["by replay", "by a copy"])
def test_a_sharded_replica_that_was_frozen_catches_up_without_backward_passes(tmp_path, ballast):
    frozen, settings = [], {"RINGSUM_BITS": "32", "RINGSUM_HISTORY": "2"}

    def watch(worker, line, _):
        print(worker, line)
        if line.startswith("frozen"):
            frozen.append(int(line.split()[1]))
        elif line == f"step {FAULT_STEP + 10} 2":
            os.kill(frozen[0], signal.SIGCONT)

    run(3, 2, "faults", tmp_path, "freeze", ballast, output=watch, **settings)
    survivor, _, late = assert_trained_on_what_counted(tmp_path)
    assert (late["counted"] == survivor["counted"]) == (not ballast)
    assert late["backward"].isdisjoint(range(FAULT_STEP + 2, FAULT_STEP + 10))


def test_a_distributed_checkpoint_resumes_exactly_and_on_other_replicas_and_shards(tmp_path):
    for label, replicas, processes in [("first", 2, 2), ("same", 2, 2), ("other", 3, 1)]:
        run(replicas, processes, "resume", tmp_path, label)
    first, same = (torch.load(tmp_path / f"{label}-w1.pt") for label in ("first", "same"))
    others = [torch.load(tmp_path / f"other-w{replica}.pt") for replica in range(3)]
    assert_identical([first["weights"], same["weights"]])
    assert_identical([each["weights"] for each in others])
    assert [(each["first"], each["write_offs"]) for each in (same, *others)] == [
        (SAVE_STEP, [])
    ] * 4


def test_a_replica_leaves_with_no_write_off(tmp_path):
    run(2, 2, "leave", tmp_path)


def test_what_a_replica_cannot_do_is_refused(tmp_path):
    run(2, 2, "refusals", tmp_path)
    assert len(list(tmp_path.iterdir())) == 14


def test_different_shardings_are_refused_with_what_differs(tmp_path):
    script, lines = command("replica_training.py", "differ", tmp_path), []
    with Fleet(script, 2, processes=1, env=ENV, output=lambda _, x, __: lines.append(x)) as fleet:
        fleet.workers["w1"].command[-len(script) - 1] = "2"
        fleet.start()
        assert fleet.wait() == 1
    words = ("JoinError", "fully_shard over 1 processes", "fully_shard over 2 processes")
    assert any(all(word in line for word in words) for line in lines), "\n".join(lines)


@pytest.mark.parametrize(
    ("layout", "faults"),
    [
        ("sharded", ["freeze-in-backward", "kill-process", "kill-at-voted"]),
        ("zero", ["kill-donor"]),
    ],
)
def test_every_promise_holds_across_shards_and_no_residual_is_lost(tmp_path, layout, faults):
    job = RecordedJob(3, topology=None, processes=2, layout=layout, compute=0.1, flushes=0.05)
    nemesis.run(job, faults, tmp_path)
    verdict = check(tmp_path)
    assert not verdict.violations
    assert len(verdict.recoveries) == len(faults)
    assert not verdict.history.write_offs

    for path in (tmp_path / "shard-1").iterdir():
        lines = path.read_text().replace('"members":["w0","w1","w2"]', '"members":["w0","w2","w1"]')
        path.write_text(lines)
    assert check(tmp_path).broken["shards commit together"]
