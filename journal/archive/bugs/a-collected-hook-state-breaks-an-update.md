# A collected `HookState` makes another optimizer's step raise

**Fixed.**

**How it showed.** Once in CI, the job behind `tests/pytorch/test_parity.py` failed on the simulated device. Its output was not kept. Its files
show that it died in the last case, under plain DDP. A trace of a run that passed shows that the garbage collector takes the `HookState` of the case before
in just that part of the job, at an allocation that depends on timing. The job itself was not seen to fail again.

**Cause.** `HookState` put two hooks into PyTorch's global lists of optimizer hooks, and a finalizer removed them. PyTorch walks those lists in every
`optimizer.step()`. A collection during the walk raised `RuntimeError: OrderedDict mutated during iteration`. `progress.py` had met the same trap, and only
it had been mended.

**Fix.** `torch/updates.py` gives PyTorch two hooks that stay for good. Each runs a copy of a list of ringsum's own.

**Test.** `test_an_update_survives_the_collection_of_an_old_hook_state` collects inside a step, and raised that error before the fix.
`launching.run` now puts the workers' last errors into its assertion, so that CI's summary names the cause of such a failure.

**Cost.** None.

**Attack.** The copy was made by `dict.copy()`. In Python 3.11 a collection inside that call leaves the copy with a wrong length, and the step raised
`dictionary keys changed during iteration`. It is far rarer than the first, but the same trap. The hooks are now put in a list:
`test_the_hooks_of_updates_survive_a_collection_at_any_allocation`.
