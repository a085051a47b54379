"""Every sample counts exactly once in an epoch, whoever comes and goes."""

import json
import random
import threading
import time
import wave
from collections import Counter, defaultdict
from contextlib import nullcontext
from pathlib import Path

import numpy as np
import pytest
import torch
from launching import command
from loader_training import EPOCHS, SAMPLES
from ringsum.lab import Fleet
from ringsum.torch import DataParallel, Loader, Unsupported
from ringsum.torch.dealing import MISSES, TRIES, Dealer, Rules
from torch.optim import lr_scheduler
from torch.utils.data import (
    DataLoader,
    DistributedSampler,
    Subset,
    TensorDataset,
)


def names(count):
    return [f"w{rank}" for rank in range(count)]


@pytest.mark.parametrize("seed", range(60))
@pytest.mark.parametrize("tries", [TRIES, 3])  # With fewer, chance alone reaches a drop.
def test_a_dealer_counts_each_sample_once_whatever_is_lost_and_whenever_it_is_copied(
    seed, tries, monkeypatch
):
    monkeypatch.setattr("ringsum.torch.dealing.TRIES", tries)
    rng = random.Random(seed)
    samples = rng.choice([1, 7, 100, 333])
    lengths = rng.choice([None, np.array([rng.paretovariate(1.5) for _ in range(samples)])])
    rules = Rules(samples, rng.randint(1, 5), rng.randint(1, 3), seed % 5 > 0, lengths=lengths)
    present = names(rng.randint(1, 6))
    dealer, counts = Dealer(rules, present), [Counter(), Counter()]
    owed = [Counter(range(samples)) for _ in range(3)]
    missed, gone_with, dropped = defaultdict(set), Counter(), set()
    while dealer.epoch < 2:
        assert dealer.steps < 20 * samples + 50
        if rng.random() < 0.1:
            present = rng.sample(names(8), rng.randint(1, 8))
        members = [name for name in present if rng.random() < 0.9] or present
        counted = {
            p for p, name in enumerate(dealer.workers) if name in members and rng.random() < 0.9
        }
        epoch = dealer.epoch
        for place in counted:
            share = dealer.plan.shares(dealer.position)[place]
            batches = dealer.plan.batches(share)
            assert len(batches) == rules.accumulation
            assert not len(share) or (all(batches) and set().union(*batches) == set(share.tolist()))
            counts[dealer.epoch].update(share.tolist())
        # The ring is `present`, so a member that misses a step is skipped, and has not gone.
        names_counted = {dealer.workers[place] for place in counted}
        shares = {n: set(dealer.share_of(n, dealer.position).tolist()) for n in dealer.workers}
        readable = set().union(*(shares[name] for name in names_counted))
        for name in {*missed, *shares}:
            missed[name] = (missed[name] or shares.get(name, set())) - readable
        for sample in readable:
            del gone_with[sample]
        last_shares = [missed.pop(name) for name in [*missed] if name not in present]
        gone_with.update(sample for share in last_shares for sample in share)
        for name in names_counted:
            del missed[name]
        dealer.advance(names_counted, set(present) - names_counted)
        # Only what cannot be told from a bad file is dropped, and no more than one for a worker.
        newly_dropped, dropped = set(dealer.dropped) - dropped, set(dealer.dropped)
        assert all(len(newly_dropped & share) <= 1 for share in last_shares)
        for sample in newly_dropped:
            assert gone_with[sample] >= tries
            for later in range(epoch, 3):
                owed[later][sample] = counts[epoch][sample] if later == epoch else 0
        if dealer.epoch != epoch:
            assert len(dealer.postponed) < len(dealer.workers) * rules.share / 8
            owed[epoch].subtract(dealer.postponed)
            owed[epoch + 1].update(dealer.postponed)
        if dealer.epoch < 2:
            assert dealer.samples_left == (owed[dealer.epoch] - counts[dealer.epoch]).total()
        if rng.random() < 0.2:
            state = json.loads(json.dumps(dealer.state_dict()))
            (dealer := Dealer(rules, names(3))).load_state_dict(state)
    assert counts == owed[:2]


