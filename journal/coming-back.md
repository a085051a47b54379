# Coming back to a ring

Faults in catching up that cost time, and never an answer. All figures are from one shared machine of 32
cores, at load averages of 20 to 45. "Before" is `6f09681`.

## A rack swamps the keepers

On a real fleet, 64 workers that returned to a ring of 1,024 stalled it for 7.5 s, and 19 healthy members were
left out. A result of 750 kB is two shares, and each had three keepers, however large the ring.

The lab shows it with 160 workers, 3e6 values, 12 Mbit/s links and no compute, where a step takes 1.2 s. Some
workers are cut off for 16 steps. Times run from the heal. "Longest" is the longest wait between two steps.

| 64 return | trials | a step while they replay | longest | all back after | members left out |
|---|--:|--:|--:|--:|--:|
| before | 2 | 10 to 27 s, in the first | 27 s, in the first | not in 120 s | 1, in the first |
| every member keeps a share (`5474cc1`) | 1 | 1.8 to 5.7 s | 5.7 s | 38 s | 0 |
| **and serves one caller at a time** | 3 | 2.0 to 3.1 s | 4.7 to 5.9 s | 35 to 37 s | 0 |

| 16 return | trials | longest | all back after |
|---|--:|--:|--:|
| before | 2 | 6.7 s, in the first | 64 s, and not in 120 s |
| every member keeps a share | 2 | 3.1 to 3.4 s | 25 to 31 s |
| **and serves one caller at a time** (`9d775c7`) | 3 | 3.2 to 4.2 s | 23 to 26 s |

- **More copies** did most of it. A share now has `members / shares` keepers, and at least three. So each member
  keeps about one share, as in a ring of 48, and only while someone is absent.
- **One caller at a time** matters only when a large part of the ring returns. TCP shares a link by connection,
  so ten callers leave the ring a tenth. A caller that has waited half a second is sent on to another keeper.
- More and smaller shares were not built: 16 of them would still have only 48 keepers. Nor was a low socket
  priority, which needs the host's queue to honour it, and would starve a replay on a full link.
- **The longest wait hardly moved with pacing.** It is the step that lets them in, when the ring waits for their last
  turns and opens new links. We guessed that they queued behind workers with no seat, and let members pass:
  6.1 s before that, in one trial, and 4.6 to 5.9 s in five after. That proves little.

A result below 512 kB was always kept by all. With 16 of 64 returning, they were back in 9.8 to 11.1 s before
and 8.5 to 12.5 s after, in four trials each.

## A rack behind its uplink

In the rehearsal a rack that was cut off for 15 s was out for 38 s (measured from outside). We suspected the back-off, which is zero after a
first eviction. The cause was that each of its 16 workers fetched every step through an uplink of four links' rate, and so replayed hardly
faster than the ring stepped. Workers of one machine already shared what they fetched. Now those of a rack do, in a chain, since one that served all
the others would be slower than the uplink. `make returns ROWS=rack-behind-uplink`, on a machine at load averages of 40 to 85:

| from the heal to a step of all 64 | trials |
|---|--:|
| each fetches for itself | 29.5 s |
| a chain, with replies of up to six steps | 13.4, 12.1 s |
| **a chain, a step at a time** | 9.6, 12.5 s |

In the machine's own test, members send the rack under 1.25 copies of each step, where they sent 16. A worker that was evicted for its slow link is left out of
the chain. One whose caller replays slowly does slow those behind it.

## One worker that never quite gets there

We checked that pacing had not slowed a single worker, and found that it had hardly been able to return at all.
It closed most of the gap, and then stayed 2 to 8 steps behind. It asked for a seat only with less than 2 MiB
left to fetch, so with a larger result it had to fetch a whole turn between two commits, over links that the
ring keeps full.

Admitting any worker within eight steps would make every return cost a long stall. Instead, each round in which
the ring commits as many turns as the worker fetched widens the allowance by one turn, up to eight (`gap.rs`).

