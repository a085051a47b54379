# A NumPy worker that replayed a rollback read a newer file, and replayed on top of it

**Fixed.** Found by a tester of the core.

**How it showed.** A script went back to its best weights, and called `load_state_dict(ring.state_dict())`. A paused worker came to that line after the job had saved a new best under
the same name. It ended with 6.68 and the others with 5.81, where 5.95 is right. All exited 0.

**Cause.** A replay compares the ring's state, which tells two files apart only if it came from them.

**Fix.** After a load whose step is the ring's own, a worker with a `state` that misses the next step takes a copy, as a late first worker does. Asking whether it is behind at
the load would not do, since a worker that has just woken does not know.

**Test.** `test_a_worker_that_is_late_for_a_rollback_does_not_replay_over_a_newer_file`.

**Cost.** A copy in place of a replay, also for a worker that is only skipped in that step.

**Not seen.** Weights from a file with an older ring's state that was kept elsewhere, and a worker with no `state`.

**Attacked.** A worker that was paused across the rollback ended right, with `catch_up()`, `allreduce` alone or `begin`, and with a collective in each turn. One more cost showed: if the others have made their last step
when it wakes, it gets no copy, and raises that the job has finished without it. It used to replay. The others' result is right.
