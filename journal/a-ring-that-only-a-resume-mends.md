# A ring that only a resume mends

The replay of `Job` under agents once stalled for 120 s, after the coordinator came back empty and a host died. Its script was then given timeouts of 30 s, and
[a review](reviews/changed-tests-of-the-fleet.md) objected that two survivors of three should have gone on.

## What happens

That run's log is gone, and the four seeds passed at the defaults when they were run again. They are not exact, since a race decides which hosts are spares. So the scenes were staged, with three hosts and two spares.

| hosts that die before the store, and with it | before | now |
|---|---|---|
| 0 and 1 | the two go on | the same |
| 0 and 2 | no step in the 60 s that were watched | a resume |
| 1 and 1 | not run; by the code, the same | a resume |

Seed 2 drains a host, kills a worker, and then kills the store and an agent. That is the last row if the draw seats those hosts, so it is probably the run that stalled. Seed 0 can give it too.

The ring is right to stop. One member of two or three cannot rule out that the others have a later view, and their replacements know nothing of that. The fault was the agents'.
They had given the lost workers' names away, so they knew that those would never be back, and yet all hosts idled for `quorum_timeout`, 600 s. The same wait follows when a majority of hosts go silent and spares replace them.

## The fix

A worker tells its agent while it is in `join`, and while its steps are refused and no copy of the model moves. The agents start a new generation once that has held for 20 s for every worker
of every seat, with the store answering, and at least one of those is a replacement. It counts as a restart, and is not done if none is left. The script runs at the defaults again.

| other options | why not |
|---|---|
| A shorter `quorum_timeout` | It would end rings that a healed cut or a slow restart mends, and each such end loses the steps since the last checkpoint. |
| Restart when `ringsum status` sees no ring | A store with no view names no member to ask. A script that has closed its ring and is exporting looks the same. |
| Let replacements vote for the dead | That gave [two rings](two-rings.md). |

A job with no spare for a silent host still waits `quorum_timeout`, since that host may come back. So does one under `ringsum run -n`, whose store cannot be lost by itself.

## A damaged table

The embedded coordinator served flipped bits, and the workers blamed another version of ringsum. redb has a checksum for each page, but after a clean stop it checks none unless it is asked.
The coordinator now asks at each start. It also keeps a digest of all entries, made from what was handed in, since a page that is damaged while it runs could be rewritten under a good checksum.

A damaged table used to be refused, if it was noticed, until someone emptied the folder. It is now moved aside, aloud, and the coordinator starts empty, which the promises already cover.
To keep the entries that look whole would gain little: the store would have to be doubted all the same.

Of 1,500 single bits that were flipped in the header and in the bytes in use, 843 emptied the table and 657 did no harm. None was served, refused or fatal.
