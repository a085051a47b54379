# The differential test

Sums were checked under thousands of faults, and were right. Scripts around them still went wrong in silence: a barrier
opened early, a checkpoint was never written, a restarted worker trained other layers. Each needed two or three ordinary
things at once, which no test written by hand had mixed. `make differential` mixes them at random.

## What it does

A seed picks from about 50 features of `tests/differential/template.txt`, and gives a script of about 100 lines, 2 to 5 workers, a
ring that skips or waits, up to three faults, and perhaps a second launch that resumes. `probe.py` records what the script
sees. `reference.py` then runs **the same text** on ideal workers in plain PyTorch, and `oracle.py` compares the two.

| the record says | and is held to |
|---|---|
| who counted in a step | All agree. In a ring that waits, only the gone are missing. |
| each gradient | the ideal members' average, to 1e-5 |
| weights, buffers, optimizer, rates, scaler, frozen layers, evaluations, files | the ideal worker's, bit for bit and in the same order |
| a collective's answer | It is made from calls that had begun, and from those of all who were not gone. An `AVG` needs only those that counted in its step. |
| the samples that were dealt | Each readable one counts once in an epoch, across a resume too. |
| an error or an exit code | The rule gives grounds for it, and it names the worker. Nobody exits 0 unless the final model was written. |

## Choices

Only the last of each was built.

| question | options | why |
|---|---|---|
| what is right | DDP itself; a model of each feature; **the script, on ideal workers** | DDP cannot change its members. With a model, each feature is written twice. Now it is a line in the template. |
| rounding | a tolerance on weights; **take the real gradient once it is checked** | Adam turns noise in a zero gradient into a whole step, so any tolerance is too wide or fails. |
| who was in a collective | ask ringsum; **find a subset of the callers that gives the answer** | It needs no word of ringsum's, and there are at most five. |
| who was gone | the fault plan; **the signals sent, and a clock thread in each worker** | A busy machine freezes workers too. A stall of 0.7 of `heartbeat_timeout` excuses one until it counts again. |
| starting workers | `python train.py`; **fork, and end through `Py_Exit`** | Importing PyTorch takes 4 s. Exit handlers and codes are still the interpreter's own. |

Steps take 10 ms, and 250 ms while a worker is on its way back, or the job would be over first. It was back within 4 steps
in all 35 returns that we counted.

## It can fail

On `1ce5fb1`, with those of seeds 0 to 499 that need no leader and no `steps(start, stop)`, 112 of 228 scripts failed. By the first thing wrong in each:

| root | scripts | |
|---|--:|---|
| collectives go on without a live worker | 39 | 22 left one out, 6 made up a value, 11 exited 0 without rank 0 or its model |
| only parameters are compared | 34 | 32 buffers, 2 frozen layers after a restart |
| a restart or resume guesses | 20 | 13 dry runs, 4 of nanoGPT's resumes, 2 with another batch size, 1 wrong list |
| catching up runs the data pipeline | 3 | A bad file ended the job. The check that a worker returns was never the first to fail. |
| not traced | 16 | 3 hung. Most of the rest had a wrong gradient. |

## What it found in the fixes

| seeds | defect |
|---|---|
| 8, 18, 30 | After an overflow, or the loss of the first member, each replica kept its own buffers for a step. |
| 20, 25 | An average of the weights that was made before wrapping raised `Diverged` at step 0. |
| 50, 102 | A step with no members gave zeros, and momentum moved the weights. |
| 12, 413 | After such a step, a restarted worker named another leader. |
| 522, 1093 | In a ring that needs the reader back, a bad file killed it without end. |
| 522, 626 | The first mend of that dropped good samples with the bad one. |

