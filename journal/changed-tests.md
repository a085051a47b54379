# Tests that were changed, and whether they are as strict

Each was judged by someone who did not write the change. The first three passed 20 runs in 20.

| Commit | Why it changed | Verdict |
|---|---|---|
| Have the test of a skipped leaver read its residual only after the commit has landed | It read the residual of the step before. | As strict: one wait, and the same assertions. |
| Stall a late worker only after a step that had all three | A third worker that was late sat out the step. | As strict: the same four steps, counted from the stall. |
| Have the forecast's test count the chunks' bytes, and not the pings of a slow machine | Pings grow with waiting. | **Weaker:** `bytes_sent` had lost its upper bound. It is back, at 2% and 0.5% a second for pings. |
| Limit a differential run's time without progress, and not its time in all | 14 planned restarts could take the whole 90 s. | **Weaker:** every step could take 89 s. A run has 90 s in all again, and 30 s more for each planned restart. |
| Give the test of a signalled launcher the 3 s of grace that were the default | The default is now 30 minutes. | As strict. |
| Have the oracle demand zeros that move nothing in a step without members, where it demanded None | `.grad` is now zeros there. | As strict: it demands exact zeros, and weights that do not move. |
| Have the test of a bare optimizer save it in the loop that it resumes | An optimizer from another loop is now refused. | The same assertions, but **the old case was left untested**. `test_a_bare_optimizer_that_was_saved_outside_any_loop_brings_its_step` now has it. |
| Tell the differential record that an optimizer's ringsum_stop is ringsum's own, as its step is | DDP's checkpoint has no such key. | As strict: only the new key is left out. |
| Expect zeros, and not None, from a step with no member | None crashed ordinary scripts. | As strict for the new rule, with `test_a_step_without_members_gives_zeros_that_move_nothing`. That covers only PyTorch's own optimizers. |

The three changes that make a test strict again were written by the same judge, and are
checked below.

## Saving, Lightning, and the tests that were made strict again

Judged by reading, by someone who wrote none of these changes.

| Commit | Why it changed | Verdict |
|---|---|---|
| Have the drill's sound script save by agreement, since a leader's own files are no longer sound | The rule for success changed. | As strict: the two tests that need a leader's own files put them back, with the same assertions. |
| Hold the differential test to the new rule: a leader's script declares its result, and rank 0 leads when idle | The same. | As strict for the new rule: the oracle still loads `final.pt` and compares it with DDP's. It now allows exit 70 after any long absence of a rank 0 that writes checkpoints, which is the rule's price. No script that it draws writes its final file under `is_leader` any more; `test_only_a_confirmed_save_stands_in_for_rank_0s` has that. |
| Have the tests that outlive rank 0 declare their result, since a leader's own file no longer counts as one | The same. | As strict: the old forms are kept where they tested the verdict, and must now fail. |
| Expect Lightning to evaluate a dead rank's samples too, where the test expected them to be left out | It expected the bug. | Stricter. |
| Have the test of SIGTERM wait until both workers know that their step committed, since one left alone waits for a quorum | It hung once under load. | The same assertions, but **a narrower timing**. The test is new in this round, and what it left out is the documented wait for a quorum, which a SIGTERM does not shorten. |
| Bound the bytes that are sent again in the forecast's test, with room for pings | See above. | As strict as the first form at both ends, but for 0.5% a second, where pings take 0.34%. |
| Limit a differential run's time in all again, with more for each planned restart | See above. | As strict without restarts. With them it is longer in all, and no longer without progress. |
| Test again an optimizer that was saved outside any loop | See above. | It only adds a test. |
| Take no reading of model.step for consent to a resume from another loop | A loop whose stop alone is counted from `model.step` is now refused. | An expected failure now passes. But **the old form was left untested**, and the test changed in the fix's own commit. It now demands the refusal; nobody else has checked that line. |

## The Loader

| Commit | Change | Verdict |
|---|---|---|
| 97d0aa0 | The reseeded stream's test has a stream that its seed changes, and expects 4 reads, not 2 | As strict. The count is still exact, against some 500 if it were read up to its place, and the seeds and epochs are checked as before. The old stream's case has a test of its own in `test_right_data.py`. |
| ef6caf7 | The differential reference counted a sample and its copy once | Looser. 6e60ff8 undoes it line for line, so nothing is left of it. |
| 6e60ff8 | Undoes ef6caf7 | As strict as at 84b0d38. |
| a3ae5dd | The differential test draws `range(loader.epoch, 2)` | As strict. Of seeds 0-299 none changes in another feature. None of CI's 48 seeds draws the new loop, so CI loses nothing and does not run it either. The reference's new `_end_epoch_if_due()` applies the rule that it already applied after each step. |

## Replicas

| Commit | Why it changed | Verdict |
|---|---|---|
| Have the replicas' test scripts name the group whose rank they mean, as scripts now must | A bare `dist.get_rank()` is now refused in a replica. | As strict: the same value at each place, and no assertion, limit or seed changed. The bare call is covered by `calls_that_name_no_group_are_refused`. |
| The same edit in the lab's `replica_workload.py` | The same. | As strict, though it was not in a commit of its own. |
| Train the speech example in replicas, against float32 (a487a53, before this round) | It cut the parity test of replicas of different sizes to 3 cases. | **Weaker.** The whole list is back, and passes. |

