"""`make recovery`: the time from each kind of fault to the next committed step."""

import argparse
import shutil
import sys
from dataclasses import dataclass, replace
from pathlib import Path

from ringsum.lab import StoreKind, Topology
from ringsum.lab.check import check, report
from ringsum.lab.check.recovery import Recovery
from ringsum.lab.faults import nemesis
from ringsum.lab.faults.scene import RecordedJob

# The reference job over 1,000: its wire floor is still 0.47 s.
SCALED = RecordedJob(
    workers=64,
    store=StoreKind.ETCD,
    topology=Topology(10e6),
    values=1_200_000,
    compute=0,
    bad_input=0,
    loaders=2,
)
OUTAGE = replace(SCALED, outage=30, bad_input=0.1)
# Recording residuals would take these workers longer than their steps.
THOUSAND = RecordedJob(
    workers=1000,
    topology=Topology(25e6),
    values=3_000_000,
    compute=0,
    bad_input=0,
    light=True,
    step_timeout=600,
)


@dataclass(frozen=True)
class Row:
    faults: list[str]
    job: RecordedJob = SCALED
    most_trials: int = sys.maxsize
    """For faults that take minutes each."""
    within: float | None = None
    """The target in seconds, in place of each fault's own bound."""


ROWS = {
    "kill": Row(["kill"], within=1.5),
    "silent-host": Row(["silent-host"], within=5),
    "silent-rack": Row(["silent-rack"], within=5),
    "one-way-cut": Row(["one-way-cut"], within=5),
    "pair-cut": Row(["pair-cut"], within=5),
    "split": Row(["split"], within=5),
    "kill-with-leader": Row(["kill-with-leader"], within=8),
    "brief-pause": Row(["brief-pause"], replace(SCALED, straggler_wait="inf")),
    "hang": Row(["hang"], most_trials=5),
    "slow-compute": Row(["slow-compute"], replace(SCALED, step_timeout=240), most_trials=1),
    "store-outage": Row(["store-outage"], OUTAGE, most_trials=2),
    "coordinator-outage": Row(
        ["store-outage"], replace(OUTAGE, store=StoreKind.COORDINATOR), most_trials=2
    ),
    "thousand": Row(["kill", "silent-host", "kill-at-once"], THOUSAND, most_trials=3, within=5),
}
# The last row needs 32 cores and 128 GiB, so it runs only when it is named.
USUAL_ROWS = [name for name, row in ROWS.items() if row.job is not THOUSAND]


def labelled(recovery: Recovery, name: str, row: Row) -> Recovery:
    fault = f"{name}: {recovery.fault}" if len(row.faults) > 1 else name
    return replace(recovery, fault=fault, within=row.within or recovery.within)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", default=USUAL_ROWS, help=", ".join(ROWS))
    parser.add_argument("--workers", type=int, help="in place of each row's own")
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--records", type=Path, default=Path("target/recovery"))
    options = parser.parse_args()

    recoveries, violations = [], []
    for name in options.rows:
        row, folder = ROWS[name], options.records / name
        shutil.rmtree(folder, ignore_errors=True)
        job = replace(row.job, workers=options.workers or row.job.workers)
        faults = row.faults * min(options.trials, row.most_trials)
        nemesis.run(job, faults, folder, say=lambda line: print(line, file=sys.stderr))
        verdict = check(folder)
        print(name, *report.summary(verdict), sep="\n  ", flush=True)
        recoveries += [labelled(recovery, name, row) for recovery in verdict.recoveries]
        violations += verdict.violations
    print(*report.recovery_table(recoveries), sep="\n")
    sys.exit(bool(violations) or any(recovery.lateness() for recovery in recoveries))


if __name__ == "__main__":
    main()
