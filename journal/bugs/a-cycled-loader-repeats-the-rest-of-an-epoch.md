# `itertools.cycle(loader)` trains for ever on the rest of one epoch

**Open.** A tester of the clients found it, with real processes.

**How it showed.** After a resume at step 18, with 10 steps to an epoch, three workers made 60 steps on 24 of 120 samples. After one worker's restart they had 91.
`loader.epoch` went on rising, `lost` was 0, nothing was logged, and all exited 0. With `while True: yield from loader` they had all 120.

**Cause.** `cycle` keeps its first pass, which is only what is left of the job's epoch, and asks for no batch again. `Loader._note` sees each such step, and deals on as if its own samples had counted.
The refusal comes at the next batch, which is never taken.

**Fix.** None was tried. Refuse the next backward pass once a step has strayed. That would also refuse a last stage on other data.

**Test.** `test_an_endless_loop_that_resumes_in_an_epoch_has_all_of_the_next[cycle]`, in `tests/pytorch/test_loop_idioms.py`, is expected to fail.
