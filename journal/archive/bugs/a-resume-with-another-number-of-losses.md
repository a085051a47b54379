# A resume with another number of losses crashed

**Fixed.**

**Found by.** A model that read the code.

**How it showed.** NumPy raised in the ledger.

**Cause.** A card has a position for each loss.

**Fix.** A resume gives the cards the new width.

**Cost.** None.

**Test.** `test_a_resume_with_another_number_of_losses_has_the_rest_of_the_epoch`.
