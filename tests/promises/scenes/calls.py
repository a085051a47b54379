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
    codes = stage.ends(stage.workers("job", range(4), "calls", options, WORLD_SIZE=4))
    answers = {r.name: r.answer for r in stage.of("answer", step=5)}
    error = {"dies": "WorkerLost", "never comes": "CollectiveTimeout", "differs": "CallMismatch"}
    if habit == "is late":
        is_right = [*answers.values()] == [15] * 4 and codes == [0] * 4
    else:
        told = [a for a in map(str, answers.values()) if error[habit] in a and f"w{rank}" in a]
        is_right = len(told) == len(answers) >= 3 + (habit == "differs") and all(codes)
        is_right &= not stage.of("answer", step=6)
    stage.hold(promise, is_right, f"w{rank} {habit}: they got {answers}, and ended with {codes}")


SCENES = [odd_caller]
