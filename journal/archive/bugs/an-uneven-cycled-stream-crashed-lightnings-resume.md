# An uneven cycled stream crashed Lightning's resume

**Fixed.** A review of the frameworks' fixes, with runs of real jobs, found it.

**How it showed.** Every restart ended in `CallMismatch`, if one worker's cycle of the shorter stream had ended at the checkpoint.

**Cause.** The new default resume has the workers vote on whether the order is the same. A worker with no batch to leave out did not vote.

**Fix.** All vote, in the first pass after a resume and in no other.

**Cost.** None.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_resumes_where_one_workers_cycle_of_a_stream_has_ended`.