def test_without_faults_a_worker_gets_the_batches_of_a_distributed_sampler():
    dealer = Dealer(Rules(24 * 12, 4, accumulation=2, seed=5), names(12))
    for epoch in range(2):
        (sampler := DistributedSampler(range(24 * 12), 12, 11, seed=5)).set_epoch(epoch)
        batches = []
        while dealer.epoch == epoch:
            batches += dealer.plan.batches(dealer.plan.shares(dealer.position)[11])
            dealer.advance(names(12))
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
        dealer.advance(names(64))


@pytest.mark.parametrize("late", [0, 0.02])
@pytest.mark.parametrize("has_lengths", [False, True])
def test_no_step_is_tiny_whether_of_odd_samples_or_of_lost_ones(has_lengths, late):
    rng, full = random.Random(0), 64 * 16
    samples = 20 * full + (67 if has_lengths else 3)
    rules = Rules(samples, 16, lengths=np.ones(samples) if has_lengths else None)
    dealer, counts = Dealer(rules, names(64)), Counter()
    while dealer.epoch < 4:
        assert len(dealer.plan.rows[dealer.position]) >= full / 8
        skipped = {name for name in names(64) if rng.random() < late}
        for name in (members := set(names(64)) - skipped):
            counts.update(dealer.share_of(name, dealer.position).tolist())
        dealer.advance(members, skipped)
    assert late or not dealer.postponed
    assert counts + Counter(dealer.postponed) == Counter([*range(samples)] * 4)


def test_samples_that_an_epoch_leaves_to_the_next_are_announced(caplog):
    dealer = Dealer(Rules(64, 4), names(16))
    dealer.advance(names(15), ["w15"])
    assert len(dealer.postponed) == 4
    assert "epoch 0 ends without 4 samples" in caplog.text


@pytest.mark.parametrize("bad", [0, 777, 2559])
@pytest.mark.parametrize("steps_skipped", [0, 2])
def test_a_sample_that_kills_its_readers_is_named_and_dropped(bad, steps_skipped, caplog):
    """A worker that is dying may be skipped first. It is back some steps later."""
    dealer, died_at, deaths = Dealer(Rules(2560, 8, shuffle=False), names(8)), {}, 0
    counts = Counter()
    while dealer.epoch < 3:
        assert dealer.steps < 200
        died_at = {name: step for name, step in died_at.items() if dealer.steps < step + 6}
        for name in set(names(8)) - died_at.keys():
            if bad in (share := dealer.share_of(name, dealer.position).tolist()):
                died_at[name], deaths = dealer.steps, deaths + 1
            else:
                counts.update(share)
        dying = [name for name, step in died_at.items() if dealer.steps < step + steps_skipped]
        dealer.advance(set(names(8)) - died_at.keys(), dying)
        (copy := Dealer(dealer.rules, names(8))).load_state_dict(dealer.state_dict())
        dealer = copy
    assert bad in dealer.dropped
    assert f"{bad}" in caplog.text
    assert deaths <= TRIES + steps_skipped
    assert len(dealer.dropped) <= (8 if steps_skipped else 2)
    assert {counts[sample] for sample in range(2560) if sample not in dealer.dropped} == {3}


