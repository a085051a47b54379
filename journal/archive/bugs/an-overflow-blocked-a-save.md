# An overflow in a saving step ended the job

**Found by.** A comparison of PyTorch's usual mixed-precision loop with stock DDP.

**How it showed.** `ringsum_state.state_dict()` raised that a step had committed, and again after each restart.

**Cause.** The infinities that stood for the refusal were taken for averages that await an update.

**Fix.** A refusal fills nothing as far as saves go. The stand-in is now NaN, which clipping cannot hide, and a fused optimizer passes the guard only if its scaler has really found it.

**Test.** `test_a_state_can_be_saved_straight_after_an_overflow`, `test_no_update_is_made_of_the_gradients_that_stand_for_an_overflow`.

**Cost.** None.
