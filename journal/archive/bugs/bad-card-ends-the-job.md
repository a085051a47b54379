# A link that kept breaking accused nobody

**How it showed.** One worker's card damaged packets, and TLS broke its connections in every attempt. The same ring formed for ever.

**Cause.** A break was held against nobody, and the worker passed every heartbeat.

**Fix.** A link that breaks in four rings with no commit between them raises a suspicion that is not withdrawn. A worker that finds so of two links within ten minutes asks to be evicted itself. Marking it only as lapsed was tried first, and in the simulator it then often wrote the view and evicted its neighbours in turn.

**Test.** The simulator's script `a_worker_whose_links_keep_breaking_is_evicted`, with its planted bug.

**Cost.** A healthy neighbour may be evicted first, and returns. The bad worker keeps returning too, as often as its backoff allows, and costs an attempt or more each time.

## Attack

All links of four workers were reset 14 times in 10 s, while one worker was slow. At `min_workers` nobody was evicted. Above it, the slow and healthy worker was, after about 3 s, and was still catching up when the short job ended. Every step had one result.
