# A load replaced `param_groups`

**Found by.** Comparisons with an unbroken job, and with stock DDP.

**How it showed.** A script kept its groups and set their rates. After a resume the rate stayed at 0.085, where it should fall to 0.0025. After wrapping, only rank 0's changed.

**Cause.** `Optimizer.load_state_dict` makes a new list and new dicts, and ringsum calls it after the script has named the old ones.

**Fix.** A hook inside that load refills the old list, groups, `state` and any rate that is a tensor. Doing so after the load would cut off an inner optimizer, which has been given the new ones by then.

**Test.** `test_what_a_script_names_of_its_optimizer_stays_the_optimizers`, `test_an_optimizer_around_another_goes_on_sharing_its_groups`.

**Cost.** None.
