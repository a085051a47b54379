# A matrix of one row has no column scales

**Partly fixed.**

**Found by.** A black-box check of the compressed sum at 02a09384.

**How it showed.** A logistic regression on 1,024 features that differ 30-fold ended 5.7% above float32's loss.

**Cause.** One row is a vector, so 64 neighbours share a scale and their noise. A scale for each value would take more bits than the value.

**Fix.** Under `compression=`, a model of up to 4,096 values has 8 bits. Such a model never had 16x, since its votes and headers outweigh its gradients.

**Cost.** This job gets 1.4x, where it had about 2x.

**Test.** `test_a_plain_recipe_ends_near_float32[one-row]`. Left: a longer vector still shares its noise. `test_quiet_columns_get_noise_near_their_own_size[one row]` is expected to fail. `tensor_bits=` avoids it.
