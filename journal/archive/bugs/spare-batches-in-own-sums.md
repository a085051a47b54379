# A script's own sums include the batches that it is given to replay with

**Given up.**

**How it showed.** An epoch's metric covered more samples than the dataset has, after a pause, and after an uneven last
step.

**Cause.** The script's loop must run in every step, since its own lines apply that step. So a worker with nothing to
give gets a copy of an old batch, as a `DistributedSampler` pads with some.

**Fix.** None. A batch that the script can run on is one that it can add up, and there are four ways round that.

- *An empty batch.* Tried on the usual operations: a mean and `cross_entropy` give NaN, which spoils a summed loss for
  good, and `view(len(x), -1)`, `pack_padded_sequence`, `max` and `ctc_loss` raise.

- *Its real batch.* A late worker learns only after its pass that the batch did not count, and the batch comes again. So
  it is added twice all the same.

- *An error.* A sum of an epoch's metric looks like a sum of parameters' norms or of a stop flag. An early error would
  refuse every script that has an `all_reduce` and does not read `loader.counted`. One after a spare batch would end
  those at their first late worker, or in any uneven last step. A metric that stays on one worker is never seen at all.

- *An error only for a sum that has a spare batch in it.* Tried with a subclass of `Tensor` for spare batches. It follows
  a loss, but is lost in `loss.item()`, `len(x)` and `torch.tensor([...])`, which is how the reproducer and most scripts
  add up. An early error would refuse the speech recipe and the Fabric example.

**Test.** `test_a_scripts_own_sum_over_its_batches_has_each_sample_once`, in `tests/pytorch/test_right_data.py`, is
expected to fail. Add a batch to a metric only `if loader.counted:`.

**Cost.** None.

**Attack.** The reproducer stays BAD, since there is no early error. A copy that adds a batch only `if loader.counted:`
has exactly the dataset's totals, after a pause and with an uneven last step.
