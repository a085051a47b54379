# A sharded leader saved only its first process's shards

**How it showed.** `if model.is_leader: torch.save(model.state_dict(), ...)` wrote half of the values, with exit 0
(`sharded_leader_saves_half`).

**Cause.** A DTensor is pickled as its local part.

**Fix.** `model.save(state, path)` makes sharded tensors whole. For a script's own `torch.save`, a reducer for DTensor
notes the file. Unless every process has written a file of its own, the next step raises, or the job fails at its end.

**Test.** `a_save_of_one_shard_fails_the_job` in `tests/pytorch/test_replica_habits.py`, and
`a_save_that_fails_on_one_process_fails_on_all_and_keeps_the_last` in `tests/pytorch/test_replica_saves.py`.

**Cost.** The writer's first process holds the whole state in host memory. Shards that are pickled by other means, or on
another thread, are not seen.

**Attack.** Shards in a dataclass or a `UserDict`, and a whole sharded module, fail the save aloud. A tuple of states is saved.
**Found and fixed:** if the processes' dicts had different orders, as when made from a set, `model.save` joined the shards of different tensors of one shape, in silence: `a_state_is_saved_right_in_any_order`.
