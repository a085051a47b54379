# Upgrading from real builds

**The problem.** What users stored must open whole, and the last release's programs must work or stop with an upgrade step. The tests held small stored files of each release, each made for one bug or feature.
None came from a killed `Job`, or from S3. None showed that the upgrade step `ids=`, which changes how data is compared, leaves an old job's place in its epoch alone. And nothing listed the names that had gone.

| option | verdict |
|---|---|
| More stored files | They stay, since they run in seconds. But a file shows nothing of what the old job had trained on, and cannot be on a server. |
| **Build each release from the history, stop it in mid-epoch, and resume** | Chosen, as `make upgrades`. It takes about an hour of one core, so it is not part of `make test`. |

A hook on every optimizer records a digest of the weights and the optimizer's state, before and after each update, and the items that counted. So one check serves `Job`, `Loader` and all five frameworks:
the first resumed update starts from the old job's bits, the rate follows its schedule, and each item counts once an epoch. One parameter of the `Job` has a gradient that follows from the items alone, which checks conservation.
A mixed or endless stream has no "once an epoch", so its batches are compared with the old release's own resume.

## What it found

No stored state was lost or misread in the 75 cases. They ran in parts, on three busy cores, and `make upgrades` has not run whole.
Of the 24 tests of old programs, 23 pass. The Whisper example's ran out of its ten minutes there. By hand, its old pause resumed and trained for four steps.

- **My first check of conservation failed on every pause of a7a2fd91, by 2%.** That release's pause wrote the residuals off itself, aloud, before it saved. The check now begins at the resume for those, and covers the whole job for 366eaa30.
- A sharded job that resumes whole starts the codec's statistics again, and says so.
- Lightning's checkpoints of a7a2fd91 are given `resume_in_epoch=True`, as the changelog asks.
- **The old `examples/demo.py` fails half way**, and not at its start. It drives the lab's private classes, and expects a pause to flush. The changelog says so.
- Four options and two names had gone without a line in the changelog. None was in a guide.

## Settings as people type them

About 60 values of 17 variables, and 26 variants of a `fleet.env`, gave no silent misreading by ringsum. Trailing spaces and carriage returns are accepted in numbers and addresses, but are part of a secret.
`RINGSUM_COMPRESSION=16x`, `RINGSUM_STEP_TIMEOUT=10min`, `--values 1.2B` and `--rate 10Gbps` are refused, with the setting's name. A misspelt variable is ignored.
