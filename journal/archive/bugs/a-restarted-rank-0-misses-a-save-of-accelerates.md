# A restarted rank 0 missed an `accelerator.save()`, and the job exited 0

**Fixed.**

**How it showed.** All workers called `accelerator.save(state, f"{step}.pt")`. Rank 0 was killed just before one, and restarted. After the last `save_model()` all exited 0, without that file.

**Cause.** Only the others had come to that line. They no longer vouched for the job, but rank 0 did, and knew of nothing that it had missed.

**Fix.** The others keep each path that they have left to rank 0, until that rank counts in the next step, or the path is saved again. At the end they name the earliest, and rank 0 says when it was last given a copy. If that
was later, all fail, unless the script has itself declared a result. A rank 0 that only replayed has come to the line itself. No other worker writes in its place, since what is saved may be rank 0's own.

**Test.** `test_a_job_fails_if_a_restarted_rank_0_has_missed_a_save_of_accelerates`.

**Cost.** A job fails without need if rank 0 wrote the file, missed the step that followed, and was restarted at any later time. The workers' last message has two more fields.
