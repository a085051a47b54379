# SpeechBrain deleted every whole checkpoint after its writer died

**How it showed.** The writer died inside `save_and_keep_only`. The next worker found the broken folder both newest and best, and
deleted all the others.

**Cause.** SpeechBrain writes a checkpoint's description first, in its final place. Nobody confirmed the rest, and
whichever worker came next deleted by listing the folder.

**Fix.** The folder is written as a draft, by `Collectives.save`. One worker then lists what SpeechBrain would delete,
and those names go by `Collectives.remove`.

**Test.** `tests/pytorch/test_lost_writers.py`, its `speechbrain` cases.

**Cost.** A few more collectives and an fsync for each save. A save hook is given a path inside the draft.

**Attack.** **Found and fixed:** a save inside `run_on_main` still wrote in place, so a kill left half a folder that SpeechBrain listed as the newest. It is now a
draft that is synced and renamed. Test: `test_speechbrain_lists_no_half_of_a_checkpoint_that_was_saved_on_main`.
