# A framework's last checkpoint stands in for an export of the script's own

**Fixed** where the script asks the framework or `torch.distributed` for its rank after training. **Given up** for a rank from elsewhere.

## How it showed

Rank 0 was killed in a Lightning job that ends with `if trainer.global_rank == 0: torch.save(...)`. The others exited 0 with a checkpoint, and no export.
So did `rank_zero_only`, `local_rank`, SpeechBrain's `if_main_process()`, and `is_main_process` after Accelerate's `save_model()`.

## Cause

A checkpoint of the last step counts as the job's result, on every worker.

## Fix

Once training has ended, those ranks are numbers that notice a test (`left_to_rank_0.py`). A worker that a test sends another way than rank 0 no longer
vouches for the job, so rank 0 must finish. The framework's own tests are excused, and so are those before a `save_model()` on every
worker, which names the result: counting them failed two ordinary scripts in `test_framework_faults.py`. This can fail a job, and never excuses one.

**Given up** for `int(os.environ["RANK"])`, and for a rank or an answer that was kept from earlier. The test's cases `none` and `environment` show why:
on the survivors both run the very same calls, the read of `RANK` included, and then end. One must exit 0 by P83, and the other must not by P59.
The only rule that fails the second is to count no checkpoint as a result. That fails every ordinary script of these three frameworks that has lost rank 0,
the examples among them. Nor can a survivor stand in by being told that it is rank 0: a kept rank does not change, and its own files would take rank 0's names.

## Test

`test_a_worker_that_the_script_passes_over_at_its_end_cannot_vouch`, and `test_a_job_fails_without_rank_0s_export`, whose case `environment` is expected to fail.

## Cost

A script that only prints under such a test exits 70 without rank 0, unless it calls `declare_result()`.

## Attack

With rank 0 lost, ordinary last lines were run under Accelerate, Trainer and Lightning (default logger, progress bar, profiler, `test()`, `predict()`).
An evaluation after Accelerate's `save_model()`, its logger, and `trainer.print()` each failed a job that had saved. They are now excused.
`main_process_first()` and `get_process_log_level()` still count as tests. The number itself [broke healthy jobs](a-watched-rank-is-no-plain-number.md).
The proof of what is given up is sound.
