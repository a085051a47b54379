# A spare's data is never compared

**Fixed.**

**Found by.** A black-box check of `Job`'s data at 02a09384.

**How it showed.** A host whose local copy held other values was refused at the start, and let in as a spare.

**Cause.** Any `RINGSUM_RESTART_COUNT` counted as proof of an earlier comparison, and a spare's first start has one.

**Fix.** Under `ringsum run`, each worker keeps its first batch's digest in its launcher's folder, so a lone restart reads nothing and a spare reads anew. A spare may lack state that its reads need, so one that differs reads again after its copy, and is refused only if it still differs. Under other launchers a worker with `RINGSUM_STANDS_IN` is compared too.

**Cost.** A spare reads one batch more. One with the wrong data copies the model before it is refused.

**Test.** `test_a_spare_is_refused_for_other_data_but_not_for_what_it_reads_without_the_state`.
