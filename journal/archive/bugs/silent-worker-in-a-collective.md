# A ring at min_workers that lost a machine in a barrier ended the job

**How it showed.** The barrier needed a view, the view needed a returning worker, and that one is not admitted while the members wait in a barrier. All raised after `quorum_timeout`.

**Cause.** A silent member could be left out only by a view of `min_workers`.

**Fix.** The [short view](refusing-firewall.md) serves for the silent too. The barrier ends, and the next step admits whoever has come. No model is copied inside a collective.

**Test.** `test_a_ring_at_min_workers_gets_through_a_collective_without_a_silent_member`, and the planted bug "a collective gets no short ring".

**Cost.** At `min_workers`, a collective goes on without a worker that is frozen for about 10 s, as it does above `min_workers`. It used to wait.

## Attack

At `min_workers`, a save of 60 s came through a kill and through a freeze of 40 s, and a barrier of 30 s through a kill. Broken: a freeze in a barrier and then a kill [ends a job that used to go on](short-view-loses-its-last-member.md).
