# ZeRO brought a loaded step back

**Found by.** A resume of a script that calls `model.steps()` for each epoch.

**How it showed.** The second epoch after it raised that no `ringsum_state` had been loaded.

**Cause.** ZeRO copies `ringsum_step` into its inner optimizer, and back after each update, where it passed for a new load.

**Fix.** It is taken out of inner optimizers too.

**Test.** `test_in_a_replica[a_resumed_zero_goes_on_through_several_loops]`.

**Cost.** None.
