# Under `join`, a spike's error spoils a later step

**Fixed by [two accounts](../two-accounts.md): no step takes more than its own size allows. Only a flush that the caller asks for delivers a spike's error.** It was a known limit, which a check on real processes showed at a7a2fd91.

**Steps of zeros no longer deliver it either.** At 02a09384 the ninth in a row did so by default, unless the sums went through PyTorch. A reading of the guides found that. `drains` is now off unless a job asks for it.
The test is `test_under_join_steps_of_zeros_do_not_deliver_a_spikes_error`.

**To save or stop without that,** a `join` script calls `ring.request_owed_round()`, or `ring.feed_optimizer()` once. That round delivers nothing, and the checkpoint holds the residuals' sum.
docs/interface.md shows it, and no guide or example flushes into an optimizer. The test is `test_under_join_a_stop_by_an_owed_round_keeps_a_spikes_error_out_of_the_model`.

**A flush that delivers cannot avoid it**, with two accounts or any other codec. By conservation its sum is the step's gradients plus all residuals, so its error *is* the residuals' sum. After a spike of norm *S* at *b* bits, that has
a norm of at least *S*/2^*b*, less what later steps have repaid. A step of norm *s* whose error stays within *c·s* repays at most *c·s*. So *n* steps later the flush's error is at least *S*/2^*b* − *n·c·s*.
Only a write-off, or not delivering, gets below that.

The rest of this page is about the earlier codec.

**How it showed.** After a spike of 1e6 in a tensor's first step, or for five steps, a later step's error was 7e5 times its sum. After one of 100 times, a restarted worker brought a second such step.

**Cause.** From its fifth step a rise counted as usual, and was quantized. A flush then took its error back at once, in silence.

**Fix.** A rise that follows calm steps stays outliers, and so float32, for up to 16 steps.

**Cost.** Each such step sends 18 times its usual bytes, and none does once the rise has ended. A rise that lasts has 12 more of them than at a7a2fd91.

## Why some length must stay open

With conservation, the errors of all steps so far add up to minus the residual, and a requested flush leaves no residual. So if a rise ends with a residual of norm *R*, the errors of the *n* steps up to the next flush add up to that residual, and one has a norm of at least *R*/*n*.

At *b* bits a value, no code gets Gaussian sums of norm *S* nearer than *S*/2^*b*, so *R* is at least that if the rise's last step has *b* bits. A rise of 1e6 thus needs 20 bits in its last step, for an error of one small sum.
But no codec knows which step is the last. Unless it is to spend those bits for good after every rise, it must narrow at some step, and the rise may end just then. The number 16 only sets what that insurance costs.

A job that starts high is the same case, with no rise to warn of it. Sending its first *k* steps as float32 moves the fault to a spike of *k* + 1 steps.

By the same bound, no codec can both keep a large spike at 2 bits and keep its error out of later steps, unless it gives up conservation.

## What failed

| tried | result |
|---|---|
| [Letting the residual wait](../archive/after-a-fall.md#letting-it-wait) | The error moved into a checkpoint's flush, and spoilt the saved model. Undone. |
| [Letting it wait for 32 steps in a widened tensor](../archive/steps-of-unequal-size.md#what-failed) | The same error came later. Not kept. |
| A job's first step as float32 | After 1e6 in that step, the worst error was 0.66 times a sum. After two such steps it was 5.7e5. Not kept: every job would send 16 times the bytes in its first step, and only this one check was run on it. |
| Twelve flushes at 32 bits after a rise's fourth step (47f06614) | They could not see the rise end, so they let the next burst be quantized. They also [followed a sparse table's first steps](../archive/bugs/a-sparse-table-passed-for-a-rise.md). Undone. |

`tuning={"stale_above": 16}` writes the error off instead.

**Tests.** `outliers::a_large_rise_of_up_to_16_steps_leaves_no_error_to_take_back`, and `test_a_worker_that_was_away_after_a_rise_brings_no_noisy_step`, whose rise of 30 steps is expected to fail.
So is `test_under_join_a_spike_in_the_first_step_spoils_no_later_step`. `test_an_early_spike_leaves_nothing_for_a_checkpoints_flush` guards against letting the residual wait.
