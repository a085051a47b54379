# A restart took the job's current call for a part of its set-up

**Fixed**, in some cases by an error on the restarted worker. **Open** if the restart outlives all the others.

**How it showed.** A tester of the core found two forms, each after one kill of a NumPy worker.

- A loop with no `begin_step()` summed its frames before each step. In step 10 the restart was given step 0's sum. Its weights parted from the job's, and it saved them as the result.
- A restart was copied the job's last model, so its loop had no turn. Its final save returned at once. The writer died, and the restart exited 0 with no file.

**Cause.** Until the top of its loop or its first step, every call of a restart was taken for set-up. It was answered from the log or, if a save, passed over.

**Fix.** The restart listens to the others' calls in the round of its copy. If they make one from the same lines, that is its own, and but for a save or a barrier its set-up is over. It then takes a save over as any
other worker would, unless its script has changed the copy. The workers also publish which logged calls they have made again, and which of those have had another answer. If such a call is not among that round's, the restart raises,
unless its answer has never changed and the others have passed that round.
So does a save of the result, if nobody is left to ask.

A restart that has yet to be admitted when all members die cannot take over. It raises, and the job resumes from its checkpoint. The tester's second script now ends so.

**Given up** in one case: the others all die after the restart is admitted, and before they have ever repeated the call. It is then given the first turn's answer. A script that broadcasts a seed once
has made the very same calls until then, and needs that answer. So the only cure is to refuse both, which would end every such last survivor, and every restart that comes just as the others close.
Expected to fail: `test_a_restart_that_outlives_all_others_is_not_given_the_first_turns_answer`.

**Test.** `tests/test_restarts_in_unmarked_places.py`.

**Cost.** Such a call waits until the others have handed in that round's gradient, and as any call does for a worker that is behind. A NumPy script that makes a call at each epoch's top
cannot restart inside a later epoch if any worker's part in it has changed. The notes have two new fields.

**Attack.** A tester of this fix found three faults with real processes, and all are fixed, with tests in the same file. With `begin_step()` in the inner loop, a restart that came first to the second epoch's top was given the first
epoch's answer, and ended with other weights and exit 0. It now listens there too. And a call whose answer never changes, such as the longest shard's length, had begun to refuse every restart inside an epoch.
Under PyTorch too, a restart at an epoch's end whose loop ran through the past epochs took the first one's save for the job's latest, and raised at the second. At `min_workers` every restart did, so the job stood still.
A save or a barrier that is found now holds for that call alone.
Should such a restart take that save over, [the script's own variables in it were the earlier turn's](a-restart-takes-a-save-over-in-an-earlier-turn.md). Not shown: the notes come from one member, which may lag behind the first change of an answer. Four tries all raised.

**Second attack.** Real NumPy loops with no mark, and with barriers, saves or a leader's broadcast before the step, had every answer right through 24 kills. PyTorch restarts inside an epoch, and at its end with saves and barriers, finished with the job's weights.
One that comes to a mean at an epoch's end, in a loop with no mark, raises `CallMismatch`, as it does without these fixes.
