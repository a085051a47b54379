# After a forward pass, a task changed FSDP's gathered copies

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** One task logged a sample, and the next unfroze the model. The root's layer never trained.

**Cause.** A forward pass leaves the root's whole copies in `parameters()`.

**Fix.** In `update` and in tasks, the outermost forward pass reshards what it has gathered. So does the end of each.

**Cost.** Two hooks for each sharded module are added and removed in each update. A task that calls a root's layer after the root must call
`unshard()` first.

**Test.** `test_a_task_changes_the_sharded_weights_after_a_forward_pass`.
