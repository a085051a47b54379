# Every duration, with the reference job in hand

The scaled benchmarks had a tiny model, so no fixed timeout ever fired in them. We read each duration constant and asked
what is 256 workers, 4.8 GB or 1.5 s of compute behind it. This is reading, and not measurement.

## Changed

| | was | is |
|---|---|---|
| an RPC, at either end | 3, 10 or 30 s in all | that long without a byte moving; 6 s for history, after which another holder is asked |
| `leave()` gives up | 12 s after the last whole copy, so a long copy that failed was never tried again | 12 s without progress; waiting behind another leaver is progress |
| history for a joiner | 30 s after its last fetch, which a slow load outlasts | for as long as it polls, and 30 s more |
| admission | within 1 s of catching up | at the next commit, or after four of the ring's own periods |
| a zero residual for a new member | written by one thread while the ring waited | by all compute threads |

Snapshots and start-up have their own entries.

## Kept

| | why it holds |
|---|---|
| heartbeats, gossip, probes of members, head starts, hedges | Small messages on threads that do no long work. Those that grow with the ring already scale with it. |
| calls to the store, 4 s | A view of 1,000 members is tens of kilobytes. |
| a call is refused after 6 s | Counts only while the ring says that it is blocked, and each replayed step starts it again. |
| `step_timeout`, 600 s | It is the caller's compute, in which we can see no progress. |
| a caller is present for 1 s after its last call | It is in a call whenever it has nothing left to apply. |
| a caller for history queues for 0.5 s, and holds its turn for 5 | A shard is at most 2 MiB, or 2 ms. After a spike it may be 32. |
| a recipient waits 3 s for its attempt to commit, and 8 s in all | Then it aborts the attempt, or the leaver tries another. Both only cost time. |
| a closing worker waits 1 s for its last messages to be read | They are a commit and its gossip. |
| probes of a link, 6 s | They run for a fixed time, and not for a number of bytes. |

## A worker on its way back

`write_off_after`, 600 s, once ran from the eviction, even while the worker fetched its model. Since e211120e a returning worker starts it afresh,
as `test_a_worker_that_is_on_its_way_back_is_not_written_off` shows.
