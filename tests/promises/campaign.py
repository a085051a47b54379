"""Many runs at once, each a process, and what they add up to."""

import json
import random
import re
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count, takewhile
from pathlib import Path
from threading import Lock

from plants import PLANTS

SHARES = {"job": 6, "job_replicas": 3, "sum": 2, "training": 4, "saves": 6, "scenes": 4, "talk": 4}
SHARES |= {"job_sick": 6, "sum_sick": 2, "wide": 1}
SHARES |= {"job_etcd": 3, "job_full": 3, "job_meshes": 2, "agents": 2, "slurm": 1, "frameworks": 5}
SHARES |= {"sum_aid": 2}
LONGEST_RUN = 900


def run(kind, seed, settings, keep):
    """Returns the run's verdict. One that gave none has failed."""
    folder = keep / re.sub(r"\W+", "-", f"{kind} {seed} {' '.join(settings)[-150:]}".strip())
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    command = [sys.executable, Path(__file__).parent, "run", kind, "--seed", str(seed)]
    command += ["--folder", folder, *(f"--set={each}" for each in settings)]
    with open(folder / "output", "w") as output, suppress(subprocess.TimeoutExpired):
        subprocess.run(command, stdout=output, stderr=output, timeout=LONGEST_RUN)
    verdict = dict(checks={}, counts={}, known=[], broken=[["-", "the checker failed"]], case={})
    with suppress(FileNotFoundError):
        verdict = json.loads((folder / "verdict.json").read_text())
    variant = next(filter(None, map(verdict["case"].get, ("script", "scene", "framework"))), "")
    return verdict | dict(name=f"{kind} {seed} {variant}".strip(), kind=kind, folder=folder)


def campaign(arguments):
    deadline, seeds = time.time() + arguments.seconds, count(arguments.seed)
    turns = [kind for kind in arguments.kinds for _ in range(SHARES[kind])]
    random.Random(arguments.seed).shuffle(turns)
    runs = ((turns[seed % len(turns)], seed) for seed in seeds)
    return play(takewhile(lambda _: time.time() < deadline, runs), arguments)


def once(arguments):
    """The slowest come first. Four seeds in a row have all four frameworks."""
    kinds = sorted(arguments.kinds, key=lambda kind: kind not in ("slurm", "agents"))
    turns = [kind for kind in kinds for _ in range(4 if kind == "frameworks" else 1)]
    return play(zip(turns, count(arguments.seed)), arguments)


def play(runs, arguments):
    verdicts, lock = [], Lock()
    print(f"Seeds from {arguments.seed} on. Failing runs are kept in {arguments.keep}.", flush=True)

    def work(_):
        while True:
            with lock:
                if not (turn := next(runs, None)):
                    return
            verdict = run(*turn, arguments.set, arguments.keep.resolve())
            with lock, open(arguments.keep / "verdicts.jsonl", "a") as file:
                verdicts.append(verdict)
                print(json.dumps(verdict, default=str), file=file)
                print(describe(verdict), flush=True)
            if not verdict["broken"]:
                shutil.rmtree(verdict["folder"])

    with ThreadPoolExecutor(arguments.jobs) as pool:
        list(pool.map(work, range(arguments.jobs)))
    summarize(verdicts)
    return any(verdict["broken"] for verdict in verdicts)


def describe(verdict):
    outcome = "FAILED" if verdict["broken"] else "known" if verdict["known"] else "ok"
    line = f"{outcome:6} {verdict['name']}, {verdict['counts'].get('faults', 0)} faults"
    return "\n    ".join([line, *(f"{p} {text[:300]}" for p, text in verdict["broken"][:3])])


def summarize(verdicts):
    counts, checked, known = defaultdict(Counter), set(), defaultdict(list)
    for verdict in verdicts:
        counts[verdict["kind"]].update(dict(runs=1) | verdict["counts"])
        checked.update(promise for promise, times in verdict["checks"].items() if times)
        for promise, issue in {(promise, issue) for promise, issue, _ in verdict["known"]}:
            known[promise, issue].append(verdict["name"])
    failed = [verdict for verdict in verdicts if verdict["broken"]]
    breached = {p for p, _ in known} | {p for verdict in failed for p, _ in verdict["broken"]}
    promises = [f"P{number}" for number in range(1, 104)]
    promises += [f"J{number}" for number in range(1, 31)]
    print("\nWhat ran")
    for kind, totals in sorted(counts.items()):
        print(f"  {kind}:", ", ".join(f"{times} {what}" for what, times in totals.items()))
    print("Held in every check:", *(p for p in promises if p in checked - breached))
    print("No check of their own:", *(p for p in promises if p not in checked))
    print(f"\nKnown issues and fine print, which break promises all the same: {len(known)}")
    for (promise, issue), names in sorted(known.items()):
        print(f"  {promise} {issue}: {len(names)} runs, such as {names[0]}")
    print(f"\nNEW FAILURES: {len(failed)} of {len(verdicts)} runs")
    for verdict in failed:
        print(f"  {describe(verdict)}\n    {verdict['folder']}")


def plants(arguments):
    def is_caught(plant):
        kind, seed, promise, settings = plant
        verdict = run(kind, seed, settings.split(), arguments.keep.resolve())
        texts = [text for broken, text in verdict["broken"] if broken == promise]
        print("caught " if texts else "ESCAPED", kind, settings, promise, *texts[:1], flush=True)
        if texts:
            shutil.rmtree(verdict["folder"])
        return bool(texts)

    with ThreadPoolExecutor(arguments.jobs) as pool:
        return not all([*pool.map(is_caught, [p for p in PLANTS if p[0] in arguments.kinds])])
