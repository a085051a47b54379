# After an interrupted copy, `state_dict()` passed a half-loaded model

**Fixed.** It was an unrun lead, and a tester of the core showed it.

**How it showed.** SIGTERM came while a NumPy worker took a copy. `state_dict()` said step 6 and exact, while the arrays mixed steps 6 and 47.

**Cause.** Only `DataParallel` looked at whether a copy had begun.

**Fix.** `Access` notes that from `prepare` until `loaded` has returned, or during `load_state`. Meanwhile `state_dict()` raises `OutcomeUnknown`, and the worker is unfit to write a save.

**Test.** `test_a_half_loaded_model_gives_no_checkpoint_until_its_copy_is_whole`.

**Cost.** None.