## A run's start and end

Times are the worst after the last arrival, over some 85,000 seeds of the rendezvous simulator, with no fault. Each bound is added to the old 0.5 s (20 s with faults).

| Change | verdict | why | now |
|---|---|---|---|
| No earlier run | as strict | bounds unchanged; worst 0.17 s | |
| Killed run, +7 s | as strict as the new rule allows | the rule waits 5 s; worst 5.4 s | |
| 18 s raised to 24 s after seed 1837 | hides no defect, but too wide | six calls of 3 s and their pauses come to 18.6 s, so 18 s was a miscount. I did not replay that seed itself | finished or requeued: 19 s |
| The same 24 s for a hidden run that is silent | too wide | worst 8.0 s | 10 s |
| ...that refuses | too wide | no call times out; worst 3.9 s | 4 s |
| ...and for a closing run | too wide | worst 6.2 s | 7 s |
| Lost run, 648 s | too wide | worst 605.5 s | 609 s |
| Seeds draw other schedules | as strict | every old promise and count stays, two of each are added, and a killed run is still about a sixth of the seeds, where it was half | |
| The simulator changed in the fix's own commit | against the rule on commits | | |
| The lab's `rerun` sets `RINGSUM_START_OVER=1` | as strict | only where it starts afresh on purpose; a resume runs with the guard on | |
| New expected failure of a forgotten run | too wide | any exception satisfied it | `raises=` |

## Collectives and progress

| Change | Verdict |
|---|---|
| 2641605: the collectives' world evicts its dead through views | As strict. Its checks, seeds and thresholds are the same, and the four planted bugs that I ran against it are all caught. |
| 2641605: `an_evicted_worker_that_finds_its_old_ring_dead_does_not_answer_alone` deleted | **Weaker.** Its function is gone, but its own comment says that schedules reach the case too rarely, and only schedules replaced it. It is back with real processes, as `test_an_evicted_worker_that_finds_its_old_ring_dead_does_not_answer_alone`. That went in with the fix to aborted collectives, not in a commit of its own, and has not been seen to fail. |
| f79355a: that test's planted bug replaced by "a collective leaves out members that refuse, with no view" | As strict: it plants a wider fault, and is caught at seed 4294967372. |
| 8bdef58: two planted bugs follow the code | As strict: both are caught. Every planted bug still matches its source after the merge. |
| 084400f, f79355a: the simulator's refusals, collectives and test of healing | As strict, by reading: nothing is drawn for earlier seeds, and healing has one more condition. The new part counts any error of a collective but `StepAborted` as "forgotten", with no bound. |
| abb74a9: the expected failure of overflowing residuals made to pass | Stricter for each job, but **12 seeds became 6**, in the fix's own commit. It has 12 again. |

## The last changes

Judged by someone who wrote none of them: the first by running it, and the rest by reading.

| Change | Verdict |
|---|---|
| 009e813: the differential test's nanoGPT scripts give a start where they look like a warm start | **The test was wrong for the new rule.** With the old template, seed 18 is refused (saved at 18 of 18, then `steps(36)`) and seed 82 exits 70 (36 of 36, then `steps(36)`). Ringsum is shown the same by the warm starts that made too few steps (20 of 20, then 30 or 20), so it cannot serve both. Oracle, seeds, faults and limits are unchanged. Seeds 18, 82, 98, 150, 197, 315, 352 and 395 pass, none refused; in four a worker came too late, which the oracle allows. **Slightly narrower:** a worker that restarts into a running job with such a checkpoint now gives a start too, though it is not refused without one. And no script demands the two errors: the first has its own test, but I found none for seed 82's. |
| 9d2ffb9: twelve jobs in the test of overflowing residuals | As strict as the expected failure was: 12 seeds, and more asked of each. The last line's "some job wrote off" has 12 chances, where it had 6. |
| ad0019f: a bound for each kind of earlier run | Stricter: 24 s becomes 4, 7, 10 or 19 s, 648 s becomes 609 s, and a killed run keeps 7 s. |
| c4e8607: `raises=` in the test of a forgotten run | Stricter: an ordinary exception no longer counts as the expected failure. |
| a5c147b: `test_an_evicted_worker_that_finds_its_old_ring_dead_does_not_answer_alone` restored | Better than none, and it forbids the same wrong answer. But **weaker than the deleted one**, which also showed that the worker answers if it was not evicted. Any `ringsum.Error` passes, its own timeout of 1 s too, so nothing shows that the case was reached. |
| 0a51d4a: a loop whose stop is counted from a step that only the optimizer gave | It only adds an assertion, which demands the refusal and its words. |
| e5fc825: replicas of different sizes run the whole list | As strict as before a487a53: `["whole"]` again. It passed the one time that I ran it. |
| e2437ad: the expected failure of a chance refusal may end with exit 70 too | The test was wrong: once in three runs of CI the refused job ended that way. It is as strict about the refusal. |
