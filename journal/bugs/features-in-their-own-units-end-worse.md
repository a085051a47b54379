# Features in their own units ended worse

**Fixed.** Where the optimizer is not corrected, about 1.4% remains.

**Found by.** A black-box check of the compressed sum at 02a09384.

**How it showed.** A classifier whose features have sizes from 0.03 to 30 ended 6.2% above float32's loss.

**Cause.** Scales were norms to the power 0.75, and stopped at 2^-8. So quiet columns got many times their own size in noise.

**Fix.** Below 2^-4.5 a scale follows its norm fully, down to 2^-12.

**Cost.** The format changed. Its bytes did not.

**Test.** `columns_that_differ_three_thousandfold_all_get_noise_near_their_own_size`, and `test_a_plain_recipe_ends_near_float32[units]`
