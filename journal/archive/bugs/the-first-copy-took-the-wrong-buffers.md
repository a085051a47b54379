# The first copy took the wrong buffers

**Found by.** A comparison with stock DDP.

**How it showed.** With `broadcast_buffers=False`, a buffer that each rank had set became rank 0's, and the weights ended 0.055 off. With it on, a random buffer that is not persistent stayed each rank's own for the first step.

**Cause.** The copy was the module's `state_dict`, whatever the setting.

**Fix.** It leaves all buffers out if the setting is off, and has those that are not persistent too if it is on. So does a replica's own broadcast.

**Test.** `test_buffers_start_as_rank_0s_only_if_they_are_broadcast`.

**Cost.** None.
