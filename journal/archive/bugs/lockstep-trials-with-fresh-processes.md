# A rank that a script spawned for its second lockstep job was refused

**Fixed.** A fix caused it.

**Found by.** An independent attempt to break the fixes to the guards and to jobs in a row.

**How it showed.** With no fault, the second trial failed after the first had trained.

**Cause.** The new process had been through fewer jobs than rank 0, as a restart has.

**Fix.** A lockstep rank that `multiprocessing` has started is neither behind nor ahead. One that is started anew in another way needs a name for each job.

**Test.** `test_a_script_may_spawn_a_new_rank_for_each_lockstep_job`.
