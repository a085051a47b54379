# A job with another secret ends a live one

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** Two jobs shared an etcd and a name. The second was refused, was restarted as generation 1, and took the name. The first died with `RingDead`.

**Cause.** Any later generation counted as a requeue, and outside Slurm every launch has the id 0.

**Fix.** Only a larger `SLURM_RESTART_COUNT` of the same allocation follows another secret.

**Cost.** A killed run's name cannot be taken over with a new secret by raising the generation. The documents never offered that.

**Test.** `test_a_later_generation_with_another_secret_leaves_a_live_run_alone`.
