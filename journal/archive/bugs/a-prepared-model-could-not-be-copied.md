# A prepared model could not be copied

**Fixed.** A comparison with stock DDP found it.

**How it showed.** `AveragedModel(model)` raised `TypeError`.

**Cause.** The DDP holds the ring.

**Fix.** A copy leaves out ringsum's names and hook.

**Cost.** None.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerate_copies_a_prepared_model`.
