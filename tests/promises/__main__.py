"""Holds the running system against journal/promises.md. README.md, beside this file, says how."""

import argparse
import importlib
import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

import campaign
from crew import Forked
from verdict import Verdict

HERE = Path(__file__).resolve().parent


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    mixed = commands.add_parser("campaign", help="runs of every kind, with fresh seeds")
    mixed.add_argument("--seconds", type=float, default=600, help="after which no run begins")
    once = commands.add_parser("once", help="one run of each kind, with fresh seeds")
    for each in mixed, once:
        each.add_argument("--seed", type=int, default=random.SystemRandom().randrange(10**9))
    plants = commands.add_parser("plants", help="shows that the checks can fail")
    for each in mixed, once, plants:
        each.add_argument("--kinds", nargs="+", choices=campaign.SHARES, default=[*campaign.SHARES])
        each.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
        each.add_argument("--keep", type=Path, default=HERE.parents[1] / "build" / "promises")
    one = commands.add_parser("run", help="one run, whose folder is kept")
    one.add_argument("kind", choices=campaign.SHARES)
    one.add_argument("--seed", type=int, default=0)
    one.add_argument("--folder", type=Path)
    one.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    for each in mixed, once, one:
        each.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args()


def isolate(arguments):
    """Gives the run a network, processes and shared memory of its own. Nothing outlives it."""
    folder = (arguments.folder or Path(tempfile.mkdtemp(prefix="promises-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    print(f"Records and logs are in {folder}", flush=True)
    environment = os.environ | dict(OMP_NUM_THREADS="1", PYTHONPATH=str(HERE))
    if arguments.kind == "saves":
        gate = environment["LD_PRELOAD"] = str(folder / "gate.so")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", gate, HERE / "saves/gate.c"], check=True)
    unshare = ["unshare", "--net", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc"]
    init = ["sh", "-c", 'ip link set lo up && mount -t tmpfs shm /dev/shm && "$@"; exit $?', "sh"]
    inside = [sys.executable, HERE, *sys.argv[1:], "--inside", "--folder", folder]
    os.execvpe("unshare", [*unshare, *init, *inside], environment)


def is_json(text):
    return not text.isidentifier() or text in ("true", "false", "null")


def run(arguments):
    kind, verdict = importlib.import_module(arguments.kind), Verdict()
    verdict.case = kind.draw(arguments.seed)
    for key, _, value in (each.partition("=") for each in arguments.set):
        verdict.case[key] = json.loads(value) if is_json(value) else value
    kind.run(arguments.seed, SimpleNamespace(**verdict.case), arguments.folder, verdict)
    verdict.write(arguments.folder)
    verdict.show()
    sys.stdout.flush()
    os._exit(bool(verdict.broken))


def main():
    arguments = parse()
    if arguments.command != "run":
        sys.exit(getattr(campaign, arguments.command)(arguments))
    if not arguments.inside:
        isolate(arguments)
    try:
        run(arguments)
    except Forked as forked:
        script = forked.with_traceback(None)
    script.run()


main()
