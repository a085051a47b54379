# With `RINGSUM_START_OVER=1` left set, a restart after the job's end deleted its checkpoints

**Fixed**, with the other cases in which [a restart passed for the next job](a-restart-after-the-end-deletes-the-result.md).

## How it showed

The check of the promises found it (`saves`, seed 756646891), not under `ringsum run`. The leader saved with `torch.save`, and rank 0's set-up cleared the folder. That rank was killed at step 123 of 150.
Its restart came to that line half a second after the others had ended, deleted the only checkpoint and the result, and logged nothing. The job exited 70, and said to resume from that checkpoint.

## Cause

The guard guessed whether a process was of the next job: from that variable, which a restart inherits, from who had closed, from a Gloo group, and from a listener at an old address.

## Fix

One rule replaces those guesses. A new run takes all the workers, so until all have started again, this one may be a lone restart. At `import ringsum` a worker writes under `started/<name>` its script's name, and
the incarnation that the stored view has for it, unless that one still answers. A line that would destroy a file waits until that is so for the run's other workers, or 16 of them, or until they are at a rendezvous.
A restart that joins has a new incarnation, so its entry means nothing later. A script that has never run under this name, where another has, is no restart and does not wait.

## Test

In `tests/test_restarts_after_the_end.py`: `test_a_restart_that_inherits_leave_to_start_over_deletes_no_save`, `test_another_launchers_restart_deletes_no_save_of_a_run_that_it_had_closed`,
`test_a_lone_restart_deletes_no_save_if_none_closed_or_if_many_did`, `test_what_a_live_worker_has_started_is_no_company_for_a_later_restart`, `test_another_program_is_neither_a_restart_nor_company_for_one`.

That seed was run again. The restart came after the end once more, and raised at that line.

## Cost

A worker's import reads the view and writes one key. It waits up to 5 s for a store that is silent, and 0.5 s for a silent predecessor. The next job's deletions wait for the slowest import.
They raise `JoinError` if the others wait outside ringsum and either have not imported it, found the store down when they did, or run another script. So do those of a tool that is run alone, in a worker's environment, for the second time.

## Attacked

Next jobs of 2, 3, 4 and 64 workers cleared their folders, on etcd and under `ringsum run`. **A tester of this fix found** that a restart passed for a new script, and deleted the result, if the coordinator had restarted in mid-run
and another program had since imported ringsum under that name, as in `python prepare.py && python train.py`. Now only a program that started before the run's worker counts as what that ran, and one that starts beside a live worker
writes nothing (`test_a_restart_is_no_new_program_for_a_store_that_knows_only_of_a_tool`). By reading, a tool that is run alone after a job whose store has lost those keys waits and raises too.

**A tester of that fix found** the same loss with no restart of the store: it had noted a tool, and was paused for the worker's own import. A restart after the end then passed for a new script, and deleted the result.
A worker whose start went unanswered now tells the store once it has joined (`test_a_worker_whose_start_the_store_missed_says_what_it_runs_once_it_has_joined`), which costs it one read and one write.
By reading, and not shown: that word is lost too if the store fails again just then, and a tool that starts while the store is empty, before a member has put the view back, also counts as the worker's program.

That fix was attacked with a store that was down or paused at the import, and with a fork before the join. Each time a lone restart spared the result, and next jobs of the same script and of another cleared it.
