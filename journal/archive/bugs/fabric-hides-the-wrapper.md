# A Fabric script could not reach `model.step` or `flush_every`

**How it showed.** The guide told Fabric scripts to use them, and `model.is_leader`. Each raised `AttributeError`.

**Cause.** Fabric's wrapper passes unknown names to the original module, and so past ringsum's.

**Fix.** A public name that the module lacks is looked up on ringsum's wrapper.

**Test.** `tests/pytorch/test_lost_writers.py`, its `fabric` cases.

**Cost.** None.
