# Stock PowerSGD aborted a test's process

**Fixed.**

**Found by.** The full check, once.

**How it showed.** A process of the test suite aborted in the test after `test_stock_feedback.py`. It did so again in 2 of 24 runs side by side, with "Resource deadlock avoided".

**Cause.** That file ran stock PowerSGD in the suite's own process, and destroyed its group. By the message, a thread of Gloo's then dropped the last reference and joined itself. No code of ringsum's takes part.

**Fix.** Both tests train in a child, which exits without destroying the group. Their assertions are unchanged.

**Cost.** A second or two.

**Test.** The two in `tests/pytorch/test_stock_feedback.py`
