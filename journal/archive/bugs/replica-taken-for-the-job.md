# `torch.distributed` covered one replica, and said nothing

**Fixed** for calls that name no group, and for installed libraries such as torchmetrics. **Given up** for `RANK`,
`get_world_size()`, and the script's own code where it names `group.WORLD`.

**How it showed.** A ported script's `dist.all_reduce` of its errors gave one replica's rate, and so did torchmetrics. Its
save under `dist.get_rank() == 0` ran in every replica, and one that replayed put step 10 over step 50
(`replica_all_reduce_covers_one`, `replica_rank0_saves_everywhere`).

**Cause.** The default group is the replica, since FSDP and ZeRO need it to be.

**Fix.** `replicas/scope.py` refuses `get_rank()`, reductions and gathers that name no group, unless PyTorch or ringsum
makes them, and gives the line. It also refuses an installed library's reductions and gathers that name the default
group, since a library that was written for DDP means the job by it.

**Test.** `calls_that_name_no_group_are_refused` and `test_torchmetrics_does_not_take_a_replica_for_the_job` in
`tests/pytorch/test_replica_habits.py`. What is given up is `test_what_is_read_from_the_launcher_means_the_job`, which is
expected to fail.

**Cost.** A script that means its replica must give `group=dist.group.WORLD`, or use `ringsum.replicas.locally()`. An
installed package, even the script's own, must use the latter.

## What was given up

We tried setting `RANK` and `WORLD_SIZE` to the job's once the group was made, on two replicas of two processes.

| the script | as it is | with the job's `RANK` |
|---|---|---|
| saves under `RANK == 0` | both replicas save | one saves |
| computes a mean under `RANK == 0`, and broadcasts it from 0 | right | **the second replica has zeros, and exits 0** |
| trains on `data[RANK :: dist.get_world_size()]` | refused in the first step | **the replicas' samples overlap, and it exits 0** |

So it trades one silent wrong answer for two. The first two rows read the same variable and need opposite answers.

An error is no better. Ordinary scripts read `RANK` for `init_process_group(rank=...)`, libraries read it for their logs, and
nothing shows what the number is used for later. `get_world_size()` must be the replica's for every device mesh. To refuse
a `torch.save` in a replica that does not lead would refuse a file for each rank, and a copy on each server's own disk.

A script that names `group.WORLD` in its own code has done what the first error tells it to do if it means the replica. A
helper that it copied from a DDP script makes the very same call, and means the job.

## Attack

Refused as they should be: `async_op`, `all_reduce_coalesced`, `all_to_all_single`, `reduce_scatter_tensor` and `get_rank(None)`. Barriers, scatters and `new_group` pass.
**Found and fixed:** `torch.distributed.nn.all_reduce`, its `all_gather` and `_all_gather_base` covered one replica in silence. They are now in the test. If `torch.distributed.nn`
is first imported after the group is made, its default names that group, which is the last case above.

A library that names the group was refused by keyword and by position, for objects too, and again at a second `compute()`. Its barrier, broadcast and
`get_rank`, a metric's `forward`, clipping, a sharded save and a full state all passed. One that sums over its own `new_group()` covers one replica in
silence. That is the same call as a library makes on a group that the script gave it for the replica.

A second reading found the giving-up sound for what the numbers mean: one variable is read for two purposes that need opposite answers. It does not cover one harm, which is
**open**: under `RANK == 0`, a replica that replays can put an older step's file over a newer one, until its replay comes to that save. Left to try: fence every replica's
`torch.save` by its round, as a leader's is. That refuses no script, but gives every such save a draft and a sync, and must not fail the job when it holds an old one back.
