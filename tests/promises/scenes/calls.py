"""Collectives in which one worker dies, is late, never comes, or makes another call."""


def odd_caller(stage):
    habit, verb, promise = stage.choose(
        ("dies", "sum", "P54"),
        ("is late", "sum", "P54"),
        ("dies", "broadcast", "P55"),
        ("never comes", "sum", "P55"),
        ("differs", "sum", "P56"),
    )
    rank = stage.dice.randint(1, 3)
    options = dict(habit=habit, verb=verb, rank=rank, timeout=3 if habit == "never comes" else 60)
    options |= dict(habit="behaves" if habit != "is late" else "dies") if stage.plant else {}
    stage.start_store()
    stage.fault(habit)
    stage.ends(stage.workers("job", range(4), "calls", options, WORLD_SIZE=4))
    answers = {r.name: r.answer for r in stage.of("answer", step=5)}
    odd = answers.pop(f"w{rank}", None)
    if habit == "never comes":
        is_right = all(
            "CollectiveTimeout" in str(a) and f"w{rank}" in a for a in [odd, *answers.values()]
        )
    elif verb == "broadcast":
        is_right = all("WorkerMissing" in str(answer) for answer in answers.values())
    else:
        is_right = set(answers.values()) == {15 - 2**rank * (habit != "is late")}
        is_right &= habit != "differs" or "CallMismatch" in str(odd)
    stage.hold(
        promise,
        is_right and len(answers) == 3,
        f"w{rank} {habit}: it got {odd}, and the rest {answers}",
    )
    last = [r.answer for r in stage.of("answer", step=9)]
    stage.hold(
        "P53",
        len(last) >= 3 and len(set(last)) == 1,
        f"the last call gave {last}: {stage.errors()}",
    )


SCENES = [odd_caller]
