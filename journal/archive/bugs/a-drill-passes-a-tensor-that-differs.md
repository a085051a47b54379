# A drill passes a logged tensor that differs

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** A confusion matrix of 40 by 40 differed after the resume, and the drill passed.

**Cause.** It compared a tensor's text, which has only its corners, to four decimals.

**Fix.** It writes every value, and shows those around the first difference.

**Cost.** None.

**Test.** `test_a_difference_in_the_middle_of_a_large_logged_tensor_is_found`.