| one worker is cut off, no compute | before the allowance | with it | longest wait, and usual |
|---|---|---|---|
| of 5, 9e6 values, 50 Mbit/s, for 4 steps | not back in 120 s | 15 to 22 s, in 3 trials | 1.7 to 3.0 s, 0.59 s |
| of 5, 12e6, 100 Mbit/s, for 30 | 86 s once; not in 120 s twice | 42 to 48 s, in 3 | 1.8 to 2.1 s, 0.39 s |
| of 16, 12e6, 25 Mbit/s, for 12 | not back in 120 s | 95 and 104 s | 5.5 and 8.1 s, 2.0 s |

That is still slow: on full links a replay gains only about one step in three.

## A donor that is not in a call

Only a member's caller can save its model. A newcomer chose a member at random, gave it 5 s, and chose again,
perhaps the same one. With one of two members in a call, each draw lost 5 s half of the time. In 232 runs of
`test_restarted_workers_that_the_ring_needs_get_in_although_their_copy_is_old`, 12 at a time on two cores, 111 took
5 s or more and the longest 45 s. A founder likewise drew members that had yet to load their own copy: up to 23 s
for a test that needs 8. Such tails may explain the repeat that once gave no result in 80 s, of which we have no log.

Asking several members would make each stop to save. Instead a donor says that its caller is away, and the
newcomer moves on only to a member whose caller is in. After that, none of 720 runs took 5 s, and the longest
founding of 60 took 8.4 s. A founder still gives its parent in the tree 5 s, or all would fall on the first.

## The hang that had been blamed on its test

That test once hung, and was changed to ignore replayed steps. Its first form hung again in 1 of 113 runs, with a
log. The ring had dropped the worker's earlier life, so `join` returned with an old copy. The first `allreduce` then
replayed a step that named the worker, whose caller took it for its own and stopped calling.

The guarantees allowed that, but it is a trap. A restarted worker now takes no copy from before its earlier life
ended. The test is back in its first form, which is the one that passed those 720 runs. It still fails, 12 times of
12, without the fix that it was written for.

## The first model

A founder used to give up on the first model once a few members at random, the absent and its owner all lacked it.
It now asks every member too, so "founded anew" is true when it is logged, unless a holder gave the model away and
died during that one round of questions. A founder also passes on the bytes that it was given, and does not save again.

With the first founder killed or paused in nine ways, all 95 foundings of 5 workers and all 38 of 33 became whole,
with one model. The case of a founder paused in the lobby now has a test, which hangs 6 times of 6 without `459c44f`.

One of 142 repeats of the tests that pause a founder was cut off by our own limit of 60 s, at a load average of 62
with 18 jobs pinned to two cores. The job had been founded anew, and was committing steps, but messages took about
its `patience` of 1 s, so it kept leaving members out. We take that for starvation, and could not make it recur: 144 more
repeats passed, and 108 beside 24 busy loops on the same two cores.

## A return to a ring whose links are full

A freeze of 2 s cost a blocking ring of 64 about 1.4 s, and we expected to have to find it sooner. Step by step, finding it and the retry were under half of that.
Ten trials a row, on seven cores of a busy machine, so only the differences count:

| s lost | until it is out | a step while it replays | the step that admits it | in all |
|---|--:|--:|--:|--:|
| before | 0.66 | about 0.2 | 0.41 to 0.67 | 1.39 |
| shards of 32 kB, and a seat only once all is fetched | 0.59 | under 0.1 | 0.25 to 0.45 | 0.95 |

A result of 260 kB was one shard, so each round took one holder's link for half a step. And a worker asked for its seat with up to 2 MiB unfetched, which on these
links is seven rounds. It now does that only after the ring has outrun it.

The small shards did not stay. Siblings pass on one shard to a request, and in the simulator workers of one machine then no longer gained on a fast ring. Four shards
(`2d0cf86`) still made 1% of that script's seeds late. So a result of over 128 KiB now has three at least, which gives much of the gain back: on an idle machine the loss is
[1.2 to 1.4 s](archive/figures-on-copies-and-slow-links.md), and misses its aim of 1.0. Asking a sibling for several shards at once might allow small ones. It was not tried.
The script is late in 2 of 4,000 seeds, and was in 1 with the old rule for a seat. A full-size result has hundreds of shards, and was never affected.

