# `torch.distributed` covered one replica, and said nothing

**How it showed.** A ported script's `dist.all_reduce` of its errors gave one replica's rate. Its save under
`dist.get_rank() == 0` ran in every replica, and one that replayed put step 10 over step 50
(`replica_all_reduce_covers_one`, `replica_rank0_saves_everywhere`).

**Cause.** The default group is the replica, since FSDP and ZeRO need it to be.

**Fix.** `replicas/scope.py` refuses `get_rank()`, reductions and gathers that name no group, unless PyTorch or ringsum
makes them, and gives the line. To answer for the job instead was rejected: `get_world_size()` must stay the replica's
for a device mesh, and a job's rank beside a replica's size would split data wrongly in a new way. **Open:** the
variable `RANK`, and a library that names `group.WORLD` itself, as torchmetrics does. `init_process_group` needs the
first to be the replica's, and a call with the second cannot be told from one that means the replica.

**Test.** `calls_that_name_no_group_are_refused` in `tests/pytorch/test_replica_habits.py`. The open part is
`test_what_is_read_from_the_launcher_means_the_job`, which is expected to fail.

**Cost.** A script that means its replica must give `group=dist.group.WORLD`, or use `ringsum.replicas.locally()`.

**Attack.** Refused as they should be: `async_op`, `all_reduce_coalesced`, `all_to_all_single`, `reduce_scatter_tensor` and `get_rank(None)`. Barriers, scatters and `new_group` pass.
**Found and fixed:** `torch.distributed.nn.all_reduce`, its `all_gather` and `_all_gather_base` covered one replica in silence. They are now in the test. If `torch.distributed.nn`
is first imported after the group is made, its default names that group, which is the open case above.
