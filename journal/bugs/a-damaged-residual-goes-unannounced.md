# A damaged residual was dropped, and no view said so

**Fixed**, for a worker that lives. **Open** for one that dies first.

**How it showed.** In the simulator, once residuals could rot. Only the worker's own log told of the loss, and `write_offs`
never did, if the worker was evicted just after that step, or found the damage in the flush that let it leave.

**Cause.** Word of the damage was a proposal, and a worker outside the ring drops those. A leaver took itself for flushed
before the commit, which tells of the damage, had been carried out.

**Fix.** The proposal waits for the worker's return. A leaver decides only once the commit has been carried out.

**Test.** The scripts `a_loss_is_announced_though_its_worker_is_evicted_first` and `a_leaver_announces_its_loss_first`.

**Cost.** A leaver with such a loss must be admitted again before it goes. A worker that dies first still tells only its log.

**Attack.** It was read. `flipped_residual_bit` announced its damage in 21 jobs of 22. The other, on busy cores, had right sums and no write-off, and its log was not
kept: the job may have ended before the next view, or both flips may have met the spare file.

## Still open: the worker dies first

Word of the damage is only in the process's memory, from the commit that drops the part until a view announces it. The residual's
file is sound again by then, so a restart takes it up and has nothing to report. The loss is a part of one residual, which was
already beyond repair, and no sum is wrong.

`test_a_damaged_residual_is_announced_though_its_worker_dies_first` kills the worker just after that commit, and is expected to fail.

**Left to try:** seal a mark of the loss into the residual's header, and clear it once a view has announced it. That changes the
file's format, and there was no time to test it.
