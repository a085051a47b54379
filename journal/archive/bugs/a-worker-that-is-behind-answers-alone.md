# A worker that was behind answered a collective by itself

**Fixed.** **Open** is what made it call: a first worker that loads a checkpoint of its own run may need a restart.

**How it showed.** Seed 6108 of the training audit. A first worker was frozen between wrapping and loading, and the others trained on, and saved
at an epoch's last step. It woke, loaded that checkpoint, and so ran that epoch's end, before what to it was the job's first step. Its validation
"went on without" all the others, and gave it an answer that nobody else had. In seeds 6000 and 6102 the same raised `CallMismatch`.

**Cause.** A call is refused if more members have passed its place than make it. Of the others one had restarted and one had left, so it was one
against one. That is let through, so that a worker which has gone on to its step holds nobody up.

**Fix.** A lone caller is refused in such a tie too, if the job has made a step since that place.

**Test.** `test_a_worker_that_is_behind_does_not_answer_alone_a_call_that_the_job_never_made`. Its case `save` was already refused.

**Cost.** In a job of two, a call that only one makes now raises if that worker is behind, as it always did in a larger job.

**What is open.** Such a worker cannot tell the checkpoint that the others began from, whose epoch's end it must run with them, from one that they
have written since. Its weights are put right, by a copy. But if that checkpoint is from an epoch's last step, a collective at that end raises, and the error blames the
script. Test: `test_a_first_worker_may_load_what_the_others_have_saved_since`.

**Attacked** in jobs of two with `min_workers=1`: a kill and a restart, with a sum, a mean or a save in every step, and with a dry run before the loop. None was refused. A lone `mean` still
answers with the caller's own value, and `members` says so: it goes on over those that contributed.
