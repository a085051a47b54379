# The gates, on the frozen bits

**The problem.** [The first studies](studies-on-the-frozen-bits.md) left Whisper's gap unexplained, two checks of 15x failing, and both gates unrun. All of that needs over 110 core-hours, and we had about 22.

## The plan

This was committed before any run had begun. Runs are of 16fe9bce, run once, and are all reported. Seeds go in rising order, so where the time ends does not depend on a result.

| order | study | seeds | core-hours |
|--:|---|---|--:|
| 1 | Whisper: the default, `shrink=0` and `early_steps=0`, then whatever those suggest | 1 to 4 | 7 |
| 2 | Whisper: the one setting that those pick, and the default | 106 to 110, then 101 to 105 | 5 |
| 3 | `make whisper`, traced | its own | 1 |
| 4 | `make drawn-steps` | draws from 2,000 | 3 |
| 5 | the recognizer's gate, in whole rows: the first, ten resumes, ten flushes, ScaledAdam, and the two long ones | 101 and up, then 201 | 6 |
| 6 | `make recipe-gate` | its own | what is left |
| 7 | `make accuracy`, the three rows with 8 workers | its own | what is left |

**Added after seed 1**, where `early_steps=0` closed Whisper's gap and `shrink=0` did not. On the gate's text that cost 0.2%, and `early_steps=30` cost nothing.
So 30 is the one candidate for a new default. It runs on Whisper's seeds 1 to 3, and on all 14 tasks of `make job-accuracy` with their seeds 401 to 405.
It becomes the default if it helps Whisper on those seeds, and no task gets worse by over two standard errors and 0.1%. Whisper's seeds 101 to 110 then confirm it, whatever they give.

**Added once two seeds of those tasks showed that 30 costs text about 0.15%.** Their other seeds still run, and so does the confirmation, of a setting for fine-tunes.
A whole row of the recognizer's gate no longer fits beside that, so it stops at the three seeds that have begun. The rest goes to the rows of `make accuracy` with 8 workers: text, speech, and then SGD.

## Why Whisper loses

**The cause is the holdback's wait.** For a job's first 100 steps, nothing makes up for the error in Adam's second moment, so its steps are short. This fine-tune has 300 steps, and its highest rates are in those first 100.

| percent above float32's loss | seed 1 | seed 2 | seed 3 |
|---|--:|--:|--:|
| the default, which is `early_steps=100` | +0.13 | +0.42 | +0.44 |
| `shrink=0`, which has no holdback at all | +0.25 | | |
| `early_steps=30` | -0.12 | -0.04 | -0.06 |
| `early_steps=0` | -0.05 | | |

`shrink=0` and `early_steps=0` were planned for more seeds. They gave way to the candidate before those had begun, and seed 4 did not run.
`early_steps` also halves the feedback while it lasts, and no run parted that from the holdback.

The final weights agree. On seeds 2 and 3, the default moved them 0.91 and 0.90 as far along float32's way, and `early_steps=30` moved them 0.98 and 0.97 as far.
No tensor stands out: each kind has 0.85 to 0.95 at the default. The tied embedding is frozen in this study, so it is no suspect.

**My direct test first failed.** The arm `true-moment` gives AdamW the compressed sums, with the exact sums' second moment. Its training loss was float32's, but its held-out loss was 1.6% and 1.9% higher, on seeds 1 and 2.
The position table had moved ten times too far. Its rare rows are probably repaid in steps where their exact second moment is next to nothing. So the arm now leaves tables alone.
On seeds 2 and 3 it then ended **+0.13% and +0.14%** above float32, where the default has +0.42% and +0.44%. So the second moment is about two thirds of the gap.

### Why the default stays

