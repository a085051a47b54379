# A restart without state counts with its first weights

**Fixed.** A reading of the guide suspected it, and a kill of its first loop showed it at a7a2fd91.

**How it showed.** Three workers ended at 11.98, 11.98 and 3.03, where an unbroken run ends at 9. The exit code was 0.

**Cause.** `join` admitted a worker with no `state` at the current step, and the guide's first loop gave none.

**Fix.** `join` refuses such a worker once the job has made a step, unless it says `stateless=True`. The guide's loop has a `state`.
Refusing every `join` that has neither would tell the script before training, but would stop each documented program that is never restarted. So only the restart is refused, and the others go on.

**Cost.** A script that fetches its own weights must add `stateless=True`, or `RINGSUM_STATELESS=1`. It learns that at its first restart, unless its author has read the changelog.

**Test.** `tests/core/test_restart_without_state.py`.
