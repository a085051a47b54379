# Restarts took one another for a job that was setting up

**Fixed.**

**How it showed.** In the check of the promises (seeds 136474212 and 66673543). Rank 0 was killed in set-up, and the others raised
`WorkerMissing` and were restarted. Each restart then failed with "joined a job that was setting up", for 17 lives in all, until they
happened to be down together.

**Cause.** Rank 0's restart came before the first barrier had returned. It found no log, and so joined the small ring, as a latecomer.
It stayed there, though a latecomer only reads the log and has none to give. So the ring outlived its first workers, and took in their restarts
as latecomers, which in turn kept it alive for rank 0's next life.

**Fix.** A worker that finds itself a latecomer in the small ring closes it at once, and reads the log from outside, as every later restart
does. The ring then ends with its first workers, and their restarts wait to form a new one.

**Test.** `test_a_restart_does_not_keep_a_dead_set_up_alive_for_the_next_one`.
`test_a_set_up_goes_on_past_a_restart_that_came_before_its_first_barrier` shows that first workers that live are not disturbed.

**Cost.** That latecomer now needs the store to find the log. If the first workers die, it still fails once, as in
`restart-in-set-up-wedges-the-start.md`, and so does a restart that comes in the moment before it has closed.

**Attack.** 40 jobs of three processes made a barrier, a broadcast and a sum before `join`. Each process was killed at random among those calls, in
up to two lives, and restarted. All 40 finished, none in more than 32 s, and no worker needed more than 4 lives. Their answers agreed. In one, the last
first worker died after two restarts had read its log and gone on to `join`. Its own restart found no log, so all waited out `join_timeout` and began
again. Latecomers had no log to give before this fix either.