| `early_steps=30`, in percent above the default's loss | seeds | |
|---|--:|--:|
| the gate's text, on 8 members | 1 to 6 | +0.29 ± 0.10 |
| through `Job`: text with AdamW, buckets, spikes or a table | 401 to 405 | -0.02 to +0.17 |
| the same: the smaller of two tasks | 401 to 405 | +0.26, +0.41 and +0.33 |
| the same: SGD on text, and at its noise floor | 401 to 405 | 0.00 and 0.00 |
| the same: the three speech tasks | 401 to 405 | -0.03 to -0.05 |

`early_steps=0` cost the gate's text 0.20% and 0.53% on two seeds. My first seed of 30 had cost it 0.01%, which was luck. The default's runs through `Job` are ee6adfe1's, and two that I repeated agreed within 0.02%.
Text from scratch has large first gradients, [which go stale in the holdback](the-holdback.md). So 30 is a setting for fine-tunes, and no default changed.

### The setting, on seeds that did not choose it

| `early_steps=30`, in percent | each seed, from 101 | mean | 95% interval |
|---|---|--:|--:|
| loss, above float32 | -0.23, -0.65, -0.09, -0.27, -0.17, -0.80, -0.07, -0.46 | -0.34 | -0.57 to -0.12 |
| word errors, above float32 | -1.7, 2.4, 1.1, 0.2, 1.3, -2.0, 0.9, -1.5 | +0.1 | -1.3 to +1.5 |
| letter errors, above float32 | -1.9, 4.4, -0.2, 1.0, 2.2, -3.0, 1.8, -4.2 | +0.0 | -2.4 to +2.4 |
| loss, above the default | -0.38, -0.76, -0.62, -0.57, -0.62 | -0.59 | -0.76 to -0.42 |
| word errors, above the default | -2.3, 1.1, -0.6, -1.1, -2.5 | -1.1 | -2.9 to +0.7 |
| letter errors, above the default | -4.8, 1.8, -1.0, 0.1, -0.7 | -0.9 | -3.9 to +2.1 |

