# A restart deletes the saves of a job that is named by `job=`

**Fixed while the job runs, and open after that.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes if `RINGSUM_JOB` gives the name.

**How it shows.** Rank 0 clears its folder, and then calls `join(..., job="fold-1")`. It is killed after the save of the result, and restarted by a launcher other than `ringsum run`.
Its set-up deletes that save, and all exit 0 (P8, P59). The coordinator and the rank are in the environment, which is all that the documents ask.

**Cause.** Before `join`, the keeper knows only the name that the environment gives. The store holds no such run, so after 6 s the deletion goes ahead.

**Fix.** `join` leaves the worker's last four such names in the store, under the environment's. If the environment's job gives no notes, the keeper asks those jobs' members, and spares the saves that they list.

**What is left.** If no member answers, or the store has lost the names, the deletion still goes ahead. To wait then, as for the environment's job, was not tried. By reasoning it is unsafe: the names may be of other scripts
that share the store, which is what `job=` is for, so a healthy launch would wait for workers that never start again, and raise.

**Tests.** `test_a_restart_deletes_no_save_of_a_job_that_is_named_by_an_argument`, whose first workers now have a launcher's environment, as in the script that showed the bug. `test_nor_once_that_job_has_ended` is expected to fail.

**Attacked** by a tester of the fix, with two workers a job as separate processes, against d4c1f8fa. The script that showed the bug now keeps its result. Beside a named job that was running, killed or paused, another job cleared
2,000 files of its own in 6.9, 6.2 and 8.4 s, where it took 6.1 s.

**The fix refused a correct script.** A second job's set-up moved the first job's save, while that job ran, or while one of its workers had yet to close. It raised as a restart, and its job never began. Before, all exited 0.
The names are now kept for each script's file name, so another script is not refused. Nor is one kept from those saves, as none was before.
**Open:** a second launch of the same script is still refused. Nothing is lost, and the fix saves a checkpoint, so it stays. Test: `test_the_next_job_may_move_a_save_of_one_that_is_named_by_an_argument`, whose case `the same` is expected to fail.

**The names for each script were attacked** by a tester of that mend, with two workers a job as separate processes, against d4c1f8fa. A killed worker's restart spares the save, which it then deleted, also under `python -m`,
with a file name of 200 letters, and with a space, a quote and an accent in it. Another script moves the save, as it did then.
**Open:** a restart by a script of another name deletes the save. It did at d4c1f8fa too, but not just before this mend. A script that resumes seldom clears its folder, so the mend stays. Test: `test_a_restart_by_another_script_deletes_no_save_of_a_named_job`.
**Open:** another script is still refused if it has that file name in another folder, or if both are run by `python -m` from a package that imports ringsum, where `sys.argv[0]` is still `-m`. With an empty `__init__.py` it passes, and at d4c1f8fa all did.
Nothing is lost, and to undo the mend would not help. Test: `test_another_module_of_a_package_may_move_a_save_of_a_named_job`. Both are expected to fail.
