# Residuals are written off

**Open.** A reading of 0.2.0's documents against the promise of conservation found it.

**How it shows.** A residual is dropped, logged and listed in `write_offs` in three kinds of case.

| when | cause | what would keep it |
|---|---|---|
| A machine is lost or rebooted | The residual is only in that machine's memory. | A copy elsewhere after every step, which is 16 times the bytes of a compressed gradient. Not built. |
| A checkpoint that followed no flush is loaded | A checkpoint holds no residual. | A flush before each save, which a script can ask for. Or one more gradient for each worker in each checkpoint. Not built. |
| A large spike lasts over four steps, under `Job` or the wrappers | Its error [would otherwise spoil a later step](a-spikes-error-returns-under-join.md#why-some-length-must-stay-open). | [Letting it wait](../after-a-fall.md#letting-it-wait) was tried, and spoilt the saved model. |

**Test.** `test_a_spike_of_six_steps_loses_no_residual_with_the_wrappers_tuning` is expected to fail.
