# A new iterator inside a step gives that step's first batch again

**Fixed.** A tester of the clients found it, with real processes.

**How it showed.** With `accumulation=4` and no fault, a script took each batch by `next(iter(loader))`. An epoch trained on 30 of 120 samples, each four times, and `loader.counted` listed all 120.
`lost` was 0, and all exited 0. With one iterator it trained on all.

**Cause.** Each iteration deals the step from its first batch, and offers the whole share as soon as that is loaded. Only the iterator that began a step checks how many batches it had, and that one is never resumed.

**Fix.** Once a second iterator has begun a step, the pass that would end it raises `Unsupported` until some iterator has given all its batches. The error says to keep one iterator.
By reasoning, to go on from the next batch instead would have a look use one up, and to refuse every short step would refuse the last one before a `break`.

**Attacked**, by its author. At first it refused a look between a step's last batch and its pass. Test: `test_a_look_from_inside_an_epochs_first_step_costs_it_no_sample[1]`.

**Cost.** By reasoning: a step that follows a look, or a `break` inside a step, must have all its batches.

**Tests.** `test_a_step_has_its_counted_samples_if_each_batch_is_of_a_new_iterator[True]`, and for what must still work `test_a_step_may_be_looked_at_and_begun_again_and_the_last_before_a_break_be_short`.
The tester's three processes all raise.

**Attacked again**, by a tester of the fix, with two processes and `accumulation=2`: looks between epochs and after every batch, a `KeyboardInterrupt` inside a step and a repeat, and a kill. None was refused by this check. No framework was tried.