Seed 662 failed in 77 of 120 runs on a busy machine. Each time a good sample had shared two tries with the bad file, and a planned kill then took its third reader.
[With four tries](archive/dealing-out-data.md#a-fourth-try) it passed 120 of 120.

## Where the test was wrong

- The ideal workers kept their own buffers after a dry run, where DDP gives them rank 0's.
- An idle ideal worker made up its ignored batch, which moves buffers. It now takes the recorded one.
- One script clamped scaled gradients, which hides an overflow under DDP too. That pair of features is no longer drawn.
- A bad file was first allowed 6 deaths, a guess. It is now allowed the 13 of [data.md](../docs/data.md).
- Over a quarter of the faults strike after the loop. The first 1,000 scripts had 109 refusals, against a limit of 100. All were warranted, and 86 were a rank 0
  or leader that did not finish. Half of those faults were then moved into the loop, which [weakened the test](fault-testing.md#the-mends-the-straggler-and-the-differential-test), and they were put back.
- Any subset of an `AVG`'s callers used to pass.

## Results

Seeds 0 to 999, 12 at a time, on 32 cores that other tests kept at load averages of about 100 at times. One run each.

| at | passed | refused | failed | took |
|---|--:|--:|--:|--:|
| `385c2dd` | 882 | **109** | 9 | 655 s |
| `99a72c1`, with half of the faults after the loop moved into it | 907 | 85 | **8** | 475 s |

**The first row misses the limit of 100 refusals.** It has today's faults, and the second does not. Of the 85 refusals, 62 were a rank 0 or leader that did not finish, 15 a gather and 7 a broadcast without a worker, and 1 a timeout.
In 56 of the 907, a restarted or thawed worker came back to a job that was over, and failed. We count those as passed, since the job's result was saved.

The 8 failures were open when this was written:

| seeds | defect |
|---|---|
| 12, 413, 555, 686, 992 | After a step with no members, each replica keeps the buffers that its own ignored batch made. Fixed since, and none of the five failed in one run: a worker that has no fresh copy now broadcasts its own. |
| 499 | A good sample is dropped with the bad one, since the last try still dealt two. Fixed since: such a try no longer counts. |
| 939 | A bad file in a launch's first batch kills its reader without end. Fixed since: a restarted worker reads none of its own samples for its first step. |
| 302 | A restarted worker waited 16 steps for its copy, while another member was replaying at the pace of its data. Such a member now sends a joiner on to another, and the seed has since passed 25 runs of 25, 24 of them on two overloaded cores. The first failure's logs are lost, so that cause is not proved. |

Later, with today's faults, 8 at a time, at load averages of 20 to 60:

| at | passed | refused | failed | took |
|---|--:|--:|--:|--:|
| `4ee1997` | 893 | **107** | 0 | 800 s |
| `a370817`, before it was last rebased | 890 | **109** | 1 | 741 s |
| `3b44222` | 889 | **111** | 0 | 945 s |

The one failure, seed 303, was a frozen worker that died of SIGHUP in the second in which the shell that had started the sweep ended. A stopped child with no ringsum in it dies the same way.
Of the last 111 refusals, 88 were a rank 0 or leader that did not finish, 13 a gather, 9 a broadcast and 1 a timeout. A bad file's fourth try may account for the rise, which we did not trace.
In 76 of the 889, a worker came back to a job that was over. `17bfa0b` changed the Loader and `is_leader` after that sweep.

At `4b8af04`, 16 at a time and at load averages of 60 to 160, 887 passed, **109** were refused and **4 failed**, in 1,215 s. They were:

| seeds | what happened |
|---|---|
| 69, 806 | A worker that was frozen for 0.7 s in an evaluation was evicted, and the `AVG` went on without it. The guide allows that. The oracle asks for every member of the step. |
| 102 | With a bad file and 14 restarts, it was still making steps at the runner's limit of 90 s. |
| 999 | Faults added steps, and the Loader held a cosine at its last rate. The same script under DDP lets it climb again. |

Two of those causes were put down to the oracle, and not to ringsum:

- It now accepts an `AVG` without a worker that stood still and was evicted (`44ffa58`). That is **laxer**. At first it did not ask for the eviction, and a reviewer had us add that.
- Its ideal loader now holds the rate too (`5c94523`), so it holds ringsum to the guide there, and not to DDP. We could have removed the hold instead. But a large ring adds steps to nearly every run, and
  `OneCycleLR` raises in the second of them, before the last save.

At `44ffa58`, at load averages of 50 to 125, 889 passed, **111** were refused and none failed. Seed 102 passed with no fix, so that stays open. In 83 of the 889 a worker came back to a job that was over.

### In the last round

Seeds 11000 to 11999 at `6a7cdcf`, 12 at a time on 4 cores that audits and builds shared, at 6.7 core-seconds a script. **Not all pass.**

| passed | a restart after the end, a known issue | refused | failed | took |
|--:|--:|--:|--:|--:|
| 790 | 82 | **122** | **6** | 2,805 s |

No failure was a wrong number, sample or file. Of the refusals, 70 were a lost rank 0 or leader, 27 a worker that was told that the job was over, 12 a broadcast and 10 a gather without a dead
worker, and 3 a timeout of 1.5 s. So the limit of 100 is still missed. A worker that fails on its return no longer counts as passed, and about 6% of scripts loop over `range(loader.epoch, n)`.

| seeds | what happened |
|---|---|
| 11572, 11721, 11881 | A restart missed 14 to 16 steps, where 12 are allowed. In the two that were traced, its set-up took 3 to 5 s on starved cores. Two failed again under load, and none on idle cores. |
| 11876, 11969 | In a job of two, with the other frozen or dead, a collective with a timeout of 1.5 s gave a right answer after 2.6 to 3.1 s. A lone member cannot agree on a timeout, for which the guide allows 20 s. The oracle allows 1 s. 11969 failed again. |
| 11953 | A worker froze after it had recorded its call, and before it had sent it. The others rightly timed out, but the oracle takes the record for its arrival. It failed again, on the wording of that worker's own error. |

The oracle was left as it is. The sweep also showed that [a late restart was not told of the end](archive/bugs/a-restart-in-its-set-up-is-not-told-of-the-end.md).
Forty more scripts with a loader and faults, from seed 20000 on, had no failure on a trial merge of `9f0c45c` and `1073bf8`.

The training audit made **294 runs, and not 300**, on the same cores, with 6,132 faults, at about 30 core-seconds a run. The first 100 were at `c54bbc3`, and the rest on trial merges with `1073bf8`. **Ten failed:**

| seeds | what happened |
|---|---|
| 6108 | [A worker that was behind answered a collective alone.](archive/bugs/a-worker-that-is-behind-answers-alone.md) Fixed, and not seen in the 135 runs after that. |
| 6000, 6102 | The same slow first worker, with an error in place of the answer. A known issue. |
| 5103, 7132, 7206 | A restart into a set-up that died needed a second restart. A known issue. |
| 7122 | Void steps kept BatchNorm's statistics of batches that were dealt again. [Fixed](archive/bugs/a-void-step-moves-the-buffers.md). |
| 7308 | `lost` was 89 for a worker that was gone for a whole epoch, and had 90 batches. It is documented as an estimate. |
| 5207, 6118 | The judge's race: a straggler was rightly told of the job's end, some 30 ms before the first exit. |

Its `limit` lines were a return after the end, a copy from a later epoch, a set-up's broadcast from a dead rank 0, and samples of a stream or a sampler
of the script's own. One worker that failed after a job's end said only "no member of the job answers any more".

At `d4c1f8f`, seeds 0 to 999, 8 at a time on 8 busy cores, **none failed**. 794 passed, 100 had a restart after the end, and **106 were refused, so the sweep still exits 1**. Of those, 81 were a lost rank 0 or leader,
19 a gather or a broadcast without a worker, 5 a worker that was told that the job was over, and 1 a timeout. The round's last fixes came later.

## Why the limit on refusals is missed

The 107 refusals at `4ee1997`, by what befell the worker that they name:

| | scripts | could the job have gone on? |
|---|--:|---|
| A gather or broadcast lacked a worker that was gone, or a call timed out | 20 | No. The rule says that these raise, and the calls have no way to say who is missing. |
| Rank 0 or the leader was lost after it had saved | 46 | No. ringsum does not see a file. A barrier after it proves nothing, since scripts also save after their last barrier. |
| It was killed for good before it saved | 21 | No. Nothing was saved. |
| It was restarted before it saved, and the others had finished by then | 20 | Only by waiting for it, and giving it the model. |

Only one of them was a freeze, since the end already waits for a worker that is heard from again. The last row alone would meet the limit, and was not built. The others
would have to give a copy as they exit, when the script has had the model to itself: it may have loaded the best weights, swapped in an average or merged an adapter. The restarted
worker would then do that again and save the result, with exit 0. Every job whose rank 0 is dead for good would also wait for it before it failed.

Electing another leader after the loop fails too. `is_leader` would have to be a collective, and scripts ask it on some workers only.
In 13 of the plans the leader is killed after its save and a barrier, which would bring the count under 100. A `state_dict()` can now be seen, but the end of the write cannot: a script that hands it to a thread,
and then meets the others, would exit 0 with no file. That was not built.

So the limit of 100 cannot be met under the rule with these faults, over a quarter of which strike after the loop.

## What it leaves out

The integrations, `ringsum run`, `leave()`, newcomers, `torch.distributed.checkpoint`, rollbacks, rotated checkpoints, `step_timeout`,
the device path, and faults of the network or the store. In a ring that skips, it does not ask whether a skipped worker was late.
A seed fixes the script and the plan, and not how the processes interleave.
