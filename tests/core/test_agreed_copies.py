"""A joiner takes only bytes that two members agree on, and a minority that differs is named."""

import numpy as np
import pytest
import ringsum
from copied_models import Model, Training
from support import until


def flip_a_bit(model):
    model.weights[-1] ^= 1


def flip_a_bit_in_every_chunk(model):
    model.weights[::1000] ^= 1


def change_the_header(model):
    model.header = b"another"


def resized(model, values):
    model.weights = model.weights[:values].copy()
    model.nbytes = model.weights.nbytes
    return model


def found(job, workers, values):
    models = [resized(Model(0), values) for _ in range(workers)]
    settings = {"shapes": {}, "workers": workers, "straggler_wait": float("inf")}
    rings = job.each(range(workers), lambda i: job.join(f"w{i}", state=models[i], **settings))
    job.each(rings, lambda ring: ring.allreduce({}))
    return rings, models, settings


def step(ring):
    ring.allreduce({})


def poll(ring):
    list(ring.catch_up())


def result_of(job, future, rings, call=step):
    until(lambda: not job.each(rings, call) or future.done())
    return future.result()


@pytest.mark.parametrize("values", [100, 1 << 20], ids=["small", "sliced"])
@pytest.mark.parametrize("spoil", [flip_a_bit, flip_a_bit_in_every_chunk, change_the_header])
@pytest.mark.parametrize("flawed", [0, 1, 2])
def test_a_joiner_gets_the_majoritys_model_whichever_member_differs(job, flawed, spoil, values):
    rings, models, settings = found(job, 3, values)
    spoil(models[flawed])
    joiner, headers = resized(Model(1), values), []
    joiner.prepare = lambda header: headers.append(header) or [joiner]
    result_of(job, job.start(job.join, "x0", state=joiner, **settings), rings)
    assert np.array_equal(joiner.weights, models[flawed - 1].weights)
    assert (headers, joiner.bytes_written) == ([b"weights"], joiner.nbytes)


@pytest.mark.parametrize("call", [step, poll], ids=["stepping", "stuck"])
def test_a_minority_that_differs_in_the_same_way_is_outvoted_and_named(job, caplog, call):
    rings, models, settings = found(job, 5, 1 << 20)
    for flawed in (0, 3):
        flip_a_bit_in_every_chunk(models[flawed])
    joiner = Model(1)
    result_of(job, job.start(job.join, "x0", state=joiner, **settings), rings, call)
    assert np.array_equal(joiner.weights, models[1].weights)
    line = until(lambda: next((m for m in caplog.messages if "differs from most" in m), None))
    assert [ring.name for ring in rings if ring.name in line] == ["w0", "w3"]


@pytest.mark.parametrize("values", [100, 1 << 20], ids=["small", "sliced"])
def test_a_joiner_takes_nothing_from_two_members_that_differ(job, values):
    rings, models, settings = found(job, 2, values)
    flip_a_bit(models[1])
    joiner = resized(Model(1), values)
    with pytest.raises(ringsum.JoinError, match="no majority says which is right"):
        result_of(job, job.start(job.join, "x0", state=joiner, **settings), rings)
    assert joiner.bytes_written == 0


def test_a_joiner_takes_nothing_from_members_whose_headers_all_differ(job):
    rings, models, settings = found(job, 4, 100)
    for ring, model in zip(rings, models, strict=True):
        model.header = ring.name.encode()
    joiner = resized(Model(1), 100)
    with pytest.raises(ringsum.JoinError, match="no majority says which is right"):
        result_of(job, job.start(job.join, "x0", state=joiner, **settings), rings, step)
    assert joiner.bytes_written == 0


def test_a_joiner_takes_nothing_from_two_that_differ_though_one_has_had_a_copy(job):
    rings, models, settings = found(job, 3, 100)
    job.each(rings, step)
    job.each(rings, lambda ring: (ring is rings[1] and ring.take_copy()) or step(ring))
    rings.pop().close()  # A joiner takes no snapshot from before its first view.
    job.each(rings, step)
    flip_a_bit(models[1])
    with pytest.raises(ringsum.JoinError, match="no majority says which is right"):
        result_of(job, job.start(job.join, "x0", state=resized(Model(1), 100), **settings), rings)


def test_a_joiner_takes_nothing_from_two_that_differ_though_one_has_yet_to_discard(job):
    models = [resized(Model(0), 100) for _ in range(3)]

    def join(rank):
        return job.join(f"w{rank}", {"g": (4096,)}, state=models[rank], workers=1)

    rings = [first := join(0)]
    first.allreduce({"g": np.ones(4096, "f4")})
    rings.append(result_of(job, job.start(join, 1), rings, poll))
    until(lambda: job.each(rings, poll) and len(first.members) == 2)
    first.discard(0)
    flip_a_bit(models[0])
    joining = job.start(join, 2)
    until(lambda: job.each(rings, poll) and joining.done())
    assert isinstance(joining.exception(), ringsum.JoinError)


@pytest.mark.parametrize(("workers", "flawed"), [(2, 0), (3, 0), (4, 2)])
def test_a_member_whose_state_is_wrong_takes_a_copy_of_the_others(job, workers, flawed):
    rings, models, _ = found(job, workers, 1 << 20)
    flip_a_bit_in_every_chunk(models[flawed])
    others = [job.start(step, ring) for ring in rings if ring is not rings[flawed]]
    rings[flawed].take_copy()
    assert np.array_equal(models[flawed].weights, Model(0).weights)
    assert len(rings[flawed].allreduce({}).members) == workers
    [other.result() for other in others]


def test_a_copy_is_refused_at_once_if_there_is_no_state_or_no_other_member(job):
    with pytest.raises(ringsum.Error, match="given no state"):
        job.join("w0", {}, workers=1, job="stateless").take_copy()
    with pytest.raises(ringsum.Error, match="only member"):
        job.join("w0", {}, workers=1, state=Model(0)).take_copy()


def test_join_says_who_founded_the_run_and_who_was_given_a_copy(job):
    with Training(job, 3, same_start=True) as training:
        training.add("x0", Model(1))
    rings = training.rings.values()
    assert sorted(ring.name for ring in rings if ring.is_founder) == ["w0", "w1", "w2"]
    assert len({ring.run_id for ring in rings}) == 1
    assert job.join("w0", workers=1, job="another").run_id != training.rings["w0"].run_id
