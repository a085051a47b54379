# A terminated pool hung a lone worker's save

**Found by.** An earlier round's list of known bugs.

**How it showed.** A saving function returned a task of a pool whose `with` block had ended, and the save never returned.

**Cause.** Such a task is never finished or failed, and a lone worker has nobody to time it out.

**Fix.** The wait looks at the pool's state once a second, and fails the save.

**Cost.** It reads two private attributes of `multiprocessing`, and the frame of the generator that `imap` gives with a `chunksize`.

**Test.** `test_a_save_whose_pool_has_been_terminated_fails_and_does_not_hang`, and `test_a_save_does_not_wait_for_the_iterator_of_a_terminated_pool`.
