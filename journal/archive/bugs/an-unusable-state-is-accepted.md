# `join` accepted a state that could never be loaded

**How it showed.** With one array, a dict, torch tensors or a read-only array as `state`, the job trained, and no
restarted worker could return (`unusable_state_is_accepted`).

**Cause.** Anything that was not a sequence was taken for a `SharedState`, and arrays were checked only for their
layout.

**Fix.** `join` refuses all four, and says what it takes.

**Test.** `test_a_state_that_could_never_be_loaded_is_refused_at_once`.

**Cost.** Such scripts now fail at the start.
