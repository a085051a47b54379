# Checkpointed state that only rank 0 keeps up is lost with it

**Given up.** The tester of the clients found it.

**How it showed.** A Lightning callback updated an average of the weights only `if trainer.is_global_zero`. Rank 0 died at step 30 of 40. The job exited 0, its checkpoint had an
average of 0.0 for 23.44, and the rotation had removed the last right one. Accelerate's registered objects are alike, and by reading so are SpeechBrain's recoverables.

**Cause.** The next writer saves its own state. As under DDP that is not compared between workers, and no other worker has ever had rank 0's.

**Given up.** The attempt: at each save, all gathered checksums of their callbacks' tensors. If the rest agreed and rank 0 differed, a later save without rank 0 raised `Unsupported`.

- It stopped the test's job before the damage, and spared a job in which each worker keeps its own last loss.
- It also ended a job whose callback keeps only its last loss on rank 0, which must survive that rank's death, and does today. Both scripts show ringsum the same thing: a tensor that changes on rank 0 alone.
- It saw nothing when rank 0 died before the first save.

So it was undone. The same was tried for the objects that a script registers with Accelerate, where the bug was reproduced: the last `save_state` had a total of 0 for 6, at exit 0.
It did the same three things: it stopped that job, it ended one that keeps only a last value on rank 0, and it saw nothing when rank 0 died before the first save. It was undone too. Nothing was tried for SpeechBrain.

**Test.** `test_a_checkpoint_has_the_state_that_a_lost_rank_0_kept_alone` is expected to fail.
