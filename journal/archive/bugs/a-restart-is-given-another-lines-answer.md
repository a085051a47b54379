# A restart's collective was given the answer to another line's call

**Fixed**, for a script that has not been edited. **Given up** after an edit, and after a join in another thread. Found by a tester of the core.

**How it showed.** A restart skipped a warm-up loop, and its `mean` after that loop got the answer to the loop's first. Or it found a checkpoint, took another branch, and
its broadcast got the other branch's seed, under PyTorch too. Its gradients counted, and all exited 0 with a result of 10423 in place of 90.

**Cause.** A call with no entry from its own lines was given the next entry of its kind, so that a script could be edited.

**Fix.** The first workers publish a checksum of each module that their calls came through, and the lines from which they joined. If no file differs, a call of the script's own
must be from an entry's lines, or it raises `CallMismatch` and names its line. The frames outside the function that joins do not count, since `train(checkpoint)` and `train()` are
the same calls. An entry that the job has repeated never goes to other lines of the script's, even after an edit.

**Test.** The last three of `tests/test_restarts_in_unmarked_places.py`. The third guards a script that worked before.

**Cost.** A restart that makes the first workers' call from another branch used to get the right answer, and now raises. The job goes on without it.

**Still by order.** Calls that a framework makes for itself, whose lines differ on a resume; calls from another thread than the one that joined; and all calls after an edit.

**Attacked.** Restarts that branch on a checkpoint still return: under Lightning's `fit(ckpt_path=)` and Trainer's `train(resume_from_checkpoint=)`, with collectives in hooks, and with a `main()` that wraps.
One that wraps first, and then calls `train()` from either branch, raises, which is the cost above. **The tester found** that `fabric.all_reduce` was still given the other branch's answer, 2 times of 2:
the wrapper that pairs a dict's keys has a name that passes for a framework's own call.

CI found that a script's `run` passed for a thread's, so that a restart was refused if the first workers had joined in a thread. A library's function no longer matches the script's.

**Attacked again.** Restarts return if the script runs in a thread, or wraps in a pool. Another branch is refused in the main thread and in a thread that joined. After wrapping in a pool it is given the old answer, which is the limit above.

**Given up: after an edit.** A restart in another branch was given 12345 for its own 1: `test_an_edited_scripts_other_branch_is_not_given_the_first_ones_answer`. The attempt compared lines whatever the checksums,
and that test passed. But a script with one more comment at its top, which must be given the answer, and one that has taken another branch, which must not, both call from a line that the first workers did not.
So every worker that restarts after any such edit would be refused, in a job of weeks. It was undone.

**Given up**, for a join in another thread. It was tried to compare the call's whole stack there. The other branch was then refused, but so was a restart that reaches the same training function by another branch, as `fit(checkpoint)` does
(`test_after_a_join_in_a_pool_a_restart_may_come_by_another_branch_too`). With no frame shared with the join, nothing says where that function begins.
Expected to fail: `test_another_branch_is_not_given_the_first_ones_answer_after_a_join_in_a_pool`.