@pytest.mark.parametrize(("workers", "batch"), [(3, 6), (3, 16), (5, 16), (8, 6), (32, 16)])
@pytest.mark.parametrize("shuffle", [False, True])
def test_a_bad_sample_takes_no_good_one_with_it(workers, batch, shuffle):
    for bad in range(0, 4 * workers * batch, workers * batch // 3):
        rules, died_at = Rules(4 * workers * batch, batch, shuffle=shuffle), {}
        dealer, deaths = Dealer(rules, names(workers)), 0
        while dealer.epoch < 5:
            # A worker that has just restarted reads nothing.
            back = {name for name, step in died_at.items() if dealer.steps == step + 3}
            alive = set(names(workers)) - died_at.keys()
            died_at = {name: step for name, step in died_at.items() if name not in back}
            readers = {name for name in alive if bad in dealer.share_of(name, dealer.position)}
            # It is dropped at the next death, or the next two if a postponed copy goes with it.
            assert not readers or deaths <= MISSES
            deaths += len(readers)
            # With no majority left, the ring waits for them to restart.
            awaited = readers if 2 * len(alive - readers | back) <= workers else set()
            died_at |= dict.fromkeys(readers - awaited, dealer.steps)
            dealer.advance(alive - readers, awaited | back)
        assert dealer.dropped == [bad]


@pytest.mark.parametrize("batch", [4, 8, 20])
def test_a_sample_is_dropped_too_if_the_ring_waits_for_each_reader_to_restart(batch):
    """The reader is then never seen to have gone. It only has no gradient for that step."""
    dealer, deaths = Dealer(Rules(120, batch, shuffle=False), names(3)), 0
    while dealer.epoch < 20:
        readers = {n for n in names(3) if 77 in dealer.share_of(n, dealer.position)}
        deaths += len(readers)
        assert deaths <= MISSES + 1
        dealer.advance(set(names(3)) - readers, readers)
        dealer.load_state_dict(dealer.state_dict())
    assert dealer.dropped == [77]


def test_one_chance_death_drops_no_sample_that_had_shared_its_other_tries():
    dealer = Dealer(Rules(12, 4, shuffle=False), names(3))
    for bad in ({0}, {0}, {0, 3, 6, 9}):
        shares = {name: dealer.share_of(name, dealer.position) for name in names(3)}
        members = [name for name, share in shares.items() if bad.isdisjoint(share)]
        dealer.advance(members)
        dealer.resume(dealer.state_dict())  # All are back at once.
    assert set(dealer.dropped) <= {0}


def test_a_sample_that_counts_between_the_deaths_of_its_readers_is_kept():
    dealer = Dealer(Rules(1, 1), names(1))
    for members in [[], names(1)] * 2 * TRIES:
        dealer.advance(members)
    assert dealer.epoch == 2 * TRIES


def test_a_worker_that_is_often_late_gets_no_sample_dropped():
    dealer = Dealer(Rules(8, 4), names(2))
    for _ in range(MISSES):
        dealer.advance([], names(2))
    assert (dealer.epoch, dealer.samples_left, dealer.dropped) == (0, 8, [])


def train_through(fault, folder, workers, most_deaths=None, is_held=lambda *_: False, **env):
    """Restarts each worker that dies, and returns what each printed."""
    lines, deaths, down = defaultdict(list), [], set()
    env |= {"OMP_NUM_THREADS": "1", "RINGSUM_BITS": "32"}
    script = command("loader_faults.py", fault, folder)
    with Fleet(script, workers, env=env, output=lambda w, line, _: lines[w].append(line)) as fleet:
        fleet.start()
        while not (folder / "done").exists():
            assert len(deaths) <= (most_deaths or workers - 1), lines
            assert not (folder / "failed").exists(), lines
            for name, worker in fleet.workers.items():
                if not worker.running and not (folder / "done").exists():
                    deaths += [name] * (name not in down)
                    down.add(name)
                    if not is_held(name, deaths, lines):
                        down.remove(name)
                        worker.start()
            time.sleep(0.05)
        assert fleet.wait() == 0, lines
    return lines, deaths


def test_an_unreadable_file_costs_four_tries_and_is_given_to_no_idle_worker(tmp_path):
    """A try is a death that a step shows. So none is skipped while it dies, and the last reader,
    for want of whom the ring waits, is not the first to be back."""

    def is_held(name, deaths, lines):
        return name in deaths[TRIES - 1 :] and "are dropped" not in str(lines.copy())

    env = {"RINGSUM_MIN_WORKERS": "2", "RINGSUM_STRAGGLER_WAIT": "inf"}
    lines, deaths = train_through("unreadable", tmp_path, 5, is_held=is_held, **env)
    assert len(deaths) == TRIES
    assert "samples [77] of the dataset are dropped" in str(lines)


def test_a_ring_that_waits_gets_past_an_unreadable_file_in_its_very_first_batch(tmp_path):
    """Each of two workers dies of it in turn, so no first worker is left to tell of the set-up."""
    _, deaths = train_through("first", tmp_path, 2, most_deaths=2)
    assert deaths == ["w0", "w1"]


@pytest.mark.parametrize("loop", ["backward", "replay"])
def test_a_worker_that_replays_loads_no_data(tmp_path, loop):
    _, deaths = train_through(loop, tmp_path, 3, RINGSUM_STRAGGLER_WAIT="0.2")
    assert not deaths


def test_a_loader_with_processes_returns_to_a_job_whose_pace_is_set_by_loading(tmp_path):
    _, deaths = train_through("data-bound", tmp_path, 3, RINGSUM_STRAGGLER_WAIT="0.1")
    assert not deaths


def test_a_restarted_worker_that_loads_an_old_state_goes_on_where_the_job_is(tmp_path):
    _, deaths = train_through("old-state", tmp_path, 3)
    assert deaths == ["w2"]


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
    env |= {"RINGSUM_STRAGGLER_WAIT": "0.2", "LATE_WORKER": "w2"}
    lines = set()
    script = command("loader_training.py", tmp_path)
    with Fleet(script, 3, env=env, output=lambda _, line, __: lines.add(line)) as fleet:
        fleet.start()
        assert fleet.wait() == 0, lines
    assert "members w0 w1" in lines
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
    before.advance(["w1"], ["w0", "w2"])
    loader = Loader(model, DataLoader(torch.arange(50.0)[:, None], 4, shuffle=True))
    loader.load_state_dict(before.state_dict())
    for batch in loader:
        model(batch).sum().backward()
        assert loader.counted == loader.samples == batch[:, 0].tolist()
        done += loader.counted
    assert sorted(done) == list(range(50))


@pytest.mark.parametrize(
    "settings",
    [{"batch_size": 2}, {"batch_size": 8}, {"accumulation": 2}, {"seed": 1}, {"lengths": [1] * 50}],
    ids=str,
)
@pytest.mark.parametrize("workers", [1, 3])
def test_a_checkpoint_with_other_batches_resumes_with_the_samples_that_are_left(
    model, workers, settings
):
    before, done = Dealer(Rules(50, 4), names(workers)), []
    for _ in range(2):
        done += before.plan.rows[before.position].tolist()
        before.advance(names(workers))
    settings = {"batch_size": 4, "accumulation": 1} | settings
    plain = DataLoader(torch.arange(50.0)[:, None], settings.pop("batch_size"), shuffle=True)
    loader = Loader(model, plain, **settings)
    loader.load_state_dict(before.state_dict())
    for index, batch in enumerate(loader, 1):
        model.require_backward_grad_sync = ends_step = index % settings["accumulation"] == 0
        model(batch).sum().backward()
        done += loader.counted if ends_step else []
    assert sorted(done) == list(range(50))


def test_a_checkpoint_with_other_lengths_is_refused(model):
    before = Dealer(Rules(50, 4, lengths=np.arange(50.0)), names(1))
    with pytest.raises(ValueError, match="other lengths"):
        Loader(model, DataLoader(range(50), 4)).load_state_dict(before.state_dict())


def test_a_loader_goes_on_when_the_model_goes_back_whether_or_not_it_was_looked_at(model):
    loader, seen = Loader(model, DataLoader(torch.arange(8.0)[:, None])), []
    for batch in loader:
        model(batch).sum().backward()
        seen.append(batch.item())
        if len(seen) == 5:
            model.step = 2
    assert seen == list(range(8))


def test_a_look_at_the_first_batch_costs_no_sample_and_no_step(model):
    loader = Loader(model, DataLoader(torch.arange(4.0)[:, None], num_workers=1))
    next(iter(loader))
    for index, batch in enumerate(loader):
        model(batch).sum().backward()
        assert loader.counted == [index]


def trained(model, batch):
    model(batch).sum().backward()
    (optimizer,) = model._replica.optimizers
    optimizer.step()
    optimizer.zero_grad()
    return int(batch.item())


def load_optimizer_of_step(model, step):
    (optimizer,) = model._replica.optimizers
    (state := optimizer.state_dict())["param_groups"][0]["ringsum_step"] = step
    optimizer.load_state_dict(state)


@pytest.mark.parametrize("keeps_iterator", [False, True])
def test_a_look_at_the_first_batch_does_not_keep_a_script_from_resuming(model, keeps_iterator):
    loader = Loader(model, DataLoader(torch.arange(4.0)[:, None]))
    next(kept := iter(loader))
    kept = kept if keeps_iterator else None
    (before := Dealer(loader._dealer.rules, names(1))).skip(6)
    load_optimizer_of_step(model, 6)
    loader.load_state_dict(before.state_dict())
    assert model.step == 6
    assert [trained(model, batch) for _ in loader.epochs(2) for batch in loader] == [2, 3]
    assert model.step == 8


def test_a_worker_restarts_into_a_script_that_looks_at_a_batch_while_it_sets_up(tmp_path):
    _, deaths = train_through("look", tmp_path, 3)
    assert deaths == ["w2"]


def test_the_last_epoch_leaves_no_sample_to_a_next(model):
    loader = Loader(model, DataLoader(torch.ones(64, 1), 4))
    dealer = loader._dealer = Dealer(Rules(64, 4), names(16))
    next(loader.epochs(1))
    dealer.advance(names(15), ["w15"])
    assert (dealer.epoch, dealer.samples_left) == (0, 4)


def test_leaving_the_loop_over_batches_ends_the_epoch(model):
    loader, seen = Loader(model, DataLoader(torch.arange(8.0)[:, None])), []
    for epoch in loader.epochs(3):
        for index, batch in enumerate(loader):
            seen.append((epoch, trained(model, batch)))
            if index == 1:
                break
        next(iter(loader))
    assert seen == [(epoch, sample) for epoch in range(3) for sample in range(2)]


def test_an_epoch_is_made_again_after_a_rollback_to_its_start(model):
    loader, seen = Loader(model, DataLoader(torch.arange(2.0)[:, None])), []
    start = loader.state_dict()
    for epoch in loader.epochs(2):
        seen += [(epoch, trained(model, batch)) for batch in loader]
        if len(seen) == 2:
            loader.load_state_dict(start)
    assert seen == [(0, 0), (0, 1), (0, 0), (0, 1), (1, 0), (1, 1)]


@pytest.mark.parametrize(("place", "epochs"), [(8, [2]), (0, [0, 1, 2])])
def test_a_resume_that_leaves_the_loader_out_is_refused_until_it_is_told(model, place, epochs):
    loader = Loader(model, DataLoader(torch.arange(4.0)[:, None]))
    load_optimizer_of_step(model, 8)
    with pytest.raises(Unsupported, match="resume_at"):
        next(loader.epochs(3))
    loader.resume_at(place)
    assert [e for e in loader.epochs(3) if [trained(model, batch) for batch in loader]] == epochs


@pytest.mark.parametrize(("rank", "tracks"), [(0, False), (1, False), (1, True)])
def test_a_copy_from_a_later_epoch_ends_the_scripts_turn_of_the_old_one(model, rank, tracks):
    if tracks:
        model.track(torch.nn.Linear(1, 1))
    goes_on = rank and not tracks
    loader, turns = Loader(model, DataLoader(torch.arange(4.0)[:, None])), []
    (ahead := Dealer(loader._dealer.rules, names(1))).skip(9)
    model.ring._rank = rank
    with nullcontext() if goes_on else pytest.raises(Unsupported, match="Restart it"):
        for epoch in loader.epochs(3):
            for batch in loader:
                if not turns:
                    loader._dealer.load_state_dict(ahead.state_dict())  # As a copy does.
                turns.append((epoch, trained(model, batch)))
    assert turns == [(0, 0), (2, 2), (2, 3)][: 3 if goes_on else 1]


def test_a_share_of_fewer_samples_than_batches_keeps_its_weight_and_batch_size(model, caplog):
    loader = Loader(model, DataLoader(torch.ones(7, 1)), accumulation=4)
    for _ in loader.epochs(1):
        for index, batch in enumerate(loader, 1):
            assert len(batch) == 1
            model.require_backward_grad_sync = index % 4 == 0
            model(batch).sum().backward()
    assert model.last_step.sums["(weight)"][0] == 3 / 4
    assert "restart" not in caplog.text


@pytest.mark.parametrize(
    ("make", "is_held"),
    [
        (lambda optimizer: lr_scheduler.CosineAnnealingLR(optimizer, 8), True),
        (lambda optimizer: lr_scheduler.OneCycleLR(optimizer, 0.1, 8), True),
        (lambda optimizer: lr_scheduler.CosineAnnealingLR(optimizer, 50), False),
        (lambda optimizer: lr_scheduler.LinearLR(optimizer, total_iters=50), False),
    ],
)
def test_a_rate_does_not_turn_round_in_the_steps_that_faults_add(model, make, is_held):
    loader, rates = Loader(model, DataLoader(torch.arange(8.0)[:, None])), []
    scheduler = make(optimizer := model._replica.optimizers[0])
    for _ in loader.epochs(1):
        for batch in loader:
            rates.append(optimizer.param_groups[0]["lr"])
            model._is_idle = model.step in (1, 3, 5)  # As if it were late.
            trained(model, batch)
            scheduler.step()
    assert len(rates) == 11
    assert len(set(rates[8:])) == (1 if is_held else 3)
    assert rates[-1] == min(rates) or not is_held


@pytest.mark.parametrize("drop_last", [False, True])
def test_a_distributed_samplers_set_epoch_and_drop_last_are_followed(job, drop_last):
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "workers": 2}

    def train(rank):
        module, samples = torch.nn.Linear(1, 1), torch.arange(8.0 + drop_last)[:, None]
        optimizer = torch.optim.SGD(module.parameters())
        model = DataParallel(module, optimizer, name=f"w{rank}", **place)
        sampler = DistributedSampler(samples, 2, rank, drop_last=drop_last)
        loader = Loader(model, plain := DataLoader(samples, 2, sampler=sampler))
        ours, theirs = [], []
        for epoch in loader.epochs(2):
            sampler.set_epoch(100 + epoch)
            for batch in loader:
                model(batch).sum().backward()
                optimizer.step()
                ours.append(batch.tolist())
            theirs += [batch.tolist() for batch in plain]
        model.close()
        return ours == theirs

    assert all(job.each(range(2), train))


