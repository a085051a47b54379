# A step listed a restarted worker for its previous process's gradient

**How it showed.** At `min_workers`, a worker was killed just after its vote. Its restart's first `allreduce` returned
that step, with its name and without its gradient (`earlier_life_in_members`).

**Cause.** A copy had to be from after the earlier life only if the view listed that life as absent. One that was
replaced while still a member, or had been written off, was missed.

**Fix.** In both cases the copy must be from the start of the view or later. `join` returns only then.

**Test.** `test_a_step_that_lists_a_restarted_worker_has_the_gradient_of_its_call`.

**Cost.** At `min_workers` the ring waits for a second copy, if the dead process's last step commits. If that was the
job's last step, nobody gives one, and the restart fails as it would in a larger ring.

**Attack.** The reproducer says OK on the merged code. Reading `CatchUp::enter_view` found nothing; no new faults were tried.
