# ZeRO with tied weights hung at the start

**Found by.** Replicas with a tied embedding and a seed for each rank.

**How it showed.** `DataParallel()` never returned.

**Cause.** The bytes that all processes share were counted with the tied weight twice, and the copy has it once.

**Fix.** They are counted from the very state that is copied.

**Test.** `test_in_a_replica[zero_starts_alike_with_tied_weights]`.

**Cost.** None.
