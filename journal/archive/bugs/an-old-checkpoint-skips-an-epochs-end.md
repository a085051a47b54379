# An older release's checkpoint skipped its epoch's last lines

**Fixed**, by an error. **Given up** under Accelerate.

**How it showed.** The tester of the operator's tools resumed checkpoints of 84b0d38. After one from an epoch's last step, that epoch's scheduler step was never made.

**Cause.** That release saved the same state in the last step as after the epoch's last lines. A state without `is_ending` was taken for the latter.

**Fix.** `Loader.load_state_dict` refuses such a state, and says how to add the key. Old states from inside an epoch load as before, with or without it.
The integrations' loaders, and a state that is loaded through the sampler, are as before, and were not tried with old checkpoints.

**Test.** `test_an_older_releases_state_of_an_epochs_end_loads_once_the_script_says_where_it_saved`.

**Cost.** A script that saved after each epoch, and resumed rightly, must change a line to resume from an old checkpoint.

**Attacked, by reading only.** No fault was found. A state of 027e0adf has `rate_hold`, so it is not refused.

**Given up under Accelerate.** The same tester resumed a `save_state` of 84b0d38 from an epoch's last step. That epoch's scheduler step was skipped, with exit 0, as it was by 84b0d38 itself.
It was tried to refuse such a state in every kind of loader. With real checkpoints of 84b0d38, that refused this one, and also the usual one from after the epoch, which resumes rightly today.
`load_state` reads the state itself, so neither script could follow the error's advice. `docs/data.md` now says how to put it right after the load. Fabric uses the plain `Loader`, and so by reading is refused; it was not run.
Expected to fail: `test_an_older_releases_accelerate_checkpoint_of_a_last_step_keeps_its_epochs_end[False]`.
