# A restart's deletions got past the audit hook

**Fixed**, and **Given up** for a job that the store has forgotten and that cannot reach it.

**How it showed.** In an attack on [the hook](a-restart-deletes-a-save.md). A restart's `rmtree(ignore_errors=True)` took files out of a draft that was
being written, and that save was then confirmed without them. It deleted every save while the store was down, and one that was less than a
second old. It wrote over the weights in a merged folder.

**Cause.** The hook knew only the names of saves, as of up to a second ago. It took a store that did not answer for one with no job, and then
stopped for good. Of a merge it knew only the folder.

**Fix.** Other processes' drafts and switches are kept, and folders too. The job is asked again about a file that has changed since it was last
asked. A merge's writer reports its entries before it renames them, and those are what is kept. While the store is down, a line that would destroy what
looks like a checkpoint waits for it, as the join would. That is a file of `torch.save` or safetensors, or one with a checkpoint's suffix, or
the deletion of a file beside such a one. After `RINGSUM_JOIN_TIMEOUT` it raises `JoinError`.

A store that had just come back empty, or a job whose members did not answer, still looked like a first start, and one such answer ended the watch for good. Such a line now also waits while a member of the
stored run is silent and does not refuse, unless the launcher or `RINGSUM_REPLACE_AFTER` says that the run is gone. If the store holds no run it waits 6 s, in which members look at the store three times. They put back
only the address of a host, and no view, so that host is asked.

**Given up** if the store is empty and no member reaches it. The process then sees just what a first start sees: the same environment, an empty store, and old checkpoints, which that may clear. It cannot wait for
`join` to tell, since a first start's `join` comes after this line, and the others wait for it. A mark beside the save would tell only that some run wrote it whose members are now silent, as after every requeue. A save of another
format is kept during these waits only by its extended attribute, or every first start would wait to replace its log. Nothing is kept if the coordinator is given only by keyword, which comes after the line.

**Test.** `tests/test_kept_saves.py`, with `test_a_restart_waits_for_the_job_to_refill_a_store_that_is_empty` and `test_a_restart_deletes_no_save_while_the_jobs_members_are_silent`.
`test_a_restart_deletes_no_save_while_the_store_has_forgotten_the_job` is expected to fail.

**Cost.** A first start that destroys a checkpoint before it joins waits 6 s, once. After a run whose machines have gone silent it waits for half of the new workers, or for 600 s.
A script that deletes old checkpoints and only then starts its own coordinator must swap the two. A restart that writes a file which
a merge also writes now raises, until the line is guarded. A set-up that replaces other files while the store is silent loses 4 s in every 30.
A save's report has one more field, and the published names are a list.

**Attack.** By reading, and one test. **Found and fixed:** the hook passed over a link that leads nowhere. In a switch, each name that only the new save has is such a link
until `current` turns. A restart's `rmtree` took those, and the save was confirmed without them. They are now kept as any entry is, at no cost
(`test_a_restart_takes_no_new_name_from_a_switch`). Only read, and not reproduced: a restart that has heard from the job once does not wait for a store that then goes
down, so of a later save it spares only PyTorch's files, and only from deletion. And the one member that it asks may have missed a save.

That fix was attacked in turn. Before each of the 16 renames of a switch, with and without a merge, a restart ran `rmtree`, or tried to delete, move, `rm` and truncate every entry, hidden ones too. The save was whole each time.

The wait for silent members **had caused a bug**. It raised after `join_timeout`, which is shorter than the silence that ends a run, so a relaunch at new addresses whose set-up removed a stale file never started
unattended. It now waits the silence out, and goes on at once when half of the workers are at a rendezvous (`test_a_relaunch_over_silent_machines_gets_past_a_deletion_with_nobody_watching`).
`mv -t` into a folder of saves, and `rm *` after a `pushd`, were falsely refused, and now run.
