# A join or a resume ran the export in Lightning's `on_save_checkpoint`

**Fixed** for a resume, and **given up** for a join. The tester of the clients found it.

**How it showed.** A module's hook added a key, and on rank 0 also exported the weights. Rank 1 restarted at step 25, and the export of the best model, of step 10, then had step 25's weights.
With no fault, a resume overwrote it too.

**Cause.** Only the hook can say what a joiner's `on_load_checkpoint` needs. So it is called for each copy, and on trial in a run's first two steps, to fail early.

**Fix.** A job that resumes by `ckpt_path` makes no such trial. Test: `test_a_resume_does_not_run_the_export_in_a_save_hook`.

**Cost.** If such a job's callbacks or hooks cannot serve a joiner, and no earlier run under ringsum has shown that, it shows only at a join.

**Given up**, for a join. The attempt ran the hook with `is_global_zero` false and `rank_zero_only.rank` at 1. That spared the export. But a hook that adds its key under `@rank_zero_only` then added none,
and a restart of rank 1 raised `KeyError`, with two workers and with three. Both work today, and a script that used `get()` would have lost its state silently. So it was undone.
`test_a_restart_does_not_run_the_export_in_a_save_hook` is expected to fail.

**Also seen.** With such a key, and two workers, a restart of rank 0 raises `KeyError`, since the other's hook adds nothing. That is loud, and was so before.

**Attack.** A job with both hooks started by `ckpt_path="last"` with no checkpoint, then resumed so, and rank 1 was killed a step later. Its restart had the same state as the other. Nothing was found.
