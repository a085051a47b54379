# A look at a batch between two epochs keeps the last one's order

**Fixed.** A tester of the clients found it, with real processes.

**How it showed.** With no fault, the leader logged `next(iter(loader))` at each epoch's end. With a batch sampler, or `DistributedSampler(drop_last=True)`, each later epoch missed some 30 of 120 samples and had as many twice.
`lost` was 0, nothing was logged, and all exited 0. A plain loader was right, as was the same script without the look.

**Cause.** The look opens the next epoch's pass before the script's `set_epoch`. Once training has begun nothing closes that pass, and `Reader._passed` takes it for the epoch's own.
`Lanes.order` is the new one on all workers, so no fingerprint differs.

**Fix.** A loop over batches closes the reader if the epoch has had no step, as the end of a look before training does.

**Cost.** By reasoning: the look's pass is opened for nothing, as under DDP.

**Attacked**, by its author. At first a look from inside an epoch's first step began a random sampler again under that step, which missed samples. So while another iterator is open, a pass that cannot be repeated
is kept, unless its `epoch` has changed. By reasoning, a stream that shows no `epoch` still keeps its old order if the script holds on to the look's iterator. Test: `test_a_look_from_inside_an_epochs_first_step_costs_it_no_sample`.

**Test.** `test_a_look_at_a_batch_between_epochs_leaves_the_next_its_order[True]`. The tester's three processes now have every sample once in each epoch.

**Attacked again**, by a tester of the fix, with two processes and `accumulation=2`. A second look inside an epoch's first step still began a random sampler again, since the first look's end had hidden the open loop:
epochs had 16 to 22 of 24 samples, and all 24 before the fix. The loader now counts its open iterators. Test: `test_a_look_from_inside_an_epochs_first_step_costs_it_no_sample[both]`.
Looks between epochs were right with a kill, and with a `KeyboardInterrupt` and a repeat. With a sampler that counts its own passes, a look by one worker alone raises `Diverged`, as before.