def test_a_restart_is_not_given_an_earlier_epochs_answer_in_a_loop_over_range(tmp_path):
    lines, script = [], command("loader_faults.py", "top", tmp_path)
    with Fleet(script, 3, output=lambda _, line, __: lines.append(line)) as fleet:
        fleet.start()
        (w2 := fleet.workers["w2"]).wait()
        w2.start()
        assert w2.wait() != 0
    assert "w2 cannot restart in epoch" in str(lines)


def test_a_restart_is_not_given_an_earlier_epochs_answer_under_a_count_of_its_own(tmp_path):
    lines, script = [], command("loader_faults.py", "own-top", tmp_path)
    with Fleet(script, 3, output=lambda _, line, __: lines.append(line)) as fleet:
        fleet.start()
        (w2 := fleet.workers["w2"]).wait()
        w2.start()
        assert w2.wait() != 0
    assert "w2 cannot restart in epoch" in str(lines)


def test_a_dataset_that_grows_is_refused(model):
    loader = Loader(model, DataLoader(samples := [torch.ones(1)]))
    with pytest.raises(Unsupported, match="now has 2"):
        for _ in loader.epochs(2):
            samples += [batch[0] for batch in loader if trained(model, batch)]


def test_a_second_stage_must_count_its_epochs_on_from_the_first(model):
    loader = Loader(model, DataLoader(torch.ones(2, 1)))
    for total in (2, 3):
        assert [trained(model, batch) for _ in loader.epochs(total) for batch in loader]
    with pytest.raises(Unsupported, match="nothing to do"):
        next(loader.epochs(2), None)


