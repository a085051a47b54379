# A save copied all of a state's plain tensors

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** With 400 MB as a plain tensor in `state=`, a save raised each of eight workers' peak by 495 MB, where the guide says 100.

**Cause.** Every tensor that is no weight was copied whole, before the shares were chosen.

**Fix.** Only the smallest are, up to 16 MiB. The files that hold any other are hashed at once, in place, and only the held ones are copied.

**Cost.** Training waits for that hash in place of the copy.

**Test.** `test_a_save_copies_only_its_shares_of_a_large_plain_tensor`
