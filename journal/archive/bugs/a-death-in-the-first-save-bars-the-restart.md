# A job that died in its first save could never start again

**Fixed** for `save()`. **Given up** for a script's own writes, `torch.save` too, where no fix is possible.

**How it showed.** In the check of the promises: every restart was told to load a checkpoint that did not exist. After a first fix that
still happened to a job that was killed between the whole draft and its rename.

**Cause.** The run noted a checkpoint when the script took its state, minutes before there was a file.

**Fix.** The note holds the round of the first checkpoint. A `save()` in that round takes it back. The writer notes it for good once
it has renamed the draft, before it tells the others, and they note it before their `save()` returns. So no confirmed save lacks the note.
A note for good cannot be taken back, so a worker that is slow or has restarted does no harm.

**Given up.** A script takes its state, writes its own file, and is killed in that write or just after it. Both make the same calls, and
leave the same note. The first should start again, and the second must not, or it overwrites its only
checkpoint. To note the checkpoint only at the next call would lose just that one, which is what a preempted script does. So both are
refused, with an error that names `RINGSUM_START_OVER=1`. The same holds between taking the state and calling `save()`.

**Test.** `test_a_job_that_dies_in_its_first_save_starts_again_and_in_its_second_must_resume` and
`test_a_first_save_must_be_resumed_from_once_it_is_in_place_and_no_sooner`. The two scripts are
`test_a_script_that_dies_straight_after_its_own_first_checkpoint_must_resume` and, expected to fail,
`test_a_script_that_dies_in_its_own_first_checkpoint_starts_again`.

**Cost.** Two more calls to the store in a worker's first save, of up to 2 s each if it is down. If the whole job dies between the
first save's rename and the note, a script with no code to resume overwrites that save, which was never confirmed.

**Attack.** Only read. It found that ringsum is now told the name that `torch.save` writes, so the proof needed more.

**Tried, for `torch.save`.** A leader's took the note back as it opened its draft, and noted it for good before the rename, as `save()` does. A script that
died in that write then started again. But so did one that had first written its whole checkpoint by other means, and died in a `torch.save` of an export in
the same step. Its next run began at step 0, to overwrite that checkpoint. The attempt was undone, since that loses data, and the bug only costs a variable that the error names.

A name in the note would do no better. In both scripts it is that of a file that was never finished. The difference is a write by native code, another process or
another worker, which ringsum cannot see. With `save()` the script says which file is its checkpoint. The two are
`test_a_death_in_torch_save_after_a_checkpoint_by_other_means_must_be_resumed_from` and, expected to fail, `test_a_script_that_dies_in_its_first_torch_save_starts_again`.
