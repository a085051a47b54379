# After an interrupted save, one under another name raised

**Fixed.**

**How it showed.** Ctrl-C came while the writer wrote. The script caught it and saved `interrupted.pt`, which raised `CallMismatch`.

**Cause.** After an exception the next call had to be the same collective, since the first save's agreements are on record.

**Fix.** If the next call of that step is not a save of the same path, the worker first makes the rest of the interrupted save's calls,
and says in them that it will not write. A worker that was not interrupted then writes it, and the removal follows as usual. If all
were, the save is dropped and nothing is removed. The function is never called again.

**Test.** `test_a_script_that_is_interrupted_in_a_save_can_save_under_another_name`, and
`test_a_save_that_is_interrupted_anywhere_is_followed_by_other_calls`, for the writer alone and for all. Three processes that were sent SIGINT in a save
raised before the fix, and now save under the other name.

**Cost.** A save's offer has one more field. A dropped save's draft stays until the next save or removal of its name.

**Attack.** Read, and the three processes were run again on the merged code.
