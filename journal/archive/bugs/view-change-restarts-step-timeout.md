# Each view change restarted step_timeout

**How it showed.** A hung trainer was never evicted while another worker kept crashing.

**Cause.** The time that a round had waited was dropped when its ring stopped.

**Fix.** Each member carries over the time for which it was awaited. That ends when it hands in, gets further with loading a model, asks to be evicted, or is evicted.

**Test.** The simulator's script `view_changes_do_not_restart_step_timeout`, with its planted bug.

**Cost.** None.

## Attack

Read for a way to carry the time into a later round or a new life, and none was found. The reproducer was run again. No new case was tried.
