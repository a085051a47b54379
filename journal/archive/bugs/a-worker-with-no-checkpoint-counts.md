# At a resume, the gradient of a worker that found no checkpoint counted

**Fixed**, and **open** for a worker that loads after a dry run.

**How it showed.** All loaded weights and optimizer after wrapping, but one worker found no file. It raised `Diverged`, but only once
the first step had committed with its gradient, and the others saved 116.67 in place of 100. A tester of the operator's tools found it.

**Cause.** Only `ringsum_state` puts a load into the votes. The fingerprint rides in the sum, and is judged after the commit.

**Fix.** Before their first gradient, the first workers whose step was set after wrapping gather it (`Start.before_pass`). One that is behind
raises there, and the rest go on if they are the majority. If some pass the call by, they put a load into the votes, which keeps those out.
A gather by every worker was tried first. It changed how a fresh run's first pass waits, and whom its error names.

**Test.** `test_the_others_go_on_without_a_worker_that_has_an_older_checkpoint`.

**Cost.** With three workers or more, one small collective in the first pass of such a resume. It waits for a slow first worker for
`step_timeout`, or for `straggler_wait` if that is given, and the step's own wait follows.

**Open.** A worker that loads after a dry run, or restarts before the first step, is judged only by that step, as before. So are those
that a `straggler_wait` leaves out of the gather. Workers that load only weights, and set no step, are not compared.

**Attacked.** Nothing broke. The first case now saves 100. Resumes under Trainer, Accelerate, Lightning, Fabric and SpeechBrain came through a kill, a pause and
a slow worker in the first pass, with the right weights. So did plain scripts, and replicas of two processes, of which one was killed or had loaded nothing.

**After a dry run, a majority that loaded nothing went on without one that did**, from step 0, since the ring keeps a minority's load out of the step and so out of the vote. That is fixed. A first worker that has set a later step
since its last pass notes that in the store, before its gradient. If a step lacks some first workers, its members read their notes, and raise if one is later (`test_nor_is_it_by_workers_that_load_nothing_after_a_dry_run`).
It costs each worker one write in such a resume, and up to 16 reads if a first step lacks a worker. With no store, or if that worker is skipped before it has come to its pass, it is as before (`test_nor_is_it_then_if_the_store_is_down`, expected to fail).

**Given up: with no store.** The attempt raised if a step after a dry run lacked a first worker, and the store could not be read. That test then passed. But a right run from step 0 that lost one worker of three after its dry run, with no store,
raised on both others, and goes on without the attempt. That ends a job which must survive, so it was undone. By reasoning, to wait for the store is no use, since the note was never written. What tells the two apart is why the worker was evicted, which the core only logs.

**The note in the store was attacked.** A lone load after a dry run ended all three workers, on rank 0 or 2, with `ringsum_state`, and when it took 4 s. A right resume finished with the store dead, or paused, which cost about 6 s more.
With `straggler_wait=1` and a load of 4 s, the others went on from step 0, saved, and exited 0, as is said above.
