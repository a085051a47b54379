# A Lightning callback that applies its state in `on_train_start` stays stale after a copy

**Fixed** for the checkpoint, and **given up** for the worker's own state. The fix's false alarm is **fixed** where workers keep the same state, and **given up** where they do not. The tester of the clients found it.

**How it showed.** Rank 0 was paused for longer than history lasts. Its callback stored the copy's average, and never applied it. The final checkpoint had 31.27 for 37.24, at exit 0.

**Cause.** A copy in mid-training calls `load_state_dict`, and no `on_train_start` follows.

**Fix.** After such a load, each callback's `state_dict()` is read back. If its tensors are not those that it was given, the worker warns, and from then on writes a checkpoint only if no other can.
Numbers and tensors with no dimension are not compared. Tests: `test_a_worker_whose_callback_has_not_taken_a_copy_leaves_the_checkpoint_to_another`,
`test_rank_0_still_writes_if_its_callback_has_taken_a_copy`.

**Cost.** One more `state_dict()` and two checksums of it at each such load. A callback that applies its state at its next use is warned of without need, and another worker writes.

**Given up**, for the worker's own state, with which it may evaluate, serve a joiner, or write if all are stale. The attempt raised `Unsupported` in place of the warning. That also ended a worker whose callback applies the state
at its next `on_train_batch_end`, and which is right today. Just after the load the two look the same. So it was undone. `test_a_callback_that_applies_its_state_at_the_start_takes_a_copy` is expected to fail.

**Attack.** Rank 0 was paused, or killed and restarted, with callbacks that load rightly. Lists of tensors of several types passed. **A new bug:** one with tensors both in a dict and in a `deque` or `defaultdict` was called stale,
since only one side of the comparison had those pickled, and a conjugate view in one ended the worker. The cost is also more than is said above: once rank 0 is called stale, checkpoints lack a key
that a hook adds only on rank 0, at exit 0, and after `fit` two workers are `is_global_zero`. That remains for a callback that applies its state at its next use, whose job was right before.

The false alarm for tensors in a `deque` or `defaultdict` is fixed: both sides are now compared in the form that is sent, which in the tester's trial mended the conjugate view too. Test: `test_rank_0_still_writes_if_its_callback_keeps_tensors_in_a_deque`.
Another tester read that change, ran nothing against it, and found nothing.

The false alarm for a callback that applies its state at its next use is fixed. Just after the load it looks like a stale one, but at a checkpoint it no longer does. So there all gather which callbacks are in doubt, and if any is,
checksums of its tensors and of the rest of its state. A worker whose state equals that of one which has taken no copy writes as usual. It still warns. Test: `test_rank_0_still_writes_if_its_callback_applies_a_copy_at_its_next_use`.
That costs one more gather at each checkpoint, and a second with those checksums once a callback is in doubt.

**Given up** if such a callback also keeps a value that differs between workers, since nothing then vouches for it: `test_so_it_does_if_that_callback_also_keeps_a_value_of_its_workers_own` is expected to fail. By reasoning, so it is
at a checkpoint that comes before that next use, where the state is indeed stale. The first fix stays, since a stale average in the checkpoint was worse: that was a wrong number with no sign, and here the worker warns.

**A tester of the saves broke that change.** At first any worker that was not in doubt could vouch. Rank 0 was paused and left stale, and rank 2 then restarted, was given rank 0's state, and vouched for it.
The last checkpoint lacked 8 or 9 steps of its total, at exit 0, in 3 runs of 3, and in none of 3 at d4c1f8f. That is fixed: only a worker that has taken no copy vouches, so the false alarm is back once all have had one.
Test: `test_a_restart_that_was_given_a_stale_state_does_not_vouch_for_it`. Nobody else has attacked that. If rank 1 restarts instead, it writes the stale state itself, as at d4c1f8f (4 runs of 4 each). That is **open**, and no fix was tried.

Before that fix, the tester ran 37 jobs of three processes, with a rotation, a linked `last.ckpt`, and saves before the first step and after `fit`. One worker was killed and restarted, or paused for 6 s,
after each of a checkpoint's gathers. None hung or had a mismatch, and the only wrong checkpoint was the one above. A save on rank 0 alone raised `Unsupported`.

**Attacked** by a tester of the last mends, with three workers and the store as separate processes. That was aimed at the rule that only a worker with no copy vouches. Rank 0 was paused, and then rank 2, or both others, restarted, with a callback that applies its state at its next use or only as training starts.
None of those four jobs hung or did worse than at d4c1f8f. With both restarted, the second callback's checkpoint lacked 9 steps, and 8 at d4c1f8f, which is the open bug above.
