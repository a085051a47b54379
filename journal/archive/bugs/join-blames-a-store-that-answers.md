# `join` blamed a store that answered

**Fixed.**

**How it showed.** In the check of the promises. A view's only member died in a save, while the workers that it had evicted lived on. Restarts
failed with "could not join job 'default' within 30 s: the store does not answer", though the store was never struck.

**Cause.** That was the rendezvous's first reason for waiting, and only a roster or an error replaced it. Here the store named an evicted worker
as the host, which answered with the view of the dead. The restart found its members gone, and began a new rendezvous, again and again. The
one that met the deadline still had its first reason.

**Fix.** A rendezvous that follows such a find begins by saying that no member answers, and what to do. Any other stops blaming the store
once that has answered.

**Test.** `test_a_restart_that_finds_only_an_evicted_worker_does_not_blame_the_store` and `a_store_that_has_answered_is_not_blamed`.

The first failed in 3 runs of 4 on the old code. The deadline may also fall while the restart is asking the dead members for their model, and the
error then says, as before, that none has handed it over.

**Cost.** None: only the message changes. That such a job ends is still a known issue.

**Attack.** By reading: only the first reason was withdrawn, so a store that had failed once and then answered was still blamed while the
members were being called. Any answer now withdraws the blame (`a_store_that_has_come_back_is_not_blamed`).
