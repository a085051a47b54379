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
That is the price of [ending a spike within three steps](after-a-spike.md). In 0.1.0 both flushes travelled at 8 bits, and cost 3.5 s together. [Outliers have made it dearer again](#a-spike-since-outliers-travel-as-float32).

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

The flush and the start are bytes at the links' rate: their floors are 7.6 and 3.8 s. A rack now [returns about 5 s sooner](../coming-back.md#small-shards-and-no-chain), which by calculation is worth 2 s of the job, or under 0.2%.

## A worse run

At `844b14b` goodput was 88.0%, where we had expected a little over 93. The median step exposed 96 ms, not 47, and a freeze cost 1.14 s, not 0.46. The run used 18 cores on average.
The seed differed, and so may the host's load. The cause is not known, and may be a regression. A short run of `e942c79` beside it was cut off before it reported.

## A spike, since outliers travel as float32

On `Job` the spike cost 26 s on 8 workers and 90 s on 4, where 0.1.0 lost 3.5 to 4.9 s on 64. There are two causes, and probably a fault of the clock.

**The spike is six steps, and each large one travels as float32.** Its gradients are 300, 116, 45, 17, 7 and 3 times the usual.
These bytes are in ordinary steps' worth, from one run each of `python -m benchmarks.spike_bytes 1e6 WORKERS 300:6 300:1`.
The error is the worst squared error of a step after the six, over the usual one.

| code | workers | bytes of the first eight steps | extra bytes | error after | extra bytes of a one-step spike |
|---|--:|---|--:|--:|--:|
| 0.1.0 | 4 | 1, 4.5, 1, 1, 1, 1, 4.4, 1 | 6.9 | 1,000 | 3.5 |
| | 8 | 1, 4.3, 1, 1, 1, 1, 4.3, 1 | 6.7 | 990 | 3.3 |
| | 64 | 1, 4.1, 1, 1, 1, 1, 4.1, 1 | 6.2 | 1,000 | not run |
| `ca57c9e4` | 4 | 17.8, 15.7, 8.6, 2.8, 1.1, 1, 1.6, 2.3 | 42.9 | 90 | 17.0 |
| | 8 | 17.1, 14.1, 5.1, 1.6, 1.1, 1, 3.1, 1.6 | 36.6 | 110 | 17.2 |
| | 64 | 12.7, 7.3, 1.2, 1.1, 1, 1, 3.9, 1 | 21.8 | 980 | not run |
| rounded outliers, below | 4 | 6.8, 5.8, 4, 2.5, 1.1, 1, 1.8, 2.3 | 17.3 | 250 | 6.0 |
| | 8 | 6.4, 5.9, 2.6, 1.5, 1.1, 1, 3.4, 1.3 | 15.4 | 150 | 6.4 |

After a one-step spike on 8 workers, those bytes cut the next step's squared error from 76,000 times the usual to 14. A worker's block is judged against the whole sum's,
so a larger job has fewer outliers. On 64 workers the decaying spike has 3.5 times the extra bytes that it had, and only its first two steps are more accurate for it.

**A small rehearsal has slow links.** With 4 workers a rack is one worker behind a 4:1 uplink, so each has a quarter of a link. With 8 each has half.

**`Job` adds nothing.** We ran 4 workers with 2e6 values and only the spike, and read their interfaces' counters. The eight steps sent 18, 16, 6.4, 1.6, 1.1, 1, 3.2 and 1.6 steps' bytes,
much as the bare ring does. So nothing was sent twice. Every step counted all four gradients, and nobody was evicted. The first step's 11.8 MB need 23 s of the uplink, and it took 26 s.
The second took 67 s by the wall clock, for bytes that need 20 s. In those minutes the wall clock gained 23 to 82 s on the machine's uptime, which probably explains that. Without it the spike cost about 60 s.

In proportion to the bytes, 64 workers should lose 12 to 17 s, which takes about one point off the goodput of 20 minutes. That rehearsal was not run.

| option | gain | against |
|---|---|---|
| count a dense spike as usual after its first step | one step of float32, and then flushes | The second step of a 1e6-fold spike would be quantized, and spoil the third in proportion. Not built. |
| send a moderate spike's outliers at 8 bits | about a quarter of the bytes | Every hop would round again, and need somewhere to keep that error. Not built. |
| **round outliers to a shared unit** | the table's last rows | Tried, and not merged. |

In the last, a member rounds a dense block's outliers to multiples of one power of two, the largest under an eighth of the usual block's norm. The remainder is exact, and is quantized with the block.
All members have the same unit, so sums are whole multiples too, and a message packs them as integers without loss. A block that needs over 1,024 units stays float32, so a 1e6-fold spike costs what it did.
`no_spike_of_any_size_or_extent_leaves_a_large_error` and the codec's tests of conservation pass with it. What it still needs:

- It changes the messages, and so the digests that two tests in `same_bits.rs` pin.
- `a_rise_that_lasts_or_keeps_coming_is_soon_compressed_again` fails, since it knows a step with outliers by its having over 32 bits a value. It needs a replacement as strict.
- [The bound on conservation](../the-bound-on-conservation.md) assumes that an outlier is taken out whole.
- Its reader has not been fuzzed, nor its CPU time measured.

The prototype that packs outliers is kept as [a patch](packed-outliers.patch), and was [passed over again](after-a-fall.md#packed-outliers). So was [a spike that costs no bytes](a-cheap-spike.md).

## Five minutes on Job

At 36ceca83, `--minutes 5` ran once with all 64 workers. Seven training runs shared the 32 cores for its first half. It made 167 steps and two checkpoints, evicted no healthy worker, and broke no promise; conservation is not checked.
The median step exposed 0.124 s, and the slowest 1% 3.7 s. Goodput was 76.6%, which cannot be compared with that of 20 minutes.

| event | times | seconds lost, mean | worst |
|---|--:|--:|--:|
| the start | 1 | 7.50 | 7.50 |
| a process freezes | 5 | 2.26 | 6.05 |
| a machine dies | 1 | 1.35 | 1.35 |
| a link slows | 1 | 5.79 | 5.79 |
| a rack is partitioned | 1 | 6.68 | 6.68 |
| etcd's leader dies | 1 | -0.59 | -0.59 |
| a NaN | 1 | 2.90 | 2.90 |
| the loss spikes | 1 | 7.85 | 7.85 |
| a checkpoint | 1 | 0.88 | 0.88 |
