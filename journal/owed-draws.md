# A draw that was missed is owed

**The problem.** Up to 0.3.0 the step's number chose each draw's source and lane. A draw that was late, failed, or was cut off by a deadline was never made up. A slow stream with a share of 5% had 1 batch of 481, and `step_seconds` turned 20% into 11%.

| option | why or why not |
|---|---|
| Count each source's batches for the whole job, and draw from the one furthest behind. | Not built. After an outage whole steps would be of one source, and a seat's draws would depend on what the others take in the same round. |
| **Each hand counts its draws, and the count chooses source and lane.** | Kept. The count moves only when a draw has counted, so a missed draw is the hand's next. Every run of a hand's draws has the shares. |

- The count moves with its hand. A leaver's count waits for the next newcomer, or a source that gets its workers evicted would lose a draw each time.
- Hands start 1,737,287 draws apart. The old `tick * seats + seat` gives most of 144 seats eight draws in a row from one half of an even mix.
- A draw that finds no card stops the hand. A mix's sources never run out, since their next epochs are dealt at once, so 1,000 seats all draw from a source of five shards.
- A draw that finds an empty or left-out shard is used up. Otherwise a source that is wholly left out would stop the job.

**Short shards.** A hand held at most eight shards of a source. Dealing as many as a step has draws would let 1,000 seats reserve whole epochs. So a source's depth grows when one hand has ended over half of its shards in a step, to twice what a whole step would have needed. The first such step is short. `batches_per_step` makes it up.

**Turns.** A later turn used to repeat the first turn's draws, whose number only the process knew. It now plays every batch that the cards show the turn before has had. Cards that come back between turns are dealt at once, into extra slots. A first turn stops at a shard that awaits a later one, which keeps later turns short.

**Costs.** While one source cannot be read, or is being read past, the seats that draw from it wait. A checkpoint has two more small arrays. An older one starts the counts from its step, so one worker goes on with the batches that its release would have had.
