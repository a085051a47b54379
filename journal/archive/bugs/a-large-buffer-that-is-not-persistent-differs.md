# A large buffer with `persistent=False` differed between workers, unseen

**Fixed in part.** **Given up** for four cases, each silent: a table that changes its shape, a mask with `check_replicas=False`, a paused worker's cache, and a restart's cache that the others fill in that very step.

**How it showed.** A tester of the clients found it. With workers seeded by rank, each kept its own random projection, and
the loss stayed at 198 where DDP's reached 0. A restarted worker trained on with a pruning mask of ones. Both exited 0.

**Cause.** Every such buffer was taken for a cache: it was in no `state_dict`, so in no copy, and was left out of the checksums.

**Fix.** `torch/tables.py` puts them in the copy, which also makes the first workers alike, and compares each in every step.
A member says in the same step which it has seen to be caches, and all then leave those alone for good. So the members'
copies have the same tables, and a cache that grows on one worker stops nobody. A first form gave up on any that a
forward pass had changed, and so lost a mask that was set in Lightning's `training_step`. Now it must differ too.

**Test.** In `tests/pytorch/test_replicas.py`: `test_a_large_buffer_that_is_not_persistent_starts_alike_and_is_compared`, and
`MaskThatIsNotPersistent`, `MaskOfAnotherType`, `MaskThatAForwardPassSets` and `Caches` in `test_a_worker_that_runs_the_script_from_its_top_ends_as_the_others`.

**Cost.** A checksum and 19 floats in each step for each, and its size in a copy. A cache that keeps its shape, differs between
workers, and is written only outside the wrapper's forward pass now raises `Diverged`, until it is named in `shared_buffers=`.

**Given up.** One that changes its shape is not copied (`test_a_mask_that_is_not_persistent_is_copied_after_it_has_grown`).
The attempt put every table that had changed its shape in the copy, and the mask then arrived. But two caches that are right today went wrong in silence, since their layers keep the length
in a plain attribute that no copy has. One of positions from 0 to 1, which the giver had made anew for 40,000 steps, ended at 0.5 on a taker that held it to be of 20,000. One that only grows gave 30,000 rows
to a taker that had grown its own to 40,000. So it was undone. Mask and cache are both a buffer that was replaced by a larger one, on one worker or on all, and need opposite treatment. An error would meet every rotary cache.

**Attacked** by another, with real processes. These held: Wav2Vec2-BERT, GPT-Neo, GPT-J and XGLM under autocast, with a restart and
an evaluation on one worker; complex, boolean, transposed and overlapping tables; a cache that grows; `torch.compile`. These worked before the fix, and broke:

- A cache of one size, whose layer keeps the filled length in an attribute, is overwritten by the copy after a restart's first forward pass. That worker
  silently trains on zeros, if its batch was longer than the donors' and the caches were alike until then, or `check_replicas=False`.
- With Accelerate's `broadcast_buffers=False`, a table that differs by rank on purpose is silently replaced by the first worker's.
- A table that is a `conj()` view raises in `bytes_of`.
- A cache that is filled before the wrapping, and further by one worker's evaluation, raises `Diverged`, which is the cost above.

Three of those are fixed (`tests/pytorch/test_tables.py`). A copy that is loaded again leaves what the forward pass has filled, and with no checks a table that has moved is a cache.
With `broadcast_buffers=False` each rank keeps its own. A conjugate's view is left alone. A paused worker's later copy can still wipe what it filled in a step that did not count, as told below.

**Attacked again, with one restart. Three cases were silently wrong.** A mask that a forward pass sets once is copied, as meant. `broadcast_buffers=False` and conjugates were only read.

- A table that every forward pass changes alike is changed twice in the first step of a restart, and then passes for a cache. To keep what was filled through a second fetch caused that.
- With accumulation, what a second micro-batch adds to a cache is still wiped, since only the first change is noted.
- With `check_replicas=False`, a restart lacks a mask that a forward pass has set. It had it before such tables were taken for caches.

The first two are fixed, as the tester proposed. A copy says which tables its step has written, and those are taken from it. Each pass notes all that is being kept.
Tests: `test_a_change_that_the_copy_has_of_this_step_is_not_made_twice` and `test_it_keeps_what_a_second_pass_has_filled_too`.

**Given up: the third.** Both forms have been built and run. With no comparison, a mask that a pass has set and a cache that it has filled look the same. To copy both overwrote a worker's own cache, which is
the commoner. `test_a_mask_that_a_forward_pass_has_set_is_copied_though_replicas_are_not_checked` is expected to fail.

**Given up: the paused worker's cache.** One of three workers filled 200 more rows, was paused for 10 s and took a copy. It then made 242 passes on empty rows, and all exited 0.
If it replays the steps instead, all is right. `test_a_paused_workers_copy_keeps_a_cache_that_it_filled_in_a_step_that_did_not_count` shows the overwriting.
The attempt took every table that a forward pass has changed for a cache. That run then had no wrong pass, but `MaskThatAForwardPassSets` failed: such a mask must be copied. It was undone.

**Attacked a third time, with one restart.** Since written tables are taken from the copy, a restart's cache is silently wiped if the caches were alike until that step, the donors fill theirs in it,
and its own batch is the longest. That was right before. But before, a queue that all fill alike got a step's row twice on a restarted worker.

**Given up: that restart's cache.** The attempt kept ours where it only fills the copy's zeros. That mended the tester's case, and left two wrong answers. Both were run with three workers, and exited 0.

- A cache whose empty rows are not zeros was still wiped: 9 wrong passes. No fix was tried for that.
- A queue of zeros that all fill alike, at a pointer that the copy has, again got a step's row twice. One restart ended right, but the queue was then taken for a cache, so a second
  restart had an empty one: weights of -0.02376 for -0.01678. Another tester restarted a worker with such a queue too, and the weights differed.

So the attempt was undone. In both scripts a restart's pass adds rows where the copy has zeros: the cache must keep them, and the queue must not. The queue met every restart until it was full, and the cache meets one step.
That tester's further rule, to leave out a table that the step before wrote to, mends the queue if every step writes to it. It was not taken: it is one more guess, and leaves both wrong in some steps.

`test_a_restart_does_not_add_this_steps_row_to_a_queue_twice` passes. `test_a_restart_keeps_a_cache_that_the_giver_has_filled_less_far_in_this_step` and
`test_a_restart_keeps_a_cache_whose_empty_rows_are_not_zeros` are expected to fail.

**One more attempt, for both caches.** Each worker kept a clone of its tables as the last step had left them, and gave that out, so that a restart's own pass came on top of no other. Both tests then passed, as did the queue that finds its first empty row.
But a queue with a pointer in a persistent buffer broke, in a test of `Tables` alone. The copy has that pointer after the giver's pass, so the restart wrote the next row and lacked this step's: `[0, 7, 0, 0]` for `[7, 0, 0, 0]`. It is right without the attempt,
and is the usual queue, so the attempt was undone. It also doubled the tables' memory. By reasoning, an error is no better: the first test and the queue's show `Tables` the very same values, so it would bar every such queue's restart.
