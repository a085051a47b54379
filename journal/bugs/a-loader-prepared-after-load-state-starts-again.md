# A loader that was prepared after `load_state` started again

**Partly fixed.**

**Found by.** A black-box check of the frameworks at 02a09384.

**How it showed.** A second stage's loader resumed at epoch 0, with the trained weights, in silence.

**Cause.** The places of loaders that were not prepared yet were dropped.

**Fix.** They are kept, and saved again, until a loader of that size and stage begins its loop. Matching by order was rejected: a script that leaves a finished stage out by itself would give that place to the next stage, and train nothing.

So if two places fit, or the one that fits is finished and its stage has no name, the resume raises and names the edit. That refusal comes only at a resume, since a first run loads nothing.

**Cost.** The checkpoint gains each dataset's size.

**Test.** `test_a_killed_script_ends_as_an_unbroken_one`, case `accelerates_late_loaders`, and `test_a_late_loader_takes_no_place_that_may_be_anothers`
