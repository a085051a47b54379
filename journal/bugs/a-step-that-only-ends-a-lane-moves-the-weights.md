# A step that only said that a lane had ended moved the weights

**Fixed.** A tester found it in the records of the training audit, in 4 runs of 70.

**How it showed.** With a sampler of the script's own, every member of a step had no batch left, as after a resume on other workers. The gradient was zero, and the optimizer still applied its momentum and decay, alike on all.

**Cause.** Such a worker is a member of weight 0, to carry its note. Only those that [announce a restart](an-announced-restart-moves-the-weights.md) or are seeking were left out of `last_step.members`.

**Fix.** In a step of no weight, every worker with a note is left out, and so the optimizer is held back.

**Test.** `test_nor_does_one_that_only_finds_that_a_resumed_epoch_has_no_batch_left`.

**Cost.** An epoch's last step in which the script itself gives `weigh(0)` on all is held back too.

**Attacked.** Another tester resumed from 2 workers on 3, before and after the fix: a stream and a sampler with accumulation, a GradScaler, a scheduler and three optimizers, and streams under Lightning, Trainer and Accelerate,
which also ran with no fault and with rank 0 killed. No weight moved in that step, and the frameworks' checkpoints were written. Replicas refuse a Loader.

**Open, and widened by this fix.** A script that sums several steps' averages in a tensor of its own loses that sum if it updates straight after such a step. It already did after a restart's empty step.
No fix was tried. `test_an_update_after_an_empty_step_applies_a_sum_that_the_script_has_kept` is expected to fail, and passes without this fix.
