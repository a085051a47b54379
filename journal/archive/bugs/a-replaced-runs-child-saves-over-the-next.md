# A replaced run's forked child saved over the next run's file

**Fixed.** **Given up** for a child that also cannot reach the store.

**How it showed.** In a test, left by the developer of [a child's save](save-model-raises-in-a-forked-child.md). The child of a run that had been replaced called `accelerator.save()` or `save_model()`, and replaced the next run's file.

**Cause.** Only the ring could ask the store whose run it holds, and a child has no ring.

**Fix.** The child asks through an `Observer` of its own, once its draft exists. It may outlive a parent that has finished, and gone on to its next job. So `close()` sets a byte that children share, and such a child saves.

**Test.** `test_a_replaced_runs_forked_child_spoils_no_file_of_the_next`, and with a real store `test_a_child_that_outlives_its_run_saves_only_if_that_has_finished`.

**Cost.** One read of the store for each save of a child, or its timeout. A page of memory for each ring.

**Given up** if the store does not answer, refuses the old secret, or may have come back old. It was tried to let the child wait at a doubtful file, as its parent does. That passed `test_nor_does_a_child_with_no_store`, which is now expected to fail.
But what a child has written dies with it, so the next child takes that file for another run's. In a plain outage the second of two saves to one name waited, raised in the child, and left the older file, in a job that exited 0.

**Attacked.** 160 children saved in turn while a job trained, and none failed. With the store paused a save took 4 to 8 s, and with it dead no longer than usual. The child of a killed run left the next run's file alone.

**The child of a run that ends by `sys.exit(1)`** is fixed too. That tester found it. The close at exit cannot see the code, takes the run for finished, and sets the byte, so the child replaced that file.
A first attempt set the byte only at a close before the process had begun to exit. That spared the file. But the child of a run that had exited 0 then lost its save once the next had begun, which failed both `finished` cases of
`test_a_child_that_outlives_its_run_saves_only_if_that_has_finished`. So it was undone. The two runs differ only in their exit code, which Python's exit handlers cannot see.
The native handler can, and now sets a second byte that children share. It takes glibc, as the store's note of that exit does. Test: `test_a_child_of_a_run_that_exits_1_spoils_no_file_of_the_next`.

**That fix lost a save, which is mended.** A tester of the fix found it, with worker and store as separate processes. A script finished one job, forked a child to save it, ran a second job, and exited 1. The child raised, where at d4c1f8fa it saved.
The exit code was held against every run of the process. Now a run that was closed cleanly has finished for good once its process joins another. With exit code 0, or with no second job, the child saved both before and after.
Test: `test_a_child_of_a_finished_job_saves_though_its_parents_next_has_failed`.

**That mend was attacked** by a tester of it, with one worker and the store as separate processes, against d4c1f8fa. The child saves, as it did then, if the ring is closed twice, and the parent runs two more jobs and exits 1, or is killed in its second.
The child of a run that exits 1 with its ring open is still refused once the next has run.
**Open:** if the parent closes its job, runs the next as another program, and exits 1, the child raises and its save is not made. It saves with exit code 0, and did with either at d4c1f8fa. Only a `join` in the same process marks a run as finished for good.
The cause is the fix for `sys.exit(1)`, so to undo the mend would not help. `test_so_it_does_if_that_next_job_is_another_program[1]` is expected to fail.
