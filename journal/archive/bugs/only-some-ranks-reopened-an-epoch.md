# Only some of Lightning's ranks reopened a stopped epoch

**Fixed.** An attempt to break the frameworks' fixes found it.

**How it showed.** With a callback on rank 0 alone, the ranks resumed in different epochs.

**Cause.** Each rank judged by its own hooks whether to [open the epoch again](../../bugs/lightnings-time-limit-dropped-an-epochs-rest.md).

**Fix.** A hook on any rank counts for all. So does one that saves state.

**Cost.** Two small collectives as a fit starts.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_resumes_a_stop_alike_if_one_worker_has_a_callback`.
