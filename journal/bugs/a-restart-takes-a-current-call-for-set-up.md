# A restart took the job's current call for a part of its set-up

**Fixed**, in some cases by an error on the restarted worker.

**How it showed.** A tester of the core found two forms, each after one kill of a NumPy worker.

- A loop with no `begin_step()` summed its frames before each step. In step 10 the restart was given step 0's sum. Its weights parted from the job's, and it saved them as the result.
- A restart was copied the job's last model, so its loop had no turn. Its final save returned at once. The writer died, and the restart exited 0 with no file.

**Cause.** Until the top of its loop or its first step, every call of a restart was taken for set-up. It was answered from the log or, if a save, passed over.

**Fix.** The restart listens to the others' calls in the round of its copy. If they make one from the same lines, that is its own, and its set-up is over. It then takes a save over as any
other worker would, unless its script has changed the copy. The workers also publish which logged calls they have made again. If such a call is not among that round's, the restart raises.
So does a save of the result, if nobody is left to ask. A call that was logged before a marked top, and never repeated, is answered from the log as before.

A restart that has yet to be admitted when all members die cannot take over. It raises, and the job resumes from its checkpoint. The tester's second script now ends so.
By reading, one case is left: the others all die after the restart is admitted, and before they have ever repeated the call. Nothing then tells it from set-up.

**Test.** `tests/test_restarts_in_unmarked_places.py`.

**Cost.** Such a call waits until the others have handed in that round's gradient, and as any call does for a worker that is behind. A NumPy script that makes a call at each epoch's top
cannot restart inside a later epoch, even if the answer never changes. The notes have a new field.
