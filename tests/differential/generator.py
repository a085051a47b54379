"""Turns a seed into a training script, the launches that run it, and the faults that they meet.

The script is template.txt, less each line, with its block, whose `#:` asks for what the seed lacks.
There `a|b !c` asks for feature a or b, and not c.
"""

import math
import random
import re
from dataclasses import dataclass, field
from pathlib import Path
from string import Template

HEARTBEAT_TIMEOUT = 2.0
SHORT_TIMEOUT, USUAL_TIMEOUT = 1.5, 20
"""A script's `timeout=`. Only the short one can run out on a worker that is late."""

# How often scripts do each thing. A tuple offers ways of doing it, and a script takes at most one.
FEATURES = {
    ("adam", "momentum"): (0.6, 0.3),
    ("cosine", "warm-up", "plateau", "manual-rate"): (0.25, 0.2, 0.1, 0.15),
    ("clip",): (0.5,),
    ("accumulate", "replay", "loader"): (0.25, 0.1, 0.2),
    ("bad-file",): (0.15,),
    ("range-loop",): (0.4,),
    ("scaler",): (0.2,),
    ("weigh",): (0.15,),
    ("keep-zeros",): (0.15,),
    ("batch-norm",): (0.35,),
    ("codebook",): (0.12,),
    ("ballast",): (0.15,),
    ("ema",): (0.15,),
    ("unused",): (0.2,),
    ("unfreeze-at", "unfreeze-from", "freeze-at", "add-group"): (0.1, 0.08, 0.05, 0.05),
    ("dry-run",): (0.12,),
    ("leader",): (0.5,),
    ("vocabulary",): (0.25,),
    ("random-seed",): (0.25,),
    ("lists", "long-lists"): (0.1, 0.02),
    ("mean-loss", "summed-loss"): (0.35, 0.1),
    ("preempt",): (0.12,),
    ("eval-mean", "eval-sum", "eval-chief", "eval-broadcast"): (0.2, 0.25, 0.15, 0.12),
    ("gather", "gather-objects"): (0.03, 0.04),
    ("early-stop",): (0.25,),
    ("latest", "numbered", "nanogpt"): (0.35, 0.2, 0.15),
    ("broadcast-path",): (0.3,),
    ("start-step",): (0.5,),
    ("save-barrier",): (0.5,),
    ("final-barrier",): (0.5,),
    ("destroy",): (0.5,),
    ("timeout",): (0.03,),
    ("late-hook", "grad-views", "late-scheduler", "scheduler-first"): (0.01, 0.01, 0.01, 0.01),
}
HABITS = {"long-lists", "late-hook", "grad-views", "late-scheduler", "scheduler-first"}
"""What ringsum may refuse, so long as it does at once."""


@dataclass(frozen=True)
class Fault:
    """Strikes once, the first time that `rank` is at `place` in `step` or later."""

    kind: str  # late, freeze, kill, restart, or crash, which kills every worker
    rank: int
    step: int
    place: str
    seconds: float = 0.0
    delay: float = 0.0
    """A signal comes this much later, and so perhaps inside a call to ringsum."""


@dataclass
class Launch:
    workers: int
    steps: int
    batch: int
    skips: bool
    faults: list[Fault] = field(default_factory=list)


@dataclass
class Case:
    seed: int
    features: set[str]
    script: str
    launches: list[Launch]


