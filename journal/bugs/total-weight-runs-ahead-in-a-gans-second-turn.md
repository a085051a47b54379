# `total_weight` runs ahead in a GAN's second turn

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** In a second turn, `job.total_weight` included the step under way.

**Cause.** It grew after the first turn.

**Fix.** It grows when the step moves. An older checkpoint between turns has added that weight already, and does not again.

**Test.** `test_total_weight_is_of_finished_steps_in_every_turn_and_through_a_resume`.
