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

## With the second set of fixes

Each was judged by someone who did not write it.

| Change | Verdict |
|---|---|
| 157a8b8: a plain folder is expected where folders cannot be exchanged | Right: the old one counted the link's hidden folder, which is gone by design. Stricter. |
| 0faa880: the stalled leader waits for its successor's whole file | Right: the two writes raced. Same assertions. |
| saving: marks taken off four tests and the case `all`; `parameters` and `text` added | Assertions untouched. |
| 238a41b: a restart must get in after a rotation or under Gloo, and more ways of clearing | Only its keeper's tests were judged: stricter, though the harms in it are judged by the files and not by each raising. |
| 3811ab1: an evicted worker does not answer alone | Stricter: one exact refusal where it took any error or an answer, and a control. 8 of 8 under load. |
| 638ea54, 8e9492f: four xfail marks off | Only the marks. |
| bece620: the script of a short view hangs its trainer longer, and waits 300 ms before the pause | A new test; the change makes the fault happen, and no bound is loosened. Read only. |
| 3eb07b2: the slow caller's test counts the ring's steps, not time | A new test; same assertion, no sleep. 8 of 8 under load. |
| e6105e0: a planted bug's text | It removes the same condition. Not hunted again. |
| 59eaf32: `told_of` accepts a gradient that was given up in the same round | Right. docs/interface.md already said that it counts in place of the next. Only that process's, in that round's sum, and `counted: false` now fails there. |
| 25f4143: views are compared by their bytes | As strict; `==` was wrong for a NaN. |
| 87d37c8, f4ba633, 7594aee: true norms, hidden runs that reach the store, planted bugs restated | Not checked but for the toy's norms, which are stricter. The planted bugs were not run. |
| a90ee46: a new expected failure shows the wait of a late restart | Right; the old test's assertion is unchanged. |
| a6d431e: the codec's tests run in both regimes | Stricter. No limit changed. |
| 1c501a8: stale gradients excuse less | Stricter: never above the old bound. |
| 2d6067c: the median flush | Stricter. The forged record still tests both outcomes. |
| efd4d98, 1ed71af, ba4455e | Stricter; they only add checks. |
| 032d05c: drops a planted bug's scripted twin | Laxer, and acceptable: the same change stays planted against its unit test. Not run. |
| 3367b00: two planted bugs name another promise | As strict, by reading. Not run. |
| 8e71ed1: failures need a true cause; two excuses added | Stricter overall. The excuses match the documents, but a write-off during a return is checked only in Python. |
| 2675567: a new script's limit grows from 12 s to 42 s | The 12 s were wrong: the 30 s wait is older than the script. Without c827ebd it fails at 42 s (seed 306). Seeds that need no such wait are now held only to 42 s. |
| 2d1b51a (unlisted): `for 4s w0 member` became `within 4s w1 w2 evicted` | Weaker in one respect. Both are now checked. |
| cd8b3d7: three expected failures expect a refusal | Sound. DESIGN allows the error, the other checkpoints keep their assertions, and each refusal is matched by its text. The old `untold` script, with `set_epoch(0)` in every epoch, is no longer tested; by reading it loses an epoch at epoch 0's end if it counts by `step // len`. |
| 9207ca3: the validation expects `WorkerMissing` and validates again | Sound: the same counts, and the error is required. |
| e592a93: two streams say `may_begin_again` | Sound: they test reseeding, which is now asked for; 2 reads is stricter than 4. |
| 79739f9: webdataset's first epoch | Stricter. |
| 1d1bd1a, 47375b7, b797027 (not listed): marks of expected failure removed | Assertions unchanged where read (1d1bd1a); the others remove one line each. |
| 99df21d (not listed): `min_workers=3` in the author's own new test | Sound. |
| 4c3f952: three steps in the two tests of repeated samples | Sound. One step of two constant values is chance, and three is the earliest refusal. These two no longer show a refusal in the first step; a unit test does. |
| f1190c5: the unfinished folder's test trains until the restart counts | The old one could end before the restart was back. The new one is stricter. |
| 18ba6a6: the replicas' campaign has no allowance | Stricter. I did not rerun the campaign. |
| the three xfail marks taken off | Their assertions are unchanged. |
| e5f15e7: the recipe's fault test needs a validation loss again, but in its two short resumes | Right, and stricter. Read, not run. |
| e79bc6b: Accelerate's and Fabric's second validation must be whole | Right: it asserted the bug. The second is stricter, and the bound on the first is the same set. |
| `forked_jobs.run(restarts=)` takes exit codes | `True` behaves as before. |
| 772368a: the recipe may differ from its DDP form in 13 lines, not 8 | **Laxer.** The five lines catch `WorkerMissing`, without which one kill ends the recipe's job. It is a cost of that fix, and no promise names the number. |
| 82e865c: refused replicas wait for one another | As strict, by reading: the same assertions, and all four processes must be refused. |
| f286d30: replicas that differ begin to join together | The test was wrong: slow imports could use up the 5 s. Limit and assertions are the same. By reading. |
| 3edf679: the member stands still while a joiner takes its copy | The test was wrong: a further step made another, correct error. The assertion is the same, but a member that steps on is no longer tried. By reading. |
| 238a41b: a restart gets in after a rotation or under Gloo, where two expected failures asked for a refusal | Right, and stricter: a real death, and the job must end with 0. |
| c831d0c: a step without members moves nothing under a scaler | Right: the old oracle excused the bug. Stricter. |
| e12affe: `ringsum_origin` is ringsum's own key | Right. Only the new key is left out. |
| c53557a: nanoGPT scripts give no start again | Stricter. Seed 18 passed only by a rule that let fine-tunes make too few steps; it now has its stop on the command line. |
| 227c920: two honest resumes load their own job's checkpoint | Right: they loaded another job's, which must be refused. Slightly narrower: the last-step test saves inside the loop, and a resume from after the loop is a known issue. |
| 59faf7d: a late returner must be told that the job is over | Stricter. |
| 1128d39: five more seeds | Only adds. |
| 35e58aa: the launcher's verdict in place of a file | Stricter. |
| a69642e: the script that keeps who leads takes a `state_dict()` | Stricter; assertions unchanged. |
| 35080b5: `launching.run` names the workers' errors | As strict: the same exit code is asserted. |
| 8a24ffd: the oracle demands that a spare batch moves no buffer | After seed 12 failed. The oracle demanded the bug that had just been fixed. As strict: it accepts one value for each worker, as before. By reading. |
| cd4bd0a: the differential scripts have their steps on the command line too | After seed 18 was refused. **Narrower:** a longer run whose stop is only in the environment is no longer tried. It is refused, and is a known issue. Scripts, seeds and oracle are unchanged. By reading. |
| After 71e2ed8: a validation that loses a worker has 7 turns | The case was expected to fail before it came to that line, which asked for 6. Its first turn now keeps one batch, and two workers need six more for 21 samples. The check of the samples is unchanged. Not yet checked by another. |
| A small step that loses a reader: steps without members are left out of the sizes | Such a step must now move no weight and count no sample, and the step after it must have all nine. The workload is the same. Not yet checked by another. |
| Clones: `spoilt()` calls `_spoil`, and a constructor must raise `RuntimeError`; the flat clone and the look have more cases | It was an expected failure, and PyTorch raises that error itself, with ringsum's words. The old cases are kept. Not yet checked by another. |
| A restart's `rm` of a save is among the lines that may raise | It was expected to fail, and ran unguarded. It is now refused, as the lines beside it are, and the file must still be there. |
| Four pinned seeds that were expected to fail give way to eight scripts, and the simulator checks two more things of a gradient from before a copy | Stricter. Each script was seen to fail without its fix. Not yet checked by another. |
| Count the documented wait for a starved trainer in the simulator's bound after a hang | Five schedules in 1.4 million failed on a wait that docs/late-workers.md promises. See [the bug's file](../archive/bugs/late-recoveries.md). It is granted only if a hung trainer was seen to insist on the step under way, and only for as long as that step took. Not yet checked by another. |
| Catch the planted bug of equal probes with deaths | Calls to the missing now hide that bug from the script that pauses members, which stays as it was. A twin that kills them, under the same limit, catches it at seed 6. Not yet checked by another. |
| Catch the planted bug of a count that is never repeated with a script | It escaped 20,000 schedules, at 6a7cdcf too. The script catches it in 56 of 200 seeds. Not yet checked by another. |
| After 71e2ed8: a validation that loses a worker has 7 turns | The case was expected to fail before it came to that line, which asked for 6. Its first turn now keeps one batch, and two workers need six more for 21 samples. The check of the samples is unchanged. Checked: as strict. 1 + ceil(21 / 4) is 7, and the case with no loss in the pass still asks for 6. |
| A Fabric stream's case `sum` is expected to fail again | Its fix was undone, since it ended ordinary jobs. What it asserts is unchanged. |
| A small step that loses a reader: steps without members are left out of the sizes | Such a step must now move no weight and count no sample, and the step after it must have all nine. The workload is the same. Stricter: a step that counted any sample, or moved a weight, is still judged. |
| Clones: `spoilt()` calls `_spoil`, and a constructor must raise `RuntimeError`; the flat clone and the look have more cases | It was an expected failure, and PyTorch raises that error itself, with ringsum's words. The old cases are kept. As strict: the message is matched, and the flat clone's assertion is the same. |
| A restart's `rm` of a save is among the lines that may raise | It was expected to fail, and ran unguarded. It is now refused, as the lines beside it are, and the file must still be there. |
| The differential oracle knows void steps | It called one a step that left a worker out. It now asks that of those who gave a gradient, and demands that they had under an eighth of a step. Scripts and seeds are unchanged. Not yet checked by another. |
| Four pinned seeds that were expected to fail give way to eight scripts, and the simulator checks two more things of a gradient from before a copy | Stricter. Checked by another: all eight scripts fail with the fixes taken out, the four seeds now pass, and no check or draw of faults was loosened. |
| febe373, 356d17a, c6412dd: three marks of expected failure removed | Their assertions and scripts are unchanged. |
| d7e53fd: the replicas' shards are gathered on the CPU under CUDA | As strict. Only the gather changes, for both sides alike, and only on CUDA. The device's logs show the crash in the reference and without ringsum, and then a pass. By reading. |
| 6401d97: an upload into a gradient's memory is no copy | As strict: the count of writes must still be exact, and an upload elsewhere that is then copied fails. Without CUDA the assertion is the old one. The log shows one write but not whose, so only a run on a GPU can confirm the cause. By reading. |
| 2cd92d1: `OddParameters` is expected to fail on CUDA | No limit or seed changes, the logs bear the cause out, and it is a known issue. **Laxer on CUDA** than it need be: the mark also excuses workers that differ, wrong scales and any exception. Being strict, it will fail on a GPU that rounds otherwise. By reading. The mark has since been narrowed to the tolerance, as that reader asked. |
| the planted bug "word of a damaged residual is lost with an eviction" is gone, and two others are planted anew | It escaped. By reading it is no bug since 356d17a: the worker's file tells of the loss again in every view. The other two are caught. **Yet to be checked by another.** |
| The differential oracle knows void steps | It called one a step that left a worker out. It now asks that of those who gave a gradient, and demands that they had under an eighth of a step. Scripts and seeds are unchanged. As strict for every step that is not void, where givers and members are the same. A void one must have no member, every live worker among its givers, and the documented size. It does not check that such a step lost a reader. |
| A restart's `rm` of a save is among the lines that may raise | It was expected to fail, and ran unguarded. It is now refused, as the lines beside it are, and the file must still be there. Checked by another: as strict. |
| db743b5: a dead draft's name holds its run, and no time | As strict: the same draft of an earlier run and a later round, in the new format. By reading. |
| A deletion while the members are silent is seen to wait, where it was seen to raise | The test demanded the error that kept a relaunch from starting. The same advice must be given, and the file must still be there. |
| Count the documented wait for a starved trainer in the simulator's bound after a hang | Five schedules in 1.4 million failed on a wait that docs/late-workers.md promises. See [the bug's file](../archive/bugs/late-recoveries.md). It is granted only if a hung trainer was seen to insist on the step under way, and only for as long as that step took. Checked by another: the wait is in docs/late-workers.md at 84b0d38, in the same words. It excuses only the step before the later trainers hang, so their eviction has the old bound. The test at seed 8660217859 shows that this check was wrong, and no change to the system. |
| Catch the planted bug of equal probes with deaths | Calls to the missing now hide that bug from the script that pauses members, which stays as it was. A twin that kills them, under the same limit, catches it at seed 6. Checked by another, by reading: as strict, since it only adds a script. |
| Catch the planted bug of a count that is never repeated with a script | It escaped 20,000 schedules, at 6a7cdcf too. The script catches it in 56 of 200 seeds. Checked by another, by reading: stricter, since it only adds a script, and no schedule is dropped. |
| f7bde1d: the deaf member of a new test accuses every 0.3 s, and its limit is 0.25 s longer | Checked by another, by reading. As strict: the first late accusation, which starts the one wait, moves from 0.4 s to 0.6 s, and a second wait would add 3 s. |

