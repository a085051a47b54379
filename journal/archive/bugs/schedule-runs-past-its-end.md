# Steps that faults added ran a schedule past its end

**How it showed.** A cosine climbed again, and OneCycleLR raised before the final save: under `range(loader.epoch, n)`,
after a resume in the added steps, and after an overflow in an epoch's last step.

**Cause.** The hold on the rate needed `epochs()` to know the end, was not in the Loader's state, and did not count the
step that follows a refused last one as added.

**Fix.** Without `epochs()`, any epoch may be the last, so a falling rate is held if it would turn round at a whole
number of epochs while the data is behind. The hold is saved with the Loader. After a refused step the workers gather
the notes that it lost, so no step is added.

**Test.** `test_a_rate_is_held_in_added_steps_in_any_loop_and_after_a_resume`,
`test_an_overflow_in_an_epochs_last_step_adds_no_step_to_a_schedule`, in `tests/pytorch/test_right_data.py`.

**Cost.** The state has a new key, `rate_hold`. Outside `epochs()`, a cyclic schedule of the script's own that turns at
an epoch's end waits for the data to get there. With a sampler of the script's own, each refused step costs one small
gather.

**Attack.** Read, and no way round it was found. No variant was run for it alone, only random scripts under random
faults.
