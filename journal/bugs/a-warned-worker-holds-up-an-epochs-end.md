# A warned worker holds up an epoch's end

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** After SIGTERM to one worker near an epoch's end, the others made no step for 3 s.

**Cause.** A signalled worker reads no more, but kept its cards until it left.

**Fix.** It counts as absent in the deal, and in an evaluation.

**Test.** `test_a_warned_workers_last_batches_go_to_the_others_at_once`.
