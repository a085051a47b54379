"""Every sample counts exactly once in an epoch, whoever comes and goes."""

import json
import random
import threading
import wave
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
import torch
from launching import command
from loader_training import EPOCHS, SAMPLES
from ringsum.lab import Fleet
from ringsum.torch import DataParallel, Loader, Unsupported
from ringsum.torch.dealing import Dealer, Rules
from torch.utils.data import DataLoader, DistributedSampler, WeightedRandomSampler


def names(count):
    return [f"w{rank}" for rank in range(count)]


@pytest.mark.parametrize("seed", range(60))
def test_a_dealer_counts_each_sample_once_whatever_is_lost_and_whenever_it_is_copied(seed):
    rng = random.Random(seed)
    samples = rng.choice([1, 7, 100, 333])
    lengths = rng.choice([None, np.array([rng.paretovariate(1.5) for _ in range(samples)])])
    rules = Rules(samples, rng.randint(1, 5), rng.randint(1, 3), seed % 5 > 0, lengths=lengths)
    present = names(rng.randint(1, 6))
    dealer, counts = Dealer(rules, present), [Counter(), Counter()]
    while dealer.epoch < 2:
        assert dealer.steps < 20 * samples + 50
        if rng.random() < 0.1:
            present = rng.sample(names(8), rng.randint(1, 8))
        members = [name for name in present if rng.random() < 0.9] or present
        counted = {
            p for p, name in enumerate(dealer.workers) if name in members and rng.random() < 0.9
        }
        for place in counted:
            share = dealer.plan.shares(dealer.position)[place]
            batches = dealer.plan.batches(share)
            assert len(batches) == rules.accumulation
            assert not len(share) or (all(batches) and set().union(*batches) == set(share.tolist()))
            counts[dealer.epoch].update(share.tolist())
        dealer.advance(members, counted)
        assert dealer.epoch == 2 or dealer.samples_left == samples - counts[dealer.epoch].total()
        if rng.random() < 0.2:
            state = json.loads(json.dumps(dealer.state_dict()))
            (dealer := Dealer(rules, names(3))).load_state_dict(state)
    assert counts == [Counter(range(samples))] * 2


def test_without_faults_a_worker_gets_the_batches_of_a_distributed_sampler():
    dealer = Dealer(Rules(24 * 12, 4, accumulation=2, seed=5), names(12))
    for epoch in range(2):
        (sampler := DistributedSampler(range(24 * 12), 12, 11, seed=5)).set_epoch(epoch)
        batches = []
        while dealer.epoch == epoch:
            batches += dealer.plan.batches(dealer.plan.shares(dealer.position)[11])
            dealer.advance(names(12), range(12))
        assert batches == np.reshape(list(sampler), (-1, 4)).tolist()


def test_the_slowest_of_64_workers_has_at_most_3_percent_more_frames_than_the_mean():
    def frames(path):
        with wave.open(str(path)) as file:
            return file.getnframes() // 160 + 1

    paths = sorted(Path("/usr/share/asterisk/sounds").glob("*_*_*_*/**/*.wav"))
    lengths = np.array([*map(frames, paths)], np.float64)
    assert lengths.max() > 20 * lengths.mean()
    dealer, rows = Dealer(Rules(len(paths), 8, lengths=lengths), names(64)), set()
    while dealer.epoch < 3:
        shares = dealer.plan.shares(dealer.position)
        totals = [lengths[share].sum() for share in shares]
        assert max(totals) <= 1.03 * np.mean(totals)
        assert frozenset(shares[0].tolist()) not in rows
        rows.add(frozenset(shares[0].tolist()))
        dealer.advance(names(64), range(64))


def test_each_sample_counts_once_through_kills_restarts_a_pause_and_a_newcomer(tmp_path):
    """The gradient of a batch marks its samples, so the committed sums are the record."""
    progress, changed = {}, threading.Condition()

    def watch(worker, line, _):
        with changed:
            if line.startswith("members"):
                progress[worker] = line.split()[1:]
            else:
                print(worker, line)
            changed.notify_all()

    def wait_for(witness, *members):
        with changed:
            progress.clear()
            while progress.get(witness) != [*members]:
                assert fleet.workers[witness].running
                changed.wait(0.1)

    env = {"OMP_NUM_THREADS": "1", "RINGSUM_BITS": "32", "RINGSUM_WORKERS": "3", "WORLD_SIZE": "3"}
    with Fleet(command("loader_training.py", tmp_path), 4, env=env, output=watch) as fleet:
        w0, w1, w2, newcomer = fleet.workers.values()
        fleet.store.start()
        for worker in (w0, w1, w2):
            worker.start()
        wait_for("w1", "w0", "w1", "w2")
        w0.kill()
        wait_for("w1", "w1", "w2")
        w0.start()
        newcomer.start()
        wait_for("w1", "w0", "w1", "w2", "w3")
        (tmp_path / "epoch 0 may end").touch()
        while not (tmp_path / "epoch 1 has begun").exists():
            wait_for("w0", "w0", "w1", "w2", "w3")
        w1.kill()
        w2.pause()
        wait_for("w0", "w0", "w3")
        w2.resume()
        w1.start()
        wait_for("w0", "w0", "w1", "w2", "w3")
        (tmp_path / "epoch 1 may end").touch()
        assert fleet.wait() == 0
    assert_each_sample_counted_once(tmp_path, workers=4)


