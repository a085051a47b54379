# Workers that read up to a stream's place never saw that they were awaited

**Fixed.** Found by a test that failed now and then.

**How it showed.** Most workers were far from their place in a stream, and the first to arrive raised `StepAborted`: "16 rings in a row have failed".
`test_a_worker_that_is_long_before_most_at_its_place_waits_for_them` failed so in 4 of 18 runs on two busy cores.

**Cause.** Such a worker was to go on reading in the background once it had been awaited for `step_timeout`. But the ring's count starts again just before that, when
the worker asks to be evicted. Only a late timer let it pass the mark.

**Fix.** The loader remembers when it was first awaited.

**Test.** That one, unchanged.

**Cost.** None.

**Attacked.** By reading, and by six runs of that test on busy cores. Nothing was found.
