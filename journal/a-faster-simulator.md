# A faster simulator

`make simulate` cost about 45 core-hours. The aim was a fifth of that, with the same schedules and checks. **We reached about half.**
The boxes and the heap of events were later reverted, since a steady step allocated more than its test allows. Every figure here is from before that.

## Where the time went

A schedule has 5,000 to 11,000 events, at about 4.4 µs each. Most are ticks and messages, and each runs all of `Worker::advance`. The profile was flat: the allocator had 15%,
`memmove` 10% and `memcmp` 6%, and no function of ours over 5%. The checker had about 3%, and no story is formatted unless it is read.

- A heartbeat was as large as a vote, and was copied at every queue.
- Most of `memcmp` was for sets that are usually empty. We think that its masked loads are slow at the dangling address of an empty `Vec`.
- The root worked out its wait for all four stages at every event, and the log's complaint was formatted at every tick.

## What each build gained

These are processor seconds for 200 plain schedules, 200 in lockstep and 100 sick ones. The machine was loaded, so each build shared one core with the old one.
A build took four to twelve minutes, so changes were measured in batches, and not one by one.

| build | plain | lockstep | sick |
|---|--:|--:|--:|
| boxed votes, sets in one word, lazy waits, a heap of events, mimalloc, fat LTO, `target-cpu=native` | 6.2 to 5.1 | 5.9 to 4.4 | 5.7 to 4.3 |
| the same with free lists in place of mimalloc, and guided by a profile | 5.5 to 3.3 | 5.5 to 2.6 | 5.3 to 2.7 |
| **the same with thin LTO, and more outputs boxed** | 5.5 to 3.1 | 5.5 to 2.6 | 5.3 to 2.6 |

| what lost | |
|---|---|
| mimalloc | It took 16% of the time, as glibc's allocator had. |
| fat LTO | It gained nothing beside a profile, and its last step takes minutes on one core. |
| glibc's AVX2 `memcmp` in place of the AVX-512 one | No gain, once sets no longer called it. |
| skipping `advance` after a heartbeat | Not built. Any event may find a timer due, so schedules would change. |

The free lists at first kept blocks of up to 8 kB, and four threads came to hold 950 MB. They now stop at 1 kB, which has not been timed.

## The schedules are the same

Before and after, 9,000 seeds gave the same totals in every statistic, the count of events among them. The stories of 2,000 more, and of 120 transfers, had the same digests.
A story gives each time to the microsecond.

## What each family costs

This is `scripts/simulate all 10000 200` on four cores, times 100, while the machine's load was about five times its cores. Cost depends much on that load: once it had eased, 1,200 plain schedules took 10 ms each, against 21 here.

| plain | firewalls | rough | lockstep | sick | transfers | flawed transfers | rendezvous | all, in core-hours |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 5.8 | 5.5 | 7.8 | 4.8 | 9.3 | 0.1 | 0.3 | 0.6 | 34 |

Four threads cost no more than four processes. More were not tried, and every dropped frame touches one reference count that all threads share.
