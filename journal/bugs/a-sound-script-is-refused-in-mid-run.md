# A sound script is refused in mid-run

**Open.**

**Found by.** A reading of the journal of 0.3.0.

**How it shows.** A task calls `optimizer.load_state_dict(best)` with no copy, or a score decodes and then runs a sharded model. The job is refused when that first happens, which may be late. One corrupt file also ends a job that has no `drop_on=`.

**Cause.** The load makes the optimizer [share memory with the state](../loading-a-scripts-objects.md), which a restart would part. Processes that [decode for unequal times](../whisper-on-a-mesh.md) come to different layers. A corrupt file [cannot be told from an outage](../job-bad-batches.md).

**Fix.** None was tried. The header could record the sharing, and a replica could serve two different gathers at once.

**Test.** `test_a_load_of_an_optimizers_kept_state_works_or_is_refused_before_training` and `test_a_score_that_decodes_first_works_or_is_refused_before_training` are expected to fail. None is for the corrupt file.
