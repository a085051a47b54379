"""Bugs to plant in a worker's ringsum, in memory, to show that each check can fail.

Each names a method, and gives what is done in its place, with the usual method as `f`.
"""

import os
import pkgutil
import time
from dataclasses import replace

import torch.distributed as dist
from ringsum.checkpoints import Folder, Shard
from ringsum.job import JobError, Paused
from ringsum.job.data import BatchFailed

JOB, SAVES = "ringsum.job", "ringsum.checkpoints"


def plant(name):
    for target, change in PLANTS[name].items():
        path, _, method = target.rpartition(".")
        usual = getattr(owner := pkgutil.resolve_name(path), method)
        if isinstance(usual, property):
            setattr(owner, method, property(change))
        else:
            setattr(owner, method, lambda *a, f=usual, change=change, **k: change(f, *a, **k))


def count_the_undrawn(f, ledger, seats, taken, *others):
    return f(ledger, seats, taken * 0 + taken.max(initial=0), *others)


def bend_the_shares(f, ledger, turn):
    return f(ledger, turn) | {"shares": [0.8 * 2.0**64]}


def drop_a_sound_batch(f, tasks, catalogue, batch, read):
    if batch.unit == 3:
        raise BatchFailed(batch, "it is sound")
    return f(tasks, catalogue, batch, read)


def one_worker_rounds_up(f, exchange, gradients):
    factor = 1 + 2**-22 * (os.environ["RINGSUM_NAME"] == "w1")
    f(exchange, {parameter: each * factor for parameter, each in gradients.items()})


def load_skips_the_scheduler(f, each, state, *homes):
    if "last_epoch" not in getattr(state, "keys", list)():
        f(each, state, *homes)


def skip_a_turn(f, training, *rest):
    f(training, *rest)
    if (course := training._course).turn and course.step % 10 == 9:
        course.step, course.turn, course.has_updated = course.step + 1, 0, False


def lose_a_score(f, tasks):
    tasks._results.pop(3)
    return f(tasks)


def lose_residuals(f, training, exchange, step, *rest):
    f(training, exchange, step, *rest)
    if step.number % 10 == 0:
        exchange.ring.discard(step)


def sweep_the_first(f, retention, *_):
    for each in retention._log.last().kept[:1]:
        retention._remove(each.name, retention._log.entry_of(each).files)


def save_another_rate(f, state):
    header, tensors = f(state)
    return header.replace(b'"gamma", 0.999', b'"gamma", 0.99'), tensors


def resume_from_an_older_one(f, entry, tag=None):
    return f(replace(entry, kept=entry.kept[:1]), tag)


def end_with_other_weights(f, rounds, *rest):
    f(rounds, *rest)
    next(rounds._recipe.objects["model"].parameters()).data.add_(1e-6)


def pause_without_a_save(f, rounds, *rest):
    f(rounds, *rest)
    if rounds._course.is_pausing:
        raise Paused("the job has saved", 75)


def fail_on_a_restart(f, *arguments):
    raise JobError("a restart cannot take a copy")


def answer_with_an_old_save(f, requests, *rest):
    f(requests, *rest)
    for old in Folder(os.environ["CHECK_FOLDER"]).checkpoints()[:1]:
        requests.answer_all(True, f"has saved step {old.step}, as {old.name} in its folder")


def refuse_orders(f, requests, note):
    requests.answer_all(False, "it is busy")


def load_another_shard(f, state, header):
    rooms = f(state, header)

    def moved(shard):
        return replace(shard, block=[(0, stop - start) for start, stop in shard.block])

    return [moved(each) if isinstance(each, Shard) else each for each in rooms]


def lose_a_process(f, exchange, parameter, gradient):
    f(exchange, parameter, gradient if gradient is None else gradient * (dist.get_rank() == 0))


def resume_a_fork_anew(f, ledger, **how):
    f(ledger, **{"has_new_data": True} if os.environ["RINGSUM_JOB"] == "fork" else how)


