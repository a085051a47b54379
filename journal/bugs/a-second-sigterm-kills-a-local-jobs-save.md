# A second SIGTERM kills a local job's save

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** Under `-n 2 --grace 120`, a second SIGTERM ended the workers in their save.

**Cause.** `-n` took any second signal for impatience, and a fleet only a second Ctrl-C.

**Fix.** Both have the fleet's rule.

**Cost.** To end workers at once, send SIGINT or SIGKILL.

**Test.** `test_a_second_sigterm_does_not_cut_a_save_short`.
