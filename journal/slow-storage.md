# Slow storage costs only time

## The problem

Storage answers in whole files, so a deadline cannot tell a slow read from a hung one. At 02a09384 every member voted on lateness by a plain deadline, and each vote added readers, writers or confirmers. On storage that was slow for all, that made it slower, until the job failed.

## The rule

Only a member that has finished the same work calls another late, after the deadline plus twice its own time. Each stage keeps one blind way out, for the case that all who could judge hang.

| stage | who judges | the blind way out |
|---|---|---|
| A resume | Nobody votes. A member that has read a slice, and is idle, also reads the files of one more neighbour after each such wait. So no member ever has more than four reads under way. | An idle member that has read no slice helps one neighbour. Files go to members in a row, so there are at most two of those. After a tenth of `RINGSUM_SAVE_OVERDUE` one member half way round helps too, and three more at doubling times. |
| A save | The writers, once the hashes agree. | If fewer than two writers are left, the others judge after a tenth of `RINGSUM_SAVE_OVERDUE`. |
| A confirmation or claim | Those that were asked. One that is getting answers holds the vote off. | Two more are asked after a deadline, which doubles each time. |

Each file of a resume keeps its reader while that member is able. Before, the reader followed from the file's number and the crew's size, so each death or join moved nearly all reads.

## What it gains

One run each, with the deadline at a twentieth of its default, except for the newcomers.

| case | at 02a09384 | now |
|---|---|---|
| Eight workers resume from a bucket that needs 30 s for the checkpoint. | fails as overdue | reads 1.0 checkpoints |
| Sixteen workers save to a bucket that answers 12 requests a second. | 266 requests | 96, as with no deadline |
| A job of two grows to four during a save of 35 s. | over 2 checkpoints sent | 1.0 |

## Options that were dropped

- **Count bytes as progress.** The object store's helper and a disk's `read` both give whole files. It would also not tell which of two crawling readers to replace.
- **One blind hedge for every file.** That doubles the load exactly when the storage is slowest, and a resume that needs over half of the limit would still fail.

## Limits

- If every member with a slice to read hangs, and their next neighbour too, the resume loses 90 s or more. The first form of this rule had no far helpers, and [failed there](bugs/hung-neighbours-fail-a-resume.md).
- A save is made again if a writer and its spare both die before either has written. When a third of the workers die at once, that is nearly certain.
- None of this was run on 1,000 workers.
