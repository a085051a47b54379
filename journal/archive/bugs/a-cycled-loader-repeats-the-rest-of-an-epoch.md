# `itertools.cycle(loader)` trains for ever on the rest of one epoch

**Fixed for a resume, and open for a lost worker.** A tester of the clients found it, with real processes.

**How it showed.** After a resume at step 18, with 10 steps to an epoch, three workers made 60 steps on 24 of 120 samples. After one worker's restart they had 91.
`loader.epoch` went on rising, `lost` was 0, nothing was logged, and all exited 0. With `while True: yield from loader` they had all 120.

**Cause.** `cycle` keeps its first pass, which is only what is left of the job's epoch, and asks for no batch again. `Loader._note` sees each such step, and deals on as if its own samples had counted.
The refusal comes at the next batch, which is never taken.

**Fix.** At the end of a pass that began inside an epoch, the loader looks for an `itertools.cycle` that has kept its last batch. If there is one, the next backward pass raises `Unsupported`, and says what to write.
By reasoning, to refuse every step that has strayed would refuse a last stage on other data, and to refuse every `cycle` would refuse jobs that are right.

**Cost.** One search of the process's objects, at the end of each such pass. It was not timed.

**Still open.** The tester's resume now exits 1. In its restart the other two workers went on, and exited 0 with 80 of 120 samples: they ask for no batch again, so none can be dealt to them.
By reasoning: only an error on those healthy workers could stop that, and it would end a job for one death. A wrapper that gives `cycle` copies of the batches is not seen, nor is a pass with no batch, as after a resume from an epoch's last step.

**Tests.** `test_an_endless_loop_that_resumes_in_an_epoch_has_all_of_the_next[cycle]` and the three after it. `test_a_cycle_has_the_samples_of_a_worker_that_is_gone` is expected to fail.

**Attacked**, by a tester of the fix, with three processes. The search first held every object of the process, and so a tuple that another thread was building, as `TensorDataset` does for each sample.
That thread raised `SystemError` at the end of a resumed epoch, in a script with no `cycle`, in 3 runs of 3 and in none before the fix. The search now starts from the batch, which takes three walks and misses a batch that is an `int` or `None`.
Test: `test_the_search_for_a_cycle_spares_a_tuple_that_another_thread_is_building`.