def test_a_restarted_rank_0_does_not_repeat_the_save_after_an_earlier_stage(tmp_path):
    with Fleet(command("loader_faults.py", "stages", tmp_path), 3) as fleet:
        fleet.start()
        w0 = fleet.workers["w0"]
        w0.wait()
        w0.start()
        assert w0.wait() != 0
    assert (tmp_path / "stage 1").read_text() == "1"
    assert (tmp_path / "failed").exists()


def test_a_second_step_on_one_batch_is_refused(model):
    with pytest.raises(Unsupported, match="made a step on none"):
        for batch in Loader(model, DataLoader(torch.ones(40, 1), 2)):
            model(batch).sum().backward()
            model(batch).sum().backward()


@pytest.mark.parametrize(("accumulation", "takes"), [(2, 1), (1, 2)])
def test_a_script_that_accumulates_otherwise_than_it_said_is_refused(model, accumulation, takes):
    loader = Loader(model, DataLoader(torch.ones(40, 1), 2), accumulation=accumulation)
    with pytest.raises(Unsupported, match="accumulation="):
        for index, batch in enumerate(loader, 1):
            model.require_backward_grad_sync = index % takes == 0
            model(batch).sum().backward()


class Augmenting(DataLoader):
    def __iter__(self):
        return (-batch for batch in super().__iter__())


