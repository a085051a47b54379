# A paused replica mixed two steps' shards, and the resume accepted them

**How it showed.** A leader was paused in a distributed checkpoint, and later wrote one shard over its successor's
(`paused_leader_mixes_shards`).

**Cause.** Nothing fenced the write, and the digest in `ringsum_state` covered only the first process's first rows.

**Fix.** `model.save` has all of a replica's processes fill one draft, which is fenced. For a script that writes its own
folder, the digest now samples the whole of every parameter, as it does for a model that is not sharded, and a replica
refuses a mismatch whatever step the optimizer has. That the old checkpoint is gone cannot be helped there. The
reproducer was run with `group=WORLD` given to `get_rank()`.

**Test.** `a_writer_is_lost` in `tests/pytorch/test_replica_saves.py`, killed and frozen at seven stages, and
`shards_of_two_steps_are_not_resumed_from` in `tests/pytorch/test_replica_habits.py`.

**Cost.** A sharded checkpoint of an earlier version has another digest. Set `model.step` after loading it, once.

**Attack.** A process of the leading replica was killed in a job that saved and rotated at every step, whole, sharded and under ZeRO. Two checkpoints were left, and the result equalled every process's weights.
