# A new iterator inside a step gives that step's first batch again

**Open.** A tester of the clients found it, with real processes.

**How it showed.** With `accumulation=4` and no fault, a script took each batch by `next(iter(loader))`. An epoch trained on 30 of 120 samples, each four times, and `loader.counted` listed all 120.
`lost` was 0, and all exited 0. With one iterator it trained on all.

**Cause.** Each iteration deals the step from its first batch, and offers the whole share as soon as that is loaded. Only the iterator that began a step checks how many batches it had, and that one is never resumed.

**Fix.** None was tried. Raise in `_note` if a step has counted while `_batches_left` is not 0.

**Test.** `test_a_step_has_its_counted_samples_if_each_batch_is_of_a_new_iterator[True]`, in `tests/pytorch/test_loop_idioms.py`, is expected to fail.
