# The layers' versions set a joiner apart

**Found by.** An independent attempt to break the latest fixes, on a real job with one kill.

**How it showed.** An object kept a copy of `model.state_dict()`, and a task later put that in a declared dict. A restarted worker then differed from the others. All residuals were written off, and it left the job.

**Cause.** [The versions](an-export-loses-the-layers-versions.md) were described within a dict or a list, and not within an object. So the joiner's copy had none, and workers compare those descriptions.

**Fix.** Only a module's own state has them, which every worker gets from its own layers.

**Cost.** An export of a copy that the script keeps in a dict has no versions, as in 0.2.0.

**Test.** `test_a_state_dict_that_has_passed_through_a_load_is_described_as_before`.
