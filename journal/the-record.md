# The record and the report

A worker that was five times slower for 30 s left no trace six seconds later: a member kept 32 steps, and only for whoever asked in time.

## Who writes

| option | against |
|---|---|
| `ringsum status --serve`, or the agents | Someone must start it, it polls, and it dies with its host. |
| every worker writes its own times | 1,000 files a flush, and 1e9 rows for a million steps. |
| `Job`'s log, whose scribe is agreed in notes | Only for `Job`, and a death in lockstep ends all before a successor is agreed. |
| **every member keeps the latest rounds, and two on different hosts write** | Twice the bytes. Two sick mounts at once leave a gap, which the report admits. |

Only the last was built. It needs no message: the view says who writes. A member keeps four pages of 2,048 rounds, so a successor writes what its forerunner had not.
A page is rewritten whole, since S3 cannot append, whenever 2% of the run is unwritten (1 to 30 s), and 0.25 s after a fault or a save. That is at most 5,800 writes a day in a healthy long job.
Nothing is written before a run's first round that is not its start, so a launch that is refused leaves the folder as it was.

Two workers that sum 64 values took 237, 244 and 303 µs a step without a record, and 242, 278 and 282 µs with one, on a busy machine: the cost is within that noise.
A made-up record of 1,000 workers and a million steps has 18 MB in 984 files, and its page took 10 s and 550 MB on one core. No real job of that size has written one.

## What a round says

The vote had each member's *wait*. That cannot tell a slow worker from a slow link, since the member behind a slow link also waits longest. So a vote now has each caller's *work*, from the last commit to its
gradient, as the longest, the shortest and the total, and the member whose process stood still. The rest of a round is the sum. No two clocks are compared within a run. Between runs they are, so the time that a job was down is as good as NTP.

A ring's step numbers start at 0 in each run, and count evaluations. An offset in the checkpoint's `ring.state_dict()` would have made that differ between a joiner and the rest. The caller says its step instead, and the
latest word travels with the votes. A later run that says nothing is not taken to have repeated everything: the report says that it cannot tell.

## Goodput

Counting every wait for the last worker as lost would give a healthy job of uneven batches 90%, and blame a thousand hosts. A wait counts only if it is well over the run's median. That median leaves out the steps of the
host that is last most often, or a worker that is always slow would become usual. Two hosts that are always equally slow still do, and show as "the usual wait for the last worker".

`pytest -s tests/tools/test_report_faults.py`, four workers with steps of 0.1 s, one run each. "Timed" comes from a worker's own clock, as a window's length less the usual time of the steps that it gained.

| fault | timed, s | reported, s |
|---|--:|--:|
| five times slower for ten steps | 4.01 | 4.00 |
| frozen for 4 s, in lockstep | 3.91 | 3.91 |
| a writer killed, and a whole restart with 14 steps repeated | 2.25 | 2.25 |
| a writer frozen until it is evicted | 3.53 | 3.53 |
| ... and its absence | 1.50 | 1.50 |
| a link at a twentieth, until the worker is evicted | 3.40 | 3.61 |
| the same in lockstep | 5.29 | 5.30 |

The lockstep job's goodput was 44.7% as timed, and 44.8% as reported. A `Job` with 8.0 s of sleep put into one worker reported 7.9 s.

## The page

Matplotlib draws one SVG of 360 bins, so the page has 0.4 MB and no script. Plotly would have given zooming, for some megabytes in each page; `--last` does instead. Screenshots showed two faults of the first page.
In a long job it listed ten hosts, of which seven had cost under a second. And a death that a `Job` absorbs in 0.1 s was nowhere on it, so workers that went now have their own table.

## Racks

The status no longer makes this suggestion: see [where the lines are](where-the-lines-are.md#a-third-search-with-coverage).

Without racks a flow between two sites is busy for the whole sum, and one inside a site for a tenth of that or less. One member's flows cannot tell two sites from two slow hosts, so the status asks all members, but only
while steps wait for the sum and the vote says that flows are uneven. Links of 200 Mbit/s, 0.1 s of compute, seconds a step, one run each:

| workers | uplink, Mbit/s | without racks | predicted | with racks |
|---|--:|--:|--:|--:|
| 2 sites of 4 | 10 | 1.07 | 0.49 | 0.39 |
| 2 of 4 | 60 | 0.27 | 0.17 | 0.17 |
| 3 of 3 | 10 | 1.13 | 0.59 | 0.57 |
| 2 of 12 | 10 | 2.29 | 0.70 | 0.74 |
| 3 of 8 | 10 | 1.87 | 0.78 | 0.37 |
| 2 of 16 | 10 | 1.99 | 0.52 | 0.44 |
| 4 of 4, 1e6 values | 10 | 1.21 | **not suggested** | 0.34 |

Rows 1, 3 and 6 were predicted by earlier forms of the rule. Nothing was suggested with racks set, on a fast network, with all links slow, or with one or two slow hosts. Wrong racks were told to change.

- One step's flows split a site on a busy machine, so members keep moving averages.
- A fixed threshold of 40% of the longest flow joined three sites into one. The widest gap is used now.
- A member may have only slow flows, and was taken for a site. It now joins the one group to which it has none, or is left unplaced.
- A machine with a slow link was told to be a rack. Two groups must now have several machines.
- The miss above had flows under 16 kB, which are not metered, so one site fell in two.
- With four sites and no racks, the probes once found a healthy worker's link slow, since its probe crossed an uplink.