## A second look at six that became laxer

Each already had a verdict, above. By reading, it stands for 772368a, cd4bd0a, 8a24ffd, 59eaf32 and 032d05c.

| Change | Verdict |
|---|---|
| 2675567: the hung donor's 12 s became 42 s | Laxer than it had to be, since only 13 seeds of 2,500 need more than 12 s. `a_joiner_seldom_waits_for_a_holder_that_hangs` now holds 98% of them to that. |
| 558726c: the oracle counts a restart that waits out its join as the known issue, even if its error tells of the end | **Not checked by anyone else.** It accepts the same runs. Such a script is not counted as passed, and no longer among the refusals. |
| A Fabric stream's case `sum` is expected to fail again | Its fix was undone, since it ended ordinary jobs. What it asserts is unchanged. Checked: as strict. The mark excuses only missing samples, and a repeated one or a job that ends still fails. |
| 558726c: the oracle counts a restart's `JoinError` as the known issue, though it is told why | As strict: the same ends are accepted, and only the label moves. Such runs stay out of the sweep's limit on refusals, as before they were told. By reading. |
| c54bbc3: the hung donor's script is also run with a limit of 12 s | Stricter: it adds a test, and changes none. Its seeds are fixed. By reading. |
| A deletion while the members are silent is seen to wait, where it was seen to raise | The test demanded the error that kept a relaunch from starting. The same advice must be given, and the file must still be there. Checked by another: as strict. Both forms see the first refusal, and the same two ways past it. |
| 2cd92d1: `OddParameters` is expected to fail on CUDA | No limit or seed changes, the logs bear the cause out, and it is a known issue. **Laxer on CUDA** than it need be: the mark also excuses workers that differ, wrong scales and any exception. Being strict, it will fail on a GPU that rounds otherwise. By reading. |
| the planted bug "word of a damaged residual is lost with an eviction" is gone, and two others are planted anew | **Laxer, and undone.** It is still a bug: a leaver that is evicted in its flush goes before it reads its file again. It is planted again, and a new script catches it in 198 seeds of 200. The other two are caught. |
| d421f9f: a damaged word may be told of twice | Laxer, and rightly. A step that commits in the new view swaps in a copy of the word, which that view then clears, so two is the most. The old bug gave one every other step, of 20. By reading. |
| The recipe's fault test demands an update for each step that had a member, where it demanded one for each step | [A frozen worker may have the only batch of an epoch's last step](../archive/bugs/the-recipes-test-counts-an-empty-step.md). The count is still exact, and at most three steps may be empty. The resumes run under the same wrapper, to report theirs. Checked by another: laxer only by those steps, and rightly. Every checkpoint's count is still an equality, so an update that is lost in a step with members, or made in one without, fails. It takes `last_step` at its word for up to three steps; the differential oracle judges who may be left out. |
| 83bfff8: the replicas that are to be refused wait until both have joined | [A close could overtake the other's join](../archive/bugs/a-close-overtakes-a-first-workers-join.md). Checked by another, by reading: as strict, with the same 14 cases and assertions. |
| Have two tests keep one Collectives, and count only members' saves | A second `Collectives` is now refused, so the short view's test no longer asks for its first sum twice. A joiner now calls its own `save_state`, which is no member's. Checked by another, by reading: as strict. The sleeper must still be given both sums, the first from the record, and every member's save is still counted. |
| Expect a next job to be known by all its workers' starts, and by no variable | [The rule has changed](../archive/bugs/start-over-lets-a-restart-delete-the-result.md). `RINGSUM_START_OVER=1` and a lone worker that had closed were expected to delete, which was the bug, and now must not. Two next jobs start both other workers, where they started one, and the message is new. Checked by another: stricter about every restart. It is laxer only in that a next job must show all its workers, which is the new rule, and three expected failures now pass. |
| Replace the test of an unasked save with one in real replicas | It saved from a thread that had no ring at all, and so stood for no replica. The new one also has a rename, and files of each replica's own. Checked by another: stricter for a replica, and it must pass. No test now shows that a save from another thread is unfenced. |
| The simulator's ledger keeps the debts of a worker that stays, when a view announces its damage | [It struck out a debt that was owed](../archive/bugs/the-ledger-takes-word-of-damage-for-a-write-off.md). It now demands that such a residual is delivered. Checked by another, by replaying the seed: the checker was wrong. It is laxer only for damage in an attempt that aborted, and stricter otherwise. It did not ask that the norm be NaN, and now does. |
| A tie of two members beside a silent third keeps both, where it kept one | [The old expectation was the bug](../archive/bugs/a-tie-lets-the-wrong-member-go-on.md). Checked by another: as strict. It is still an equality, and the silent member still goes. |
| The planted bugs "word of a damaged residual is lost with an eviction" and "a leaver goes before it hears of damage in its flush" are gone | Both escape [now that a frame names every worker](../archive/bugs/a-damaged-residual-goes-unannounced.md): their scripts hid one's loss behind another's, and the others now announce it. The scripts and the code that they undid stay. Checked by another: **weaker**, since no test guarded those two lines, which matter when the others are lost too. Both are planted again, and a unit test catches each. |
| In `a_stalled_writer_calls_save_pretrained` a successor's `on_save` of step 1 returns at once | [It is now run again](../archive/bugs/what-a-callback-exports-is-not-confirmed.md), and would have played the stalled writer's part too, and killed the last worker. The stall, the late write and the check are the same. Checked by a tester of the fix: as strict. It still fails with the fence of `save_pretrained` taken out. |
| The next run's rename, in `test_with_no_store_a_run_replaces_its_own_saves_and_waits_at_others`, is made in another thread | It failed 12 times of 12 after `test_leaders_own_saves.py` in one process, whose leader still watched the main thread and took that rename for its own. No assertion has changed. Checked by another: as strict, and it fails if a writer no longer doubts another's file. The system was not at fault: a rename by a leader's thread is that process's own, and a real next run is another process. The old form fails after any leader on the main thread, and the new one does not. |
| 435905a: the simulator's excuses for a worker that ends over other bits | Checked by another. That for being outvoted is stricter: a healthy member may no longer lose a tie. The new one for a deadlock was **too wide**: two wrong rings at any time in the past would do. They must now be wrong about the run's last round. |
| A tie's view is expected to say `Tied`, and the simulator excuses a deadlock after one wrong result if no two of that ring are left | [The rule has changed](../archive/bugs/a-tie-lets-the-wrong-member-go-on.md). The equalities stay. The two wrong rings need no longer be consecutive, since a retry may be put off. Checked by another, by reading: the equalities are as strict, and the ledger is stricter. The excuse is wider only as the rule is, and still needs a wrong result in the run's last round, so no healthy job is excused. |
| ef725a7: the codec's tests of feedback and spikes run in two steady states | Checked by another, by reading: stricter. The second state is the old one, at the same 300 steps, and no limit changed. Its new test across step 100 was split in a6d431e, and the half with a view change stops at its expected failure, so the cases after that one do not run. |
| The zipped validation may raise, and the validation with a sum of its own validates again on `WorkerMissing` | [Both were expected to fail, and the fix is an error](../archive/bugs/a-validation-that-is-dealt-anew-misleads-the-script.md). No wrong pair and the whole count are still demanded. The first is now `test_a_validation_without_a_worker_gives_no_batch_anothers_labels`, with two more cases. Checked by another: as strict about wrong answers, and laxer in that an error passes. It also demands that a healthy `zip` works. It did not show that an unrelated sum ended the job, which now has a test. |
| A stream that resumes with batches of 3, after two of 2, has three batches left to count as lost, where it had two | The test held [the bug](../archive/bugs/a-resize-with-another-batch-size.md): passing over two batches of 3 skipped two samples that had never counted. It is still an equality. Checked by another: as strict, and right. Four samples had counted, so only one batch of 3 may be passed over, and three of four are left. |
| The script that logs the loader's epoch is run from its start, and may be refused before any step | It was expected to fail. An error in place of a silent loss now passes, and an epoch without batches still fails. The form that [is still open](../archive/bugs/a-logged-epoch-loses-an-epoch.md) keeps its mark. Checked by another: laxer only by that refusal, which must name the line and come before any update. Other tests demand that `range(loader.epoch, n)` is not refused. |
| The check of the promises no longer excuses a `lost` that is two batches short for a sampler of one's own | Stricter: [that is fixed](../archive/bugs/lost-understates.md). Checked by another, by reading: it only removes an excuse. |
| The check of saves gives its script with files of its own `RINGSUM_START_OVER=always`, where it gave `1` | That is [the new name](../archive/bugs/a-restart-inherits-leave-to-start-over.md) of what it had: leave that outlasts a requeue. Checked by another: as strict, since `always` does just what `1` did, and no rule changed. A run with 4 requeues broke none. |
| 9be2189, 1361039: `pause_lightning` and its pause | Checked by another: as strict. They add a collective to each batch, and make sure that the copy comes before the forward pass. |
| `test_a_copy_inside_a_step_follows_a_checkpoint_that_found_no_better_score` loses its xfail mark, and its excuse for a `CallMismatch` | It passes now. A new xfail shows what is left. | Checked by another: stricter. It has the same workload, with a score that is always zero, and all three workers must now exit 0. Only the new case has the excuse. |
| cdd77a4: the simulator's checker does not count a member that was out of the failing worker's last ring | It called the end at seed 5601001244 [needless](../archive/bugs/the-checker-counts-a-member-that-missed-the-retry.md). | Checked by another, who replayed the seed with both checkers: the old one was wrong, and the traces are the same up to its complaint. The retry's second member died before it voted, and the member that was admitted again had not computed it, so only one side of the tie vouched for the round. It is laxer by that excuse for ending, which still needs a real divergence. It is a little wider than the case, since it does not ask whether the round was in already. No check of a result changed. |
| 642e2af: the tests of a folder's switch hide `sub/in/old` from `_lacking` | Their new save drops that folder, which [is now refused](../archive/bugs/a-save-drops-nested-checkpoints.md). | Checked by another: as strict. Unchanged, 11 of 15 fail, each at that refusal and none at an assertion, so they held the old behaviour. Files, deaths and assertions are the same, and only that one path is excused. The refusal has its own test, for a merge too. A switch must still drop such files, since a save that is taken over is not checked again. |
| e214865: `test_a_restarted_worker_may_differ_in_its_barriers_and_in_no_other_call` says that its script was edited | [The rule has changed](../archive/bugs/a-restart-is-given-another-lines-answer.md). Its restart calls `sum` from other lines, and expects the first workers' answer. Checked by another: the old test was wrong, since without an edit that expectation is the bug, and it fails with just that `CallMismatch`. As strict for an edited script: no assertion has changed. The unedited case must now raise, and has tests of its own. The edit is a patched checksum, so this test does not show that a real one is noticed. |
| 6eb433b: `test_steps_counts_turns_as_range_does_and_flushes_at_their_end` turns off the flushes for gradients that are thrown away | Its `TakingTurns` does clear a gradient that the critic never applies, so nearly every step is now a flush, by design. Checked by another: the old test was right when it was written, and is wrong now. It fails for that case alone, with flushes from step 2 on. Both equalities stay, so it is as strict about `flush_every`, where a looser comparison would have shown nothing. It is laxer in one way: the other two cases pass without the patch, and with it no longer show that accumulation is not taken for a discard. The patch should be for `TakingTurns` only. |
| 7d2b384: two tests of a lost Lightning pass are expected to fail | [The snapshot that they covered was undone](../archive/bugs/lightning-lost-pass-leaves-its-state.md). Their jobs and right values are the same, and what they check of TorchMetrics must still pass, in two new tests. Checked by another, by reading: the old tests were right, and the system no longer meets them. Jobs, deaths and values are the same. The marks are strict, and excuse only a wrong attribute, so a crash or a wrong TorchMetric still fails. That is how an undone fix should be recorded. In a commit of its own. |
| 61ad8a9: the test of an unreadable file skips no worker as late, and holds back the fourth reader's restart until the sample is dropped | It [counted a death that no step shows](../archive/bugs/the-test-of-four-tries-counts-an-unseen-death.md), and failed once under load. | Checked by another. The old test was wrong, by reading: it demanded exactly four deaths, where `docs/data.md` counts none for a worker that is back before a step has gone without it. The first failure's message is lost, so that this was its cause is not shown. The assertions are as strict: it passes, and a dealer that needs five tries fails it at the fifth death. Its timing is narrower: a reader that is skipped while it dies is now left to the dealer's own tests. A drop that is not logged now hangs it until its time limit. |
| 59642d9: the flushes for discards are turned off only for `TakingTurns` | The verdict on 6eb433b asked for it. | Checked by another, by reading: stricter. The other two cases are as they were before 6eb433b. In a commit of its own. |
| 1ee333a, 26c6db5, f1aa5da: six tests lose their xfail marks | Fixes for a sampler's cursor (two), a lone save that freezes, a child's model, a linked checkpoint and Fabric's dict. | Checked by another, by reading: stricter, with the same bodies. Each mark went in its fix's commit. |
| ee9b6fb: the test of a resized stream saves after 6 steps, and not 5, and its stream has `max_cuts` | No reason is given. The test was five minutes old. | Checked by another, by reading: **weaker, and the old test is not shown to be wrong.** After 5 batches of 2, a resume with batches of 4 on two workers skips 12 samples of the first lane, of which 10 were trained on. 6 divides evenly, and so hides that. [It is now a lead](../bugs/reported-and-not-yet-reproduced.md). `max_cuts` follows a narrower rule, and leaves a bare `max_duration` untested. Not in a commit of its own. |
| ee9b6fb: `test_a_sampler_is_refused_wherever_it_keeps_its_place` gets `random.seed(0)` | Its comment says that it takes luck to see that the ranks are in step. | Checked by another, by reading: **narrower.** The assertion is the same, for one draw where it was for any. Nothing records whether the unlucky draws gave another refusal or none, so the old test is not shown to be wrong. Not in a commit of its own. |
| 5adf705: `counted_in` returns a counted batch's samples, and not `loader.counted` | A new test needs them from a stream. | Checked by another, by reading: as strict about what was trained on and about `lost`. It now asks of `loader.counted` only whether it is empty. Not in a commit of its own. |
| e3a0810: a lone load after a dry run becomes an expected failure | a449ca1 had just added that case, and its fix does not cover it. | Checked by another, by reading: the old case was right, and the bug is open. The mark is strict, and the README names it. The other dry run keeps its assertion. It changes no code. |
| 78ba748: a first worker that is behind may raise any `ringsum.Error`, and `(40, None, None)` with `ringsum_state` is no longer a case | Only workers whose step was set after wrapping now gather it. | Checked by another, by reading: **weaker twice.** Only the cases with no checkpoint had cause to lose `Diverged`, though the others' weights, and who counted, are still exact. The dropped case was right, and got no expected failure. [It is now a lead](../bugs/reported-and-not-yet-reproduced.md). Not in a commit of its own. |
| The merge f8d8bbe drops `test_a_half_loaded_model_gives_no_checkpoint_until_its_copy_is_whole` | Two branches had fixed that bug, and the other's fix was kept. | Checked by another, by reading: a test in `test_interrupts.py` demands the same refusal and recovery, and a whole save too. It interrupts a write. An interrupt inside a script's own `loaded()` is not what it checks. |
| a449ca1, ce6913f, 8bd8351, 912cdc1, 4efa18f, bc0110d: more cases or checks for mixed resumes, a skipped spike, a limited validation, a link and a filled cache | Each came with a fix. | Checked by another, by reading: as strict or stricter. The old cases and assertions stay. The one new expected failure is strict, and in the README. |
| The stream's resize has its case of five steps back, and the mixed resumes their dropped case and their `Diverged` | The checker of the changed tests asked for these. The first failed, and is fixed. The second is expected to fail. | Stricter, since it only adds. Not checked by another. |
| d0425a24: a lone load with `ringsum_state` goes on, and the two others raise `Error`, where all three were to raise `Diverged` | It was an expected failure, taken to show that such a load is outvoted. | Checked by another, by running: **the old test was wrong, and the new one is as strict** about who counts and from which weights. The old body gives `OutcomeUnknown`, `Error`, `Error`, and nobody counts, so it failed for the types alone. The new one sets `min_workers=1`, which still lets the two outvote, but leaves the default untested. With real processes and the default, the one waits, the two restart, and the job ends at the right weights. Neither test has a save at step 0, [which does outvote it](../archive/bugs/an-early-restart-rolls-the-job-back.md). |
| a31cbd52: `test_a_max_that_is_repeated_with_a_larger_value_is_the_same_on_all` loses its xfail mark | [It is fixed](../archive/bugs/a-loop-repeats-a-sum-after-an-aborted-step.md). | Checked by another: stricter. It has the same body, and fails on the code before. |
| cbbde4b4: `test_a_sum_in_the_handler_of_an_aborted_step_has_every_callers_part` is replaced by `test_a_sum_and_a_save_in_the_handler_of_an_aborted_step_wait_for_all` | [The fix](../archive/bugs/no-save-after-an-aborted-step.md) waits only after the caller's own step was refused. | Checked by another, who ran both. As strict for a handler of `StepAborted`, and more: real aborts, three callers, an exact sum and a save. It fails on the code before. **It is another case, and the old one still fails**, with 1 for 11. The old test was wrong for its name, since its first caller never tried the step, and so made its calls in another order than the second. But a caller whose step raised `OutcomeUnknown` is treated alike, and that has no test. Not in a commit of its own. |
| ce2427e8: an autouse fixture clears the digests of half copies before each test | A process now keeps them for good, and each test stands for a new process. | Checked by another, who ran the retries' and the transfers' tests without it: it hides a real cost, and no wrong result that was seen. After one interrupted `join`, later joins read their state once more, and so call an unrelated `save_state`. That fails the test that counts each member's bytes, and a `save_state` that raises a signal then ends the whole run, so the later tests were not seen. The changelog records that read. No assertion is weaker, the guard's own tests pass either way, and none can now pass on another's digest. No test pins the cost. Not in a commit of its own. |
| 99a5c3ce, the row above, checked | It was to put back what ee9b6fb and 78ba748 dropped. | Checked by another: as strict as before those two, but for two things. The case of five steps has its old assertion, fails at that commit with 2 samples of 48 lost, and passes now. An older checkpoint must raise `Diverged` again. The lone load came back with its old assertion, as a strict expected failure, which d0425a24 has since replaced. Not put back: a worker with no checkpoint may still raise any `Error`, and the stream still has `max_cuts`, so no test has a bare `max_duration`, which the documents do not promise to follow. |
| ee9b6fb: the `random.seed(0)` of `test_a_sampler_is_refused_wherever_it_keeps_its_place`, checked again | Was the unseeded test wrong? | Checked by another, over seeds 0 to 199: **the old test was right, and the seed hid [a bug](../archive/bugs/sampler-counts-its-own-epochs.md).** 7 of its 12 samplers are not seen to be in step by 2 to 28 seeds each. One such seed was run for each, and gave no refusal at all. The seed stays, since the test would otherwise fail in about one run of four. An unlucky seed is now an expected failure, and in the README. |
| The other changes to existing tests from 7b28d768 to d9cd52a4, but for d0425a24 and the tests of collectives | Each came with a fix. | Checked by another, by reading: none is laxer. Eight expected failures lose their marks, with the same demands. That of a replaced run's child keeps its mark for a new case with no store. Helpers gain cases whose defaults are the old ones. The simulator's `Wait::new` has the same values. The fixture `no_half_copies` clears only what a process remembers from an earlier test. |
| 49e94044: `test_after_an_interrupted_step_only_a_save_that_came_before_it_is_refused` expects `CallMismatch`, where it expected `OutcomeUnknown` | A loop that retries `OutcomeUnknown` [spun for ever at that save](../archive/bugs/a-collective-after-an-interrupted-step-joins-the-next.md). | Checked by another, by reading: as strict. It demands one type of error and the same words, and nothing else in it has changed. The old expectation pinned the bug. |
| 87e5bab6: `test_a_file_that_is_renamed_on_a_volume_costs_no_launch_its_link[stays]` and `test_a_launch_may_merge_through_its_own_link_over_an_earlier_ones_file` become expected failures | The rule that made them pass [lost a checkpoint, and was undone](../archive/bugs/a-save-overwrites-the-checkpoint-that-a-link-leads-to.md). | Checked by another, by reading: **laxer.** Two cases that had to pass now must fail. The tests were right, and the bug is open again. Their bodies are the same, both marks are strict and name their exception, and the README lists both. Both came with that rule, after 7b28d768, so no older demand is lost. A new test pins the checkpoint that the rule lost. |
| 327e287c: `test_a_restart_keeps_a_cache_that_the_giver_has_filled_less_far_in_this_step` becomes an expected failure, and `test_a_restart_does_not_add_this_steps_row_to_a_queue_twice` loses its mark | The guess that zeros are a cache's empty rows [was undone](../archive/bugs/a-large-buffer-that-is-not-persistent-differs.md). | Checked by another, by reading: **laxer for the cache**, and stricter for the queue. No body has changed, and a third test has only a new reason. The cache's test is right, and shows **a silent wrong answer that 7b28d768 did not have**. That commit had the queue's in its place. The mark is strict, and the README lists the cache as new in this release. |
| The other changes to existing tests from d9cd52a4 to 327e287c | Each came with a fix, or shows an open bug. | Checked by another, by reading: none is laxer. The set-up's clearing of its own save also demands that rank 1 spares it, and a late buffer's error must name `persistent=False`: both are stricter. The full disk gains the case `freed`, a strict expected failure, beside its two old ones. `a_total_that_loads` and the mixed resumes' `start` gain options that no older caller gives. The rest are new tests. |
| 4752fe96: `test_a_restart_deletes_no_save_of_a_job_that_is_named_by_an_argument` loses its mark, and its job has two workers and a launcher's environment | [The fix](../archive/bugs/a-restart-cannot-find-a-job-named-in-the-script.md) notes the name at a `join` in that environment. | Checked by another, who ran both: **as strict for a real restart, and the old test was wrong.** The old body still fails, but its first life had no rank or coordinator in its environment while its restart had, which no launcher does. The new one fails on d4c1f8fa, still demands exit 0 and the save, and also that a log is cleared. The script that showed the bug passes unchanged. A job with no live member is a new strict expected failure, and in the README. Not in a commit of its own. |
| That test's first workers now also have the restart's script name | The names are now kept for each script, since another script was refused. | Its assertions are the same, and a new test pins the other name. Checked by another, who ran both: **as strict for a restart of the same script, and narrower otherwise.** The new one fails on d4c1f8fa, and passes before and after the mend. The old one fails after it, since its first life is pytest and its restart is `-c`. No launcher restarts so, but the system did meet that demand, and no longer does. The new test of the other name asks only that a move is allowed, so the lost case is now a strict expected failure, and in the README. The helper sets the first life's name by a patch, so no test pins how a file's name is read. Real processes showed that it is read rightly, but for `python -m`, which is another expected failure. Not in a commit of its own. |
| 32f9a4e2: `delay_recovery`, in the checker's tests, delays only what follows the fault's `begin` too | Three tests failed in a full run. A step had committed in the 50 µs between a kill's start and its record, so the forgery made a healthy step 20 s long, and the bound with it. The record of that run is caught now. | Checked by another, by reading: **as strict**. As before, the bypass's test would fail if a healthy step took over 1.7 s. |
| 5b327838: the lab's worker answers each order to stall, even one that is given again before it has seen the last withdrawn | `test_stalled_trainers_are_skipped_and_nobody_is_removed` failed in a full run: the lab waited 120 s for an answer, while the ring went on. By reading, the worker had missed the 50 ms between two orders. By hand, the old code answers two such orders once, and the new twice. | Checked by another, by reading: **as strict**. No limit, workload or seed has changed. |

## The fences and the rendezvous

Judged by someone who wrote none of these changes.

| Change | Why it changed | Verdict |
|---|---|---|
| `test_a_requeue_that_renames_the_job_still_fences_the_last_run` closes all rings before a later job takes the id | Beside a live successor, that job is the very straggler that must be refused. | Stricter. The old launch is still made, and must now be refused, and the old run must stay fenced after it. |
| `a_restart_settles_its_conflict_though_its_first_process_has_been_dropped` has the first bearer enrol again | A bearer that is never heard again may be dead. | As strict: both old assertions stand, and a third is new. Two live workers of one name still end the launch, since a live bearer enrols every 2 s. |
| The rendezvous simulator draws `Walled` and `Moved` | The old worlds had no live ring behind a firewall, and no job that moved. | Stricter on safety. `Moved` with no machine in common is allowed 600 s, which is the new rule's price. Small killed runs are drawn half as often, with the same bound. |
| The plant "the rest wait for ever for a worker that was refused" has a shorter pattern | The source had changed. | The same bug: `has_given_up` is always false. It is caught. |
| The plant "lasting refusals end a run whose lease may be live" is new | It undoes the wait for the lease. | It is caught. All 165 patterns match the source. |
