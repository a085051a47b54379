"""A script on `Job` that records what it gave and got.

Each update or task puts a hash of what it got, and of the last such hash, in the state. So records
and checkpoints say exactly which history they belong to, however often the job has gone back.
"""

import json
import logging
import os
import random
import re
import time
from functools import partial
from types import SimpleNamespace

import machines
from crew import record

from job import replica, traps
from job.recipe import MIX, VALID, VALID_BATCH, Numbers, Recipe, Stamped, digest, pack

if holder := os.environ.get("CHECK_MACHINE"):
    machines.enter(holder)
processes, is_sharded = json.loads(os.environ["CHECK_LAYOUT"])
if processes:
    replica.fork(processes)

import ringsum  # noqa: E402
from ringsum.checkpoints import snapshot  # noqa: E402
from ringsum.job.machine import Machine  # noqa: E402
from ringsum.job.notes import Flag  # noqa: E402
from ringsum.torch import Batches, Job, Stream  # noqa: E402

from job.plants import plant  # noqa: E402

SECONDS_A_STEP = 0.03
case = SimpleNamespace(**json.loads(os.environ["CHECK_CASE"]))
terms = json.loads(os.environ["CHECK_TERMS"])
group, shard = replica.lay_out(processes, is_sharded)
recipe = Recipe(case, shard, resumes=bool(os.environ["CHECK_RESUMES"]))
stamped = partial(Stamped, recipe.state["trail"])
me = SimpleNamespace(ring=None, run=None, is_flipped=False, crew=None)


def note_ring(ring, *arguments, usual=ringsum.Ring.__init__, **options):
    """`Job` does not show its ring, whose run and residuals the checker needs."""
    usual(ring, *arguments, **options)
    me.ring = ring
    who = json.loads(os.environ["CHECK_WHO"])  # A warm spare has had no name until now.
    os.environ["CHECK_WHO"] = json.dumps(who | {"name": who["name"] or ring.name})


def note_upset(machine, exchange, outcome, notes, crew, usual=Machine.apply, **how):
    """A worker has come, gone, been late or been signalled, or its work has failed."""
    has_trouble = any(map(notes.by_seat, ("new", "failed", "wary", "overflow")))
    has_trouble |= bool(notes.having(Flag.SIGNALLED))
    if case.gan and (has_trouble or crew != me.crew or len(notes.names) < len(crew)):
        record("upset", step=job.step)
    me.crew = crew
    usual(machine, exchange, outcome, notes, crew, **how)


def chunks(items):
    return [items[at : at + case.batch] for at in range(0, len(items), case.batch)]


def order(seed, epoch):
    return chunks(random.sample(range(case.items), case.items))


def read(shard):
    items = range(shard, case.items, case.shards)
    yield from chunks(random.sample(items, len(items)))


def read_for_ever(seed):
    dice, items = random.Random(seed), sorted({*range(case.items)} - {*case.bad_items})
    while True:
        yield dice.sample(items, case.batch)


def training_data():
    items, shards = Numbers(case.items), list(range(case.shards))
    loaders = {"num_workers": case.loaders}
    stream = partial(Stream, read=read, key=list, min_items=0, **loaders)
    indexed = loaders | {"ids": range(case.items)}
    match case.script:
        case "batches":
            return Batches(items, case.batch, stamped, **indexed)
        case "durations":
            lengths = recipe.train.lengths
            return Batches.by_duration(items, lengths, 4.0 * case.batch, stamped, **indexed)
        case "order":
            return Batches(items, order, stamped, **indexed)
        case "stream":
            return stream(shards)
        case "endless":
            return Stream.endless(read_for_ever, **loaders)
        case "mix":
            return Stream.mix({stream(shards[::2]): MIX[0], stream(shards[1::2]): MIX[1]})


def loss(turn, items):
    record("gave", batch=list(job.batch), items=items, saw=getattr(items, "saw", None))
    parts = 3 if terms.keys() & {"batches_per_step", "step_seconds"} else terms["micro_batches"]
    time.sleep(SECONDS_A_STEP / parts / len(recipe.optimizers))
    time.sleep(float(traps.order(f"slow.{os.environ['CHECK_HOST']}") or 0))
    traps.pass_by("loss")
    if request := traps.take("request"):
        job.request(request)
    return recipe.loss(turn, items)


def score(items):
    record("scored", saw=items.saw, state=recipe.state["trail"]["id"])
    traps.pass_by("score")
    return recipe.score(items)


