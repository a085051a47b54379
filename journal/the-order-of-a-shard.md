# A shard that yields another order

A worker that takes over half a shard reads past the batches that have counted. WebDataset's `shuffle` seeds itself from the clock, so
the second reader skipped other items than the first had trained on. Some items counted twice and others never, and nothing said so.

| option | why not, or why |
|---|---|
| Read each shard's start twice, and compare. | It is a probe. It misses an order that differs only later, or only on another machine. |
| Hash whole batches. | It needs no argument. But augmentation with a generator of its own, or a last bit that differs between two CPUs, would end a correct job at its first fault. It also hashes all the audio. |
| Keep every counted item's name, and filter. | Right for any order, but the job cannot take an item out of a batch that it does not understand, and notes would carry every name. |
| Start a half-read shard again. | It misses nothing, but repeats items after every fault, also for scripts that are right. |
| **A required `key(batch)`, and a running checksum of the keys.** | Chosen. Only this one was built. |

A card of the ledger has the XXH32 of its shard's keys up to the first turn's position. It is the first turn's, so that a batch which
changes hands between a GAN's turns is checked too. A note has 4 bytes more for each micro-batch of a stream: 30 with four, where it had 14.
The same check covers a worker that reopens its own shard after a failed read, in training and in an evaluation.

The worker that finds a difference abstains and says so in its note, and all raise together. Had it raised alone, the shard would have gone
from worker to worker, and been dropped as one that kills its readers.

A checkpoint that was written with an unseeded order can never be matched, even by the mended script. `RINGSUM_ACCEPT=shard-order` therefore
starts its half-read shards again, and logs how many batches count twice.

Limits: a key that is the same for all batches checks nothing. The error comes at the first takeover or resume, and not at launch.
`Stream.endless` has no epoch to keep whole, and takes no key.
