# At a resume, the gradient of a worker that found no checkpoint counted

**How it showed.** All loaded weights and optimizer after wrapping, but one worker found no file. It raised `Diverged`, but only once
the first step had committed with its gradient, and the others saved 116.67 in place of 100. A tester of the operator's tools found it.

**Cause.** Only `ringsum_state` puts a load into the votes. The fingerprint rides in the sum, and is judged after the commit.

**Fix.** Before their first gradient the first workers gather `model.step` (`Start.before_pass`). One that is behind raises there. The
others go on if they are the majority. So a later load can no longer be kept out of the step by a majority with an earlier one, either.

**Test.** `test_the_others_go_on_without_a_worker_that_has_an_older_checkpoint`, and
`test_a_later_checkpoint_is_not_outvoted` with `ringsum_state`.

**Cost.** With three workers or more, one small collective in the first backward pass. It waits for a slow first worker for `step_timeout`, or for `straggler_wait` if
that is given, and the step's own wait follows.

**Open.** A worker that loads after a dry run, or restarts before the first step, is judged only by that step, as before. So are those
that a `straggler_wait` leaves out of the gather. After a dry run, a majority that loads nothing still goes on without one that did. Workers that load only weights, and set no step, are not compared.
