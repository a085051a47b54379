# Slurm's warning killed a Lightning job with no checkpoint

**How it showed.** Every worker died of SIGUSR1. On DDP, Lightning saves and asks for a requeue.

**Cause.** Lightning sets that handler only for its own Slurm environment, which the strategy replaces.

**Fix.** Under Slurm the strategy counts the signal. At each step's end the workers compare counts, save together, and
one of them requeues.

**Test.** `tests/pytorch/test_lightning_faults.py`, case `slurms_signal`.

**Cost.** Under Slurm, one small collective in each step. A signal that comes in a validation waits for the next step.

**Attack.** Only read. Nothing was found.
