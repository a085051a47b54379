# One more trained module drops every owed sum

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** A SpeechBrain recipe resumed from an exact checkpoint with its encoder unfrozen. The head's owed sum, about one step's gradient, was gone. Nothing warned, and no write-off was listed.

**Cause.** `Hooks.load_state_dict` loads nothing if the number of rings differs. It then warns only if the checkpoint was not exact, though an exact one holds a sum to lose.

**Fix.** Where the rings differ in number, each loads the state that was saved with its weights. A state with no ring is written off aloud.

**Cost.** None.

**Test.** `test_a_resume_with_one_more_ring_keeps_the_owed_sum_or_says_so`
