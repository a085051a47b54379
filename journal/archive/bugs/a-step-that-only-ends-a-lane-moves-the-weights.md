# A step that only said that a lane had ended moved the weights

**Fixed.** A tester found it in the records of the training audit, in 4 runs of 70.

**How it showed.** With a sampler of the script's own, every member of a step had no batch left, as after a resume on other workers. The gradient was zero, and the optimizer still applied its momentum and decay, alike on all.

**Cause.** Such a worker is a member of weight 0, to carry its note. Only those that [announce a restart](an-announced-restart-moves-the-weights.md) or are seeking were left out of `last_step.members`.

**Fix.** In a step of no weight, every worker with a note is left out, and so the optimizer is held back.

**Test.** `test_nor_does_one_that_only_finds_that_a_resumed_epoch_has_no_batch_left`.

**Cost.** An epoch's last step in which the script itself gives `weigh(0)` on all is held back too.

**Attacked.** Another tester resumed from 2 workers on 3, before and after the fix: a stream and a sampler with accumulation, a GradScaler, a scheduler and three optimizers, and streams under Lightning, Trainer and Accelerate,
which also ran with no fault and with rank 0 killed. No weight moved in that step, and the frameworks' checkpoints were written. Replicas refuse a Loader.

**This fix had widened another bug.** A script that sums several steps' averages in a tensor of its own lost that sum if it updated straight after such a step. It already did after a restart's empty step.

That is fixed. An update is no longer held back if its `.grad` holds finite values other than zero, and some optimizer has not been called since the step before, or this is a run's first step. The second condition travels in a copy. It keeps
the hold for a script that updates in every step, and adds a decay to `.grad`. Tests: `test_an_update_after_an_empty_step_applies_a_sum_that_the_script_has_kept`, `test_it_holds_back_no_sum_that_the_script_has_kept_itself`.

**Cost,** by reasoning. A script that adds a decay or noise to `.grad` makes that update, alike on all, after an empty step that is a run's first or follows an unapplied one. Nothing tells it from a kept sum.

**Attacked again, and that cost is open.** A tester of the fix gave two processes uneven lanes, and killed the one with the longer. Two AdamW optimizers took turns, and the script added an L1 penalty to `.grad`. Each of the two empty steps that followed
moved weights by 0.8 learning rates, alike on both, and by nothing before the fix. With one optimizer, or no penalty, they moved nothing. Six resumes from 2 workers on 3 gave the same before and after.
So did replicas with FSDP, ZeRO or neither, with a restart, whose steps were made empty by hand. The fix stays, by judgement: this takes two habits at once and adds an update, where the other took one and lost gradients.
No other fix was tried. `test_an_empty_step_applies_no_penalty_if_two_optimizers_take_turns` is expected to fail.
