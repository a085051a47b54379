# Residuals are written off

**Partly fixed.** Under PyTorch, any large spike's [debt is written off](../stale-debts.md). With [the owed sum](../the-owed-sum.md), a pause, a framework's checkpoint and a `Job`'s with `exact_saves=True` lose nothing. The rest of this page is from before that. A reading of 0.2.0's documents against the promise of conservation found it.

**How it shows.** A residual is dropped, logged and listed in `write_offs` in three kinds of case.

| when | cause | what would keep it |
|---|---|---|
| A machine is lost or rebooted | The residual is only in that machine's memory. | A copy elsewhere after every step, which is 16 times the bytes of a compressed gradient. Not built. |
| A checkpoint that followed no flush is loaded | A checkpoint holds no residual. | A flush before each save, which a script can ask for. Or one more gradient for each worker in each checkpoint. Not built. |
| A large spike lasts over 16 steps, or four in a widened tensor, under `Job` or the wrappers | Its error [would otherwise spoil a later step](a-spikes-error-returns-under-join.md#why-some-length-must-stay-open). | [Letting it wait](../after-a-fall.md#letting-it-wait) was tried, and spoilt the saved model. |

**Fix.** Under PyTorch too, a lone large spike [travels as float32 for 16 steps](../steps-of-unequal-size.md), and so leaves nothing to write off. A rise that lasts costs 12 more such steps.

## What cannot be kept

- **A lost machine's residual.** It is the worker's gradients less what it has sent. Whoever could rebuild it to float32's precision would know those gradients to about 24 bits a value, from the 2 that have left the machine. So no scheme both compresses and keeps it.
- **What a load drops.** The residuals belong to steps that the load undoes. To deliver them would add gradients of a model that no longer exists.
- **A spike of any length.** [Some length](a-spikes-error-returns-under-join.md#why-some-length-must-stay-open) must either spoil a later step or be written off.

Two cases could be kept, and were not built. To survive a power cut, each worker would have to put 4.8 GB on its disk before each vote, for the brief's model.
A periodic checkpoint would need a flush before it, which is one float32 step of about 8 s there.

**Test.** `test_a_large_spike_loses_no_residual_with_the_wrappers_tuning`, whose spike of 17 steps is expected to fail.