def note(what, own=None, **got):
    trail = recipe.state["trail"]
    me.run = me.run or replica.gathered(me.ring and f"{me.ring.run_id:016x}")[0]
    got |= dict(what=what, step=job.step, epoch=job.epoch, state=recipe.digest(), after=trail["id"])
    trail["id"] = digest(json.dumps(got, sort_keys=True))
    if not me.is_flipped:
        record("got", id=trail["id"], run=me.run, **got, **own or {})


def residual():
    """What this worker has yet to deliver, unless its ring is past the step that it applies."""
    if me.ring and "compression" in case.settings and me.ring.name in job.members:
        residuals = me.ring.residuals().items()  # Under `two_rounds` a name comes twice.
        own = {
            name: sum(each for key, each in residuals if key.partition(":")[2] == name)
            for name, _ in recipe.model.named_parameters()
        }
        last = max((each.step for each in me.ring.write_offs), default=-1)
        if not me.ring.behind:
            return dict(residual=pack(own), written_off=last, round=me.ring.next_step - 1)


def circumstances():
    step = me.ring and me.ring.last_outcome
    late = [name for name in getattr(step, "skipped", ()) if name not in step.notes]
    return dict(terms=terms, late=late)


def update(turn):
    # A late worker's state is not compared, so it may apply that step with its bit still flipped.
    me.is_flipped = me.is_flipped and os.environ["RINGSUM_NAME"] not in job.members
    note(
        "update",
        (residual() or {}) | circumstances(),
        turn=turn,
        members={name: [*map(list, batches)] for name, batches in job.members.items()},
        gradients=pack({name: each.grad for name, each in recipe.parameters(turn).items()}),
        buffers=pack(dict(recipe.model.named_buffers())),
        sums=pack(job.sums),
        loss=job.loss,
        weight=job.weight,
    )
    traps.pass_by("update")
    recipe.update(turn)
    weight = recipe.model["net"].last.weight.detach()
    if flips := traps.take("flip"):
        (weight.to_local() if is_sharded else weight).numpy().view("i4")[0, 0] ^= 1 << 22
    me.is_flipped |= any(replica.gathered(flips))


def judge(totals):
    plain = dict(loss=float(totals["loss"]), errors=int(totals["errors"]), items=totals["items"])
    note("valid", totals=plain)
    recipe.judge(totals)
    traps.pass_by("then")


def thaw():
    note("thaw")
    recipe.thaw()


def log(entry):
    kept = {"step", "loss", "saved", "tags", "resumed", "dropped", "differs", "warning"}
    record("log", entry={key: entry[key] for key in entry.keys() & kept})


def note_losses(line):
    if re.search("(is|are) written off", text := line.getMessage()):
        record("aloud", text=text)
    return True


logging.basicConfig(level=logging.INFO, format="%(created).3f %(message)s")
logging.root.handlers[0].addFilter(note_losses)
ringsum.Ring.__init__ = note_ring
Machine.apply = note_upset
traps.watch_storage(os.environ["CHECK_FOLDER"])
if case.overlaps_saves:  # A large state is hashed beside the next step's work.
    snapshot._SMALL_BYTES *= 0
if case.plant:
    plant(case.plant)
job = recipe.job = Job(
    recipe.model,
    recipe.optimizers if case.gan else recipe.optimizers[0],
    state=recipe.state,
    checkpoints=os.environ["CHECK_FOLDER"],
    save_every=case.save_every,
    keep=case.keep,
    seed=case.seed,
    log=[log, "logs/board"] if case.small_disks else log,
    progress=case.small_disks,
    replica=group,
    **case.settings,
)
valid = Batches(list(range(VALID)), VALID_BATCH, stamped, num_workers=case.loaders // 2)
job.evaluate("valid", score, valid, then=judge, **recipe.tasks["valid"])
job.every(thaw, **recipe.tasks["thaw"])
losses, updates = (
    [partial(each, 0), partial(each, 1)] if case.gan else partial(each, 0)
    for each in (loss, update)
)
record("ready")
try:
    job.run(losses, training_data(), update=updates, **terms)
except BaseException as error:
    kind = next(each.__name__ for each in type(error).mro() if each.__name__[0] != "_")
    record("ended", run=me.run, error=kind, code=getattr(error, "code", 1), text=str(error))
    raise
record("returned", id=recipe.state["trail"]["id"], state=recipe.digest(), terms=terms)
