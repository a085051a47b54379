# A job ends if the members of a short view die, though an evicted worker has the model

**Open.**

**How it showed.** Two workers, and `min_workers=2`. One froze for 13 s in a barrier, woke, and worked on between steps. Then the other was killed, and its restart waited for a new run. Before there were [short views](refusing-firewall.md), the same job went on.

**Cause.** The barrier went on in a view of one. Only a member can write the next view, and an evicted worker asks to come back only from a step's call. So until then, the death of that one member ends the run. It resumes from its checkpoint, and nothing that was saved is lost.

**Fix.** None yet. No step commits in a short view, so an evicted worker that is level could write its successor, once all its members are dead. To undo short views would bring back two answers to one collective, which is worse.

**Test.** `test_a_job_outlives_the_members_of_a_short_view_if_an_evicted_worker_has_the_model`, expected to fail.

**Cost.** The steps since the last checkpoint.
