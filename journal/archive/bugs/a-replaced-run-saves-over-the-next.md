# A replaced run put an old step over the next run's result

**Fixed**. **Given up** in part for a run that also cannot reach the store.

## How it showed

A tester of operations froze all workers between a step and its `model.save`, and requeued the job. The new run saved step 100 and exited 0. The old one woke, agreed on its save of step 20, and renamed that over it.
An old run that was only cut off from the store did so again and again.

## Cause

A ring that has stopped its steps still carries collectives, and only a leader's own `torch.save` asked whose run the store holds. That too wrote if it got no answer.

## Fix

`replaced.py`. The writer asks the store once its draft exists, and before it fences or renames. A run that begins after that answer lists the draft, and takes it away.
With no answer the writer goes on if no unknown draft lay beside its own, and the name is free, holds what this process left there, or is older than this process. Otherwise it waits for the store.
`accelerator.save()` does the same. `save_model()` and `save_pretrained` ask after the write, and with no answer wait if another run has marked the folder since this process began.
A leader's own `torch.save` waits at a file that it wrote and another has changed. If its run has had no other leader, it also waits at a checkpoint that is newer than its process and not that one's.

## Given up

With no store, the old run may still remove or replace its own saves, from which the new one may have resumed. A leader that has taken over may `torch.save` over a name that it never wrote.
Only the store tells such a run from one in an outage, which must go on saving. Both were tried with a wait for the store. Each rotation in a plain outage then stalled for half of the timeout and removed nothing,
and a successor lost its first save over each file of its predecessor's. A run that has only read a checkpoint leaves nothing on the disk to go by.

Those are `test_a_replaced_run_with_no_store_removes_nothing_that_the_next_has_resumed_from` and `test_a_replaced_successor_with_no_store_spoils_no_file_of_the_next`.
A forked child has [a file of its own](a-replaced-runs-child-saves-over-the-next.md).

## Test

`tests/test_replaced_runs.py`, `test_a_replaced_run_of_accelerate_spoils_no_file_of_the_next`, and the tests `..._with_no_store_...` of a leader's own saves. One for each case above is expected to fail. They stand in for the store's answers.

## Cost

One read of the store for each save and each removal, or 1 s while it is down. In an outage, a save over what another writer left, or over a folder that the script has since added to, waits for the store.
After half of the collectives' timeout it fails, and keeps its draft. `save_model()` and `accelerator.save()` then raise, and a leader's `torch.save` is passed over, which fails the job.

## Attacked

Files, folders, merges and Trainer's checkpoints were saved with the store down. **A tester of this fix found** that a job failed if its writer had died, and the store went down before the next save: the new writer took its own run's file for
another's. A writer's last report now tells all what it has left (`test_with_no_store_a_new_writer_replaces_what_its_own_run_has_saved`). One that was away for that save still waits for the store.

**A tester of that fix found** that it failed a save which used to succeed. A restart heard of the set-up's save of `last`, took the job's later file for another run's, and in an outage waited and raised.
What a worker has heard is now kept apart from what it has left, and can only end a doubt (`test_with_no_store_word_of_an_older_save_holds_up_no_writer`).

A tester of the fix found that `accelerator.save()` in a forked child raised, since it could not ask the store, so that a healthy job ended well without the file. A child then went without that guard, until it could ask by itself
(`test_accelerate_saves_in_a_forked_process`). A thread does. The freeze before a lone save's rename has [a file of its own](a-lone-save-freezes-before-its-rename.md).
By reading, a first leader also waits in an outage at a checkpoint that its own script has copied there.

In a forked child `accelerator.save()` and `save_pretrained` held, but [`save_model()` raised](save-model-raises-in-a-forked-child.md).
Keeping what was heard apart was attacked with a pause, a kill and an outage, and the save went through. By reading only, a leader's own rename waits in an outage if it once saved that name, and another has since.
