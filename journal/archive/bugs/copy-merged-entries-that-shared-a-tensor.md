# A copy gave two entries the same values, if they were one tensor on the worker that took it

**Fixed.** A tester of the clients found it.

**How it showed.** A registered object did `best = last` at an improvement, and its worker was then paused. After its copy `best` was 37 where
the others had 1, and `save_state` confirmed that.

**Cause.** A copy is written into the tensors that the worker has at the same paths. The later of two that shared memory overwrote the earlier.

**Fix.** An entry whose memory an earlier one has taken, even in part, is received into new memory. If its values turn out to be those of the shared tensor,
that is kept, so what is tied on every worker stays tied. The header says nothing of sharing, since all donors' headers must be the same.

**Test.** `test_entries_that_share_our_memory_get_their_own_values`, in `tests/pytorch/test_packing.py`.

**Cost.** Memory for each such entry during a copy, and one comparison. The model's own tied weights take none.

**Attacked.** By reading, and by rerunning the case with a paused worker. Nothing was found. Two buffers of the model itself that are one tensor on one worker only were not tried.