@pytest.mark.parametrize(
    "loader",
    [
        Augmenting(range(4)),
        iter([torch.ones(1)]),
        DataLoader(torch.utils.data.Dataset(), sampler=iter([[0, 1]]), batch_size=None),
    ],
)
def test_a_loader_whose_batches_cannot_be_followed_is_refused(model, loader):
    with pytest.raises(Unsupported):
        Loader(model, loader)


class Archive(torch.utils.data.Dataset):
    def __init__(self, path):
        self.path = path

    def __len__(self):
        return 40


class Clips(torch.utils.data.Dataset):
    def __init__(self, rank, numbers):
        self.rank, self.clips = rank, [{"path": Path(f"{number}.wav")} for number in numbers]

    def __len__(self):
        return len(self.clips)


@pytest.mark.parametrize(
    ("dataset", "what"),
    [
        (lambda rank: range(8 + rank), "differ in {'samples'"),
        (lambda rank: Subset(range(8), range(rank, 8, 2)), "differ in {'subset'"),
        (lambda rank: Clips(0, range(rank, 80, 2)), "had a shard"),
        (lambda rank: Clips(0, range(4)) + Clips(0, range(rank, 80, 2)), "had a shard"),
        (lambda rank: TensorDataset(torch.arange(80).view(40, 2)[rank::2]), "had a shard"),
        (lambda rank: Clips(rank, range(40)), None),
        (lambda rank: Archive(f"part-{rank}.h5"), "had a shard"),
        (lambda rank: Archive("all.h5"), None),
    ],
)
def test_workers_whose_datasets_differ_are_refused_before_they_train(job, dataset, what):
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "workers": 2}

    def wrap(rank):
        module = torch.nn.Linear(1, 1)
        return DataParallel(module, torch.optim.SGD(module.parameters()), name=f"w{rank}", **place)

    models = job.each(range(2), wrap)
    errors = job.errors(range(2), lambda rank: Loader(models[rank], DataLoader(dataset(rank))))
    assert all(what in str(error) if what else error is None for error in errors)
    job.each(models, DataParallel.close)
