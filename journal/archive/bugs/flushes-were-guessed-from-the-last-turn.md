# `flush_every` guessed a turn's passes from the last turn's

**Found by.** A comparison of a killed and resumed run with an unbroken one.

**How it showed.** A GAN that trains its generator in every fifth turn had no exact checkpoint. With nine passes a turn the checkpoint was exact, and the resumed run still differed. So did one that keeps discarding gradients.

**Cause.** The ring agrees on a flush a step ahead, so the turn's last pass was predicted. Neither that guess nor the recent discards were saved.

**Fix.** All of a due turn's passes flush, as [the design](../../a-step-ends-at-the-update.md) says. `ringsum_state` has the recent discards, as numbers after the text of `codec`.

**Test.** `test_a_flushed_checkpoint_is_exact_whatever_a_turn_holds`, `test_a_script_that_keeps_discarding_gradients_resumes_bit_for_bit`.

**Cost.** With k > 1 summed passes a turn, a flush sends k + 1 of them as float32, and makes k empty steps. A first fix ended a job in which only rank 0 asked. Now each step shows whether all have asked alike, and a lone asker flushes more passes in place of empty steps: `test_one_worker_alone_may_ask_for_flushes`. A run's very first pass is still never a flush.
