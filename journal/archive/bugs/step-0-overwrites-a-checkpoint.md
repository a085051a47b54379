# When all workers restarted, step 0 overwrote later checkpoints

**How it showed.** One NaN made all workers raise, the launcher restarted them, and a script with no code to resume
wrote step 10 over step 40 (`all_restart_overwrites_checkpoint`).

**Cause.** The store did not say whether the last run had finished, or had anything to lose.

**Fix.** A run notes in the store that it has a checkpoint, and that its members have closed. The view of a run that
replaces an unfinished one with a checkpoint says `must_resume`, and its first step raises unless a checkpoint has been
loaded. That is handed on through runs that are refused. Only checkpoints whose load ringsum could see count, so a
script that keeps its own count of steps and saves only weights is not judged.

**Test.** `test_a_run_from_step_0_does_not_follow_an_unfinished_one_that_had_a_checkpoint`, and
`tests/pytorch/test_starting_over.py`.

**Cost.** To start afresh under the same job's name, after a crash or Ctrl-C, takes `RINGSUM_START_OVER=1`; the fault
lab's `rerun` now sets it. A worker's first checkpoint waits up to 2 s for a store that is down. A store that is new or
wiped knows nothing, and refuses nothing.

**Attack.** The reproducer says OK on the merged code. Two faults were found: a job that died in its first save could never
start again (`a-death-in-the-first-save-bars-the-restart.md`), and `sys.exit(3)` passes for a finish
(`an-exit-with-an-error-passes-for-a-finish.md`). Both are fixed.
