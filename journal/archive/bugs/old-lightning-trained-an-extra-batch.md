# Lightning 2.4 trained an extra batch after a resume from an epoch's last

**Fixed.** A new test, run on the oldest frameworks, found it.

**How it showed.** With checkpoints by steps and no validation, the resume silently trained the epoch's first batch once more.

**Cause.** That release does not end a resumed epoch until a validation has run or it has advanced once. If no validation is due, it advances by a batch.

**Fix.** An epoch that has had all its batches, and owes no validation, no longer counts as restarting.

**Cost.** None.

**Test.** `test_a_script_ends_alike_from_each_of_its_checkpoints`, case `lightning_with_scheduled_accumulation`, under `make oldest-frameworks`.