def generate(seed: int) -> Case:
    # Each choice has its own stream, so that a new feature leaves the rest of a seed as it was.
    def stream(name: str) -> random.Random:
        return random.Random(f"{seed} {name}")

    has = {
        stream(names[0]).choices([*names, ""], [*shares, 1 - sum(shares)])[0]
        for names, shares in FEATURES.items()
    } - {""}
    _reconcile(has)
    steps = stream("steps").choice([24, 30, 36])
    script = _script(seed, has, steps, stream("script"))
    launches = [_launch(steps, stream("launch"))]
    if "saves" in has and (dice := stream("resume")).random() < 0.5:
        first, second = launches[0], _launch(steps, dice)
        if dice.random() < 0.5:
            second.workers, second.batch = first.workers, first.batch
        if "loader" in has or dice.random() < 0.6:
            place = dice.choice(_places(script))
            first.faults.append(Fault("crash", 0, dice.randrange(7, steps // 2), place))
        else:
            first.steps = steps // 2
        launches.append(second)
    for number, launch in enumerate(launches):
        launch.faults += _faults(script, launch, stream(f"faults {number}"))
    return Case(seed, has, script, launches)


def _reconcile(has: set[str]) -> None:
    """Leaves out what makes no sense together, or would fail under DDP too."""
    saving = {"latest", "numbered", "nanogpt"}
    scoring = {"eval-mean", "eval-sum", "eval-broadcast"}
    if "loader" in has:
        has -= {"weigh", "scaler", "nanogpt"}
    else:
        has -= {"bad-file", "range-loop"}
    if "grad-views" in has:
        has -= {"unused", "unfreeze-at", "unfreeze-from", "add-group", "scaler"}
        has.add("keep-zeros")
    if has & {"late-scheduler", "scheduler-first"}:
        has -= {"warm-up", "plateau", "manual-rate", "add-group", *saving}
        has.add("cosine")
    if "cosine" in has:  # Outside epochs(), only a schedule of whole epochs is held.
        has -= {"range-loop"}
    if "add-group" in has:  # PyTorch's own schedulers and checkpoints need a fixed set of groups.
        has -= {"cosine", "warm-up", "plateau", *saving}
    if "nanogpt" not in has:
        has -= {"start-step"}
    has |= {"saves"} if has & saving else set()
    has |= {"evaluates"} if has & {"eval-chief", *scoring} else set()
    has -= set() if has & saving else {"broadcast-path", "save-barrier"}
    has -= set() if has & scoring else {"plateau", "early-stop"}


def _launch(steps: int, dice: random.Random) -> Launch:
    return Launch(dice.choice([2, 3, 3, 4, 4, 5]), steps, dice.choice([4, 6]), dice.random() < 0.65)


def _places(script: str) -> list[str]:
    return re.findall(r'probe\.at\("(.*?)"', script)


def _faults(script: str, launch: Launch, dice: random.Random) -> list[Fault]:
    """A majority is never lost for good, since no job could go on then."""
    faults, spare = [], (launch.workers - 1) // 2
    for _ in range(dice.choice([0, 1, 1, 1, 2, 2, 3])):
        kind, seconds = dice.choice(
            [("late", 0.4), ("late", 0.4), ("late", 1.0), ("late", HEARTBEAT_TIMEOUT + 0.5)]
            + [("freeze", 0.7)] * 2
            + [("freeze", HEARTBEAT_TIMEOUT + 1), ("kill", 0), ("restart", 0), ("restart", 0)]
        )
        if kind == "kill" and (spare := spare - 1) < 0:
            kind = "restart"
        rank = 0 if dice.random() < 0.1 else dice.randrange(launch.workers)
        last_steps = dice.random() < 0.2
        step = launch.steps - dice.choice([1, 2]) if last_steps else dice.randrange(launch.steps)
        place = dice.choice([p for p in _places(script) if p != "set-up" or kind == "late"])
        if place in ("set-up", "end", "exit"):
            step = 0
        delay = dice.choice([0, dice.uniform(0, 0.02)]) if kind != "late" else 0
        faults.append(Fault(kind, rank, step, place, seconds, round(delay, 4)))
    return faults


def _script(seed: int, has: set[str], steps: int, dice: random.Random) -> str:
    text = Template(Path(__file__).with_name("template.txt").read_text()).substitute(
        seed=seed,
        features=", ".join(sorted(has)),
        turn=dice.randrange(3, steps // 2),
        stop=dice.randrange(steps // 2, steps),
        every=dice.choice([3, 5, 6]),
        save_every=dice.choice([4, 6]),
        model_seed=dice.choice(["seed", "seed + RANK"]),
        evaluated=dice.choice(["net", "model"]),
        samples=8 * steps + 3,
        timeout=SHORT_TIMEOUT if "timeout" in has else USUAL_TIMEOUT,
        trained="net.head" if "add-group" in has else "net",
        is_chief="model.is_leader" if "leader" in has else "RANK == 0",
        chief="model.leader" if "leader" in has else "0",
    )
    lines, dropped = [], math.inf
    for line in text.splitlines():
        code, _, needs = line.partition("  #: ")
        depth = len(code) - len(code.lstrip())
        if code and depth <= dropped:
            is_kept = all(
                has.isdisjoint(need.lstrip("!").split("|")) == need.startswith("!")
                for need in needs.split()
            )
            dropped = math.inf if is_kept else depth
        if not code or dropped == math.inf:
            lines.append(code)
    return re.sub(r"\n{4,}", "\n\n\n", "\n".join(lines)) + "\n"