def test_the_batches_of_a_worker_that_is_skipped_are_dealt_out_again(tmp_path):
    for epoch in range(EPOCHS):
        (tmp_path / f"epoch {epoch} may end").touch()
    env = {"OMP_NUM_THREADS": "1", "RINGSUM_BITS": "32", "WORLD_SIZE": "3"}
    env |= {"RINGSUM_STRAGGLER_WAIT": "0.2", "LATE_WORKER": "w0"}
    lines = set()
    script = command("loader_training.py", tmp_path)
    with Fleet(script, 3, env=env, output=lambda _, line, __: lines.add(line)) as fleet:
        fleet.start()
        assert fleet.wait() == 0, lines
    assert "members w1 w2" in lines
    assert_each_sample_counted_once(tmp_path, workers=3)


def assert_each_sample_counted_once(folder, workers):
    results = [json.loads((folder / f"{name}.json").read_text()) for name in names(workers)]
    assert len({(result["weights"], result["step"]) for result in results}) == 1
    steps = {}
    for result in results:
        for step, record in result["steps"].items():
            assert steps.setdefault(step, record) == record
    assert len(steps) == results[0]["step"]
    for epoch in range(EPOCHS):
        counted = [sample for r in steps.values() if r["epoch"] == epoch for sample in r["samples"]]
        assert sorted(counted) == list(range(SAMPLES))


@pytest.fixture
def model(job):
    module = torch.nn.Linear(1, 1)
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "workers": 1}
    model = DataParallel(module, torch.optim.SGD(module.parameters()), name="w0", **place)
    yield model
    model.close()


def test_a_checkpoint_of_other_workers_resumes_with_the_samples_that_are_left(model):
    before = Dealer(Rules(50, 4), names(3))
    done = before.plan.shares(0)[1].tolist()
    before.advance(names(3), {1})
    loader = Loader(model, DataLoader(torch.arange(50.0)[:, None], 4, shuffle=True))
    loader.load_state_dict(before.state_dict())
    for batch in loader:
        model(batch).sum().backward()
        assert loader.counted == loader.samples == batch[:, 0].tolist()
        done += loader.counted
    assert sorted(done) == list(range(50))


@pytest.mark.parametrize(("accumulation", "takes"), [(2, 1), (1, 2)])
def test_a_script_that_accumulates_otherwise_than_it_said_is_refused(model, accumulation, takes):
    loader = Loader(model, DataLoader(torch.ones(40, 1), 2), accumulation=accumulation)
    with pytest.raises(Unsupported, match="accumulation="):
        for index, batch in enumerate(loader, 1):
            model.require_backward_grad_sync = index % takes == 0
            model(batch).sum().backward()


@pytest.mark.parametrize(
    "loader",
    [
        DataLoader(range(4), sampler=WeightedRandomSampler([1.0] * 4, 4)),
        DataLoader(range(4), batch_sampler=[[0, 1], [2, 3]]),
        DataLoader(torch.utils.data.ChainDataset([])),
    ],
)
def test_a_loader_whose_samples_cannot_be_dealt_out_is_refused(model, loader):
    with pytest.raises(Unsupported):
        Loader(model, loader)


def test_workers_whose_datasets_differ_are_refused_before_they_train(job):
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "workers": 2}

    def wrap(rank):
        module = torch.nn.Linear(1, 1)
        return DataParallel(module, torch.optim.SGD(module.parameters()), name=f"w{rank}", **place)

    models = job.each(range(2), wrap)
    errors = job.errors(range(2), lambda rank: Loader(models[rank], DataLoader(range(8 + rank))))
    assert all("differ in {'samples'" in str(error) for error in errors)
    job.each(models, DataParallel.close)