**The three shards did not stay either.** The test of four workers behind one link, cut off for 10 s, then failed once with `TooFarBehind`. History reaches only as far as
the fullest member's does, and a shard keeps its holder for eight rounds, so the load is uneven. With three shards a cut of 11 s was too long, and with two, one of 12 s. One run each:

| | longest cut that was replayed | against |
|---|--:|---|
| 24 MiB for a small model, not 11 | 18 s, the longest tried | breaks the bound on memory |
| a holder for 2 rounds, or 4 | 15 s, or 12 | siblings replay too slowly in the simulator's script |
| **the shards as they were** | 11 s, in two runs of three | little slack, and the published freezes were timed with three |

Short spans are the better design, once a request to a sibling carries several shards.

## Small shards, and no chain

That was built next. Shards are 32 KiB at least, each round draws its own holders, and a request lists several shards. Small rounds keep as many copies as they had.
Each row below added to the one before. They ran on a busy machine, once to three times each.

| | the cut of four on one link that is replayed | a rack is back after | the simulator's script, if it allowed 3.2 s for its 4 |
|---|--:|--:|--:|
| before, `e942c79` | 11 s | 13.1, 14.5 s | late in 2 of 4,000 even at 4 s |
| up to 2 MiB in a request | 10 s, and not 14 | | 0 of 4,000 |
| a sibling also serves what its caller has yet to take (`0f82c77`) | 16 s, and not 18 | **14.7, 20.7 s** | |
| requests sized to take 0.2 s (`bcc33cc`) | | **15.2 to 17.7 s** | late in 13 of 2,000 |
| **each sibling fetches a share (`800a2c6`)** | | 8.6, 12.2 s | 0 of 1,000 |

- Even holders alone did not lengthen the reach, as we had been sure they would. Members still had the rounds at the heal, and a worker sat on its third for 10 s. Shards now came
  out of order, and its sibling's cache dropped the oldest first.
- We blamed the rack's time on long replies, which wait at each of 15 hops. Shorter ones did not help. A log of every call showed that there was hardly a chain: the first poll
  names only the siblings that came back earlier, so three workers fetched everything, and the rest queued on two of them.
- Now siblings draw an order for each shard, and all take it from the first. That is two hops, and nobody asks a later sibling in vain. They begin at their second poll.
  Members still sent the rack about 1.6 copies of each round, since a sibling that is busy for 0.5 s is passed over.

Then `e942c79` and `273357b` took turns on four idle machines of 8 EPYC cores. The later commit also has others' changes to the healthy step.

| | runs | before | after |
|---|--:|--:|--:|
| four on one link: cuts that were replayed | 4 | 11 s always, 13 s once | 14, 16 and 18 s always |
| ... back after a cut of 10 s | 4 | 7.5 to 12.9 s | 3.6 to 3.7 s |
| a rack of 16 is back after | 8 | 11.9 to 18.1 s | 7.9 to 12.0 s |
| ... and the others lose | 8 | 1.1 to 3.0 s | 1.0 to 1.7 s |
| a freeze in a blocking ring of 64, mean of 15 | 4 | 1.39, 1.48, 1.40, 1.55 s | 0.97, 1.11, 0.97, 1.25 s |
| a freeze with compute, mean of 10 | 2 | 0.31, 0.28 s | 0.29, 0.34 s |
| one of 5 returns to full links | 4 | 13.2 to 17.1 s | **16.5 to 21.3 s** |

The last row is worse, and the others lose the same 3 s. Shorter requests probably win less of a full link. The code grew by about 130 lines.

## A joiner that starved

One fault run once left a joiner [without its 2 MB for 120 s](state-transfer.md), on links that flushes kept full. Donors' low priority was removed, without proof that it was the cause.
With a flush in every step on 50 Mbit/s, in rings of 5 and 8, 44 restarts at `273357b` were back in 1.1 to 5.6 s, and 22 at `e942c79` in 1.1 to 5.9 s. So it has not recurred, which is still no proof.
