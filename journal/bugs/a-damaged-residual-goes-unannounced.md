# A damaged residual was dropped, and no view said so

**Fixed.**

**How it showed.** In the simulator, once residuals could rot. Only the worker's own log told of the loss, and `write_offs`
never did, if the worker was evicted just after that step, or found the damage in the flush that let it leave.

**Cause.** Word of the damage was a proposal, and a worker outside the ring drops those. A leaver took itself for flushed
before the commit, which tells of the damage, had been carried out.

**Fix.** The proposal waits for the worker's return. A leaver decides only once the commit has been carried out.

**Test.** The scripts `a_loss_is_announced_though_its_worker_is_evicted_first` and `a_leaver_announces_its_loss_first`.

**Cost.** A leaver with such a loss must be admitted again before it goes. A worker that dies first still tells only its log.
