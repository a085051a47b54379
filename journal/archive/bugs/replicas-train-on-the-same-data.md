# All replicas trained on the same samples

**Fixed.**

**How it showed.** A stream, a sampler with a private rank, or a default `DistributedSampler` beside a right one, gave
every replica the same batches (`replicas_train_on_same_data`).

**Cause.** The check looked for samplers of known shapes, and not at the data.

**Fix.** A digest of the inputs of each of the first 8 steps rides in the step (`replicas/batches.py`). If a replica's
processes differ and all replicas agree, all raise. Inputs that are the same on every process pass, as they would be so
under DDP too. It cannot see samples that each replica augments differently, or inputs that go round the wrapper; of
those, the ones that ask `get_rank()` are refused there.

**Test.** `replicas_with_the_same_samples_are_refused` in `tests/pytorch/test_replica_habits.py`.

**Cost.** Eight floats in each step, so replicas of two versions cannot join one job. The first 8 batches are copied to
the host and hashed. `check_batches=False` turns it off.

**Attack.** **Found and fixed:** a batch in a dataclass or in a mapping that is no dict was not looked at, and a conjugated input crashed a healthy job: `the_same_samples_are_found_in_any_batch`.
An empty batch passes. A false refusal was [fixed later](replicas-refused-by-chance.md), which changed the numbers above.
