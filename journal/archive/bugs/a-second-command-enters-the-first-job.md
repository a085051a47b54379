# A shell's second command entered the first job

**Ended since.** [A name serves one job](../../a-name-serves-one-job.md). A worker that has left returns only after an error, as a launcher's restart, or with `rejoin=True`. The account below is of the time before.

**Fixed**, except outside `ringsum run` for a first command that ends without closing its ring. That looks like a crash, whose retry may have another flag. `test_nor_does_it_enter_one_whose_ring_the_first_has_only_dropped` is expected to fail.

**Found by.** An independent check of a record of sums under faults.

**How it showed.** With no fault, a worker left the first job early, and its next command was summed there. The others ended with the weight 1343, for 43.

**Cause.** Only the process that had closed a run remembered that.

**Fix.** Under `ringsum run` a shell's commands share that memory. Elsewhere a worker that finishes notes its command in the store, and another command of its name waits for the next run. In a ring so large that not all get to note their close, one note holds the rest back until the ring steps again.

**Cost.** One more read of the store in `join`, outside lockstep and `Job`. A ranked worker that has left a job can return to it only by the same command, from the same folder.

**Test.** `test_a_shells_second_command_does_not_enter_the_job_that_its_first_has_left` and `test_under_the_launcher_nor_does_the_same_command_with_other_variables`.
