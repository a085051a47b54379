# A `join` that was interrupted and retried started a new run from half a copy

**Fixed.** A tester suspected it from reading.

**How it showed.** Ctrl-C struck a restart's `join` in its copy, and the script called it again once the other worker had restarted too. The two began a new run with different weights, and exited 0.

**Cause.** Only the first call knew that it had written into the script's arrays.

**Fix.** That call leaves a digest of them. A later one that is given no copy, and finds the same digest, raises `JoinError`. Wrapping the same PyTorch module again raised already.

**Test.** `test_a_join_that_is_retried_starts_no_run_from_half_a_copy`. The first case now raises.

**Cost.** Such an interrupt takes one pass over the state to come out. A script that sets a part of its state anew is trusted to have set it all.

**Attacked**, by reading, and by running the first case again, which raised. Nothing was found.

CI found that every later `join` of the process then read its whole state. Only that worker's next one does now.

**Attacked again**, with a signal in a real copy. A plain retry is refused each time. One under another name, or after a join with no state, then started a run from half a copy. Both were refused before that last change.

That change is undone. The digest is kept for the life of the process, whatever the name or coordinator, and each test now starts with none. The tester's script is refused in all three cases:
`test_half_a_copy_starts_no_run_under_another_name_or_after_another_join`. So after such an interrupt, each later `join` reads its whole state once.
If the interrupted copy had changed no byte, a new run from that very state is refused too, until the process restarts.

**Attacked again**, with a signal in a real copy. That cost was real for a state that begins with a frozen part: even after a retry had had a whole copy, a next job from the fresh state was refused, where it ran before. Nothing was lost.

That is fixed. The digest is now forgotten once that state has had a whole copy, so that it may be set anew for another job: `test_a_state_that_has_since_had_a_whole_copy_may_be_set_anew_and_start_a_run`.
That was attacked by reading only, which found nothing.
