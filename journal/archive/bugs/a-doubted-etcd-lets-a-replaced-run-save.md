# While etcd was doubted, a replaced run saved over the next one's result

**Fixed.** A tester of operations found it. It is a gap in [an earlier fix](a-replaced-run-saves-over-the-next.md).

**How it showed.** All workers froze before the save of step 20, and a requeue saved step 100. etcd had then restarted, or lay behind a proxy. The old run woke, and put step 20 over that file.

**Cause.** `is_replaced` took a doubted view of another run for proof that this one had not been replaced, so the writer did not look at the disk either.

**Fix.** Such a view is no answer. The writer acts as in an outage, and waits at a file that a later run may have made.

**Test.** `test_a_doubted_view_of_another_run_does_not_clear_a_run_to_save`, with `test_with_no_store_a_run_replaces_its_own_saves_and_waits_at_others`. The finder's script is OK.

**Cost.** After etcd has come back with an earlier run's view, such a save waits until the ring has put its own back. What is given up for a replaced run with no store is given up here too.

**Attacked.** By reading only, which found nothing. A doubted view of this run, or of none, still clears the save, as before.
