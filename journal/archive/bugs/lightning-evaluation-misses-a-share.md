# Lightning evaluated and predicted without a dead worker's samples

**How it showed.** A validation that lacked one rank's hard samples won "best", and stopped training early. With a rank gone for
good, `predict()` left out a third of the samples. All exited 0.

**Cause.** The sampler was cut once, for the job's first workers.

**Fix.** Each pass begins by cutting it for the workers that are there. If one goes in the middle, the pass is ended as
a sanity check, so that the script's hooks clear their lists, and is made again. Adding the lost samples to
the same pass was rejected: the workers would then make different numbers of calls. `predict()` does add them,
since its shares are uneven anyway. A sampler of the script's own is told of fewer ranks if the workers see that it then gives the same samples in all,
as lhotse's do. Any other, or a stream, makes `test()`, `validate()` and
`predict()` raise when a rank is gone.

**Test.** `tests/pytorch/test_lightning_faults.py`, case `evaluations`.

**Cost.** Three small collectives for each evaluation, which now always waits for a worker that is behind. A loss in the
middle repeats it.

**Attack.** Eight jobs of three workers each lost two, by SIGKILL or SIGTERM at a random hook, and restarted them. Accumulation and
`val_check_interval` varied. Every validation had the whole set's score, and the two best checkpoints were the right ones.
