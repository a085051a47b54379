# A batch adds variables under another thread's `getenv`

**Fixed** for `Job`, and for an integration that makes the process group: it now sets its variables first. If the script has made a group on ringsum's backend, they are still added under that group's threads, once. `test_accelerate_adds_no_variable_under_the_threads_of_a_scripts_own_group` is expected to fail.

**Found by.** A reading of the code. With three native threads that resolved names without pause, 66 of 569 short jobs then died.

**How it showed.** A `Job` whose launcher sets no `RANK` and `WORLD_SIZE` can die of SIGSEGV if another thread resolves a host's name while it reads a batch.

**Cause.** `alone()` adds both variables for each batch, and adding one may move them all. By reading, the integrations also add some after `join`.

**Fix.** A variable that is not set goes only into `os.environ`, where lhotse and WebDataset look, and not into the C library's list. To set both for good would mislead other libraries.

**Cost.** A program that a dataset starts sees neither variable, where it saw 0 and 1. This uses a private attribute of `os.environ`.

**Test.** `test_reading_a_batch_adds_no_variable_to_the_environment` asserts the cause, since the crash is rare. It now asks the C library.
