# A restart's deletions got past the audit hook

**Fixed**, but for a job that the store has forgotten or that does not answer, which is **Open**.

**How it showed.** In an attack on [the hook](a-restart-deletes-a-save.md). A restart's `rmtree(ignore_errors=True)` took files out of a draft that was
being written, and that save was then confirmed without them. It deleted every save while the store was down, and one that was less than a
second old. It wrote over the weights in a merged folder.

**Cause.** The hook knew only the names of saves, as of up to a second ago. It took a store that did not answer for one with no job, and then
stopped for good. Of a merge it knew only the folder.

**Fix.** Other processes' drafts and switches are kept, and folders too. The job is asked again about a file that has changed since it was last
asked. A merge's writer reports its entries before it renames them, and those are what is kept. While the store is down, a line that would destroy what
looks like a checkpoint waits for it, as the join would. That is a file of `torch.save` or safetensors, or one with a checkpoint's suffix, or
the deletion of a file beside such a one. After `RINGSUM_JOIN_TIMEOUT` it raises `JoinError`.

**Open.** A store that has just come back empty, or a job whose members do not answer, looks like a first start, which may clear its folder.
Left to try: have the writer leave its job's address beside the save, and wait while members are silent and do not refuse. A save of another
format is not kept while the store is down, and nothing is kept if the coordinator is given only by keyword.

**Test.** `tests/test_kept_saves.py`, in which `test_a_restart_deletes_no_save_while_the_store_has_forgotten_the_job` is expected to fail.

**Cost.** A script that deletes old checkpoints and only then starts its own coordinator must swap the two. A restart that writes a file which
a merge also writes now raises, until the line is guarded. A set-up that replaces other files while the store is silent loses 4 s in every 30.
A save's report has one more field, and the published names are a list.

**Attack.** By reading, and one test. **Found and fixed:** the hook passed over a link that leads nowhere. In a switch, each name that only the new save has is such a link
until `current` turns. A restart's `rmtree` took those, and the save was confirmed without them. They are now kept as any entry is, at no cost
(`test_a_restart_takes_no_new_name_from_a_switch`). Only read, and not reproduced: a restart that has heard from the job once does not wait for a store that then goes
down, so of a later save it spares only PyTorch's files, and only from deletion. And the one member that it asks may have missed a save.
