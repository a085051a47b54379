# The rehearsal

**The problem.** Each benchmark tested one thing with the rest made easy, so a job that could not start had a page of good figures.

The rehearsal is a PyTorch script that uses only the public interface. Its model sleeps for its compute and yields fresh, uneven gradients, and AdamW really steps.
An exact parameter carries random tickets, so `ringsum check` can tell whose gradients counted, and the model's digest is of the real weights.
We left residuals out of the record: copying one after every step costs a worker more than its step does.

| | commit | goodput | largest losses |
|---|---|--:|---|
| 8 workers, 3.5 minutes, a busy machine | before the new state transfer and skipping | 53% | the start, 40 s; the slow link, 21 s; a restart, 19 s |
| 48 workers, 5 minutes, a busy machine | with both | 78% | the spike, 12 s; the slow link, 9 s; the start, 8 s |
| 64 workers, 12 minutes, a machine of its own | `f3e596c` | 90.4% | the rack, 13 s; the spike, 11 s; the start, 7 s |
| 64 workers, 20 minutes, a quiet machine | `df86a30` | 93.0% | healthy steps, 36 s; the rack, 10 s; the checkpoint's flush, 10 s; freezes, 9 s |
| the same with seed 1 | `844b14b` | 88.0% | healthy steps, 69 s; freezes, 23 s; the checkpoint's flush, 10 s; the start, 9 s |

The rows differ in size and length, and are no comparison. In the first, racks of two behind 4:1 uplinks had half a link each, which no real fleet has.

**What we had not expected:** the spike costs more than three dead machines. Its flush steps travel at 32 and 8 bits, which at this scale takes 9 and 6 s.
That is the price of [ending a spike within three steps](after-a-spike.md). Both flushes now travel at 8 bits, and cost 3.5 s together.

**Why 95% is out of reach of the remedies.** It allows 60 s of the 1,200. Healthy steps take 36, and the start and the checkpoint's flush 15 more, most of which is bytes at
the links' rate. That leaves 9 s for 29 faults, which take 30. Bypassing a silent rack as early as a worker would save under 3 s, and would evict a quarter of the job for
any blip, so it was not built. Each 10 ms off the healthy step is worth 7.6 s.

## Rank 0 stays spared

The worst freeze is rank 0's, which costs its whole 2 s. We looked at bypassing it in scripts that use the leader, and built none of these.

| option | against |
|---|---|
| bypass it once the script has asked `is_leader` | The leader of a step is decided by its commit. One that freezes just after it wakes up behind, is told false, and that step's checkpoint is never written. Today that takes 3 s of silence. It would take 0.3 s, which a `fork()` can last. |
| ... but spare it from each commit until its next forward pass | Its watchers learn that from heartbeats, which stop when it freezes. It also drops the cover for a script that logs under `is_leader` and saves under `rank == 0`. |
| a setting | It has the first option's loss, by choice. |

The first two would also not act in the rehearsal until its first checkpoint, where it first asks. The gain is 1.5 s for one freeze in 64, so the aim for the worst freeze stays missed whenever a run strikes rank 0.

The flush and the start are bytes at the links' rate: their floors are 7.6 and 3.8 s. A rack now [returns about 5 s sooner](coming-back.md#small-shards-and-no-chain), which by calculation is worth 2 s of the job, or under 0.2%.

## A worse run

At `844b14b` goodput was 88.0%, where we had expected a little over 93. The median step exposed 96 ms, not 47, and a freeze cost 1.14 s, not 0.46. The run used 18 cores on average.
The seed differed, and so may the host's load. The cause is not known, and may be a regression. A short run of `e942c79` beside it was cut off before it reported.
