# Residuals are written off

**Fixed where a residual can be kept.** A reading of 0.2.0's documents against the promise of conservation found it. Each case was logged and listed in `write_offs`.

| when | now | test |
|---|---|---|
| A spike or a fall left a large debt, under PyTorch. Healthy runs had that too. | **Fixed.** [Debts are kept](../../stale-debts.md). | `test_the_wrappers_tuning_keeps_every_debt_through_owed_rounds_and_spoils_no_step` |
| A `Job` resumed from a periodic checkpoint. | **Fixed.** By default it holds [the owed sum](../../the-owed-sum.md#periodic-saves). | `test_by_default_a_periodic_save_is_exact_if_a_thousand_steps_lie_between` |
| The same with `save_every` under 1,000, or a wrapper's script that saves without `flush()`. | The script chooses. **Stock DDP** with PowerSGD loses those errors too, in silence. | `test_stock_powersgd_loses_all_errors_but_rank_0s_at_a_resume_and_repeats_that_one` |
| A script kept clearing gradients, and its steps became float32. | **Fixed.** The other tensors' residuals wait as an owed sum. | `test_a_script_that_keeps_discarding_keeps_the_residuals_of_what_it_applies` |
| A step is discarded, and the older residual of its tensors goes with it. | **Stock DDP** with PowerSGD does not keep that either, and also leaks the step into later ones. See [below](#a-discard). | `test_stock_powersgd_does_not_keep_the_older_error_through_a_skipped_step` |
| A machine is lost or rebooted, or a load undoes steps. | **Impossible**, as below. | |

## What cannot be kept

- **A lost machine's residual.** It is the worker's gradients less what it has sent. Whoever could rebuild it to float32's precision would know those gradients to about 24 bits a value, from the 2 that have left the machine. So no scheme both compresses and keeps it.
  To survive a power cut on its own disk, each worker would have to write 4.8 GB before each vote, for the brief's model.
- **What a load drops.** The residuals belong to steps that the load undoes. To deliver them would add gradients of a model that no longer exists.

## A discard

The script has asked that no part of the step be applied, so its error must go. The residual from before that step could in principle stay, and this is a limit and no proof.
A worker has two versions, and each attempt overwrites the older. That can come before the discard: a late member relays the next step before its caller has seen this one, and a wrapper makes an owed round inside `backward()`.
So keeping it for every worker takes a third version, of 6 bytes a value, which was not built.
