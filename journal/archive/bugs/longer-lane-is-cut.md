# A shard that was longer than the others was cut, and lost said 1

**How it showed.** With no fault, of nine shards one had 60 batches and the rest 10. Fifty were never trained on, in
every epoch.

**Cause.** An epoch ended once fewer than an eighth of the workers had batches, and what was left was taken to be as
long as the lanes that had ended.

**Fix.** The epoch goes on while some lane has come to within four steps of those that ended.

**Test.** `test_a_lane_that_is_longer_than_all_others_is_read_to_its_end`, in `tests/pytorch/test_right_data.py`.

**Cost.** Uneven shards end with small steps. A lane that is both longer and far behind is still cut, and `lost` then
assumes the others' length.

**Attack.** Read, and no way round it was found. No variant was run for it alone, only random scripts under random
faults.
