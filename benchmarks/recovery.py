"""`make recovery`: the time from each kind of fault to the next committed step, at 64 workers."""

import argparse
import shutil
import sys
from dataclasses import replace
from pathlib import Path

from ringsum.lab import StoreKind, Topology
from ringsum.lab.check import check, report
from ringsum.lab.faults import nemesis
from ringsum.lab.faults.scene import Job

# The reference job over 1,000: its wire floor is still 0.47 s.
SCALED = Job(
    workers=64,
    store=StoreKind.ETCD,
    topology=Topology(10e6),
    values=1_200_000,
    compute=0,
    bad_input=0,
)
ROWS = {
    "kill": SCALED,
    "silent-host": SCALED,
    "silent-rack": SCALED,
    "one-way-cut": SCALED,
    "pair-cut": SCALED,
    "split": SCALED,
    "kill-with-leader": SCALED,
    "brief-pause": SCALED,
    "hang": SCALED,
    "slow-compute": replace(SCALED, step_timeout=240),
    "store-outage": replace(SCALED, outage=30, bad_input=0.1),
    "coordinator-outage": replace(SCALED, outage=30, bad_input=0.1, store=StoreKind.COORDINATOR),
}
# These take minutes each, and have no figure whose worst case is sought.
SLOW_ROWS = {"slow-compute": 1, "store-outage": 2, "coordinator-outage": 2, "hang": 5}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", default=list(ROWS), help=", ".join(ROWS))
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--records", type=Path, default=Path("target/recovery"))
    options = parser.parse_args()

    recoveries, violations = [], []
    for row in options.rows:
        folder, kind = options.records / row, row.replace("coordinator", "store")
        shutil.rmtree(folder, ignore_errors=True)
        nemesis.run(
            ROWS[row], [kind] * min(options.trials, SLOW_ROWS.get(row, sys.maxsize)), folder
        )
        verdict = check(folder)
        print(row, *report.summary(verdict), sep="\n  ", flush=True)
        recoveries += [replace(recovery, fault=row) for recovery in verdict.recoveries]
        violations += verdict.violations
    print(*report.recovery_table(recoveries), sep="\n")
    sys.exit(bool(violations) or any(recovery.is_late for recovery in recoveries))


if __name__ == "__main__":
    main()