Time ended after seed 108. The default has run only on 101 to 105, before the setting was chosen. The error rates' intervals are too wide to rule out a harm of 1%.
A loss below float32's does not mean that compression is free: [the holdback's filter](the-holdback.md#it-offsets-the-harm-more-than-it-removes-it) probably gains by itself, and float32 did not run with it.
A run much longer than 300 steps should mind the wait less, but none was measured. Nor were more bits.

## The bytes of `make whisper`

Its check had failed in 9 of 70 steps. A build that logged every frame ran the job once more, and was stopped at about step 45, once it had shown both cases.

| a worker's bytes, in MB | what they are |
|--:|---|
| 10.5 | a step on four members, which is 16.8x |
| 10.5 + 2.6 | A member was skipped, and so begins the next round by only relaying. Another is then 2 s late, and calls [the last restart](skipping-late-workers.md#a-stall-within-the-backward-pass), so that both may count. The others have sent a quarter of their bytes by then. |
| 10.5 + 177.0 | [The owed round](the-owed-sum.md) of the example's `job.save("best")`, in float32. The earlier guess, a joiner's copy of the state, was wrong: those bytes are counted elsewhere. |

Neither is waste. The repeated bytes leave while the ring waits anyway, and the save keeps the residuals.

**So the old check, of 15x in every step, still does not hold, and I replaced it.** It also saw only the log's writer, and guessed the ring's size. [The new one](../benchmarks/accuracy/round_bytes.py) has every worker's bytes, and the true size.
Each attempt must reach 15x, and so must all steps with their repeats. A save may add one sum in float32.

A model that had not written it read it, and found it stricter in those two ways, but **not as strict in all**:

- It excuses repeats and saves. Only the total bounds the repeats, to about 12% of the bytes, and ringsum itself says how many attempts there were.
- A late worker's steps are judged together.
- As before, nothing is judged before a process's first step or after its last. That leaves out a resume, a leaver's hand-over and the pause's sum.

It has run once, and passed:

| | steps of one attempt | repeated steps | all of them | with the one save |
|---|--:|--:|--:|--:|
| before the pause | 27, at 16.8x | 8, at 12.3x to 13.5x | 16.5x | |
| after it | 32, at 16.8x | 5, at 13.5x to 16.8x | 17.2x | 11.7x |

A total can pass 16.8x, since a worker that only relays sends less. The held-out loss ended at 0.300, against float32's 0.308.

## The bytes of the drawn steps

The same build gave these for draw 1011, which has 94,048 values. They are a usual step's bytes for each member but one, and 15x allows 50,159.

| | `join`, about 13 members | `Job`, 3 members |
|---|--:|--:|
| the codec's messages, both ways | 46,690 | 47,190 |
| the frames' headers | 670 | 4,060 |
| the vote and the commit | 2,450 | 2,570 |
| TLS, rolls and notes | 560 | 730 |
| compression | 14.9x | 13.9x |

**`Job` wasted 7%.** Its room for `job.add` and for a resume is 4 MB, which travelled as 66 empty chunks in every step. Beside a result of under 128 KiB, that room now has chunks of up to 512 KiB, but at least one for each member.
That needed no new format. Draws 1006, 1007 and 1015 now pass, and 1011 has 14.9x. Chunks of 1 MiB, or the same rule for larger models, could have brought a resume's shards near the limit of one reply from the history.

**The rest is a floor.** At this size the codec alone gives 16.1x, which leaves 3.5 kB. A vote and a commit take 0.5 kB, and 2 kB more if they carry [the sketches](a-true-report.md), which they do when few values hold the error.
Shorter sketches, or a commit without them, would be a new format. So a model of under 1e5 values can fall just short of 15x, and the test's limit stays.

| new draws, from 2,000 | ran | over the bound on error, or not conserved | under 15x |
|---|--:|---|---|
| `join` | 2,000 | 0; the worst step had 0.64 | 2: draws 3162 and 3912, with 14.99x and 14.92x |
| of those, on 256 workers | 10 | 0 | 0; the least had 15.7x |
| `Job` | 40 of 400 | 0 | 0 |

Both failures have under 1e5 values and 13 workers, like draw 1011, and were not traced. Twelve other draws of under 1e5 values passed. **So `make drawn-steps` still fails.**
The first two draws on 256 workers were given a longer time limit, which they did not need. The draws and `make whisper` ran with the new chunks.

## The gates

| row | seeds | compression | gap | limit |
|---|--:|--:|--:|--:|
| AdamW, speech, 8 workers | 10 of 10 | 16.2x | +0.10% ± 0.02 | 0.3% |
| AdamW, speech, 256 workers | 1 of 10 | 17.3x | +0.16% | 0.3% |
| AdamW, text, 8 workers | 10 of 10 | 19.7x | -0.01% ± 0.08 | 0.3% |
| SGD, speech, 8 workers | 10 of 10 | 16.3x | -0.09% ± 0.02 | 0.3% |
| the recognizer's first row, in phone errors | 3 of 16 | 16.1x | +0.78% ± 1.14 | 1% |

**Neither gate has run whole.** Only three of `make accuracy`'s 11 gated rows are complete, and none of the recognizer's six. `make recipe-gate` did not run.
The recognizer's three seeds gave +2.2%, +1.6% and -1.5%, which settles nothing. It ran with [the two flags for XLA](the-recognizers-gate.md#what-it-costs), at about 12 core-minutes in float32 and 15 at 16x.
Seed 101 of the speech rows is from the first studies.

## What is left

    export OPENBLAS_NUM_THREADS=1
    python -m benchmarks.accuracy gate benchmarks/accuracy/frozen.jsonl
    python -m benchmarks.accuracy recognizer benchmarks/accuracy/frozen.jsonl    # then --first-seed 201
    make recipe-gate
    python -m benchmarks.accuracy.large 100e6 300e6 --tune                       # needs a GPU

One lesson on sharing a machine: with the kernel's autogroups, `nice` counts only within a session. Only `taskset` kept these runs off other people's cores.