PLANTS = {
    "forgets_what_is_owed": {
        "ringsum.core.owed.Owed.by_number": lambda f, s, of: f(s, {k: 0 * of[k] for k in of})
    },
    "hands_nothing_over": {"ringsum.Ring.leave": lambda f, s, *_, **__: f(s, 0.001)},
    "forks_lose_their_place": {f"{JOB}.ledger.Ledger.resume": resume_a_fork_anew},
    "disagrees": {"ringsum.torch.exchange.Exchange.set_gradients": one_worker_rounds_up},
    "loses_scheduler": {f"{JOB}.state.load_into": load_skips_the_scheduler},
    "seeds_by_worker": {
        f"{JOB}.training.seed_everything": lambda f, *k: f(*k, *[os.getpid()] * ("train" in k))
    },
    "miscounts_buffers": {f"{JOB}.buffers.Buffers.average": lambda f, s, t, n: f(s, t, n + 1)},
    "miscounts_sums": {
        f"{JOB}.sums.Sums.read": lambda f, *a: (sums := f(*a)) | {"items": sums["items"] + 1}
    },
    "loses_batches": {f"{JOB}.ledger.Ledger._give_back": lambda *_: None},
    "repeats_batches": {f"{JOB}.ledger.Ledger.resume": lambda f, s, **_: f(s, has_new_data=True)},
    "bends_the_shares": {f"{JOB}.ledger.Ledger._terms": bend_the_shares},
    "shortens_steps": {f"{JOB}.training.Training._draws": lambda f, *a: min(1, f(*a))},
    "drops_a_sound_batch": {f"{JOB}.tasks.Tasks._score_one": drop_a_sound_batch},
    "ends_no_epoch": {f"{JOB}.ledger.Ledger.end_epoch": lambda *_: False},
    "skips_a_turn": {f"{JOB}.training.Training.apply": skip_a_turn},
    "loses_a_score": {f"{JOB}.tasks.Tasks._totals": lose_a_score},
    "skips_a_task": {f"{JOB}.tasks.is_due": lambda f, *a: f(*a) and a[-1] != 20},
    "loses_the_best": {f"{JOB}.job.Job.save": lambda f, s, tag: f(s, tag if s.step > 7 else None)},
    "removes_a_checkpoint": {f"{SAVES}.retention.Retention.sweep": sweep_the_first},
    "keeps_too_few": {f"{SAVES}.saving.thinned": lambda f, kept, *_: kept[-1:]},
    "saves_another_rate": {f"{JOB}.state.State.tensors": save_another_rate},
    "resumes_an_older_one": {f"{SAVES}.log.Entry.newest": resume_from_an_older_one},
    "hangs_after_a_copy": {f"{JOB}.log.Log.take_over": lambda *_: time.sleep(1e6)},
    "ends_with_other_weights": {f"{JOB}.rounds.Rounds.run": end_with_other_weights},
    "pauses_without_a_save": {f"{JOB}.rounds.Rounds._follow_requests": pause_without_a_save},
    "ignores_the_lease": {f"{SAVES}.folder.Folder.check_free": lambda *_: None},
    "fails_on_a_restart": {f"{JOB}.ledger.Ledger.load_state_dict": fail_on_a_restart},
    "loses_log_records": {
        f"{JOB}.log.Log.add_step": lambda f, s, *a: s._course.step % 9 and f(s, *a)
    },
    "answers_with_an_old_save": {f"{JOB}.requests.Requests.add_orders": answer_with_an_old_save},
    "ignores_orders": {f"{JOB}.requests.Requests.add_orders": refuse_orders},
    "forks_once": {f"{JOB}.loaders.Loaders.renew": lambda f, s, _, **k: f(s, "once", **k)},
    "misnumbers_the_record": {"ringsum.Ring.set_model_step": lambda f, s, n, *a: f(s, n // 2, *a)},
    "loads_into_new_parts": {f"{JOB}.state.Origins.homes": lambda *_: {}},
    "loses_a_process": {f"{JOB}.replica.exchange.ReplicaExchange.add": lose_a_process},
    "counts_a_borrowed_batch": {
        f"{JOB}.replica.passes.ShardedTraining._on_gradients": lambda *_: None
    },
    "loads_another_shard": {f"{JOB}.replica.state.ShardedState.prepare": load_another_shard},
    "keeps_a_spike": {"ringsum.torch.exchange.join": lambda f, *a, tuning, **k: f(*a, **k)},
    "drops_a_half": {f"{JOB}.halves.Halves.join": lambda f, s, *_: s.clear()},
    "counts_the_undrawn": {f"{JOB}.ledger.Ledger.count": count_the_undrawn},
    "loses_residuals": {
        f"{JOB}.training.Training._update": lose_residuals,
        "ringsum.Ring.write_offs": lambda ring: [],
    },
}
