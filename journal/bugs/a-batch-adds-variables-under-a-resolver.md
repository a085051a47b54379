# A batch adds variables under another thread's `getenv`

**Open.**

**Found by.** A reading of the code. With three native threads that resolved names without pause, 66 of 569 short jobs then died.

**How it showed.** A `Job` whose launcher sets no `RANK` and `WORLD_SIZE` can die of SIGSEGV if another thread resolves a host's name while it reads a batch.

**Cause.** `alone()` adds both variables for each batch, and adding one may move them all. By reading, the integrations also add some after `join`.

**Fix.** None has been tried. They could be set once, before any thread starts, and then only changed.

**Test.** `test_reading_a_batch_adds_no_variable_to_the_environment` is expected to fail. It asserts the cause, since the crash is rare.
